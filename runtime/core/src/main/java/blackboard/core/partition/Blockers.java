package blackboard.core.partition;

import blackboard.core.channel.Receivers;
import blackboard.core.engine.Engine;
import blackboard.core.engine.reservations.Handovers;
import blackboard.core.engine.tuples.Context;
import blackboard.core.ledger.Ledger;
import blackboard.core.progress.Balance;
import blackboard.core.progress.Phase;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Says what unfinished business of this partition holds up its space: a take that may yet be
 * undone, or a run's writes that have not all entered. Whoever starts a run, closes a version,
 * answers an {@code await} or switches programs asks here, so a new kind of blocker is added only
 * here.
 *
 * <p>The answers come from the store, so a new leader gives the same ones before it has an engine.
 */
final class Blockers {
  /** What keeps a run's tasks from starting. */
  enum OfRun {
    NONE,
    TAKER,
    /** A round of the space's last life holds keys here, and its release has not come. */
    OLD_ROUND,
    /** Leases have ended, and only the run's time can tell whether before it. */
    TIME,
    WRITES
  }

  /** A reason to be quiet: an await's question, or a pause. */
  private record Ask(long question, boolean paused) {}

  /** One try at draining for a revision. */
  private record Drain(int revision, int callOffs) {}

  /**
   * The {@link Context#nextNumber} at which a wish was first seen. Only takes that began earlier
   * hold it up, since busy takers would otherwise never let it come true.
   */
  private final class Horizon<T> {
    private @Nullable T wish;
    private long number;

    void note(T present) {
      if (!present.equals(wish)) {
        wish = present;
        number = context.nextNumber;
      }
    }

    boolean isBlocked(T present) {
      note(present);
      return Handovers.anyBeforeNumber(context.store, number);
    }
  }

  private final Context context;
  private final Ledger ledger;
  private final RunAdmission admission;
  private final Receivers receivers;
  private final LongSupplier question;
  private final Horizon<Ask> asked = new Horizon<>();
  private final Horizon<Drain> drained = new Horizon<>();

  Blockers(
      Context context,
      Ledger ledger,
      RunAdmission admission,
      Receivers receivers,
      LongSupplier question) {
    this.context = context;
    this.ledger = ledger;
    this.admission = admission;
    this.receivers = receivers;
    this.question = question;
  }

  OfRun ofRun() {
    if (Handovers.holdsRun(context.store)) {
      return OfRun.TAKER;
    }
    if (!admission.hasWaiting()) {
      return OfRun.NONE;
    }
    if (admission.awaitsRelease(receivers)) {
      return OfRun.OLD_ROUND;
    }
    return admission.awaitsRunTime() ? OfRun.TIME : OfRun.WRITES;
  }

  /**
   * What must cancel out over the space before the last version closes. A report has no field for a
   * tuple that may yet come back, so one counts as a chunk that this partition has sent to itself.
   */
  Balance ofVersion() {
    return Handovers.anyBeforeVersion(context.store, ledger.version())
        ? ledger.late().plus(Balance.ofChunk(context.partition, context.partition, 0))
        : ledger.late();
  }

  /** Every batch calls this, so that one pause is not taken for the one before. */
  void noteAsk() {
    asked.note(ask());
  }

  /**
   * Whether a take keeps this partition from saying that it is quiet.
   *
   * @param running the engine, unless it may start no task
   */
  boolean takerBlocksQuiet(@Nullable Engine running) {
    return Handovers.holdsRun(context.store)
        || asked.isBlocked(ask())
        || (running != null && running.missesTakenTuple());
  }

  private Ask ask() {
    return new Ask(question.getAsLong(), ledger.phase().paused());
  }

  /**
   * The revision that this partition reports as loaded. It keeps a new one back while an earlier
   * take is undecided, as a drain would stop all tasks and wait for that take.
   */
  int readyRevision(int loaded) {
    Phase phase = ledger.phase();
    boolean isBlocked =
        !phase.paused()
            && loaded > phase.revision()
            && drained.isBlocked(new Drain(loaded, phase.callOffs()));
    return isBlocked ? phase.revision() : loaded;
  }
}
