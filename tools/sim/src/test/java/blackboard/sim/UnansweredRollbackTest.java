package blackboard.sim;

import static org.assertj.core.api.Assertions.assertThat;

import blackboard.api.Program;
import blackboard.api.Rules;
import blackboard.client.AsyncSpace;
import blackboard.client.Deployment;
import blackboard.client.Match;
import blackboard.program.Layout;
import blackboard.program.Mixing;
import blackboard.wire.FormatLevel;
import blackboard.wire.space.SpaceSpec;
import java.util.Optional;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A space that 0.6.0 rolled back has no stored answer on whether rows keep their newer fields. */
@SuppressWarnings("SameNameButDifferent") // A type keeps its name through an upgrade.
class UnansweredRollbackTest {
  record Account(long id, long balance, String owner) {}

  record Pay(long from, long to, long sum) {}

  record Owned() implements Program {
    @Override
    public void define(Rules rules) {
      var ids = rules.hashed(Long.class);
      rules.table(Account.class, ids, Account::id);
      rules.bag(Pay.class, ids, Pay::from);
    }
  }

  record Transfers() implements Program {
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

  private Script script;

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void itParksOnlyWhatLooksLikeACopyUntilSomebodyAnswers(boolean isFinalized) {
    script =
        new Script(3, 2, new Transfers(), isFinalized ? FormatLevel.NEWEST : FormatLevel.FLOOR);
    SpaceSpec owned = script.deploy(new Owned()).storedSpec();
    SpaceSpec rolledBack = script.await(script.clients.upgrade(owned, new Transfers()));
    assertThat(Layout.decode(rolledBack.layout()).mixing()).isEqualTo(Mixing.Answer.NONE);
    script.await(script.clients.operator().awaitRevision(rolledBack));
    AsyncSpace space = script.await(script.clients.operator().space(owned.name()));
    // It leaves one account with the balance that the other had.
    var likeACopy = new Pay(1, 2, 30);
    script.await(space.write(new Account(1, 100, "Ann"), new Account(2, 70, "Bo")));
    script.await(space.write(likeACopy));
    script.finish();
    assertThat(script.await(space.parked(1)).toString()).contains("--keep-fields");

    deployAndRetry(space, Deployment.DEFAULT);
    script.await(space.write(new Account(3, 5, "Cy"), new Account(4, 9, "Di")));
    script.await(space.write(new Pay(3, 4, 1)));
    script.finish();
    assertThat(script.await(space.readAll(Match.of(Pay.class)))).containsExactly(likeACopy);

    deployAndRetry(space, Deployment.DEFAULT.keepingFields());
    assertThat(script.await(space.count(Match.of(Pay.class)))).isZero();
    assertThat(script.await(script.deploy(new Owned()).readAll(Match.of(Account.class))))
        .containsExactlyInAnyOrder(
            new Account(1, 70, "Ann"),
            new Account(2, 100, "Bo"),
            new Account(3, 4, "Cy"),
            new Account(4, 10, "Di"));
  }

  private void deployAndRetry(AsyncSpace space, Deployment options) {
    script.await(
        script
            .clients
            .upgradeJudged(script.spec.id(), new Transfers(), options)
            .thenCompose(script.clients.operator()::awaitRevision));
    assertThat(script.await(space.unpark(Optional.empty(), false))).isOne();
    script.finish();
  }
}
