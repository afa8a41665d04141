package blackboard.core.engine.matching;

import blackboard.core.engine.scheduling.Task;
import blackboard.core.engine.tuples.ParcelView;
import blackboard.core.engine.tuples.TypePlan;
import blackboard.wire.codec.Input;
import blackboard.wire.codec.Output;
import org.jspecify.annotations.Nullable;

/**
 * The parcels of a batch that have not been added yet: the rest of an accepted chunk, and triggers
 * that tasks have emitted to their own partition. Taken one at a time, most are consumed by their
 * task where they lie, and never become an object or a row.
 */
public final class Intake {
  /** Tasks that keep making tasks would else hold up the parcels for a whole batch. */
  private static final int MAX_PASSED_OVER = 128;

  private final TypePlan plan;
  private final Matcher matcher;
  private @Nullable Open open;
  private @Nullable Output emitted;
  private int emittedCount;
  private int passedOver;

  /** Whether parcels may wait here. If tasks are ranked or cannot start, each is added at once. */
  public boolean defers;

  /** {@code isOwn} if tasks of this partition emitted them. */
  private record Open(Input parcels, ParcelView view, boolean isOwn) {}

  public Intake(TypePlan plan, Matcher matcher) {
    this.plan = plan;
    this.matcher = matcher;
  }

  public void open(Input parcels) {
    addOpen();
    open = new Open(parcels, new ParcelView(), false);
    if (!defers) {
      addOpen();
    }
  }

  /** Takes a task's output to its own partition. */
  public void emit(ParcelView parcel) {
    TypePlan.Role role = plan.role(parcel.type);
    if (!defers || role == null || !role.runsOnArrival()) {
      makeWayFor(parcel.type);
      matcher.add(parcel);
      return;
    }
    if (emitted == null) {
      emitted = new Output();
    }
    parcel.write(emitted);
    emittedCount++;
  }

  /** A trigger's age dates from when it is added, so those emitted before it are added first. */
  public void makeWayFor(int type) {
    if (emittedCount > 0 || (open != null && open.isOwn)) {
      TypePlan.Role role = plan.role(type);
      if (role != null && role.triggers()) {
        addAll();
      }
    }
  }

  public boolean hasOpenChunk() {
    return open != null && open.parcels.hasRemaining();
  }

  public int emittedCount() {
    return emittedCount;
  }

  public boolean isEmpty() {
    return !hasOpenChunk() && emittedCount == 0;
  }

  /** Adds one parcel, as {@link Matcher#addToRunNow} does. */
  public @Nullable Task addNext() {
    passedOver = 0;
    if (!hasOpenChunk()) {
      openEmitted();
    }
    if (open == null) {
      return null;
    }
    open.view.read(open.parcels);
    return matcher.addToRunNow(open.view);
  }

  /** Notes that another task went first. */
  public void passOver() {
    if (++passedOver > MAX_PASSED_OVER) {
      addAll();
    }
  }

  public void addAll() {
    passedOver = 0;
    addOpen();
    openEmitted();
    addOpen();
  }

  /** Adds the rest of the open chunk. */
  public void addOpen() {
    Open rest = open;
    open = null;
    while (rest != null && rest.parcels.hasRemaining()) {
      rest.view.read(rest.parcels);
      matcher.add(rest.view);
    }
  }

  private void openEmitted() {
    open =
        emitted == null
            ? null
            : new Open(new Input(emitted.array(), 0, emitted.size()), new ParcelView(), true);
    emitted = null;
    emittedCount = 0;
  }
}
