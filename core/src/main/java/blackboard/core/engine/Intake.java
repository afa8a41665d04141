package blackboard.core.engine;

import blackboard.core.store.Lookahead;
import blackboard.wire.codec.Input;
import org.jspecify.annotations.Nullable;

/**
 * The parcels of accepted chunks that have not been added yet, for one batch. Taken one at a time,
 * most are consumed by their task where they lie, and never become an object or a row.
 */
final class Intake {
  /** Tasks that keep making tasks would else hold up the chunk for a whole batch. */
  private static final int MAX_PASSED_OVER = 128;

  private final Plan plan;
  private final Matcher matcher;
  private final Lookahead lookahead;
  private final @Nullable ParcelView[] ahead = new ParcelView[Lookahead.MAX_ROWS];
  private Input parcels = new Input(new byte[0]);
  private int next;
  private int end;
  private int passedOver;

  Intake(Context context, Plan plan, Matcher matcher) {
    this.plan = plan;
    this.matcher = matcher;
    lookahead = new Lookahead(context.store);
  }

  void open(Input chunk) {
    addRest();
    parcels = chunk;
  }

  boolean isEmpty() {
    return next == end && !parcels.hasRemaining();
  }

  /** Adds one parcel, as {@link Matcher#addToRunNow} does. */
  @Nullable Task addNext() {
    passedOver = 0;
    if (next == end) {
      readAhead();
    }
    return matcher.addToRunNow(view(next++));
  }

  /** Notes that another task went first. */
  void passOver() {
    if (++passedOver > MAX_PASSED_OVER) {
      addRest();
    }
  }

  void addRest() {
    passedOver = 0;
    while (next < end) {
      matcher.add(view(next++));
    }
    while (parcels.hasRemaining()) {
      view(0).read(parcels);
      matcher.add(view(0));
    }
  }

  private void readAhead() {
    next = 0;
    for (end = 0; end < ahead.length && parcels.hasRemaining(); end++) {
      ParcelView parcel = view(end);
      parcel.read(parcels);
      Plan.Role role = plan.role(parcel.type);
      if (role != null) {
        for (int tree : role.slotTrees()) {
          lookahead.add(tree, parcel.high, parcel.low);
        }
      }
    }
    lookahead.fetch();
  }

  private ParcelView view(int index) {
    ParcelView view = ahead[index];
    if (view == null) {
      view = new ParcelView();
      ahead[index] = view;
    }
    return view;
  }
}
