package blackboard.core.progress;

import static blackboard.core.progress.Signal.NO_QUESTION;

import blackboard.core.progress.Signal.Probe;
import blackboard.wire.space.PartitionTable;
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
public final class Reporter {
  static final long REPEAT_MILLIS = 200;

  private static final int FAN_OUT = 32;

  /**
   * A space in tiers with no more partitions than this reports straight to its coordinator. Each
   * level of a tree costs a probe and a report the wait for a busy partition's commit.
   */
  private static final int MOST_UNRELAYED = 256;

  /** A busy free-running partition goes quiet after every batch; the end needs only the last. */
  private static final long FREE_RUNNING_GAP_MILLIS = 4;

  private record Heard(Phase phase, long question, Report report) {
    boolean answers(long present) {
      return present == NO_QUESTION || present == question;
    }

    boolean holdsFor(Phase present) {
      return phase.equals(present)
          || (!phase.mustLog(present)
              && report.quiet()
              && !report.rulePaused()
              && report.nextStage() > present.stage());
    }
  }

  private final int partition;
  private final Peers peers;
  private final int parent;
  private final int firstChild;
  private final @Nullable Heard[] children;
  private final @Nullable Phase[] probedPhases;
  private boolean probeAgain = true;
  private boolean reportAgain;
  private long question = NO_QUESTION;
  private long confirmedQuestion = NO_QUESTION;
  private @Nullable Heard reported;
  private long reportedMillis;

  /**
   * A tier's tree has partition 0 at its root, and then the tier's other partitions in their order.
   *
   * @param partition 0, or one of the tier's
   */
  public Reporter(int partition, PartitionTable table, int tier, Peers peers) {
    this.partition = partition;
    this.peers = peers;
    int fanOut =
        table.tiers() > 1 && table.partitions() <= MOST_UNRELAYED ? MOST_UNRELAYED : FAN_OUT;
    int beforeFirst = Math.max(0, table.first(tier) - 1);
    int place = partition == 0 ? 0 : partition - beforeFirst;
    int parentsPlace = (place - 1) / fanOut;
    parent = parentsPlace == 0 ? 0 : beforeFirst + parentsPlace;
    firstChild = beforeFirst + place * fanOut + 1;
    children = new Heard[Math.clamp(table.first(tier + 1) - firstChild, 0, fanOut)];
    probedPhases = new Phase[children.length];
  }

  public void probed(Probe probe) {
    if (probe.question() != question) {
      question = probe.question();
      Arrays.fill(probedPhases, null);
      if (wantsQuiet()) {
        peers.whenConfirmed(() -> confirmedQuestion = probe.question());
      }
    }
    reportAgain |= probe.again();
    probeAgain |= probe.again();
  }

  public boolean wantsQuiet() {
    return question != NO_QUESTION;
  }

  public void heard(int from, Phase theirs, Signal.Answer answer, Phase ours) {
    if (from < firstChild || from >= firstChild + children.length) {
      return;
    }
    if (answer.first()) {
      // What its predecessor was told may be lost with it.
      probedPhases[from - firstChild] = null;
    }
    Heard last = children[from - firstChild];
    if (last == null || !theirs.isBehind(last.phase)) {
      children[from - firstChild] = new Heard(theirs, answer.question(), answer.report());
    } else {
      // Perhaps a new leader, which does not know the stages that its partition passed unwritten.
      peers.signal(from, ours, new Probe(question, ours.equals(last.phase)));
    }
  }

  /** Adds the children's reports to this partition's own. */
  public Report gather(Phase phase, Report own) {
    boolean unconfirmed = wantsQuiet() && question != confirmedQuestion;
    Report sum = unconfirmed ? Report.behind(own.wantsRun(), silence(partition)) : own;
    for (int i = 0; i < children.length; i++) {
      Heard heard = children[i];
      // Once the sum is behind, only a wish for a run can add to it.
      if (sum.current() || (heard != null && heard.report.wantsRun())) {
        sum = sum.plus(latest(heard, phase, firstChild + i));
      }
    }
    return sum;
  }

  private Report latest(@Nullable Heard heard, Phase phase, int child) {
    return heard != null && heard.holdsFor(phase) && heard.answers(question)
        ? heard.report
        : Report.behind(heard != null && heard.report.wantsRun(), silence(child));
  }

  private static String silence(int partition) {
    return "partition " + partition + " has not answered; it may lack a majority";
  }

  /** Passes on what the children need and have not been told. */
  public void probeChildren(Phase phase) {
    for (int i = 0; i < children.length; i++) {
      Heard heard = children[i];
      boolean unconcerned = heard != null && !heard.phase.equals(phase) && heard.holdsFor(phase);
      if (probeAgain
          || probedPhases[i] == null
          || (!unconcerned && !phase.equals(probedPhases[i]))) {
        peers.signal(firstChild + i, phase, new Probe(question, probeAgain));
        probedPhases[i] = phase;
      }
    }
    probeAgain = false;
  }

  /** Sends a report to the parent if it needs it, and returns when to think about that again. */
  public long reportUp(Phase phase, Report report, long nowMillis) {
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
      dueMillis = wantsQuiet() ? reportedMillis + FREE_RUNNING_GAP_MILLIS : 0;
    } else if (report.wantsRun() && !phase.isAdmitted()) {
      // Between runs nobody asks, so a lost wish for one must be repeated from here.
      dueMillis = reportedMillis + REPEAT_MILLIS;
    }
    if (dueMillis > nowMillis) {
      return dueMillis;
    }
    peers.signal(parent, phase, new Signal.Answer(question, reported == null, report));
    reported = new Heard(phase, question, report);
    reportedMillis = nowMillis;
    reportAgain = false;
    return report.wantsRun() && !phase.isAdmitted()
        ? reportedMillis + REPEAT_MILLIS
        : Long.MAX_VALUE;
  }
}
