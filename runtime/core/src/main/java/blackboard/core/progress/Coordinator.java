package blackboard.core.progress;

import blackboard.wire.space.PartitionTable;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;

/**
 * Moves a space from phase to phase. It is the extra duty of partition 0's leader, and stores only
 * a {@link CoordinatorState}, so a new leader just asks for reports again. A list of reports has
 * one for each tier, about that tier's phase.
 *
 * <p>A tier's phase only advances, and only once all its partitions have reported the present one.
 * It has at most one version that is left and not closed, and is never ahead of the tier before.
 */
public final class Coordinator {
  private final SpaceProtocol protocol;
  private final Announcer announcer;
  private final Switching switching;
  private final long repeatMillis;
  private int slowdown = 1;

  /** When to ask each tier again. */
  private final long[] probeMillis;

  private long question = Signal.NO_QUESTION;
  private CoordinatorState last;

  /**
   * What to do now.
   *
   * @param standing what to enter, all in one entry
   * @param probes what to ask of each tier
   * @param dueMillis when to decide again even if nothing is heard
   */
  public record Decision(CoordinatorState standing, List<Signal.Probe> probes, long dueMillis) {}

  /**
   * The newest revision of the program that this node has loaded, or 0 while the space may not
   * begin.
   *
   * @param held whether a deploy holds the space, which then enters that revision still paused
   * @param present what is known of the revision that the space is in
   */
  public record Revision(int number, boolean held, Hold present) {
    boolean follows(Phase phase) {
      return number > phase.revision();
    }
  }

  /** Whether a deploy may rely on a pause. */
  public enum Hold {
    NOT_HELD,
    MAY_BE_HELD,
    LAPSED_HOLD
  }

  private Coordinator(
      SpaceProtocol protocol, int partitions, CoordinatorState standing, long nowMillis) {
    this.protocol = protocol;
    // Asking again costs every partition a message, and a large space is slower to answer.
    repeatMillis = Reporter.REPEAT_MILLIS + partitions / 4;
    switching = new Switching(protocol, nowMillis);
    last = standing;
    announcer = new Announcer(standing);
    probeMillis = new long[standing.tiers()];
    Arrays.fill(probeMillis, nowMillis + repeatMillis);
  }

  public static Coordinator freeRunning(
      long term, int partitions, CoordinatorState standing, long nowMillis) {
    return new Coordinator(new FreeRunning(term), partitions, standing, nowMillis);
  }

  public static Coordinator inRuns(
      long term,
      long firstVersion,
      PartitionTable table,
      CoordinatorState standing,
      long nowMillis) {
    return new Coordinator(
        new InRuns(firstVersion, table, term, nowMillis), table.partitions(), standing, nowMillis);
  }

  /** Asks for a version with every write acknowledged so far. */
  public Goal fresh(CoordinatorState standing) {
    return protocol.fresh(standing);
  }

  /** The same, where the last version will do if nothing has changed since. */
  public Goal freshOrUnchanged(CoordinatorState standing) {
    return protocol.freshOrUnchanged(standing);
  }

  /** Whether it will make this version or a later one readable without being asked again. */
  public boolean wants(long version) {
    return protocol.wants(version);
  }

  /** Asks for the end of the work that was acknowledged so far. */
  public Goal end(CoordinatorState standing) {
    return protocol.end(standing);
  }

  /** Sets the pace that the program allows. */
  public void pace(long mostMillis) {
    protocol.pace(mostMillis);
  }

  /** Sets whether the program lets a later tier enter a run ahead of its turn. */
  public void letTiersGoAhead(boolean isAllowed) {
    protocol.letTiersGoAhead(isAllowed);
  }

  /** Notes the dues that came with a report. */
  public void heard(List<Due> dues) {
    protocol.heard(dues);
  }

  /** What the reports prove. */
  public KnownProgress observe(CoordinatorState standing, List<Report> reports, Revision newest) {
    announcer.judge(standing, reports);
    Ending readable = announcer.readable(standing);
    Report whole = Report.sum(reports);
    return question != Signal.NO_QUESTION && isAtRest(standing, whole, newest)
        ? new KnownProgress(readable, question, whole.parked())
        : new KnownProgress(readable, Signal.NO_QUESTION, 0);
  }

  private boolean isAtRest(CoordinatorState standing, Report whole, Revision newest) {
    Phase phase = standing.first();
    return whole.current()
        && !phase.paused()
        && phase.revision() >= Math.max(1, newest.number)
        && protocol.isAtRest(standing, whole, announcer.readable(standing));
  }

  /** No readable version from this one on is torn. */
  public long cleanSince() {
    return announcer.cleanSince();
  }

  /** Has it wait so many times as long before it asks again. */
  public void slowDown(int factor) {
    slowdown = factor;
  }

  /** Acts on the reports that were just observed. */
  public Decision decide(
      CoordinatorState standing,
      List<Report> reports,
      Revision newest,
      boolean endAwaited,
      long nowMillis) {
    long asked = question;
    Report whole = Report.sum(reports);
    boolean asks = switching.wantsAnswers(standing, whole, newest, nowMillis) || endAwaited;
    question = protocol.ask(standing, asks, whole.current(), isAtRest(standing, whole, newest));
    boolean anew = question != asked && question != Signal.NO_QUESTION;
    CoordinatorState next =
        next(announcer.withoutTorn(standing), reports, asked, newest, nowMillis);
    check(standing, next);
    long dueMillis = protocol.dueMillis() > nowMillis ? protocol.dueMillis() : Long.MAX_VALUE;
    List<Optional<List<Due>>> openings = protocol.openings(next);
    var probes = new ArrayList<Signal.Probe>(standing.tiers());
    for (int tier = 0; tier < standing.tiers(); tier++) {
      Phase phase = standing.phases().get(tier);
      boolean unfinished =
          !reports.get(tier).current()
              || question != Signal.NO_QUESTION
              || (standing.tiers() > 1
                  && !phase.ahead()
                  && !reports.get(tier).isSettledWithinTier())
              || reports.get(tier).cuts().waiting().holdsUpNextCut()
              || endAwaited
              || phase.paused()
              // One that is left in its run may have missed that the cut has passed.
              || standing.mayKeepEnd(tier)
              || newest.follows(phase)
              || protocol.isUnderWay(standing, tier);
      boolean waiting = unfinished && !anew && phase.equals(last.phases().get(tier));
      boolean again = waiting && probeMillis[tier] <= nowMillis;
      if (again || !waiting) {
        probeMillis[tier] = nowMillis + slowdown * repeatMillis;
      }
      Report report = phase.joint() ? Report.sum(reports) : reports.get(tier);
      long passed = report.hasPassedCut() ? phase.cut() : Signal.NO_CUT;
      probes.add(new Signal.Probe(question, again, openings.get(tier), Signal.NO_TERM, passed));
      dueMillis = unfinished ? Math.min(dueMillis, probeMillis[tier]) : dueMillis;
    }
    last = standing;
    return new Decision(next, probes, dueMillis);
  }

  /** All tiers drain and change their revision together, wherever each is in its run. */
  private CoordinatorState next(
      CoordinatorState standing,
      List<Report> reports,
      long answered,
      Revision newest,
      long nowMillis) {
    int overtaken = standing.overtakenTier();
    if (overtaken >= 0) {
      // Its run is over, and a new revision must not give it more to do there.
      Report report = reports.get(overtaken);
      return report.current() && question == Signal.NO_QUESTION
          ? standing.ending(overtaken, report)
          : standing;
    }
    return switching
        .next(standing, Report.sum(reports), answered, newest, nowMillis)
        .orElseGet(() -> protocol.next(standing, reports, nowMillis));
  }

  private static void check(CoordinatorState from, CoordinatorState to) {
    for (int tier = 0; from != to && tier < to.tiers(); tier++) {
      Phase before = from.phases().get(tier);
      Phase after = to.phases().get(tier);
      if (after.isBehind(before)
          || after.closed() < after.version() - 2
          || after.closed() > before.closed() + 1
          || (tier > 0 && after.nextRun() > to.phases().get(tier - 1).nextRun())) {
        throw new IllegalStateException("a space cannot go from " + from + " to " + to);
      }
    }
  }

  /** Why the oldest open version has not come further, in words for a user. */
  public String waitsFor(CoordinatorState standing, List<Report> reports, Revision newest) {
    Report whole = Report.sum(reports);
    if (newest.follows(standing.first()) && whole.current() && whole.loaded() < newest.number) {
      return ("a node has yet to load revision %d of the program; see cluster status."
              + " Or a taker has yet to say whether it keeps its tuples")
          .formatted(newest.number);
    }
    int tier = standing.tiers() - 1;
    while (tier > 0 && reports.get(tier).current() && !protocol.isUnderWay(standing, tier)) {
      tier--;
    }
    Phase phase = standing.phases().get(tier);
    Report report = phase.paused() || phase.joint() ? whole : reports.get(tier);
    String reason =
        report.waitsFor().isEmpty()
            ? "tuples are on their way between partitions, or a partition has stopped answering"
            : report.waitsFor();
    if (phase.paused()) {
      return "the space is draining for a new revision of its program: " + reason;
    }
    return protocol.describe(phase)
        + (report.rulePaused() ? "a paused rule has tuples waiting for it; resume it" : reason);
  }
}
