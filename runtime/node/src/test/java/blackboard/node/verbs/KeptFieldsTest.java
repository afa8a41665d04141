package blackboard.node.verbs;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import blackboard.api.Program;
import blackboard.api.Rules;
import blackboard.client.Blackboard;
import blackboard.client.BlackboardException.Refused;
import blackboard.client.Deployment;
import blackboard.client.Match;
import blackboard.client.RollbackOption;
import blackboard.client.Space;
import blackboard.node.Embedded;
import java.time.Duration;
import java.util.OptionalInt;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** A rollback to rules that see two records of which they lack a field. */
@SuppressWarnings("SameNameButDifferent") // A type keeps its name through an upgrade.
class KeptFieldsTest {
  @AutoClose static final Embedded embedded = Embedded.start();

  private static final Account ANN = new Account(1, 100, "Ann");
  private static final Account BO = new Account(2, 70, "Bo");

  record Account(long id, long balance, String owner) {}

  record Pay(long from, long to, long sum) {}

  static class Owned implements Program {
    @Override
    public void define(Rules rules) {
      var ids = rules.hashed(Long.class);
      rules.table(Account.class, ids, Account::id);
      rules.bag(Pay.class, ids, Pay::from);
    }
  }

  static class Transfers implements Program {
    record Account(long id, long balance) {}

    @Override
    public void define(Rules rules) {
      var ids = rules.hashed(Long.class);
      var accounts = rules.table(Account.class, ids, Account::id);
      rules
          .rule("pay", rules.bag(Pay.class, ids, Pay::from))
          .with(accounts.existing(Pay::from))
          .with(accounts.existing(Pay::to))
          .fire((pay, from, to, _) -> {
            from.set(new Account(pay.from, from.get().balance - pay.sum));
            to.set(new Account(pay.to, to.get().balance + pay.sum));
          });
    }
  }

  static class Deposits implements Program {
    @Override
    public void define(Rules rules) {
      var ids = rules.hashed(Long.class);
      rules
          .rule("deposit", rules.bag(Pay.class, ids, Pay::from))
          .with(rules.table(Transfers.Account.class, ids, Transfers.Account::id).existing(Pay::to))
          .fire((pay, to, _) -> to.set(new Transfers.Account(pay.to, to.get().balance + pay.sum)));
    }
  }

  private final Blackboard cluster = embedded.client();

  private static Space upgradedFrom(Program earlier) {
    return embedded.deploy(embedded.deploy(earlier).spec().name(), new Owned(), Deployment.DEFAULT);
  }

  /** It leaves one account with the balance that the other had. */
  private static void pay(Space space) {
    space.write(new Pay(1, 2, 30));
    space.await(Duration.ofMinutes(1));
  }

  private void assertAccounts(Space space, long ann, long bo) {
    Space owned = embedded.deploy(space.spec().name(), new Owned(), Deployment.DEFAULT);
    assertThat(owned.scan(Match.of(Account.class)))
        .containsExactlyInAnyOrder(new Account(1, ann, "Ann"), new Account(2, bo, "Bo"));
  }

  @Test
  void itAsksAndThenEachRowKeepsItsOwn() {
    Space space = upgradedFrom(new Transfers());
    String name = space.spec().name();
    space.write(ANN, BO);

    assertThatThrownBy(() -> cluster.rollback(name, OptionalInt.empty()))
        .isInstanceOf(Refused.class)
        .hasMessageContainingAll("owner=", "the rule 'pay'", "--keep-fields");
    assertThatThrownBy(() -> embedded.deploy(name, new Transfers(), Deployment.DEFAULT))
        .hasMessageContaining("--keep-fields");
    cluster.rollback(name, OptionalInt.empty(), RollbackOption.KEEP_FIELDS);
    embedded.deploy(name, new Transfers(), Deployment.DEFAULT);
    pay(space);

    assertAccounts(space, 70, 100);
  }

  @Test
  void aRuleCanBePausedBeforeTheRollbackBringsItBack() {
    Space space = upgradedFrom(new Transfers());
    String name = space.spec().name();
    space.write(ANN, BO, new Pay(1, 2, 30));

    cluster.pauseRule(name, "pay", true);
    cluster.rollback(name, OptionalInt.empty(), RollbackOption.KEEP_FIELDS);

    assertAccounts(space, 100, 70);
    assertThatThrownBy(() -> cluster.pauseRule(name, "lend", true)).hasMessageContaining("no rule");
  }

  @Test
  void itDoesNotAskAboutRulesThatSeeOneRecord() {
    Space space = upgradedFrom(new Deposits());
    space.write(ANN, BO);

    cluster.rollback(space.spec().name(), OptionalInt.empty());
    pay(space);

    assertAccounts(space, 100, 100);
  }

  @Test
  void dataThatComesAfterAnUnaskedRollbackParksTheTaskUntilSomebodyAnswers() {
    Space space = upgradedFrom(new Transfers());
    String name = space.spec().name();
    space.write(new Account(1, 100, ""));
    cluster.rollback(name, OptionalInt.empty());

    space.write(ANN, BO);
    pay(space);
    embedded.deploy(name, new Transfers(), Deployment.DEFAULT);
    space.retryAll();
    space.await(Duration.ofMinutes(1));
    assertThat(space.parked(1).toString()).contains("--keep-fields");

    embedded.deploy(name, new Transfers(), Deployment.DEFAULT.keepingFields());
    space.retryAll();
    space.await(Duration.ofMinutes(1));
    assertAccounts(space, 70, 100);
  }
}
