package blackboard.core.partition;

import static org.assertj.core.api.Assertions.assertThat;

import blackboard.api.Program;
import blackboard.api.Rules;
import blackboard.core.channel.Outgoing;
import blackboard.core.engine.tuples.Trees;
import blackboard.core.ledger.EntryHeader;
import blackboard.core.machine.Image;
import blackboard.core.store.Delta;
import blackboard.core.store.Store;
import blackboard.program.Schema;
import blackboard.program.TupleType;
import blackboard.wire.Group;
import blackboard.wire.codec.Codec;
import blackboard.wire.codec.Input;
import blackboard.wire.memory.Use;
import blackboard.wire.space.Filter;
import blackboard.wire.space.Key;
import blackboard.wire.space.Reply;
import blackboard.wire.space.Request;
import blackboard.wire.space.RequestId;
import blackboard.wire.space.SpaceSpec;
import blackboard.wire.space.Tuple;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Optional;
import java.util.function.LongFunction;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A large bag gains and loses a merge, on a small leader and a follower. */
class RegroupingInBatchesTest {
  private static final long HEAP_BYTES = 16 << 20;
  private static final long QUEUE_BYTES = HEAP_BYTES / 32;

  record Note(long key, long row, long order, String text) {}

  enum Merge {
    NONE,
    IN_ORDER,
    FAILING
  }

  record Notes(boolean inRuns, Merge merge) implements Program {
    @Override
    public void define(Rules rules) {
      if (inRuns) rules.inRuns();
      var notes = rules.bag(Note.class, rules.hashed(Long.class), Note::key);
      if (merge != Merge.NONE) {
        notes.merge(
            Note::row,
            (a, b) -> {
              if (merge == Merge.FAILING) throw new IllegalStateException("no".repeat(100));
              return new Note(a.key, a.row, 31 * a.order + b.order, b.text);
            });
      }
    }
  }

  private Alone node;
  private Alone other;
  private Partition leader;
  private Partition follower;
  private int revision;
  private long calls;
  private long largestEntry;
  private long mostHeldBytes;

  private void start(Program program) {
    node = new Alone(program, HEAP_BYTES);
    other = new Alone(program, HEAP_BYTES);
    node.queueBytes = QUEUE_BYTES;
    other.queueBytes = QUEUE_BYTES;
    deploy(program);
    leader = new Partition(new Group(1, 0), node.spec, node);
    follower = new Partition(new Group(1, 0), other.spec, other);
    leader.lead(node);
    settle(() -> {});
  }

  private void deploy(Program program) {
    Schema schema = Schema.of(program, node.schema.layout());
    byte[] layout = schema.layout().encode();
    var spec = new SpaceSpec(1, "s", 1, false, 0, ++revision, "", layout, List.of());
    for (Alone each : List.of(node, other)) {
      each.schema = schema;
      each.spec = spec;
    }
    largestEntry = 0;
  }

  private void settle(Runnable afterEntry) {
    for (int steps = 0, idle = 0; idle < 5; steps++) {
      assertThat(steps).isLessThan(100_000);
      idle = leader.step() == 0 || !node.entries.isEmpty() ? 0 : idle + 1;
      List<byte[]> entries = List.copyOf(node.entries);
      node.entries.clear();
      for (byte[] entry : entries) {
        largestEntry = Math.max(largestEntry, EntryHeader.plainLength(entry));
        leader.committed();
        follower.apply(entry);
        var _ = follower.step();
        mostHeldBytes = Math.max(mostHeldBytes, other.memory().heldBytes());
      }
      if (!entries.isEmpty()) afterEntry.run();
      node.pass(5);
    }
  }

  private Reply ask(Request request) {
    var replies = new ArrayList<Reply>();
    leader.call(
        reply -> replies.add(Outgoing.REPLIES.decode(reply)),
        Codec.of(Request.class).encode(request));
    for (int i = 0; i < 20 && replies.isEmpty(); i++) settle(() -> {});
    return replies.getFirst();
  }

  private List<Note> write(int count, LongFunction<Note> note) {
    TupleType type = node.schema.type(Note.class);
    List<Note> notes = LongStream.range(0, count).mapToObj(note).toList();
    for (int i = 0; i < count; i += 200) {
      var id = new RequestId(new Key(1, 1), ++calls, calls, 0);
      List<Tuple> tuples =
          notes.subList(i, i + 200).stream()
              .map(it -> new Tuple(type.id(), type.codec().encode(it)))
              .toList();
      assertThat(ask(new Request.Write(id, tuples))).isInstanceOf(Reply.Saved.class);
    }
    assertThat(ask(new Request.FreshVersion(1000))).isInstanceOf(Reply.Version.class);
    return notes;
  }

  private List<Object> stored(Partition replica) {
    var store = new Store();
    try (Image image = replica.image()) {
      image
          .pieces()
          .forEachRemaining(piece -> {
            var in = new Input(piece);
            EntryHeader.readFormat(in);
            Delta.apply(in, store);
          });
    }
    TupleType type = node.schema.type(Note.class);
    var notes = new ArrayList<>();
    store.scan(Trees.tuples(type.id()), row -> notes.add(type.codec().decode(row.bytes())));
    return notes;
  }

  /** The follower takes over, with nothing but its state. */
  private void failOver() {
    leader.follow();
    Partition deposed = leader;
    Alone its = node;
    leader = follower;
    node = other;
    follower = deposed;
    other = its;
    leader.lead(node);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void noEntryIsLargeAndAFullFollowerLetsTheOldRowsGo(boolean inRuns) {
    start(new Notes(inRuns, Merge.NONE));
    List<Note> notes = write(7600, i -> new Note(i % 2 == 0 ? 0 : i, i, i, "x".repeat(1000)));
    for (Merge merge : List.of(Merge.IN_ORDER, Merge.NONE)) {
      deploy(new Notes(inRuns, merge));
      settle(() -> {});
      assertThat(largestEntry).isBetween(1000L, QUEUE_BYTES / 2);
      assertThat(mostHeldBytes).isLessThan(other.memory().limitBytes());
      assertThat(stored(follower)).isEqualTo(stored(leader)).hasSameSizeAs(notes);
      assertThat(ask(new Request.FreshVersion(1000))).isInstanceOf(Reply.Version.class);
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void theLeadMayPassAfterEveryEntry(boolean inRuns) {
    start(new Notes(inRuns, Merge.NONE));
    // The new rows are among the numbers that the old ones have.
    List<Note> notes = write(4000, i -> new Note(i % 3, 999 - i % 1000 / 10, i, "x".repeat(300)));
    var expected = new HashMap<List<Long>, Note>();
    for (Note note : notes) {
      expected.merge(
          List.of(note.key, note.row),
          note,
          (a, b) -> new Note(a.key, a.row, 31 * a.order + b.order, b.text));
    }
    deploy(new Notes(inRuns, Merge.IN_ORDER));
    int[] failovers = {0};
    settle(() -> {
      if (failovers[0]++ < 100) failOver();
    });
    assertThat(failovers[0]).isGreaterThan(10);
    assertThat(stored(leader)).containsExactlyInAnyOrderElementsOf(expected.values());
    assertThat(stored(follower)).isEqualTo(stored(leader));
  }

  @Test
  void parkedArrivalsKeepTheirOrderThroughFailovers() {
    start(new Notes(false, Merge.FAILING));
    List<Note> notes = write(2000, i -> new Note(0, 0, i, "x".repeat(300)));
    deploy(new Notes(false, Merge.NONE));
    settle(this::failOver);
    assertThat(largestEntry).isLessThan(QUEUE_BYTES / 2);
    assertThat(stored(leader)).isEqualTo(notes);
  }

  @Test
  void neitherADeployNorAReaderSeesAHalfRegroupedBag() {
    start(new Notes(false, Merge.NONE));
    List<Note> _ = write(2000, i -> new Note(i % 2, i, i, "x".repeat(300)));
    int type = node.schema.type(Note.class).id();
    deploy(new Notes(false, Merge.IN_ORDER));
    var exported = new ArrayList<Reply>();
    var versions = new ArrayList<Reply>();
    Codec<Request> requests = Codec.of(Request.class);
    var export = new Request.ExportHeld(revision, -1, List.of(type), Optional.empty());
    settle(() -> {
      if (exported.size() < 30) {
        leader.call(it -> exported.add(Outgoing.REPLIES.decode(it)), requests.encode(export));
        leader.call(
            it -> versions.add(Outgoing.REPLIES.decode(it)),
            requests.encode(new Request.FreshVersion(60_000)));
      }
    });
    assertThat(exported)
        .filteredOn(Reply.Exported.class::isInstance)
        .hasSizeBetween(1, 25)
        .allSatisfy(page -> assertThat(((Reply.Exported) page).contents()).hasSize(2000));
    var counts = new ArrayList<Reply>();
    var all = new Filter(type, Optional.empty(), List.of());
    for (Reply version : versions) {
      var count = new Request.Count(((Reply.Version) version).version(), all);
      follower.read(it -> counts.add(Outgoing.REPLIES.decode(it)), requests.encode(count));
    }
    assertThat(counts).hasSize(30).containsOnly(new Reply.Counted(2000));
  }

  @Test
  void aMergeWhoseErrorsDoNotFitWaitsAndSaysSoAndGoesOnWithRoom() {
    start(new Notes(false, Merge.NONE));
    var others = node.memory().open(Use.TUPLES);
    List<Note> notes = write(40_000, i -> new Note(0, 0, i, ""));
    others.set(node.memory().freeTupleBytes() - (1 << 20));
    deploy(new Notes(false, Merge.FAILING));
    settle(() -> {});
    assertThat(leader.load().stall()).get().asString().contains("new merge", "memory is full");
    assertThat(node.memory().heldBytes()).isLessThan(node.memory().limitBytes());

    others.close();
    settle(() -> {});
    assertThat(leader.load().stall()).isEmpty();
    assertThat(leader.load().parked()).isEqualTo(notes.size() - 1);
    assertThat(stored(leader)).hasSameSizeAs(notes).doesNotHaveDuplicates();
  }
}
