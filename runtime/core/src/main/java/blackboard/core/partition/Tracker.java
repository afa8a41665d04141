package blackboard.core.partition;

import blackboard.core.channel.Outgoing;
import blackboard.core.engine.Context;
import blackboard.core.ledger.Ledger;
import blackboard.core.machine.Caller;
import blackboard.core.progress.Coordinator;
import blackboard.core.progress.Goal;
import blackboard.core.progress.Phase;
import blackboard.core.progress.Report;
import blackboard.core.progress.Reporter;
import blackboard.core.progress.Signal;
import blackboard.core.room.Surroundings.Loaded;
import blackboard.core.verbs.Refusal;
import blackboard.wire.space.Request;
import blackboard.wire.space.Timings;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * One leader's part in the progress of its space: it passes phases down and reports up. Partition 0
 * also coordinates, and answers those who wait for a version or for the end.
 */
final class Tracker {
  /** Even a space that has finished needs a moment to prove it. */
  private static final long MIN_WAIT_MILLIS = 250;

  private final Context context;
  private final Ledger ledger;
  private final long term;
  private final Reporter reporter;
  private final Waiters waiters;
  private @Nullable Coordinator coordinator;
  private Phase heard;
  private long parkedNow;

  Tracker(Context context, Ledger ledger, Outgoing outgoing, long term) {
    this.context = context;
    this.ledger = ledger;
    this.term = term;
    reporter = new Reporter(context.partition, context.partitions, outgoing);
    waiters = new Waiters(outgoing);
    heard = ledger.phase();
  }

  /** The latest phase that is known here, which the next batch enters. */
  Phase heard() {
    return heard;
  }

  /** Notes the phase that a message carries. */
  void hear(Phase theirs) {
    heard = heard.orLater(theirs);
  }

  void receive(int from, Phase theirs, Signal signal) {
    switch (signal) {
      case Signal.Probe probe -> reporter.probed(probe);
      case Signal.Answer(long question, Report report) ->
          reporter.heard(from, theirs, question, report, heard);
    }
  }

  /** Whether somebody wants to know if this partition is quiet, in a space of any kind. */
  boolean isAskedIfQuiet() {
    return ledger.phase().paused() || reporter.wantsQuiet() || coordinates();
  }

  void waitFor(Caller caller, Request.LatestVersion latest, Loaded loaded) {
    Coordinator _ = coordinator(loaded);
    waiters.add(caller, latest, new Goal.Version(latest.least()), deadline(latest.waitMillis()));
  }

  /** For a fresh version, or for the end. */
  void waitFor(Caller caller, Request request, long waitMillis, Loaded loaded) {
    Coordinator asked = coordinator(loaded);
    Goal goal =
        request instanceof Request.Await ? asked.end(ledger.phase()) : asked.fresh(ledger.phase());
    waiters.add(caller, request, goal, deadline(Math.max(waitMillis, MIN_WAIT_MILLIS)));
  }

  private long deadline(long waitMillis) {
    return context.clockMillis + Math.clamp(waitMillis, 0, Timings.MAX_WAIT_MILLIS);
  }

  /** Reports up the tree or, at its root, acts on the reports. Returns when to do so again. */
  long report(Report own, Optional<Loaded> loaded) {
    Phase phase = ledger.phase();
    Report report = reporter.gather(phase, own);
    long dueMillis;
    if (!coordinates()) {
      dueMillis = reporter.reportUp(phase, report, context.clockMillis);
    } else {
      dueMillis = loaded.isEmpty() ? Long.MAX_VALUE : coordinate(phase, report, loaded.get());
    }
    reporter.probeChildren(phase);
    return dueMillis;
  }

  private long coordinate(Phase phase, Report report, Loaded loaded) {
    Coordinator deciding = coordinator(loaded);
    // A space that is being restored does not begin.
    int revision = loaded.spec().isRestoring() ? 0 : loaded.spec().revision();
    parkedNow = report.current() ? report.parked() : parkedNow;
    waiters.answer(
        deciding.observe(phase, report, revision),
        parkedNow,
        () -> deciding.waitsFor(phase, report),
        context.clockMillis);
    Coordinator.Decision decision =
        deciding.decide(phase, report, revision, waiters.isEndAwaited(), context.clockMillis);
    reporter.probed(decision.probe());
    ledger.keep(deciding.endings());
    Phase next = decision.phase();
    // One that a deploy holds enters that revision still paused.
    boolean held = loaded.spec().isHeld() && next.revision() == revision;
    hear(held ? next.withProgram(revision, true) : next);
    return Math.min(decision.dueMillis(), waiters.nextDeadlineMillis());
  }

  private boolean coordinates() {
    return context.partition == 0;
  }

  private Coordinator coordinator(Loaded loaded) {
    if (!coordinates()) {
      throw Refusal.invalid("only partition 0 knows the versions of a space");
    }
    if (coordinator == null) {
      Phase phase = ledger.phase();
      long now = context.clockMillis;
      coordinator =
          loaded.schema().inRuns()
              ? Coordinator.inRuns(
                  loaded.spec().firstVersion(), context.partitions, phase, ledger.endings(), now)
              : Coordinator.freeRunning(term, context.partitions, phase, ledger.endings(), now);
    }
    return coordinator;
  }
}
