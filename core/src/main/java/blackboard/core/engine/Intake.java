package blackboard.core.engine;

import blackboard.wire.codec.Input;
import org.jspecify.annotations.Nullable;

/**
 * The parcels of an accepted chunk that have not been added yet. Taken one at a time, most are
 * consumed by their task where they lie, and never become an object or a row.
 */
final class Intake {
  /** Tasks that keep making tasks would else hold up the chunk for a whole batch. */
  private static final int MAX_PASSED_OVER = 128;

  private final Matcher matcher;
  private @Nullable Open open;

  private static final class Open {
    final Input parcels;
    final ParcelView view = new ParcelView();
    int passedOver;

    Open(Input parcels) {
      this.parcels = parcels;
    }
  }

  Intake(Matcher matcher) {
    this.matcher = matcher;
  }

  void open(Input parcels) {
    addRest();
    open = new Open(parcels);
  }

  boolean isEmpty() {
    return open == null || !open.parcels.hasRemaining();
  }

  /** Adds one parcel, as {@link Matcher#addToRunNow} does. */
  @Nullable Task addNext() {
    if (open == null) {
      return null;
    }
    open.passedOver = 0;
    open.view.read(open.parcels);
    return matcher.addToRunNow(open.view);
  }

  /** Notes that another task went first. */
  void passOver() {
    if (open != null && ++open.passedOver > MAX_PASSED_OVER) {
      addRest();
    }
  }

  void addRest() {
    Open rest = open;
    open = null;
    while (rest != null && rest.parcels.hasRemaining()) {
      rest.view.read(rest.parcels);
      matcher.add(rest.view);
    }
  }
}
