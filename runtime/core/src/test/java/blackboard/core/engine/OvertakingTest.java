package blackboard.core.engine;

import static org.assertj.core.api.Assertions.assertThat;

import blackboard.api.Rules;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Which tasks pass one at their key that waits for a full channel. All triggers have key 0. */
class OvertakingTest {
  private static final long FAR = 15;

  record Order(long key, String state) {}

  record Place(long id) {}

  record Cancel(long id) {}

  /** Its task fails unless the order has been placed. */
  record Ship(long id) {}

  record Purge(long id) {}

  record Ping(long id) {}

  record Packing() {}

  record Label() {}

  record Pickup() {}

  record Mail(String text) {}

  private final Engines engines = new Engines(2, OvertakingTest::define);

  private static void define(Rules rules) {
    var keys = rules.ranged(20);
    var orders = rules.table(Order.class, keys, Order::key);
    var mails = rules.bag(Mail.class, keys, _ -> FAR);
    var packings = rules.bag(Packing.class, keys, _ -> 0L);
    var labels = rules.bag(Label.class, keys, _ -> 0L);
    rules
        .rule("place", rules.bag(Place.class, keys, _ -> 0L))
        .with(orders.slot(Place::id))
        .fire((it, order, out) -> {
          order.set(new Order(it.id, "placed"));
          out.emit(packings, new Packing());
          out.emit(labels, new Label());
          out.emit(mails, new Mail("placed"));
        });
    rules.rule("pack", packings).with(orders.slot()).fire((_, _, _) -> {});
    rules
        .rule("cancel", rules.bag(Cancel.class, keys, _ -> 0L))
        .with(orders.slot(Cancel::id))
        .fire((_, order, _) -> order.remove());
    rules
        .rule("ship", rules.bag(Ship.class, keys, _ -> 0L))
        .with(orders.slot(Ship::id))
        .fire((it, order, _) -> order.set(new Order(it.id, order.get().state + ", shipped")));
    rules
        .rule("purge", rules.bag(Purge.class, keys, _ -> 0L))
        .with(orders.slot(Purge::id))
        .fire((_, order, _) -> order.remove());
    rules
        .rule("pick up", rules.bag(Pickup.class, keys, _ -> 0L))
        .with(labels.take(_ -> 0L))
        .with(orders.slot())
        .fire((_, _, _, _) -> {});
    rules.rule("ping", rules.bag(Ping.class, keys, _ -> 0L)).fire((_, _) -> {});
  }

  @BeforeEach
  void fillChannel() {
    engines.full.add(1);
  }

  private void run(Record... tuples) {
    engines.write(tuples);
    engines.settle();
  }

  private void drainChannel() {
    engines.full.clear();
    engines.settle();
  }

  @Test
  void aTaskThatChangesTheSameRowsWaits() {
    run(new Order(0, "old"), new Place(0), new Ship(0));
    drainChannel();
    assertThat(engines.read(Order.class)).containsExactly(new Order(0, "placed, shipped"));
  }

  @Test
  void soDoesOneThatWouldFail() {
    run(new Place(0), new Ship(0));
    drainChannel();
    assertThat(engines.errors(Ship.class)).isEmpty();
    assertThat(engines.read(Order.class)).containsExactly(new Order(0, "placed, shipped"));
  }

  @Test
  void soDoesARemovalAtTheirKeyOrOfNothing() {
    run(new Order(0, "old"), new Place(0), new Cancel(0), new Place(1), new Purge(1));
    drainChannel();
    assertThat(engines.read(Order.class)).isEmpty();
  }

  @Test
  void aTaskThatClearsOtherKeysPasses() {
    run(new Order(1, "old"), new Place(0), new Ship(0), new Purge(1));
    assertThat(engines.read(Order.class)).isEmpty();
  }

  @Test
  void soDoesOneThatTakesTheOutputsAsAnInput() {
    run(new Label(), new Place(0), new Pickup());
    assertThat(engines.read(Pickup.class)).isEmpty();
    assertThat(engines.read(Place.class)).hasSize(1);
  }

  @Test
  void soDoesAConsumerOfTheOutputsAndAnUnrelatedTask() {
    run(new Place(0), new Ship(0), new Packing(), new Ping(0));
    assertThat(engines.read(Packing.class)).isEmpty();
    assertThat(engines.read(Ping.class)).isEmpty();
    assertThat(engines.read(Ship.class)).hasSize(1);
  }
}
