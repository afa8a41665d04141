package blackboard.sim;

import static org.assertj.core.api.Assertions.assertThat;

import blackboard.api.Program;
import blackboard.api.Rules;
import blackboard.client.AsyncSpace;
import blackboard.client.BlackboardException.Refused;
import blackboard.client.BlackboardException.Unknown;
import blackboard.client.Match;
import blackboard.client.OldWrites;
import blackboard.client.Partial;
import blackboard.wire.FormatLevel;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Writes under one key that differ only in whether they give an added field its default. */
@SuppressWarnings("SameNameButDifferent") // These are revisions of one record.
@ParameterizedClass
@ValueSource(ints = {7, 8})
class RepeatedFieldsTest {
  record Narrow() implements Program {
    record Account(long id, long balance) {}

    @Override
    public void define(Rules rules) {
      rules.table(Narrow.Account.class, rules.hashed(Long.class), Narrow.Account::id);
    }
  }

  record Wide() implements Program {
    record Account(long id, long balance, long credit) {}

    @Override
    public void define(Rules rules) {
      rules.table(Wide.Account.class, rules.hashed(Long.class), Wide.Account::id);
    }
  }

  record Wider() implements Program {
    record Account(long id, long balance, long credit, long debt) {}

    @Override
    public void define(Rules rules) {
      rules.table(Wider.Account.class, rules.hashed(Long.class), Wider.Account::id);
    }
  }

  private static final Record LEAVES_OFF = new Narrow.Account(1, 7);
  private static final Record GIVES_ZERO = new Wide.Account(1, 7, 0);

  private final Script script;

  RepeatedFieldsTest(int level) {
    script = new Script(3, 4, new Narrow(), new FormatLevel(level));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aWriteThatGivesAFieldWhichTheFirstLeftOffIsRefusedAsSuch(boolean acrossDeploy) {
    AsyncSpace space = script.deploy(new Wide());
    script.await(space.write(new Wide.Account(1, 1, 500)));
    long first = script.await(space.once("k").write(LEAVES_OFF)).version();
    if (acrossDeploy) space = script.deploy(new Wider());

    assertThat(Depot.failureOf(script, space.once("k").write(GIVES_ZERO)))
        .isInstanceOf(Refused.class)
        .hasMessageContaining("different fields");
    assertThat(script.await(space.once("k").write(LEAVES_OFF)).version()).isEqualTo(first);
    assertThat(accounts(space)).containsExactly(new Wide.Account(1, 7, 500));
  }

  @Test
  void soIsOneThatLeavesOffWhatTheFirstGaveOrGivesItInAnotherRow() {
    AsyncSpace space = script.deploy(new Wide());
    var second = new Wide.Account(2, 7, 0);
    script.await(space.once("k").write(GIVES_ZERO, new Partial(second, 2)));

    for (Record other : List.of(second, new Partial(second, 2))) {
      assertThat(Depot.failureOf(script, space.once("k").write(LEAVES_OFF, other)))
          .hasMessageContaining("different fields");
    }
  }

  @Test
  void aRepeatIsComparedOnlyInTheFieldsThatBothProgramsKnow() {
    long narrow = script.await(script.space.once("narrow").write(LEAVES_OFF)).version();
    AsyncSpace space = script.deploy(new Wide());
    script.await(space.once("wide").write(GIVES_ZERO));
    script.await(space.write(new Wide.Account(1, 1, 500)));

    assertThat(script.await(space.once("narrow").write(GIVES_ZERO)).version()).isEqualTo(narrow);
    space = script.deploy(new Wider());
    script.await(space.once("wide").write(new Wider.Account(1, 7, 0, 0)));
    space = script.deploy(new Narrow());
    script.await(space.once("wide").write(LEAVES_OFF));
    assertThat(accounts(space)).containsExactly(new Wide.Account(1, 1, 500));
  }

  @Test
  void whereAnOlderReleaseNotedNoFieldsADefaultIsAcknowledgedOnlyIfItIsStored() {
    AsyncSpace space = script.deploy(new Wide());
    script.await(space.write(new Wide.Account(1, 1, 500)));
    var applied = new OldWrites(space, "applied", LEAVES_OFF);
    script.await(applied.tellHomeItsPlaces());
    script.await(applied.write());
    var begun = new Wide.Account(2, 7, 0);
    script.await(new OldWrites(space, "begun", begun).tellHomeItsPlaces());

    assertThat(Depot.failureOf(script, space.once("applied").write(GIVES_ZERO)))
        .isInstanceOf(Unknown.class);
    script.await(space.once("applied").write(LEAVES_OFF));
    script.await(space.once("begun").write(begun));
    assertThat(accounts(space)).containsExactlyInAnyOrder(new Wide.Account(1, 7, 500), begun);
  }

  private List<Wide.Account> accounts(AsyncSpace space) {
    return script.await(space.readAll(Match.of(Wide.Account.class)));
  }
}
