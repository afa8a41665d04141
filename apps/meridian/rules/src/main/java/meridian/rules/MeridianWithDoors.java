package meridian.rules;

import blackboard.api.Bag;
import blackboard.api.Keys;
import blackboard.api.Rules;
import java.util.List;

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
    var deliveries = defineDoors(rules, rules.ranged(doorKeysEnd), parts.mail());
    parts.feeds().define(rules, FeedRules.throughDoors(deliveries));
    refuseBareTraffic(parts);
  }

  /** No rule could tell whether such rows were saved before or after those at their door. */
  static void refuseBareTraffic(Meridian.Parts parts) {
    parts
        .changes()
        .refuseWrites(
            change -> change.edit() instanceof Edit.Traffic,
            "it would overtake earlier traffic; send it through one of Meridian's services");
  }

  static Bag<Long, Delivery> defineDoors(Rules rules, Keys<Long> doors, CellMail mail) {
    var deliveries = rules.bag(Delivery.class, doors, Delivery::door).inOrder();
    rules
        .rule("open door", deliveries)
        .fire((delivery, out) -> {
          List<Change> changes = delivery.changes();
          if (changes.isEmpty() || !Change.areDeliverable(changes)) {
            return;
          }
          if (out.retried()) {
            mail.stranding().report(new Stranding.OfCell(changes.getFirst().cell(), changes), out);
          }
          changes.forEach(change -> out.emit(mail.changes(), change.packed()));
        });
    return deliveries;
  }
}
