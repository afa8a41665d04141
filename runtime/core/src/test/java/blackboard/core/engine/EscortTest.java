package blackboard.core.engine;

import static org.assertj.core.api.Assertions.assertThat;

import blackboard.api.Rules;
import org.junit.jupiter.api.Test;

/** A blocked task that is tried again for the sake of a younger one does not stand in its way. */
class EscortTest {
  record Account(long id, long balance) {}

  /** Waits for an account to hold so much. All are at one key of partition 0. */
  record Await(long account, long least) {}

  private final Engines engines = new Engines(3, EscortTest::define);

  private static void define(Rules rules) {
    var ids = rules.ranged(30);
    var accounts = rules.table(Account.class, ids, Account::id);
    rules
        .rule("await", rules.bag(Await.class, ids, _ -> 0L))
        .with(accounts.existing(Await::account))
        .when((it, account) -> account.get().balance >= it.least)
        .fire((_, _, _) -> {});
  }

  @Test
  void evenIfNoRoundMayHaveBoth() {
    engines.write(new Account(10, 0), new Account(20, 0));
    engines.settle();
    // Their common round is called off, so that no other is widened to partition 2.
    engines.stopped.add(2);
    engines.write(new Await(10, 1), new Await(20, 0), new Await(20, 0));
    engines.settle();
    engines.millis += 3000;
    engines.batch(0);
    engines.settle();
    engines.stopped.clear();
    engines.settle();
    assertThat(engines.read(Await.class)).containsExactly(new Await(10, 1));
  }
}
