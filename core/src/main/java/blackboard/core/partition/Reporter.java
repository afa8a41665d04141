package blackboard.core.partition;

import blackboard.core.engine.Context;
import blackboard.core.engine.Engine;
import blackboard.core.partition.Message.Probe;
import blackboard.core.partition.Message.Report;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * One partition's place in the tree that carries phases down and reports up.
 *
 * <p>The end is found by channel counting. If every partition reports a committed state in which it
 * had nothing to do, and in those states each channel's sender has sent just what its receiver has
 * accepted, then they form one consistent state of the space in which nothing can happen. The
 * reports may be of any age and order, so none need be withdrawn, and a failover or a move changes
 * nothing.
 *
 * <p>So a report of having no task up to some stage holds for all those stages, and such a subtree
 * is not told that they open. Whatever brings it work carries the phase, and leaves the counts
 * unequal until it has reported again.
 *
 * <p>In a free-running space a client's write wakes a partition too. So an await asks a numbered
 * question, and counts only reports from leaders that a quorum has confirmed since they heard it.
 * Those hold every write that was acknowledged before, and nothing need be logged.
 */
final class Reporter {
  static final long REPEAT_MILLIS = 200;
  static final long NO_QUESTION = 0;

  private static final int FAN_OUT = 32;

  /** A busy free-running partition goes quiet after every batch; the end needs only the last. */
  private static final long FREE_RUNNING_GAP_MILLIS = 4;

  private record Heard(Phase phase, long question, Report report) {
    boolean answers(long present) {
      return present == NO_QUESTION || present == question;
    }

    boolean holdsFor(Phase present) {
      return phase.equals(present)
          || (!phase.mustLog(present) && report.quiet() && report.nextStage() > present.stage());
    }
  }

  private final Context context;
  private final Outgoing outgoing;
  private final int firstChild;
  private final @Nullable Heard[] children;
  private final @Nullable Phase[] probedPhases;
  private boolean probeAgain = true;
  private boolean reportAgain;
  private long question = NO_QUESTION;
  private long confirmedQuestion = NO_QUESTION;
  private @Nullable Heard reported;
  private long reportedMillis;

  Reporter(Context context, Outgoing outgoing) {
    this.context = context;
    this.outgoing = outgoing;
    firstChild = context.partition * FAN_OUT + 1;
    children = new Heard[Math.clamp(context.partitions - firstChild, 0, FAN_OUT)];
    probedPhases = new Phase[children.length];
  }

  void probed(Probe probe) {
    if (probe.question() != question) {
      question = probe.question();
      Arrays.fill(probedPhases, null);
      if (wantsQuiet()) {
        outgoing.whenConfirmed(() -> confirmedQuestion = probe.question());
      }
    }
    reportAgain |= probe.again();
    probeAgain |= probe.again();
  }

  boolean wantsQuiet() {
    return question != NO_QUESTION;
  }

  void heard(int from, Phase theirs, long answered, Report report, Phase ours) {
    if (from < firstChild || from >= firstChild + children.length) {
      return;
    }
    Heard last = children[from - firstChild];
    if (last == null || !theirs.isBehind(last.phase)) {
      children[from - firstChild] = new Heard(theirs, answered, report);
    } else {
      // Perhaps a new leader, which does not know the stages that its partition passed unwritten.
      outgoing.send(from, new Probe(question, ours.equals(last.phase)));
    }
  }

  /** Adds the children's reports to this partition's own. */
  Report gather(Phase phase, Report own) {
    boolean unconfirmed = wantsQuiet() && question != confirmedQuestion;
    Report sum = unconfirmed ? behind(own.wantsRun(), silence(context.partition)) : own;
    for (int i = 0; i < children.length; i++) {
      sum = plus(sum, children[i], phase, firstChild + i);
    }
    return sum;
  }

  private Report plus(Report sum, @Nullable Heard heard, Phase phase, int child) {
    boolean wantsRun = sum.wantsRun() || (heard != null && heard.report.wantsRun());
    if (!sum.current()) {
      return wantsRun == sum.wantsRun() ? sum : behind(wantsRun, sum.waitsFor());
    }
    if (heard == null || !heard.holdsFor(phase) || !heard.answers(question)) {
      return behind(wantsRun, silence(child));
    }
    Report other = heard.report;
    if (!other.current()) {
      return behind(wantsRun, other.waitsFor());
    }
    return new Report(
        true,
        sum.late().plus(other.late()),
        sum.quiet() && other.quiet(),
        sum.unsettled().plus(other.unsettled()),
        Math.min(sum.nextStage(), other.nextStage()),
        wantsRun,
        sum.parked() + other.parked(),
        sum.quiet() ? other.waitsFor() : sum.waitsFor());
  }

  private static String silence(int partition) {
    return "partition " + partition + " has not answered; it may lack a majority";
  }

  private static Report behind(boolean wantsRun, String waitsFor) {
    return new Report(
        false, Balance.ZERO, false, Balance.ZERO, Engine.NO_STAGE, wantsRun, 0, waitsFor);
  }

  /** Passes on what the children need and have not been told. */
  void probeChildren(Phase phase) {
    for (int i = 0; i < children.length; i++) {
      Heard heard = children[i];
      boolean unconcerned = heard != null && !heard.phase.equals(phase) && heard.holdsFor(phase);
      if (probeAgain
          || probedPhases[i] == null
          || (!unconcerned && !phase.equals(probedPhases[i]))) {
        outgoing.send(firstChild + i, new Probe(question, probeAgain));
        probedPhases[i] = phase;
      }
    }
    probeAgain = false;
  }

  /** Sends a report to the parent if it needs it, and returns when to think about that again. */
  long reportUp(Phase phase, Report report, boolean inRuns) {
    Report last =
        reported != null && reported.phase.equals(phase) && reported.answers(question)
            ? reported.report
            : null;
    long dueMillis = Long.MAX_VALUE;
    if (reportAgain
        || (report.current() && (last == null || !last.current()))
        || (reported == null)
        || (last != null && !report.late().equals(last.late()))
        || (report.wantsRun() && !phase.isAdmitted() && (last == null || !last.wantsRun()))) {
      dueMillis = 0;
    } else if (report.quiet() && !report.equals(last)) {
      dueMillis = inRuns ? 0 : reportedMillis + FREE_RUNNING_GAP_MILLIS;
    } else if (report.wantsRun() && !phase.isAdmitted()) {
      // Between runs nobody asks, so a lost wish for one must be repeated from here.
      dueMillis = reportedMillis + REPEAT_MILLIS;
    }
    if (dueMillis > context.clockMillis) {
      return dueMillis;
    }
    outgoing.send((context.partition - 1) / FAN_OUT, new Message.Answer(question, report));
    reported = new Heard(phase, question, report);
    reportedMillis = context.clockMillis;
    reportAgain = false;
    return report.wantsRun() && !phase.isAdmitted()
        ? reportedMillis + REPEAT_MILLIS
        : Long.MAX_VALUE;
  }
}
