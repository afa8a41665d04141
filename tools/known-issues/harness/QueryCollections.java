import blackboard.api.*;
import blackboard.client.*;
import java.util.*;
import java.util.function.Supplier;

public class QueryCollections {
  public static class Shop implements Program {
    public enum Status {
      OPEN,
      PAID
    }

    public record Order(long customer, long id, Status status) {}

    public record Tally(long customer) {}

    public record Statuses(long customer) {}

    public record History(long customer) {}

    public record First(long customer) {}

    public void define(Rules rules) {
      var orders = rules.table(Order.class, rules.hashed(Long.class), Order::customer, Order::id);
      rules.query(
          Tally.class,
          (q, snapshot) -> {
            var tally = new HashMap<Status, Long>();
            for (Order order : snapshot.at(orders, q.customer()))
              tally.merge(order.status(), 1L, Long::sum);
            return tally;
          });
      rules.query(
          Statuses.class,
          (q, snapshot) -> {
            var all = new HashSet<Status>();
            for (Order order : snapshot.at(orders, q.customer())) all.add(order.status());
            return all;
          });
      rules.query(
          History.class,
          (q, snapshot) -> {
            var all = new ArrayList<Order>();
            snapshot.at(orders, q.customer()).forEach(all::add);
            return all;
          });
      rules.query(First.class, (q, snapshot) -> snapshot.at(orders, q.customer()).find(1));
    }
  }

  /** A refusal is no wrong answer. */
  static boolean wrong(String what, Object expected, Supplier<Object> call) {
    Object got;
    try {
      got = call.get();
    } catch (BlackboardException.Refused e) {
      if (e.reason() != BlackboardException.Reason.INVALID) throw e;
      Lab.say(what + ": refused: " + e.getMessage());
      return false;
    } catch (ClassCastException e) {
      got = e;
    }
    Lab.say(what + ": expected " + expected + ", got " + got);
    return !expected.equals(got);
  }

  @SuppressWarnings("unchecked")
  public static void main(String[] args) {
    Lab.judge(
        180,
        () -> {
          Blackboard cluster = Lab.cluster(1);
          cluster.deploy("shop", Shop.class, Deployment.withPartitions(2));
          Space shop = Lab.CONTROL ? cluster.space("shop", new Shop()) : cluster.space("shop");
          var first = new Shop.Order(7, 1, Shop.Status.OPEN);
          shop.write(first, new Shop.Order(7, 2, Shop.Status.OPEN));
          return wrong(
                  "open orders",
                  2L,
                  () -> shop.query(new Shop.Tally(7), Map.class).getOrDefault(Shop.Status.OPEN, 0L))
              | wrong(
                  "has an open order",
                  true,
                  () -> shop.query(new Shop.Statuses(7), Set.class).contains(Shop.Status.OPEN))
              | wrong(
                  "history has order 1",
                  true,
                  () -> shop.query(new Shop.History(7), List.class).contains(first))
              | wrong(
                  "id of the first order",
                  1L,
                  () ->
                      ((Optional<Shop.Order>) shop.query(new Shop.First(7), Optional.class))
                          .get()
                          .id());
        });
  }
}
