import blackboard.api.Program;
import blackboard.api.Rules;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.OptionalLong;

/**
 * The back end of a delivery fleet. An order gets an idle vehicle nearby, is delivered, and is paid
 * for. Its clients do the following:
 *
 * <ul>
 *   <li>A shop writes a {@code Request}, and lists orders by customer or by status, in the order of
 *       their ids.
 *   <li>A driver writes {@code Idle} to start work, and {@code Delivered} after each trip. To move
 *       while idle, the driver leases that {@code Idle} and completes the lease with another.
 *   <li>A payment worker leases a {@code Charge}, and calls its provider with the order's id as the
 *       idempotency key. It completes the lease with a {@code Payment}, or gives the lease back.
 * </ul>
 */
public class Fleet implements Program {
  public static final int PAYMENT_ATTEMPTS = 4;
  private static final Duration FIRST_PAUSE = Duration.ofMillis(100);

  public record Cell(int x, int y) {
    List<Cell> near() {
      return List.of(
          this, new Cell(x - 1, y), new Cell(x + 1, y), new Cell(x, y - 1), new Cell(x, y + 1));
    }
  }

  public enum Status {
    WAITING,
    NO_VEHICLE,
    ASSIGNED,
    CHARGING,
    PAID,
    UNPAID
  }

  public record Order(long id, String customer, long cents, Status status, OptionalLong vehicle) {
    Order withStatus(Status next) {
      return new Order(id, customer, cents, next, vehicle);
    }

    Order assignedTo(Idle idle) {
      return new Order(id, customer, cents, Status.ASSIGNED, OptionalLong.of(idle.vehicle()));
    }
  }

  public record Request(long order, String customer, long cents, Cell pickup, Instant deadline) {
    Order asOrder() {
      return new Order(order, customer, cents, Status.WAITING, OptionalLong.empty());
    }
  }

  public record Search(long order, Cell pickup, Instant deadline) {}

  public record Idle(long vehicle, Cell cell) {}

  public record Delivered(long order, Cell cell) {}

  public record Charge(long order, long cents) {}

  public record Payment(long order, boolean paid) {}

  @Override
  public void define(Rules rules) {
    var ids = rules.hashed(Long.class);
    var cells = rules.hashed(Cell.class);

    var orders = rules.table(Order.class, ids, Order::id);
    orders.index().on(Order::customer).sortedBy(Order::id);
    orders.index().on(Order::status).sortedBy(Order::id);

    // Rules find an idle vehicle by its cell, and its driver finds it through the index.
    var idle = rules.bag(Idle.class, cells, Idle::cell);
    idle.index().on(Idle::vehicle);

    var searches = rules.bag(Search.class, cells, Search::pickup);
    var payments = rules.bag(Payment.class, ids, Payment::order);
    var charges = rules.bag(Charge.class, ids, Charge::order);
    charges.retry(PAYMENT_ATTEMPTS, FIRST_PAUSE, payments, it -> new Payment(it.order(), false));

    rules
        .rule("accept", rules.bag(Request.class, ids, Request::order))
        .with(orders.slot())
        .fire((request, order, out) -> {
          // A shop may send a request twice.
          if (order.exists()) return;
          order.set(request.asOrder());
          out.emit(searches, new Search(request.order(), request.pickup(), request.deadline()));
        });

    // These two rules compete for the search, so exactly one of them fires.
    rules
        .rule("assign", searches)
        .with(idle.takeAny(search -> search.pickup().near()))
        .with(orders.existing(Search::order))
        .fire((search, vehicle, order, out) -> order.set(order.get().assignedTo(vehicle)));
    rules
        .rule("miss the deadline", searches)
        .at(Search::deadline)
        .with(orders.existing(Search::order))
        .fire((search, order, out) -> order.set(order.get().withStatus(Status.NO_VEHICLE)));

    rules
        .rule("deliver", rules.bag(Delivered.class, ids, Delivered::order))
        .with(orders.existing(Delivered::order))
        .fire((delivered, slot, out) -> {
          Order order = slot.get();
          if (order.status() != Status.ASSIGNED) return;
          slot.set(order.withStatus(Status.CHARGING));
          out.emit(idle, new Idle(order.vehicle().orElseThrow(), delivered.cell()));
          out.emit(charges, new Charge(order.id(), order.cents()));
        });

    rules
        .rule("settle", payments)
        .with(orders.existing(Payment::order))
        .fire((payment, order, out) ->
            order.set(order.get().withStatus(payment.paid() ? Status.PAID : Status.UNPAID)));
  }
}
