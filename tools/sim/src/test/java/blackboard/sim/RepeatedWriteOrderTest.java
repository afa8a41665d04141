package blackboard.sim;

import static blackboard.sim.Timeline.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import blackboard.api.Program;
import blackboard.api.Rules;
import blackboard.client.AsyncSpace;
import blackboard.client.transport.Futures;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Where a row's write lands among the triggers at its key, if its first try timed out. */
class RepeatedWriteOrderTest {
  private static final List<Sale> BACKLOG = Collections.nCopies(4000, new Sale(1, false));

  record Price(long id, long cents) {}

  record Sale(long id, boolean wantsReceipt) {}

  record Receipt(long id, long cents) {}

  /** A sale without a receipt comes again, and so keeps the backlog up. */
  record Shop() implements Program {
    @Override
    public void define(Rules rules) {
      var ids = rules.hashed(Long.class);
      var prices = rules.table(Price.class, ids, Price::id);
      var receipts = rules.bag(Receipt.class, ids, Receipt::id);
      var sales = rules.bag(Sale.class, ids, Sale::id);
      rules
          .rule("sell", sales)
          .with(prices.existing(Sale::id))
          .fire((sale, price, out) -> {
            if (sale.wantsReceipt()) out.emit(receipts, new Receipt(1, price.get().cents()));
            else out.emit(sales, sale);
          });
    }
  }

  @Test
  void knownIssueARepeatPassesATriggerThatCameAfterItsFirstTry() {
    Script script = new Script(3, 1, new Shop());
    script.await(script.space.write(new Price(1, 100)));
    script.await(script.space.write(BACKLOG));
    script.cluster.nodes().forEach(node -> node.slowDownWorkers(100));
    AsyncSpace hasty = script.space.within(Duration.ofSeconds(1)).once("new price");
    assertThat(triesNewPrice(script, hasty)).isFalse();

    script.runFor(3 * SECONDS);
    script.await(script.space.write(new Sale(1, true)));
    int tries = 1;
    while (!triesNewPrice(script, hasty) && tries < 60) {
      tries++;
    }
    assertThat(tries).isLessThan(60);
    script.runFor(60 * SECONDS);
    assertThat(script.readAll(Receipt.class)).containsExactly(new Receipt(1, 200));
  }

  private static boolean triesNewPrice(Script script, AsyncSpace space) {
    return script.await(Futures.ended(List.of(space.write(new Price(1, 200)))));
  }
}
