package blackboard.core.partition;

import blackboard.core.engine.Context;
import blackboard.core.engine.Engine;
import blackboard.core.machine.Caller;
import blackboard.core.partition.Message.Report;
import blackboard.wire.space.Reply;
import blackboard.wire.space.Request;
import java.util.ArrayList;
import java.util.List;

/**
 * The extra duty of partition 0's leader: to move the space from phase to phase, and to answer
 * those who wait for a version or for the end. It keeps nothing of its own, so a new leader just
 * asks for reports again.
 */
final class Coordinator {
  /** Even a space that has finished needs a moment to prove it. */
  private static final long MIN_WAIT_MILLIS = 250;

  private static final int MAX_WAITERS = 100_000;

  /** The rest of a question's number is the term, so that no two leaders ask the same. */
  private static final int QUESTION_BITS = 36;

  /**
   * {@code needs} is the version that must be readable before the request is answered or, for the
   * end of a free-running space, the question that all must have answered.
   */
  private record Waiter(Caller caller, Request request, long needs, long deadlineMillis) {}

  private final Context context;
  private final Outgoing outgoing;
  private final Reporter reporter;
  private final long firstVersion;
  private final long repeatMillis;
  private final List<Waiter> waiters = new ArrayList<>();
  private long readable;
  private long parked;
  private long wantedVersion = -1;
  private long lastQuestion;
  private long wantedQuestion;
  private boolean asking;
  private long nextDeadlineMillis = Long.MAX_VALUE;
  private boolean waitersChanged;
  private boolean awaited;
  private Phase lastPhase;
  private long probeMillis;

  Coordinator(
      Context context,
      Outgoing outgoing,
      Reporter reporter,
      Phase phase,
      long firstVersion,
      long term) {
    this.context = context;
    this.outgoing = outgoing;
    this.reporter = reporter;
    this.firstVersion = firstVersion;
    // Asking again costs every partition a message, and a large space is slower to answer.
    repeatMillis = Reporter.REPEAT_MILLIS + context.partitions / 4;
    lastPhase = phase;
    lastQuestion = term << QUESTION_BITS;
    // A version is closed only after all have reported the one before.
    readable = phase.closed() - 1;
    probeMillis = context.clockMillis + repeatMillis;
  }

  void waitFor(Caller caller, Request.LatestVersion request) {
    add(new Waiter(caller, request, request.least(), deadline(request.waitMillis())));
  }

  /**
   * For a fresh version or the end. Every write acknowledged so far is in the present version, or
   * in runs at most in the next, and that version ends in an entry that is yet to be proposed. So a
   * deposed leader cannot answer. Nor can it answer a question that is yet to be asked.
   */
  void waitFor(Caller caller, Request request, long waitMillis, Phase phase, boolean inRuns) {
    long needs;
    if (request instanceof Request.Await && !inRuns) {
      needs = lastQuestion + 1;
      wantedQuestion = needs;
    } else {
      needs = inRuns ? phase.nextRun() : phase.version();
      wantedVersion = Math.max(wantedVersion, needs);
    }
    add(new Waiter(caller, request, needs, deadline(Math.max(waitMillis, MIN_WAIT_MILLIS))));
  }

  private void add(Waiter waiter) {
    if (waiters.size() >= MAX_WAITERS) {
      throw new Refusal(Reply.Why.BUSY, "too many calls wait for a version; try again");
    }
    waiters.add(waiter);
    waitersChanged = true;
  }

  private long deadline(long waitMillis) {
    return context.clockMillis + Math.clamp(waitMillis, 0, Calls.MAX_WAIT_MILLIS);
  }

  /**
   * Acts on the whole space's report, and returns the phase to enter next.
   *
   * @param newestRevision the newest revision that this node has loaded
   */
  Phase consider(Phase phase, Report report, boolean inRuns, int newestRevision) {
    boolean settled = report.quiet() && report.unsettled().isZero();
    boolean running = !phase.paused() && phase.revision() >= newestRevision && phase.revision() > 0;
    if (report.current()) {
      waitersChanged |= phase.closed() > readable;
      readable = Math.max(readable, phase.closed());
      parked = report.parked();
    }
    boolean finished = running && settled && !inRuns && report.nextStage() != Report.RULE_PAUSED;
    if (waitersChanged || (finished && awaited) || context.clockMillis >= nextDeadlineMillis) {
      answer(phase, report, inRuns, finished);
    }
    boolean again = probeMillis <= context.clockMillis && phase.equals(lastPhase);
    if (again || !phase.equals(lastPhase) || !isUnfinished(phase, report, inRuns)) {
      probeMillis = context.clockMillis + repeatMillis;
    }
    lastPhase = phase;
    probe(awaited && !inRuns, report.current(), again && isUnfinished(phase, report, inRuns));
    if (phase.revision() == 0) {
      return newestRevision == 0 ? phase : phase.withProgram(newestRevision, false);
    }
    if (!report.current()) {
      return phase;
    }
    if (newestRevision > phase.revision() && (settled || !phase.paused())) {
      return phase.paused()
          ? phase.withProgram(newestRevision, false)
          : phase.withProgram(phase.revision(), true);
    }
    if (inRuns) {
      return phase.paused() ? phase : nextInRuns(phase, report, settled);
    }
    Phase next = report.late().isZero() ? phase.closing(phase.version() - 1) : phase;
    boolean opens = next.closed() == phase.version() - 1 && wantedVersion >= phase.version();
    return opens ? next.nextVersion(0) : next;
  }

  /** One question at a time, or a stream of awaits would keep any from being answered. */
  private void probe(boolean forEnd, boolean answered, boolean again) {
    boolean anew = forEnd && wantedQuestion > lastQuestion && (answered || !asking);
    if (anew) {
      lastQuestion++;
      probeMillis = context.clockMillis + repeatMillis;
    }
    asking = forEnd;
    reporter.probed(
        new Message.Probe(asking ? lastQuestion : Reporter.NO_QUESTION, again && !anew));
  }

  /** When to consider again even if nothing is heard. */
  long nextMillis(Phase phase, Report report, boolean inRuns) {
    return Math.min(
        nextDeadlineMillis, isUnfinished(phase, report, inRuns) ? probeMillis : Long.MAX_VALUE);
  }

  private Phase nextInRuns(Phase phase, Report report, boolean settled) {
    if (!phase.isAdmitted()) {
      boolean wanted =
          report.wantsRun() || wantedVersion >= phase.version() || phase.version() == firstVersion;
      return wanted ? phase.atStage(0) : phase;
    }
    if (!settled || report.nextStage() == Report.RULE_PAUSED) {
      return phase;
    }
    if (report.nextStage() != Engine.NO_STAGE) {
      return phase.atStage(report.nextStage());
    }
    boolean wanted = report.wantsRun() || wantedVersion > phase.version();
    return phase.closing(phase.version()).nextVersion(wanted ? 0 : Phase.BETWEEN_RUNS);
  }

  private boolean isUnfinished(Phase phase, Report report, boolean inRuns) {
    return !report.current()
        || awaited
        || phase.paused()
        || phase.closed() < phase.version() - 1
        || (inRuns && phase.isAdmitted());
  }

  private void answer(Phase phase, Report report, boolean inRuns, boolean finished) {
    waitersChanged = false;
    awaited = false;
    nextDeadlineMillis = Long.MAX_VALUE;
    var version = new Reply.Version(readable < firstVersion ? -1 : readable, parked);
    var still = new ArrayList<Waiter>();
    for (Waiter waiter : waiters) {
      boolean forEnd = waiter.request instanceof Request.Await;
      boolean met =
          (forEnd && !inRuns)
              ? finished && lastQuestion >= waiter.needs
              : version.version() >= Math.max(0, waiter.needs);
      if (met) {
        outgoing.answer(waiter.caller, forEnd ? new Reply.Progress(true, parked, "") : version);
      } else if (context.clockMillis < waiter.deadlineMillis) {
        still.add(waiter);
        awaited |= forEnd;
        nextDeadlineMillis = Math.min(nextDeadlineMillis, waiter.deadlineMillis);
      } else if (waiter.request instanceof Request.LatestVersion) {
        outgoing.answerIfLeading(waiter.caller, version);
      } else {
        String reason = waitsFor(phase, report, inRuns);
        outgoing.answer(
            waiter.caller,
            forEnd
                ? new Reply.Progress(false, parked, reason)
                : new Reply.Refused(Reply.Why.UNAVAILABLE, "no fresh snapshot yet: " + reason));
      }
    }
    waiters.clear();
    waiters.addAll(still);
  }

  private static String waitsFor(Phase phase, Report report, boolean inRuns) {
    String reason =
        report.waitsFor().isEmpty()
            ? "tuples are on their way between partitions, or a partition has stopped answering"
            : report.waitsFor();
    if (phase.paused()) {
      return "the space is draining for a new revision of its program: " + reason;
    }
    if (report.nextStage() == Report.RULE_PAUSED) {
      reason = "a paused rule has tuples waiting for it; resume it";
    }
    return inRuns && phase.isAdmitted()
        ? "run %d is in stage %d: %s".formatted(phase.version(), phase.stage(), reason)
        : reason;
  }
}
