package blackboard.core.partition;

import static org.assertj.core.api.Assertions.assertThat;

import blackboard.core.channel.Message;
import blackboard.core.channel.Outgoing;
import blackboard.core.engine.tuples.Parcel;
import blackboard.core.engine.tuples.Trees;
import blackboard.core.machine.Caller;
import blackboard.core.progress.Phase;
import blackboard.core.progress.Signal;
import blackboard.core.snapshot.Exports;
import blackboard.core.store.Store;
import blackboard.core.verbs.Edit;
import blackboard.wire.Group;
import blackboard.wire.codec.Codec;
import blackboard.wire.space.KeyRanges;
import blackboard.wire.space.Reply;
import blackboard.wire.space.Request;
import blackboard.wire.space.SpaceSpec;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** What others get to see of a partition's run. */
class PublishingTest implements Caller {
  record Row(long key) {}

  private final Alone alone =
      new Alone(rules -> {
        rules.inRuns();
        rules.table(Row.class, rules.hashed(Long.class), Row::key);
      });
  private final List<byte[]> pushes = new ArrayList<>();

  @Override
  public void answer(byte[] body) {}

  @Override
  public boolean isClient() {
    return true;
  }

  @Override
  public void push(long listener, byte[] body) {
    pushes.add(body);
  }

  @Override
  public void later(long delayMillis, Runnable job) {
    if (delayMillis == 0) {
      job.run();
    }
  }

  private static void probe(Partition partition, Phase phase, long finalTerm) {
    var probe =
        new Signal.Probe(
            Signal.NO_QUESTION, false, Optional.of(List.of()), finalTerm, Signal.NO_CUT);
    partition.receive(
        new Group(1, 0),
        Outgoing.MAIL.encode(new Message.Mail(0, phase, new Message.Progress(probe))));
    partition.step();
  }

  /** The leader's term is 1. With a later one in the manifest, it has been deposed. */
  @ParameterizedTest
  @CsvSource({"1, 1", "2, 0"})
  void aRunIsPushedBeforeItsEndCommitsOnlyByALeaderThatHasAllOfIt(long finalTerm, int pushCount) {
    var spec = new SpaceSpec(1, "rows", 2, false, 0, 1, "", Alone.SPEC.layout(), List.of());
    var partition = new Partition(new Group(1, 1), spec, alone);
    partition.lead(alone);
    probe(partition, new Phase(0, 0, -1, 1, false, false), Signal.NO_TERM);
    probe(partition, new Phase(1, 0, 0, 1, false, false), Signal.NO_TERM);
    alone.entries.forEach(_ -> partition.committed());
    var keys = List.of(new Request.Keys(0, KeyRanges.NONE.encode()));
    partition.call(this, Codec.of(Request.class).encode(new Request.Subscribe(7, 0, keys, 1000)));

    probe(partition, new Phase(2, Phase.BETWEEN_RUNS, 1, 1, false, false), finalTerm);
    assertThat(pushes).hasSize(pushCount);
    partition.committed();
    assertThat(pushes).hasSize(1);
  }

  @Test
  void aBackupHasNoWriteOrChunkOfALaterRun() {
    var parcels = List.of(new Parcel(0, 1, 0, 0, new byte[] {2}));
    var snapshot = new Store();
    snapshot.put(Trees.INBOX, 0, 0, 1, Edit.CODEC.encode(new Edit.Add(parcels)));
    snapshot.put(Trees.INBOX, 9, 0, 0, Edit.CODEC.encode(new Edit.Arrive(parcels)));

    var page =
        (Reply.Exported)
            Exports.page(snapshot, new Request.Export(7, List.of(0), Optional.empty()));
    assertThat(page.contents()).isEmpty();
  }
}
