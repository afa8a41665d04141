package blackboard.core.partition;

import static org.assertj.core.api.Assertions.assertThat;

import blackboard.api.Program;
import blackboard.core.channel.Outgoing;
import blackboard.core.ledger.EntryHeader;
import blackboard.program.TupleType;
import blackboard.wire.Group;
import blackboard.wire.codec.Codec;
import blackboard.wire.memory.Use;
import blackboard.wire.space.Filter;
import blackboard.wire.space.Key;
import blackboard.wire.space.Reply;
import blackboard.wire.space.Request;
import blackboard.wire.space.RequestId;
import blackboard.wire.space.Tuple;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** How far a watch may fall behind, on a leader with a real node's queues. */
class LaggingWatchesTest {
  private static final int NOTE_BYTES = 1 << 19;

  record Note(long id, byte[] text) {}

  record Burst(int notes) {}

  private static final Program NOTES =
      rules -> {
        var keys = rules.hashed(Long.class);
        var notes = rules.bag(Note.class, keys, Note::id);
        rules.rule("consume", notes).fire((_, _) -> {});
        rules
            .rule("burst", rules.bag(Burst.class, keys, _ -> 0L))
            .fire((burst, out) -> {
              for (int i = 0; i < burst.notes; i++) {
                out.emit(notes, new Note(1, new byte[NOTE_BYTES / 16]));
              }
            });
      };

  private Alone node;
  private Partition leader;
  private long calls;
  private long largestEntry;

  private void start(long heapMiB) {
    node = new Alone(NOTES, heapMiB << 20);
    node.queueBytes = (heapMiB << 20) / 256;
    leader = new Partition(new Group(1, 0), node.spec, node);
    leader.lead(node);
    settle();
  }

  private void settle() {
    for (int idle = 0; idle < 3; ) {
      idle = leader.step() == 0 || !node.entries.isEmpty() ? 0 : idle + 1;
      for (byte[] entry : node.entries) {
        largestEntry = Math.max(largestEntry, EntryHeader.plainLength(entry));
        leader.committed();
      }
      node.entries.clear();
    }
  }

  private Reply ask(Request request) {
    var replies = new ArrayList<Reply>();
    leader.call(
        reply -> replies.add(Outgoing.REPLIES.decode(reply)),
        Codec.of(Request.class).encode(request));
    settle();
    return replies.getFirst();
  }

  private RequestId id() {
    return new RequestId(new Key(1, 1), ++calls, calls, 0);
  }

  private void watch(long watch) {
    TupleType type = node.schema.type(Note.class);
    // Each later one has a template of its own, or they would share their events.
    var fields = Collections.nCopies((int) Math.max(0, watch - 1), type.equal(0, 1L));
    var all = new Filter(type.id(), Optional.empty(), fields);
    assertThat(ask(new Request.StartWatch(id(), watch, all))).isInstanceOf(Reply.Saved.class);
  }

  private void write(Record record) {
    TupleType type = node.schema.type(record.getClass());
    var tuple = new Tuple(type.id(), type.codec().encode(record));
    assertThat(ask(new Request.Write(id(), List.of(tuple)))).isInstanceOf(Reply.Saved.class);
  }

  private void fallBehind(int mebibytes) {
    for (int i = 0; i < 2 * mebibytes; i++) {
      write(new Note(0, new byte[NOTE_BYTES]));
      assertThat(node.memory().heldBytes(Use.WATCHES))
          .isLessThanOrEqualTo(node.memory().readersLimitBytes());
    }
  }

  private boolean goesOn(long watch) {
    return ask(new Request.PollWatch(watch, 0, 0, 1)) instanceof Reply.Events;
  }

  @ParameterizedTest
  @CsvSource({"500, 47, true", "500, 49, false", "64, 10, true", "64, 20, false"})
  void itEndsAt48MiBOrWhenTheReadersHaveNoRoom(int heapMiB, int behindMiB, boolean goesOn) {
    start(heapMiB);
    watch(1);
    fallBehind(behindMiB);
    assertThat(goesOn(1)).isEqualTo(goesOn);
  }

  @ParameterizedTest
  @CsvSource({"0", "10"})
  void noEntryIsLargeWithEventsThoughAWatchThatEndsLeavesRoom(int behindMiB) {
    start(64);
    watch(0);
    fallBehind(behindMiB);
    for (int watch = 1; watch <= 50; watch++) {
      watch(watch);
    }
    write(new Burst(16));
    assertThat(largestEntry).isBetween(1L << 20, 3L << 20);
  }
}
