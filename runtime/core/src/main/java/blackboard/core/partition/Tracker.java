package blackboard.core.partition;

import blackboard.core.channel.Message;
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
import blackboard.core.progress.Standing;
import blackboard.core.room.Surroundings.Loaded;
import blackboard.core.verbs.Refusal;
import blackboard.wire.space.Request;
import blackboard.wire.space.Timings;
import java.util.ArrayList;
import java.util.List;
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

  /** For this partition's tier and, at the coordinator, for each later one. */
  private final List<Reporter> reporters = new ArrayList<>();

  private final Waiters waiters;
  private @Nullable Coordinator coordinator;
  private Standing heard;
  private long parkedNow;

  Tracker(Context context, Ledger ledger, Outgoing outgoing, long term) {
    this.context = context;
    this.ledger = ledger;
    this.term = term;
    waiters = new Waiters(outgoing);
    heard = ledger.standing();
    for (int i = 0; i < heard.phases().size(); i++) {
      reporters.add(new Reporter(context.partition, context.table, context.tier + i, outgoing));
    }
  }

  /** The latest phases that are known here, which the next batch enters. */
  Standing heard() {
    return heard;
  }

  /** Notes the phase that a mail carries, and any signal. */
  void receive(int from, Message.Mail mail) {
    Phase theirs = mail.phase();
    Signal signal = mail.message() instanceof Message.Progress progress ? progress.signal() : null;
    if (signal instanceof Signal.Answer answer) {
      int tier = coordinates() ? context.table.tierOf(from) : 0;
      // Of a later tier's phase, a coordinator that is not deposed can lack only the stage.
      if (tier == 0 || !heard.phases().get(tier).mustLog(theirs)) {
        heard = heard.hear(tier, theirs);
      }
      reporters.get(tier).heard(from, theirs, answer, heard.phases().get(tier));
    } else if (signal instanceof Signal.Probe probe) {
      heard = heard.hear(0, theirs);
      reporters.getFirst().probed(probe);
    } else if (theirs.joint() || context.isInTier(from)) {
      heard = heard.hear(0, theirs);
    }
  }

  /** Whether somebody wants to know if this partition is quiet, in a space of any kind. */
  boolean isAskedIfQuiet() {
    return ledger.phase().paused() || reporters.getFirst().wantsQuiet() || coordinates();
  }

  void waitFor(Caller caller, Request.LatestVersion latest, Loaded loaded) {
    Coordinator _ = coordinator(loaded);
    waiters.add(caller, latest, new Goal.Version(latest.least()), deadline(latest.waitMillis()));
  }

  /** For a fresh version, or for the end. */
  void waitFor(Caller caller, Request request, long waitMillis, Loaded loaded) {
    Coordinator asked = coordinator(loaded);
    Goal goal =
        request instanceof Request.Await
            ? asked.end(ledger.standing())
            : asked.fresh(ledger.standing());
    waiters.add(caller, request, goal, deadline(Math.max(waitMillis, MIN_WAIT_MILLIS)));
  }

  private long deadline(long waitMillis) {
    return context.clockMillis + Math.clamp(waitMillis, 0, Timings.MAX_WAIT_MILLIS);
  }

  /** Reports up the tree or, at its root, acts on the reports. Returns when to do so again. */
  long report(Report own, Optional<Loaded> loaded) {
    Standing standing = ledger.standing();
    var reports = new ArrayList<Report>(reporters.size());
    for (int i = 0; i < reporters.size(); i++) {
      reports.add(reporters.get(i).gather(standing.phases().get(i), i == 0 ? own : Report.empty()));
    }
    long dueMillis;
    if (!coordinates()) {
      dueMillis =
          reporters.getFirst().reportUp(standing.first(), reports.getFirst(), context.clockMillis);
    } else {
      dueMillis = loaded.isEmpty() ? Long.MAX_VALUE : coordinate(standing, reports, loaded.get());
    }
    for (int i = 0; i < reporters.size(); i++) {
      reporters.get(i).probeChildren(standing.phases().get(i));
    }
    return dueMillis;
  }

  private long coordinate(Standing standing, List<Report> reports, Loaded loaded) {
    Coordinator deciding = coordinator(loaded);
    // A space that is being restored does not begin.
    var revision =
        new Coordinator.Revision(
            loaded.spec().isRestoring() ? 0 : loaded.spec().revision(), loaded.spec().isHeld());
    Report whole = Report.sum(reports);
    parkedNow = whole.current() ? whole.parked() : parkedNow;
    waiters.answer(
        deciding.observe(standing, reports, revision),
        parkedNow,
        () -> deciding.waitsFor(standing, reports),
        context.clockMillis);
    Coordinator.Decision decision =
        deciding.decide(standing, reports, revision, waiters.isEndAwaited(), context.clockMillis);
    for (int i = 0; i < reporters.size(); i++) {
      reporters.get(i).probed(decision.probes().get(i));
    }
    heard = decision.standing();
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
      Standing standing = ledger.standing();
      long now = context.clockMillis;
      coordinator =
          loaded.schema().inRuns()
              ? Coordinator.inRuns(loaded.spec().firstVersion(), context.partitions, standing, now)
              : Coordinator.freeRunning(term, context.partitions, standing, now);
    }
    return coordinator;
  }
}
