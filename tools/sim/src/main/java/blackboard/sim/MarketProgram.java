package blackboard.sim;

import blackboard.api.Program;
import blackboard.api.Rule;
import blackboard.api.Rules;
import java.util.function.IntFunction;

/**
 * Rules that each wait for two inputs, by tests that the runtime indexes. It does that only for a
 * comparison that is written in place, so these cannot be drawn as a {@link RandomProgram}'s are.
 */
record MarketProgram(boolean inRuns) implements Program {
  static final int RULES = 6;

  /** It triggers the rule with that number, which may charge another shop's budget. */
  record Order(long shop, long id, int rule, long sort, long price, long payer) {}

  record Item(long shop, long id, long sort, long worth) {}

  record Voucher(long shop, long id, long worth) {}

  record Budget(long shop, long left) {}

  @Override
  public void define(Rules rules) {
    if (inRuns) {
      rules.inRuns();
    }
    var shops = rules.hashed(Long.class);
    var orders = rules.bag(Order.class, shops, Order::shop);
    var items = rules.bag(Item.class, shops, Item::shop);
    var vouchers = rules.bag(Voucher.class, shops, Voucher::shop);
    var budgets = rules.table(Budget.class, shops, Budget::shop);
    IntFunction<Rule<Order>> rule =
        number -> rules.rule("fill " + number, orders).when(order -> order.rule() == number);

    rule.apply(0)
        .with(items.take(Order::shop, (order, item) -> order.sort() == item.sort()))
        .with(budgets.existing(Order::shop))
        .when((order, _, budget) -> budget.get().left() >= order.price())
        .fire((order, _, budget, _) -> budget.set(less(budget.get(), order)));
    rule.apply(1)
        .with(budgets.existing(Order::shop))
        .with(items.take(Order::shop, (order, item) -> order.sort() == item.sort()))
        .when((order, budget, _) -> order.price() <= budget.get().left())
        .fire((order, budget, _, _) -> budget.set(less(budget.get(), order)));
    rule.apply(2)
        .with(items.take(Order::shop, (order, item) -> order.sort() == item.sort()))
        .with(budgets.existing(Order::payer))
        .when((order, _, budget) -> budget.get().left() >= order.price())
        .fire((order, _, budget, _) -> budget.set(less(budget.get(), order)));
    rule.apply(3)
        .with(items.take(Order::shop, (order, item) -> order.sort() == item.sort()))
        .with(vouchers.take(Order::shop, (order, voucher) -> order.price() == voucher.worth()))
        .fire((_, _, _, _) -> {});
    rule.apply(4)
        .with(vouchers.take(Order::shop, (order, voucher) -> order.price() <= voucher.worth()))
        .with(items.take(Order::shop, (order, item) -> order.sort() == item.sort()))
        .fire((_, _, _, _) -> {});
    rule.apply(5)
        .with(vouchers.take(Order::shop))
        .with(items.take(Order::shop, (order, item) -> order.price() < item.worth()))
        .fire((_, _, _, _) -> {});
  }

  private static Budget less(Budget budget, Order order) {
    return new Budget(budget.shop(), budget.left() - order.price());
  }
}
