package blackboard.sim;

import static blackboard.sim.Timeline.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import blackboard.api.Program;
import blackboard.api.Rules;
import blackboard.client.AsyncSpace;
import blackboard.client.Match;
import blackboard.client.Parked;
import org.junit.jupiter.api.Test;

/** A rolled-back rule passes a record that has gained a field from one type to another. */
@SuppressWarnings("SameNameButDifferent") // A type keeps its name through an upgrade.
class PassedOnRecordsTest {
  record Unload(long id) {}

  record Counted(long id) {}

  record Old() implements Program {
    record Order(long id) {}

    record Placed(long id, Order order) {}

    record Van(long id, Order order) {}

    @Override
    public void define(Rules rules) {
      var ids = rules.hashed(Long.class);
      var orders = rules.bag(Order.class, ids, Order::id);
      var placed = rules.bag(Placed.class, ids, Placed::id);
      var vans = rules.table(Van.class, ids, Van::id);
      var counted = rules.bag(Counted.class, ids, Counted::id);
      rules.rule("wrap", orders).fire((it, out) -> out.emit(placed, new Placed(0, it)));
      rules
          .rule("unwrap", placed)
          .when(it -> it.id == 1)
          .fire((it, out) -> out.emit(orders, it.order));
      rules
          .rule("load", placed)
          .when(it -> it.id == 2)
          .with(vans.slot(it -> it.order.id))
          .fire((it, van, _) -> van.set(new Van(it.order.id, it.order)));
      rules
          .rule("count", placed)
          .when(it -> it.id == 3)
          .fire((it, out) -> out.emit(counted, new Counted(it.order.id)));
      rules
          .rule("unload", rules.bag(Unload.class, ids, Unload::id))
          .with(vans.existing(it -> it.id + 1))
          .fire((it, van, out) -> {
            out.emit(placed, new Placed(0, van.get().order));
            van.remove();
            if (it.id == 14) van.set(new Van(15, new Order(0)));
          });
    }
  }

  record Order(long id, long tip) {}

  record Placed(long id, Order order) {}

  record Van(long id, Order order) {}

  record Tipping() implements Program {
    @Override
    public void define(Rules rules) {
      var ids = rules.hashed(Long.class);
      rules.bag(Order.class, ids, Order::id);
      rules.bag(Placed.class, ids, Placed::id);
      rules.table(Van.class, ids, Van::id);
    }
  }

  private final Script script = new Script(1, 4, new Old());

  /** Gives each of the older rules one order with this tip. */
  private AsyncSpace rollBackOver(long tip) {
    AsyncSpace newer = script.deploy(new Tipping());
    script.await(
        newer.write(
            new Order(10, tip),
            new Placed(1, new Order(11, tip)),
            new Placed(2, new Order(12, tip)),
            new Placed(3, new Order(13, tip)),
            new Van(14, new Order(14, tip)),
            new Van(15, new Order(15, tip))));
    AsyncSpace space = script.deploy(new Old());
    script.await(space.write(new Unload(13), new Unload(14)));
    script.runFor(2 * SECONDS);
    assertThat(script.await(space.readAll(Match.of(Counted.class))))
        .containsExactly(new Counted(13));
    return space;
  }

  @Test
  void aTaskThatWouldLoseTheFieldIsParked() {
    AsyncSpace space = rollBackOver(5);
    assertThat(script.await(space.parked(10)).tasks())
        .extracting(Parked.Task::rule)
        .containsExactlyInAnyOrder("wrap", "unwrap", "load", "unload", "unload");
  }

  @Test
  void recordsWithoutDataInTheFieldArePassedOn() {
    AsyncSpace space = rollBackOver(0);
    assertThat(script.await(space.readAll(Match.of(Placed.class))))
        .extracting(it -> it.order.id)
        .containsExactlyInAnyOrder(10L, 11L, 14L, 15L);
    assertThat(script.await(space.readAll(Match.of(Van.class))))
        .containsExactlyInAnyOrder(new Van(12, new Order(12, 0)), new Van(15, new Order(0, 0)));
  }
}
