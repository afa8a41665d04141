package meridian.index.release;

import java.util.function.BooleanSupplier;
import java.util.function.LongConsumer;
import java.util.function.Supplier;
import meridian.graph.BadInputException;
import meridian.rules.Releases;

/**
 * Orders a map's switch until the rules have carried it out.
 *
 * <p>An order stands for some runs, unless an origin changes. Meanwhile the map may be served at
 * any moment, and copying the old map's origins to it again would undo what users have defined.
 *
 * @param nextRun makes a run, and returns the state after it
 * @param copyOrigins returns whether the next map's origins were right already
 * @param order orders the switch, provided that origins have changed so many times
 */
record SwitchOrders(
    long map, Supplier<Release.State> nextRun, BooleanSupplier copyOrigins, LongConsumer order) {
  private static final int MOST_ATTEMPTS = 100;

  /** Returns a state after the switch. */
  Release.State carryOut() {
    long orderedAtOriginChanges = -1;
    long overdueRun = 0;
    int attempts = 0;
    Release.State state = nextRun.get();
    for (; !state.hasServed(map); state = nextRun.get()) {
      Releases releases = state.releases();
      if (releases.building(map).isEmpty()) {
        throw Release.superseded();
      }
      boolean isOrdered = orderedAtOriginChanges == releases.originChanges();
      if (!releases.isSwitchDue(state.run()) || (isOrdered && state.run() < overdueRun)) {
        continue;
      }
      if (++attempts > MOST_ATTEMPTS) {
        throw new BadInputException(
            "origins kept changing, so the old map is still served; load again when they rest");
      }
      if (isOrdered || copyOrigins.getAsBoolean()) {
        orderedAtOriginChanges = releases.originChanges();
        overdueRun = state.run() + Releases.NOTICE_RUNS;
        order.accept(orderedAtOriginChanges);
      }
    }
    return state;
  }
}
