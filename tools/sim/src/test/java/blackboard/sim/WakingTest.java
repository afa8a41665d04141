package blackboard.sim;

import static org.assertj.core.api.Assertions.assertThat;

import blackboard.api.Program;
import blackboard.api.Rules;
import blackboard.client.Match;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A blocked task fires once it can, whatever the change was that let it. */
class WakingTest {
  record Order(long shop, long id, long sku, long price) {}

  record Item(long shop, long sku) {}

  record Budget(long shop, long left) {}

  record Job(long queue) {}

  /** Waits until no job of its queue is free. */
  record Check(long queue, long id) {}

  record Fault(long queue) {}

  record Done(long id) {}

  record Shop() implements Program {
    @Override
    public void define(Rules rules) {
      var keys = rules.hashed(Long.class);
      var done = rules.bag(Done.class, keys, Done::id);
      var items = rules.bag(Item.class, keys, Item::shop);
      rules
          .rule("fill", rules.bag(Order.class, keys, Order::shop))
          .with(items.take(Order::shop, (order, item) -> order.sku() == item.sku()))
          .with(rules.table(Budget.class, keys, Budget::shop).existing(Order::shop))
          .when((order, _, budget) -> budget.get().left() >= order.price())
          .fire((order, _, _, out) -> out.emit(done, new Done(order.id())));
      var jobs = rules.bag(Job.class, keys, Job::queue);
      rules
          .rule("check", rules.bag(Check.class, keys, Check::queue))
          .with(jobs.gather())
          .when((_, free) -> free.isEmpty())
          .fire((check, _, out) -> out.emit(done, new Done(check.id())));
      rules
          .rule("fail", jobs)
          .with(rules.bag(Fault.class, keys, Fault::queue).read(Job::queue))
          .fire((_, _, _) -> {
            throw new IllegalStateException("it fails");
          });
    }
  }

  private final Script script = new Script(3, 2, new Shop());

  @Test
  void aWokenTaskThatGoesOnToWaitForAnotherInputLetsTheNextOneTry() {
    writeInTurn(
        new Budget(1, 10),
        new Item(1, 9),
        new Order(1, 1, 9, 100),
        new Order(1, 2, 7, 1),
        new Order(1, 3, 5, 100),
        new Order(1, 4, 5, 1),
        new Item(1, 5));
    assertThat(script.readAll(Done.class)).containsExactly(new Done(4));
  }

  @Test
  void aLeaseWakesATaskThatWaitsToGatherLess() {
    writeInTurn(new Job(1), new Check(1, 1));
    script.await(script.space.lease(Match.of(Job.class), Duration.ofHours(1), Duration.ZERO));
    script.finish();
    assertThat(script.readAll(Done.class)).containsExactly(new Done(1));
  }

  @Test
  void soDoesATupleThatIsParked() {
    writeInTurn(new Job(1), new Check(1, 1), new Fault(1));
    assertThat(script.readAll(Done.class)).containsExactly(new Done(1));
  }

  private void writeInTurn(Record... tuples) {
    for (Record tuple : tuples) {
      script.await(script.space.write(List.of(tuple)));
      script.finish();
    }
  }
}
