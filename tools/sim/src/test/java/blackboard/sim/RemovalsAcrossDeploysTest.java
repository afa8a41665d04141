package blackboard.sim;

import static blackboard.sim.Timeline.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import blackboard.api.Program;
import blackboard.api.Rules;
import blackboard.client.AsyncSpace;
import blackboard.client.BlackboardException.Refused;
import blackboard.client.Match;
import blackboard.wire.FormatLevel;
import blackboard.wire.space.Reply;
import blackboard.wire.space.Request;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A whole deploy changes a key's constructor after a call has begun, and before it arrives. */
@SuppressWarnings("SameNameButDifferent") // A type keeps its name through an upgrade.
class RemovalsAcrossDeploysTest {
  record Folding() implements Program {
    record Name(String text) {
      Name {
        text = text.replace('A', 'a');
      }
    }

    record User(Name name) {}

    @Override
    public void define(Rules rules) {
      rules.table(User.class, rules.hashed(Name.class), User::name);
    }
  }

  record Exact() implements Program {
    record Name(String text) {}

    record User(Name name) {}

    @Override
    public void define(Rules rules) {
      rules.table(User.class, rules.hashed(Name.class), User::name);
    }
  }

  private static final Exact.User LOWER = new Exact.User(new Exact.Name("ann"));
  private static final Exact.User UPPER = new Exact.User(new Exact.Name("Ann"));

  private Script script;
  private AsyncSpace behind;
  private AsyncSpace present;
  private boolean holdsBack;
  private int heldBack;

  static List<FormatLevel> levels() {
    return List.of(FormatLevel.FLOOR, FormatLevel.NEWEST);
  }

  private void start(FormatLevel level) {
    script = new Script(new Folding(), level, new Interception(this::holdBack));
    var client = new SimClients("behind", script.world, script.cluster).operator();
    behind = script.await(client.space("test")).within(Duration.ofSeconds(50));
    script.await(behind.write(new Folding.User(new Folding.Name("ann"))));
  }

  private Optional<Reply> holdBack(Request request) {
    if (!holdsBack
        || !(request instanceof Request.Remove
            || request instanceof Request.RemoveUpTo
            || request instanceof Request.Take)) {
      return Optional.empty();
    }
    heldBack++;
    return Optional.of(new Reply.Refused(Reply.Why.BUSY, "held back"));
  }

  private static Match<Record> named(String text) {
    return Match.of("User").at(new Exact.Name(text));
  }

  /** Both rows are written after the deploy, so no order of the calls lets "Ann" remove "ann". */
  private void deployMeanwhile() {
    script.runFor(SECONDS);
    assertThat(heldBack).isPositive();
    present = script.deploy(new Exact());
    script.await(present.write(LOWER, UPPER));
    holdsBack = false;
  }

  private List<Exact.User> users() {
    return script.await(present.readAll(Match.of(Exact.User.class)));
  }

  private void assertRefusedWhole(CompletableFuture<Long> removal) {
    script.await(removal.handle((_, _) -> true));
    assertThat(users()).containsExactlyInAnyOrder(LOWER, UPPER);
    assertThat(Depot.failureOf(script, removal))
        .isInstanceOf(Refused.class)
        .hasMessageContaining("nothing was removed");
  }

  @ParameterizedTest
  @MethodSource("levels")
  void aKeyedRemovalWhoseKeyHasChangedIsRefused(FormatLevel level) {
    start(level);
    holdsBack = true;
    var removal = behind.once("k").remove(named("Ann"), 0);
    deployMeanwhile();

    assertRefusedWhole(removal);
    script.await(behind.once("new").remove(named("Ann"), 0));
    assertThat(users()).containsExactly(LOWER);
  }

  @ParameterizedTest
  @MethodSource("levels")
  void oneWhoseKeyIsStillTheSameGoesOn(FormatLevel level) {
    start(level);
    holdsBack = true;
    var removal = behind.once("k").remove(named("ann"), 0);
    deployMeanwhile();

    script.await(removal);
    assertThat(users()).containsExactly(UPPER);
  }

  @ParameterizedTest
  @MethodSource("levels")
  void oneWithoutAnIdempotencyKeyMakesItsKeyAgain(FormatLevel level) {
    start(level);
    holdsBack = true;
    var removal = behind.remove(named("Ann"), 0);
    deployMeanwhile();

    boolean isRefused = script.await(removal.handle((_, failure) -> failure != null));
    if (isRefused) assertRefusedWhole(removal);
    else assertThat(users()).containsExactly(LOWER);
  }

  @ParameterizedTest
  @MethodSource("levels")
  void theRepeatOfOneThatNeverAppliedIsRefused(FormatLevel level) {
    start(level);
    holdsBack = true;
    Depot.failureOf(script, behind.within(Duration.ofSeconds(2)).once("k").remove(named("Ann"), 0));
    deployMeanwhile();

    assertRefusedWhole(present.once("k").remove(named("Ann"), 0));
    assertRefusedWhole(behind.once("k").remove(named("Ann"), 0));
  }

  @ParameterizedTest
  @MethodSource("levels")
  void theRepeatOfOneThatAppliedGetsItsReply(FormatLevel level) {
    start(level);
    long version = script.await(behind.once("k").remove(named("Ann"), 0));
    present = script.deploy(new Exact());
    assertThat(users()).isEmpty();
    script.await(present.write(LOWER, UPPER));

    assertThat(script.await(present.once("k").remove(named("Ann"), 0))).isEqualTo(version);
    assertThat(script.await(behind.once("k").remove(named("Ann"), 0))).isEqualTo(version);
    assertThat(users()).containsExactlyInAnyOrder(LOWER, UPPER);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aKeyedTakeOrItsRepeatGetsItsOwnRow(boolean isRepeat) {
    start(FormatLevel.FLOOR);
    holdsBack = true;
    var take = behind.within(Duration.ofSeconds(isRepeat ? 2 : 50)).once("k").take(named("Ann"));
    if (isRepeat) Depot.failureOf(script, take);
    deployMeanwhile();

    assertThat(script.await(isRepeat ? present.once("k").take(named("Ann")) : take))
        .contains(UPPER);
    assertThat(users()).containsExactly(LOWER);
  }
}
