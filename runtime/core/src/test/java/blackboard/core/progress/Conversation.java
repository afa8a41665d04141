package blackboard.core.progress;

import java.util.List;

/** A coordinator, to which a test speaks for all the partitions of its space. */
final class Conversation {
  static final Balance IN_FLIGHT = Balance.ofChunk(1, 2, 0);

  private final boolean inRuns;
  Coordinator coordinator;
  Phase phase = Phase.first(0);
  Frontier frontier;
  Signal.Probe probe;
  int newestRevision = 1;
  boolean endAwaited;
  long nowMillis;
  private long term = 1;

  Conversation(boolean inRuns) {
    this.inRuns = inRuns;
    lead(List.of());
    hears(silent());
  }

  /** A new leader takes over, with only what was stored. */
  void failOver() {
    lead(coordinator.endings());
  }

  private void lead(List<Ending> endings) {
    coordinator =
        inRuns
            ? Coordinator.inRuns(0, 4, phase, endings, nowMillis)
            : Coordinator.freeRunning(term++, 4, phase, endings, nowMillis);
  }

  /** Hands over a report, enters the phase that follows, and says it in words. */
  String hears(Said said) {
    Report report = said.report();
    frontier = coordinator.observe(phase, report, newestRevision);
    var decision = coordinator.decide(phase, report, newestRevision, endAwaited, nowMillis);
    phase = decision.phase();
    probe = decision.probe();
    String where =
        !inRuns
            ? "version %d, closed %d".formatted(phase.version(), phase.closed())
            : phase.isAdmitted()
                ? "run %d, stage %d".formatted(phase.version(), phase.stage())
                : "before run " + phase.version();
    return phase.paused() ? where + ", draining" : where;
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
    private boolean rulePaused;
    private boolean wantsRun;
    private long parked;
    private long parkedBefore;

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

    Report report() {
      return new Report(
          current,
          late,
          quiet,
          unsettled,
          nextStage,
          rulePaused,
          wantsRun,
          parked,
          parkedBefore,
          "");
    }
  }
}
