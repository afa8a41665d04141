package blackboard.core.partition;

import static org.assertj.core.api.Assertions.assertThat;

import blackboard.api.Program;
import blackboard.core.Damage;
import blackboard.core.channel.Chunk;
import blackboard.core.channel.Message;
import blackboard.core.channel.Outgoing;
import blackboard.core.engine.tuples.Parcel;
import blackboard.core.engine.tuples.ParcelView;
import blackboard.core.ledger.EntryHeader;
import blackboard.core.progress.Phase;
import blackboard.wire.Group;
import blackboard.wire.codec.Codec;
import blackboard.wire.codec.Output;
import blackboard.wire.space.Filter;
import blackboard.wire.space.Key;
import blackboard.wire.space.Reply;
import blackboard.wire.space.Request;
import blackboard.wire.space.RequestId;
import blackboard.wire.space.Tuple;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;

/** What a partition makes of damaged bytes, and how many it puts into one entry. */
class PartitionBytesTest {
  private static final Group GROUP = new Group(1, 0);

  record Box(long id, byte[] content) {}

  private static final Program BOXES =
      rules ->
          rules
              .bag(Box.class, rules.hashed(Long.class), Box::id)
              .merge((a, b) -> new Box(a.id(), new byte[a.content().length + b.content().length]));

  private final Alone alone = new Alone(BOXES);
  private final Partition partition = new Partition(GROUP, Alone.SPEC, alone);
  private int calls;
  private int committed;

  @Test
  void manyTakesAtOnceDoNotPutAllTheirTuplesIntoOneEntry() {
    partition.lead(alone);
    for (int id = 0; id < 40; id++) {
      write(id, 1 << 20);
    }
    for (int id = 0; id < 40; id++) {
      call(new Request.Take(nextId(), new Filter(0, Optional.empty(), List.of()), 1, 0));
    }
    settle();
    assertThat(alone.answers).filteredOn(answer -> answer.length > 1 << 20).hasSize(40);
    assertThat(alone.entries).allMatch(entry -> EntryHeader.plainLength(entry) < 10 << 20);
  }

  /** No write could bring a larger one back from a backup. */
  @Test
  void aMergeCannotGrowATuplePastTheLimit() {
    partition.lead(alone);
    write(1, 20 << 20);
    write(1, 20 << 20);
    call(new Request.ListParked(1));
    settle();
    assertThat(((Reply.ParkedTasks) Outgoing.REPLIES.decode(alone.answers.getLast())).tasks())
        .singleElement()
        .satisfies(task -> assertThat(task.error()).contains("the limit is"));
  }

  @Test
  void aDamagedEntryOrPieceIsAppliedOrRefused() {
    partition.lead(alone);
    write(1, 10);
    Damage.assertSurvives(
        alone.entries.getLast(),
        bytes -> {
          var follower = new Partition(GROUP, Alone.SPEC, alone);
          follower.apply(bytes);
          // Only now does it look at the entry's rows.
          var _ = follower.image();
        });
    Damage.assertSurvives(
        partition.image().pieces().next(), bytes -> partition.restore().add(bytes));
  }

  @Test
  void aDamagedChunkOrMessageIsReadOrRefused() {
    var parcels = new Output();
    new ParcelView(new Parcel(0, 1, 0, 0, new byte[12])).write(parcels);
    new ParcelView(new Parcel(3, -1, 99, 7, new byte[200])).write(parcels);
    byte[] chunk = Chunk.encode(new Chunk.Header(1, 2, List.of()), parcels);
    Damage.assertSurvives(chunk, bytes -> new Chunk(bytes).readParcels(_ -> {}));
    byte[] mail =
        Outgoing.MAIL.encode(new Message.Mail(0, Phase.first(0), new Message.Data(0, chunk, 0)));
    Damage.assertSurvives(mail, Outgoing.MAIL::decode);
  }

  @Test
  void aMessageThatMakesNoSenseCountsAsLost() {
    partition.lead(alone);
    byte[] poke = Outgoing.MAIL.encode(new Message.Mail(0, Phase.first(0), new Message.Poke(1)));
    partition.receive(GROUP, new byte[] {-1, -1});
    partition.receive(new Group(1, 5), poke);
    partition.receive(new Group(1, -1), poke);
    write(1, 10);
    assertThat(alone.answers).hasSize(1);
  }

  @Test
  void largeTemplatesCannotPileUp() {
    partition.lead(alone);
    var filter =
        new Filter(
            0,
            Optional.empty(),
            List.of(alone.schema.types().getFirst().equal(1, new byte[1 << 20])));
    call(new Request.StartWatch(nextId(), 1, filter));
    for (int i = 0; i < 40; i++) {
      call(new Request.Peek(filter, 1, false, 60_000));
      settle();
    }
    assertThat(alone.answers)
        .map(answer -> ((Reply.Refused) Outgoing.REPLIES.decode(answer)).why())
        .startsWith(Reply.Why.INVALID)
        .endsWith(Reply.Why.BUSY)
        .hasSize(9);
  }

  private void write(long id, int bytes) {
    var tuple =
        new Tuple(0, alone.schema.types().getFirst().codec().encode(new Box(id, new byte[bytes])));
    call(new Request.Write(nextId(), List.of(tuple)));
    settle();
  }

  private RequestId nextId() {
    return new RequestId(new Key(1, 1), calls++, 0, 0);
  }

  private void call(Request request) {
    partition.call(alone.answers::add, Codec.of(Request.class).encode(request));
  }

  private void settle() {
    long waitMillis;
    do {
      waitMillis = partition.step();
      for (; committed < alone.entries.size(); committed++) {
        partition.committed();
      }
    } while (waitMillis == 0);
  }
}
