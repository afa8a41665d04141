import blackboard.api.Program;
import blackboard.api.Rules;

/** Orders wait on a guard and a licence at another partition, and claims race for a name. */
public class Shop implements Program {
  record Shelf(long id, long count) {}

  record Delivery(long shelf, long count) {}

  record Licence(long shelf) {}

  record Order(long id, long shelf, long count) {}

  record Sale(long shelf, long order) {}

  record Claim(long id, long name) {}

  record Name(long name, long claim) {}

  record Loser(long id, long name) {}

  @Override
  public void define(Rules rules) {
    var ids = rules.hashed(Long.class);
    var shelves = rules.table(Shelf.class, ids, Shelf::id);
    var sales = rules.table(Sale.class, ids, Sale::shelf, Sale::order);
    var licences = rules.bag(Licence.class, ids, Licence::shelf);
    var names = rules.bag(Name.class, ids, Name::name);
    var losers = rules.bag(Loser.class, ids, Loser::id);

    rules
        .rule("deliver", rules.bag(Delivery.class, ids, Delivery::shelf))
        .with(shelves.slot())
        .fire((delivery, shelf, _) -> {
          long before = shelf.exists() ? shelf.get().count() : 0;
          shelf.set(new Shelf(delivery.shelf(), before + delivery.count()));
        });

    rules
        .rule("sell", rules.bag(Order.class, ids, Order::id))
        .with(shelves.existing(Order::shelf))
        .with(licences.read(Order::shelf))
        .with(sales.rows(Order::shelf))
        .when((order, shelf, _, _) -> shelf.get().count() >= order.count())
        .fire((order, shelf, _, sold, _) -> {
          shelf.set(new Shelf(order.shelf(), shelf.get().count() - order.count()));
          sold.put(new Sale(order.shelf(), order.id()));
        });

    rules
        .rule("claim", rules.bag(Claim.class, ids, Claim::id))
        .with(names.all(Claim::name))
        .fire((claim, owners, out) -> {
          if (owners.iterator().hasNext()) {
            out.emit(losers, new Loser(claim.id(), claim.name()));
          } else {
            out.emit(names, new Name(claim.name(), claim.id()));
          }
        });
  }
}
