package meridian.rules;

import blackboard.api.Bag;
import blackboard.api.Rules;
import java.util.List;

/**
 * <i>Doors</i> take all traffic, and pass it on once in each run. So a request is saved by one
 * partition or a few, and the cells' partitions log no writes (journal/doors.md).
 */
public final class DoorRules {
  private DoorRules() {}

  /** Lets every cell take bare traffic. */
  public static int[] allCells() {
    return new int[] {0, Names.MAX_CELLS - 1};
  }

  static Bag<Long, Delivery> deliveries(Rules rules, Blueprint blueprint) {
    int doors = blueprint.doors();
    if (!blueprint.isPaired()) {
      // The first key is the coordinator's, which has enough to do.
      return rules
          .bag(
              Delivery.class,
              rules.ranged(doors + 1),
              it -> it.door() - (long) doors * Delivery.KEY_END)
          .inOrder();
    }
    // Doors take only the start of a range that runs through all tiers, or through a wide first
    // one.
    long widening = !blueprint.isMadeInTiers() ? 32 : blueprint.isTall() ? 4 : 1;
    return rules
        .bag(Delivery.class, rules.ranged(widening * Delivery.KEY_END), Delivery::door)
        .inOrder();
  }

  static void define(Rules rules, Bag<Long, Delivery> deliveries, CellMail mail) {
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
  }

  /**
   * No rule could tell whether such rows were saved before or after those at their door.
   *
   * @param bareCells the first and last cell number of each map that does without doors
   */
  static void refuseBareTraffic(Bag<Long, Change> changes, int[] bareCells) {
    if (!isAmong(0, Names.MAX_CELLS - 1, bareCells)) {
      changes.refuseWrites(
          change -> {
            int number = Names.number(change.cell());
            return change.edit() instanceof Edit.Traffic && !isAmong(number, number, bareCells);
          },
          "it would overtake earlier traffic; send it through one of Meridian's services");
    }
  }

  private static boolean isAmong(int first, int last, int[] spans) {
    for (int i = 0; i < spans.length; i += 2) {
      if (spans[i] <= first && last <= spans[i + 1]) {
        return true;
      }
    }
    return false;
  }
}
