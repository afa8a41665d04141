package blackboard.core.progress;

import static blackboard.core.progress.Signal.NO_QUESTION;

import blackboard.core.progress.Signal.Probe;
import blackboard.wire.space.PartitionTable;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Function;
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
 * <p>A chunk for a later stage or tier wakes nobody, and is left out of the counts. Its sender
 * reports a {@link Due}, which comes back down in the next opening, and an older report does not
 * hold for a subtree that is owed one. So a stage costs one commit, at the partitions that work.
 *
 * <p>Before its {@link Phase#ahead seal} a tier is woken by chunks that are not counted. So a
 * report from then holds afterwards only if it had accepted all that the seal names. Such a subtree
 * is not told of the seal either, and a run whose work was all done ahead ends without another
 * round.
 *
 * <p>In a free-running space a client's write wakes a partition too. So an await asks a numbered
 * question, and counts only reports from leaders that a quorum has confirmed since they heard it.
 * Those hold every write that was acknowledged before, and nothing need be logged.
 */
public final class Reporter {
  static final long REPEAT_MILLIS = 200;

  /** A busy free-running partition goes quiet after every batch; the end needs only the last. */
  private static final long FREE_RUNNING_GAP_MILLIS = 4;

  /** A report, with the phase and the question that it is about. */
  public record Heard(
      Phase phase, long question, Report report, List<Due> dues, List<Due> accepted) {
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

    /** Whether it did all its work ahead, if the present phase's seal names just these. */
    boolean holdsUnderSeal(Phase present, List<Due> owed) {
      return phase.isSealedBy(present)
          && !phase.mustLog(present)
          && report.quiet()
          && !report.rulePaused()
          && owed.stream().allMatch(due -> accepted.stream().anyMatch(due::isMetBy));
    }

    /** Whether it is the last report of the run that a phase has closed, under the same program. */
    boolean isLastBefore(Phase present) {
      return phase.isSealed()
          && phase.ended().equals(present)
          && report.quiet()
          && !report.rulePaused()
          && report.nextStage() == Report.NO_STAGE;
    }
  }

  private final int partition;
  private final long term;
  private final OtherLeaders peers;
  private final int parent;
  private final int firstChild;
  private final ReportTree tree;
  private final @Nullable Heard[] children;
  private final @Nullable Phase[] probedPhases;
  private final boolean[] probeAgain;
  private final long[] newestTerms;

  /** The stage of the newest opening, which is kept in one part for each child and one for here. */
  private @Nullable Phase opened;

  private final Map<Integer, List<Due>> owed = new HashMap<>();
  private boolean reportAgain;
  private boolean keepsEnd;

  /** Whether a question was asked, and is no longer. */
  private boolean wasAnswered;

  private long passed = Signal.NO_CUT;
  private long toldPassed = Signal.NO_CUT;
  private long question = NO_QUESTION;
  private long confirmedQuestion = NO_QUESTION;
  private @Nullable Heard reported;
  private long reportedMillis;

  /** The partition is 0, or one of the tier's. */
  public Reporter(int partition, PartitionTable table, int tier, long term, OtherLeaders peers) {
    this.term = term;
    this.partition = partition;
    this.peers = peers;
    tree = new ReportTree(table, tier);
    parent = tree.parentOf(partition);
    firstChild = tree.firstChild(partition);
    children = new Heard[tree.childCount(partition)];
    probedPhases = new Phase[children.length];
    probeAgain = new boolean[children.length];
    Arrays.fill(probeAgain, true);
    newestTerms = new long[children.length];
  }

  public void probed(Phase phase, Probe probe) {
    probe.opening().ifPresent(dues -> open(phase, dues));
    if (probe.question() != question) {
      question = probe.question();
      wasAnswered = !wantsQuiet();
      Arrays.fill(probedPhases, null);
      if (wantsQuiet()) {
        peers.whenConfirmed(() -> confirmedQuestion = probe.question());
      }
    }
    passed = Math.max(passed, probe.passed());
    if (probe.again()) {
      reportAgain = true;
      Arrays.fill(probeAgain, true);
    }
  }

  private void open(Phase phase, List<Due> dues) {
    if (opened != null && opened.orLater(phase).isSameStage(opened)) {
      return;
    }
    opened = phase;
    owed.clear();
    for (Due due : dues) {
      int branch = due.to();
      while (branch != partition && branch != 0 && tree.parentOf(branch) != partition) {
        branch = tree.parentOf(branch);
      }
      owed.computeIfAbsent(branch, _ -> new ArrayList<>()).add(due);
    }
    for (int i = 0; i < children.length; i++) {
      Phase told = probedPhases[i];
      probedPhases[i] = told != null && told.isSameStage(phase) ? null : told;
    }
  }

  private boolean isOpen(Phase phase) {
    return opened != null && opened.isSameStage(phase);
  }

  /** What this partition or a child's subtree is owed in a stage, if its opening has come. */
  public Optional<List<Due>> opening(Phase phase, int member) {
    return isOpen(phase) ? Optional.of(owed.getOrDefault(member, List.of())) : Optional.empty();
  }

  /**
   * Says whether the children may be left in a run that has ended; see {@link CoordinatorState}.
   */
  public void keepEnd(boolean keeps) {
    keepsEnd = keeps;
  }

  private boolean holds(Heard heard, Phase phase, int member) {
    if (keepsEnd && heard.isLastBefore(phase)) {
      return true;
    }
    if (heard.phase.ahead() && !heard.phase.equals(phase)) {
      return opening(phase, member).filter(dues -> heard.holdsUnderSeal(phase, dues)).isPresent();
    }
    return heard.holdsFor(phase)
        && (heard.phase.equals(phase) || !isOpen(phase) || !owed.containsKey(member));
  }

  /** Whether the coordinator's word comes through another partition. */
  public boolean isRelayed() {
    return parent != 0;
  }

  public long question() {
    return question;
  }

  /** The newest cut that is known to have passed. */
  public long passed() {
    return passed;
  }

  public boolean wantsQuiet() {
    return question != NO_QUESTION;
  }

  public void heard(int from, Phase theirs, Signal.Answer answer) {
    if (from < firstChild || from >= firstChild + children.length) {
      return;
    }
    newestTerms[from - firstChild] = Math.max(newestTerms[from - firstChild], answer.term());
    if (answer.first()) {
      // What its predecessor was told may be lost with it.
      probedPhases[from - firstChild] = null;
    }
    Heard last = children[from - firstChild];
    if (last == null || !theirs.isBehind(last.phase)) {
      children[from - firstChild] =
          new Heard(theirs, answer.question(), answer.report(), answer.dues(), answer.accepted());
    } else {
      // Perhaps a new leader, which does not know the stages that its partition passed unwritten.
      probeAgain[from - firstChild] = true;
    }
  }

  /** This partition's report, as it may be counted now. */
  public Heard own(Phase phase, Report report, List<Due> dues, List<Due> accepted) {
    return new Heard(phase, wantsQuiet() ? confirmedQuestion : NO_QUESTION, report, dues, accepted);
  }

  /** Adds the children's reports to this partition's own. */
  public Report gather(Phase phase, Heard own) {
    return addChildren(phase, latest(own, phase, partition));
  }

  /** For a tier that this partition coordinates and is not in. */
  public Report gather(Phase phase) {
    return addChildren(phase, Report.empty());
  }

  private Report addChildren(Phase phase, Report own) {
    Report sum = own;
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
    if (heard == null || !holds(heard, phase, child) || !heard.answers(question)) {
      return Report.behind(heard != null && heard.report.wantsRun(), silence(child));
    }
    boolean isOfThisStage = heard.phase.equals(phase) || heard.phase.ahead();
    return isOfThisStage ? heard.report : heard.report.inLaterStage();
  }

  private static String silence(int partition) {
    return "partition " + partition + " has not answered; it may lack a majority";
  }

  /**
   * Passes on what the children need and have not been told.
   *
   * @param committed whether all that the probes depend on has committed here
   */
  public void probeChildren(Phase phase, boolean committed) {
    for (int i = 0; i < children.length; i++) {
      Heard heard = children[i];
      int child = firstChild + i;
      if (probeAgain[i]
          || probedPhases[i] == null
          || (!phase.equals(probedPhases[i])
              && (heard == null || heard.phase.equals(phase) || !holds(heard, phase, child)))) {
        // Only a coordinator that has had its question answered knows whose reports ended a run.
        long finalTerm =
            partition == 0 && wasAnswered && heard != null ? newestTerms[i] : Signal.NO_TERM;
        var probe = new Probe(question, probeAgain[i], opening(phase, child), finalTerm, passed);
        send(child, phase, probe, committed);
        probedPhases[i] = phase;
        probeAgain[i] = false;
      } else if (toldPassed < passed) {
        // The phase that it has spares it an entry, or a stage in which it has nothing to do.
        var probe = new Probe(question, false, Optional.empty(), Signal.NO_TERM, passed);
        send(child, Objects.requireNonNull(probedPhases[i]), probe, committed);
      }
    }
    toldPassed = passed;
  }

  private void send(int child, Phase phase, Probe probe, boolean committed) {
    if (committed) {
      peers.probeNow(child, phase, probe);
    } else {
      peers.signal(child, phase, probe);
    }
  }

  private List<Due> ofSubtree(Heard own, Function<Heard, List<Due>> part) {
    if (children.length == 0) {
      return part.apply(own);
    }
    var dues = new ArrayList<>(part.apply(own));
    for (Heard heard : children) {
      dues.addAll(heard == null ? List.of() : part.apply(heard));
    }
    return dues;
  }

  /** Clients wait until a cut has been reported, however much work is left here. */
  private static boolean isNewsOfCuts(Report report, Phase phase, Heard told) {
    return phase.cut() != told.phase.cut()
        || report.cuts().waiting() != told.report.cuts().waiting();
  }

  /**
   * Sends a report to the parent if it needs it, and returns when to think about that again.
   *
   * @param asks whether this partition is in a stage whose opening it has not been told
   */
  public long reportUp(Heard own, boolean asks, long nowMillis) {
    Phase phase = own.phase;
    Report report = gather(phase, own);
    List<Due> dues = ofSubtree(own, Heard::dues);
    Report last =
        reported != null && reported.phase.equals(phase) && reported.answers(question)
            ? reported.report
            : null;
    // Whoever has the opening need say nothing until its work is done.
    boolean mayWork = isOpen(phase) && !wantsQuiet();
    long dueMillis = Long.MAX_VALUE;
    if (reportAgain
        || (last == null && (report.quiet() || asks || (report.current() && !mayWork)))
        || (last != null && !last.current() && report.current())
        || (reported == null)
        || (report.current() && isNewsOfCuts(report, phase, reported))
        || (report.current()
            && reported.report.current()
            && report.loaded() != reported.report.loaded())
        || (last != null && !report.late().equals(last.late()))
        || (report.wantsRun() && !phase.isAdmitted() && (last == null || !last.wantsRun()))) {
      dueMillis = 0;
    } else if (report.quiet() && (!report.equals(last) || !dues.equals(reported.dues))) {
      dueMillis = wantsQuiet() ? reportedMillis + FREE_RUNNING_GAP_MILLIS : 0;
    } else if (report.wantsRun() && !phase.isAdmitted()) {
      // Between runs nobody asks, so a lost wish for one must be repeated from here.
      dueMillis = reportedMillis + REPEAT_MILLIS;
    }
    if (dueMillis > nowMillis) {
      return dueMillis;
    }
    List<Due> accepted = phase.ahead() ? ofSubtree(own, Heard::accepted) : List.of();
    var answer = new Signal.Answer(question, term, reported == null, report, dues, accepted);
    peers.signal(parent, phase, answer);
    reported = new Heard(phase, question, report, dues, accepted);
    reportedMillis = nowMillis;
    reportAgain = false;
    return report.wantsRun() && !phase.isAdmitted()
        ? reportedMillis + REPEAT_MILLIS
        : Long.MAX_VALUE;
  }
}
