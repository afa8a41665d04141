package meridian.rules;

import blackboard.api.Bag;
import blackboard.api.Keys;
import blackboard.api.Rules;

/**
 * {@link TieredMeridian} behind a tier of <i>doors</i>, which take all traffic and pass it on once
 * in each run. So a request is saved by a few partitions, and the cells' partitions log no writes.
 */
public final class MeridianWithDoors extends ProgramWithDoors {
  public static final int TIERS = 4;

  public static int[] shares() {
    return new int[] {1, 10, 4, 1};
  }

  @Override
  public void define(Rules rules) {
    define(rules, shares(), Delivery.KEY_END);
  }

  static void define(Rules rules, int[] shares, long doorKeysEnd) {
    Meridian.Parts parts = TieredMeridian.define(rules, shares);
    var deliveries = defineDoors(rules, rules.ranged(doorKeysEnd), parts.changes());
    parts.feeds().define(rules, FeedRules.throughDoors(deliveries));
  }

  static Bag<Long, Delivery> defineDoors(Rules rules, Keys<Long> doors, Bag<Long, Change> changes) {
    var deliveries = rules.bag(Delivery.class, doors, Delivery::door).inOrder();
    rules
        .rule("open door", deliveries)
        .fire((delivery, out) -> {
          if (Change.areDeliverable(delivery.changes())) {
            delivery.changes().forEach(change -> out.emit(changes, change.packed()));
          }
        });
    return deliveries;
  }
}
