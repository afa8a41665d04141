package blackboard.core.progress;

import blackboard.wire.space.PartitionTable;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.stream.Collectors;

/** A coordinator, to which a test speaks for all the partitions of its space. */
final class Conversation {
  static final Balance IN_FLIGHT = Balance.ofChunk(1, 2, 0);

  private final boolean inRuns;
  Coordinator coordinator;
  CoordinatorState standing;
  KnownProgress frontier;
  Signal.Probe probe;
  int newestRevision = 1;
  boolean endAwaited;
  long nowMillis;
  long dueMillis;
  List<Signal.Probe> probes;
  private long term = 1;

  Conversation(boolean inRuns, int tiers) {
    this.inRuns = inRuns;
    standing = new CoordinatorState(Collections.nCopies(tiers, Phase.first(0)), List.of());
    failOver();
  }

  /** A new leader takes over, with only what was stored, and has heard from nobody. */
  void failOver() {
    var table = new PartitionTable(Collections.nCopies(standing.tiers(), 1), 4);
    coordinator =
        inRuns
            ? Coordinator.inRuns(term++, 0, table, standing, nowMillis)
            : Coordinator.freeRunning(term++, 4, standing, nowMillis);
    hears(Collections.nCopies(standing.tiers(), silent()).toArray(Said[]::new));
  }

  /** Hands over each tier's report, enters the phases that follow, and says them in words. */
  String hears(Said... said) {
    List<Report> reports = Arrays.stream(said).map(Said::report).toList();
    Arrays.stream(said).forEach(each -> coordinator.heard(each.dues));
    var revision = new Coordinator.Revision(newestRevision, false, Coordinator.Hold.NOT_HELD);
    frontier = coordinator.observe(standing, reports, revision);
    var decision = coordinator.decide(standing, reports, revision, endAwaited, nowMillis);
    standing = decision.standing();
    dueMillis = decision.dueMillis();
    probes = decision.probes();
    probe = decision.probes().getFirst();
    return standing.phases().stream().map(this::inWords).collect(Collectors.joining(" | "));
  }

  private String inWords(Phase phase) {
    String where =
        !inRuns
            ? "version %d, closed %d".formatted(phase.version(), phase.closed())
            : phase.isAdmitted()
                ? "run %d, stage %d".formatted(phase.version(), phase.stage())
                : "before run " + phase.version();
    return where + (phase.joint() ? ", joint" : "") + (phase.paused() ? ", draining" : "");
  }

  static Said silent() {
    return new Said(false, false);
  }

  static Said busy() {
    return new Said(true, false);
  }

  static Said quiet() {
    return new Said(true, true);
  }

  /** A report in the making. */
  static final class Said {
    private final boolean current;
    private final boolean quiet;
    private Balance late = Balance.ZERO;
    private Balance unsettled = Balance.ZERO;
    private int nextStage = Report.NO_STAGE;
    private int deferredStage = Report.NO_STAGE;
    private List<Due> dues = List.of();
    private boolean rulePaused;
    private boolean wantsRun;
    private Cuts.Waiting waiting = Cuts.Waiting.NO;
    private long torn = -1;
    private long parked;
    private long parkedBefore;
    private TierCrossing crossing = TierCrossing.NONE;

    private Said(boolean current, boolean quiet) {
      this.current = current;
      this.quiet = quiet;
    }

    Said withChunkInFlight() {
      unsettled = IN_FLIGHT;
      return this;
    }

    Said withLateChunk() {
      late = IN_FLIGHT;
      return this;
    }

    Said withTasksOfStage(int stage) {
      nextStage = stage;
      return this;
    }

    Said waiting(Cuts.Waiting how) {
      waiting = how;
      return this;
    }

    Said havingTorn(long version) {
      torn = version;
      return this;
    }

    Said withPausedRule() {
      rulePaused = true;
      return this;
    }

    Said withWaitingWrites() {
      wantsRun = true;
      return this;
    }

    Said withParked(long before, long now) {
      parkedBefore = before;
      parked = now;
      return this;
    }

    /** With two tiers, partitions 0 and 1 are the first, and 2 and 3 the second. */
    Said owing(Due... owed) {
      dues = List.of(owed);
      return this;
    }

    Said havingDeferredTo(int stage) {
      deferredStage = stage;
      return this;
    }

    /** It has sent a letter to another tier. */
    Said havingSent() {
      unsettled = IN_FLIGHT;
      crossing = new TierCrossing(IN_FLIGHT, false);
      return this;
    }

    Said havingReceived() {
      unsettled = Balance.ZERO.minus(IN_FLIGHT);
      crossing = new TierCrossing(unsettled, false);
      return this;
    }

    Said wantingToJoin() {
      crossing = new TierCrossing(Balance.ZERO, true);
      return this;
    }

    Report report() {
      return new Report(
          current,
          late,
          quiet,
          unsettled,
          nextStage,
          deferredStage,
          rulePaused,
          wantsRun,
          parked,
          parkedBefore,
          crossing,
          new Cuts(waiting, Long.MAX_VALUE, torn),
          Integer.MAX_VALUE,
          "");
    }
  }
}
