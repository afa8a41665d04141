package blackboard.core.progress;

import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.stream.Collectors;

/** A coordinator, to which a test speaks for all the partitions of its space. */
final class Conversation {
  static final Balance IN_FLIGHT = Balance.ofChunk(1, 2, 0);

  private final boolean inRuns;
  Coordinator coordinator;
  Standing standing;
  Frontier frontier;
  Signal.Probe probe;
  int newestRevision = 1;
  boolean endAwaited;
  long nowMillis;
  private long term = 1;

  Conversation(boolean inRuns, int tiers) {
    this.inRuns = inRuns;
    standing = new Standing(Collections.nCopies(tiers, Phase.first(0)), List.of());
    failOver();
    hears(Collections.nCopies(tiers, silent()).toArray(Said[]::new));
  }

  /** A new leader takes over, with only what was stored. */
  void failOver() {
    coordinator =
        inRuns
            ? Coordinator.inRuns(0, 4, standing, nowMillis)
            : Coordinator.freeRunning(term++, 4, standing, nowMillis);
  }

  /** Hands over each tier's report, enters the phases that follow, and says them in words. */
  String hears(Said... said) {
    List<Report> reports = Arrays.stream(said).map(Said::report).toList();
    var revision = new Coordinator.Revision(newestRevision, false);
    frontier = coordinator.observe(standing, reports, revision);
    var decision = coordinator.decide(standing, reports, revision, endAwaited, nowMillis);
    standing = decision.standing();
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
    private boolean rulePaused;
    private boolean wantsRun;
    private long parked;
    private long parkedBefore;
    private Crossing crossing = Crossing.NONE;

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

    /** It has sent one chunk to tier 1 in this run. */
    Said havingSent() {
      unsettled = IN_FLIGHT;
      crossing = new Crossing(IN_FLIGHT, Balance.ZERO, List.of(Balance.ZERO, IN_FLIGHT), false);
      return this;
    }

    /** That chunk waits in its inbox. */
    Said havingReceived() {
      unsettled = Balance.ZERO.minus(IN_FLIGHT);
      crossing = new Crossing(unsettled, IN_FLIGHT, List.of(), false);
      return this;
    }

    Said wantingToJoin() {
      crossing = new Crossing(Balance.ZERO, Balance.ZERO, List.of(), true);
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
          crossing,
          "");
    }
  }
}
