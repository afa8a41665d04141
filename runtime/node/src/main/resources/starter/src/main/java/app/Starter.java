package app;

import blackboard.api.Program;
import blackboard.api.Rules;

/** Ships each order once there is enough stock for it. */
public class Starter implements Program {
  public record Stock(String item, long count) {}

  public record Order(long id, String item, long count) {}

  public record Shipped(long order) {}

  @Override
  public void define(Rules rules) {
    var items = rules.hashed(String.class);
    var stock = rules.table(Stock.class, items, Stock::item);
    var orders = rules.bag(Order.class, items, Order::item);
    var shipped = rules.bag(Shipped.class, rules.hashed(Long.class), Shipped::order);

    rules
        .rule("ship", orders)
        .with(stock.existing(Order::item))
        .when((order, shelf) -> shelf.get().count() >= order.count())
        .fire(
            (order, shelf, out) -> {
              shelf.set(new Stock(order.item(), shelf.get().count() - order.count()));
              out.emit(shipped, new Shipped(order.id()));
            });
  }
}
