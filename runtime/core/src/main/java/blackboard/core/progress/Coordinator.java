package blackboard.core.progress;

import java.util.ArrayList;
import java.util.List;

/**
 * Moves a space from phase to phase. It is the extra duty of partition 0's leader, and keeps only
 * its {@link #endings} in the store, so a new leader just asks for reports again.
 *
 * <p>The phase only advances, and only on a report in which every partition has the present one. At
 * most one version is left and not closed.
 */
public final class Coordinator {
  private final Protocol protocol;
  private final long repeatMillis;
  private List<Ending> endings;
  private long question = Signal.NO_QUESTION;
  private long readable = -1;
  private Phase lastPhase;
  private long probeMillis;

  /**
   * What to do now.
   *
   * @param phase the phase to enter
   * @param probe what to ask of the partitions
   * @param dueMillis when to decide again even if nothing is heard
   */
  public record Decision(Phase phase, Signal.Probe probe, long dueMillis) {}

  private Coordinator(
      Protocol protocol, int partitions, Phase phase, List<Ending> endings, long nowMillis) {
    this.protocol = protocol;
    this.endings = endings;
    // Asking again costs every partition a message, and a large space is slower to answer.
    repeatMillis = Reporter.REPEAT_MILLIS + partitions / 4;
    lastPhase = phase;
    probeMillis = nowMillis + repeatMillis;
  }

  public static Coordinator freeRunning(
      long term, int partitions, Phase phase, List<Ending> endings, long nowMillis) {
    return new Coordinator(new FreeRunning(term), partitions, phase, endings, nowMillis);
  }

  public static Coordinator inRuns(
      long firstVersion, int partitions, Phase phase, List<Ending> endings, long nowMillis) {
    return new Coordinator(new InRuns(firstVersion), partitions, phase, endings, nowMillis);
  }

  /** Asks for a version with every write acknowledged so far. */
  public Goal fresh(Phase phase) {
    return protocol.fresh(phase);
  }

  /** Asks for the end of the work that was acknowledged so far. */
  public Goal end(Phase phase) {
    return protocol.end(phase);
  }

  /** To be stored no later than the phase that was decided with them. Oldest first. */
  public List<Ending> endings() {
    return endings;
  }

  /**
   * What the whole space's report proves.
   *
   * @param newestRevision the newest revision of the program that this node has loaded
   */
  public Frontier observe(Phase phase, Report report, int newestRevision) {
    // A version is closed only after all have reported the closing of the one before.
    readable = Math.max(readable, report.current() ? phase.closed() : phase.closed() - 1);
    Ending newest = Ending.NONE;
    for (Ending ending : endings) {
      newest = ending.version() <= readable ? ending : newest;
    }
    boolean finished =
        !phase.paused()
            && phase.revision() >= Math.max(1, newestRevision)
            && report.isSettled()
            && !report.rulePaused();
    return finished && question != Signal.NO_QUESTION
        ? new Frontier(newest, question, report.parked())
        : new Frontier(newest, Signal.NO_QUESTION, 0);
  }

  /** Acts on the report that was just observed. */
  public Decision decide(
      Phase phase, Report report, int newestRevision, boolean endAwaited, long nowMillis) {
    long asked = question;
    question = protocol.ask(endAwaited, report.current());
    boolean anew = question != asked && question != Signal.NO_QUESTION;
    boolean unfinished =
        !report.current() || endAwaited || phase.paused() || protocol.isUnderWay(phase);
    boolean waiting = unfinished && !anew && phase.equals(lastPhase);
    boolean again = waiting && probeMillis <= nowMillis;
    if (again || !waiting) {
      probeMillis = nowMillis + repeatMillis;
    }
    lastPhase = phase;
    Phase next = next(phase, report, newestRevision);
    if (next.isBehind(phase)
        || next.closed() < next.version() - 2
        || next.closed() > phase.closed() + 1) {
      throw new IllegalStateException("a space cannot go from " + phase + " to " + next);
    }
    if (next.closed() > phase.closed()) {
      remember(protocol.ending(phase, report));
    }
    return new Decision(
        next, new Signal.Probe(question, again), unfinished ? probeMillis : Long.MAX_VALUE);
  }

  private Phase next(Phase phase, Report report, int newestRevision) {
    if (phase.revision() == 0) {
      return newestRevision == 0 ? phase : phase.withProgram(newestRevision, false);
    }
    if (!report.current()) {
      return phase;
    }
    if (newestRevision > phase.revision() && (report.isSettled() || !phase.paused())) {
      return phase.paused()
          ? phase.withProgram(newestRevision, false)
          : phase.withProgram(phase.revision(), true);
    }
    return protocol.next(phase, report);
  }

  private void remember(Ending ending) {
    var kept = new ArrayList<>(endings);
    kept.removeIf(old -> old.version() < readable || old.version() >= ending.version());
    kept.add(ending);
    endings = List.copyOf(kept);
  }

  /** Why the space has not come further, in words for a user. */
  public String waitsFor(Phase phase, Report report) {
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
