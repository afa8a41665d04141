package blackboard.core.progress;

import static org.assertj.core.api.Assertions.assertThat;

import blackboard.wire.space.PartitionTable;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import org.junit.jupiter.api.Test;

/**
 * A report from before a seal may end a run only if it had accepted all that the seal names. Storms
 * seldom leave one short, and have no tier so wide that its reports pass through a parent.
 */
class ReportsBeforeSealsTest {
  private static final PartitionTable TABLE = new PartitionTable(List.of(1, 1), 600);
  private static final int PARENT = TABLE.first(1);
  private static final int LEAF = ReportTree.childrenOf(PARENT, TABLE).min().orElseThrow();
  private static final Phase AHEAD = Phase.first(5).enteredAhead();
  private static final Phase SEALED = AHEAD.atStage(0);

  /** Keeps what is sent: the answers, and the last probe for each partition. */
  private static final class Outbox implements OtherLeaders {
    final List<Signal.Answer> answers = new ArrayList<>();
    final Map<Integer, Phase> probed = new HashMap<>();

    @Override
    public void signal(int partition, Phase phase, Signal signal) {
      answers.add((Signal.Answer) signal);
    }

    @Override
    public void probeNow(int partition, Phase phase, Signal.Probe probe) {
      probed.put(partition, phase);
    }

    @Override
    public void whenConfirmed(Runnable job) {
      job.run();
    }
  }

  private final Outbox outbox = new Outbox();

  private static Signal.Answer quiet(List<Due> accepted) {
    return new Signal.Answer(Signal.NO_QUESTION, 1, false, Report.empty(), List.of(), accepted);
  }

  private Reporter hearingAll(int partition, Function<Integer, Signal.Answer> answerOf) {
    var reporter = new Reporter(partition, TABLE, 1, 1, outbox);
    ReportTree.childrenOf(partition, TABLE)
        .forEach(child -> reporter.heard(child, AHEAD, answerOf.apply(child)));
    reporter.probeChildren(AHEAD, true);
    return reporter;
  }

  /** The coordinator's side of a tier that is all quiet, in which one leaf has accepted this. */
  private Reporter afterAccepting(Due... accepted) {
    Reporter parent = hearingAll(PARENT, it -> quiet(it == LEAF ? List.of(accepted) : List.of()));
    long _ = parent.reportUp(parent.own(AHEAD, Report.empty(), List.of(), List.of()), false, 0);
    Reporter root = hearingAll(0, it -> it == PARENT ? outbox.answers.getLast() : quiet(List.of()));
    outbox.probed.clear();
    return root;
  }

  private static boolean endsUnder(Reporter root, Phase phase, Due... owed) {
    root.probed(phase, new Signal.Probe(Signal.NO_QUESTION, false, Optional.of(List.of(owed))));
    root.probeChildren(phase, true);
    return root.gather(phase).isSettled();
  }

  @Test
  void oneThatHadAllCountsAndItsSubtreeHearsOfNoSeal() {
    Reporter root = afterAccepting(new Due(1, LEAF, 3), new Due(2, LEAF, 8));

    assertThat(endsUnder(root, SEALED, new Due(1, LEAF, 3), new Due(2, LEAF, 7))).isTrue();
    assertThat(outbox.probed).isEmpty();
  }

  @Test
  void oneThatLackedAChunkDoesNotAndOnlyItsSubtreeIsTold() {
    Reporter root = afterAccepting(new Due(1, LEAF, 3), new Due(2, LEAF, 6));

    assertThat(endsUnder(root, SEALED, new Due(1, LEAF, 3), new Due(2, LEAF, 7))).isFalse();
    assertThat(outbox.probed).isEqualTo(Map.of(PARENT, SEALED));
  }

  @Test
  void chunksOfOneChannelMakeUpForNoOther() {
    var accepted = new Due(1, LEAF, 9);

    assertThat(endsUnder(afterAccepting(accepted), SEALED, new Due(2, LEAF, 1))).isFalse();
    assertThat(endsUnder(afterAccepting(accepted), SEALED, new Due(1, LEAF + 1, 1))).isFalse();
    assertThat(endsUnder(afterAccepting(accepted), SEALED, new Due(1, PARENT, 1))).isFalse();
  }

  @Test
  void noneCountsUntilTheSealsOpeningIsKnown() {
    assertThat(afterAccepting().gather(SEALED).current()).isFalse();
  }

  @Test
  void noneCountsInALaterStageOrUnderAnotherRevision() {
    assertThat(endsUnder(afterAccepting(), SEALED)).isTrue();
    assertThat(endsUnder(afterAccepting(), SEALED.atStage(1))).isFalse();
    assertThat(endsUnder(afterAccepting(), SEALED.withProgram(2, false))).isFalse();
  }
}
