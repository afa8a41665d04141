package blackboard.sim;

import static blackboard.sim.Timeline.MILLIS;
import static blackboard.sim.Timeline.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import blackboard.api.Program;
import blackboard.api.Rules;
import blackboard.client.BlackboardException.Reason;
import blackboard.client.BlackboardException.Refused;
import blackboard.client.Client;
import blackboard.client.Match;
import blackboard.client.SpaceInfo;
import blackboard.client.context.ClientSettings;
import blackboard.client.deploy.Deployer;
import blackboard.program.Layout;
import blackboard.program.Schema;
import blackboard.program.error.ProgramException;
import blackboard.wire.space.SpaceSpec;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A changed key or row function is judged on the tuples that are stored. */
class RekeyTest {
  record User(String mail, long row) {}

  record SignUp(long key, String mail) {}

  enum Edit {
    NONE,
    KEY,
    ROW
  }

  record Users(boolean inRuns, Edit edit) implements Program {
    @Override
    public void define(Rules rules) {
      if (inRuns) rules.inRuns();
      var users =
          rules.table(
              User.class,
              rules.hashed(String.class),
              user -> key(user.mail()),
              user -> edit == Edit.ROW ? Math.abs(user.row()) : user.row());
      rules
          .rule("sign up", rules.bag(SignUp.class, rules.hashed(Long.class), SignUp::key))
          .with(users.rows(signUp -> key(signUp.mail())))
          .fire((signUp, rows, _) -> rows.put(new User(signUp.mail(), -1)));
    }

    private String key(String mail) {
      return edit == Edit.KEY ? mail.split("@", -1)[0] : mail;
    }
  }

  private Script script;
  private boolean inRuns;

  private void start(boolean runs) {
    inRuns = runs;
    script = new Script(3, 3, new Users(inRuns, Edit.NONE));
    script.await(
        script.space.write(LongStream.range(0, 50).mapToObj(i -> new User("u" + i, i)).toList()));
  }

  private SpaceSpec spec() {
    return script.cluster.map().orElseThrow().space("test").orElseThrow().spec();
  }

  private CompletableFuture<SpaceSpec> deploying(Client by, Edit edit) {
    var program = new Users(inRuns, edit);
    Schema next = Schema.of(program, Layout.decode(spec().layout()));
    return Deployer.to(by, spec(), script.cluster.jarOf(program), next);
  }

  private String refusalOf(CompletableFuture<SpaceSpec> deploying) {
    return script.await(
        deploying.handle((_, failure) -> failure == null ? "" : failure.getMessage()));
  }

  private String refusalOf(Edit edit) {
    return refusalOf(deploying(script.clients.operator(), edit));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void anEditIsRefusedOnlyIfItMovesAStoredTuple(boolean runs) {
    start(runs);
    script.await(script.space.write(new User("ann@example.org", -1)));
    assertThat(refusalOf(Edit.KEY))
        .contains("User[mail=ann@example.org, row=-1] would get another key");
    assertThat(refusalOf(Edit.ROW)).contains("would get another row");
    assertThat(spec().isHeld()).isFalse();

    script.await(script.space.remove(Match.of(User.class).at("ann@example.org"), -1));
    script.finish();
    assertThat(refusalOf(Edit.ROW)).isEmpty();
    script.await(script.clients.operator().awaitRevision(spec()));
    script.await(script.space.write(new User("bob", -2)));
    assertThat(refusalOf(Edit.NONE)).as("going back").contains("would get another row");
  }

  @Test
  void anEditIsJudgedThoughTheDeployerCannotLoadThePresentProgram() {
    start(false);
    script.await(script.space.write(new User("ann@example.org", -1)));
    SimProcess process = script.clients.process;
    var small =
        new Client(
            process,
            List.of(SimNode.addressOf(1)),
            script.world.dice().fork(),
            process,
            (_, _) -> {
              throw new ProgramException("the program needs more memory");
            },
            ClientSettings.DEFAULT);
    assertThat(refusalOf(deploying(small, Edit.KEY))).contains("would get another key");
  }

  @Test
  void aRunThatAPausedRuleHoldsUpIsJudgedWithTheWritesBehindIt() {
    start(true);
    script.await(script.clients.pause(script.spec, "sign up", true));
    script.await(script.clients.operator().awaitRevision(spec()));
    script.await(script.space.write(new SignUp(1, "bob")));
    assertThat(script.await(script.space.await(Duration.ofSeconds(1))).finished()).isFalse();
    script.await(script.space.write(new User("ann@example.org", 1)));

    assertThat(refusalOf(Edit.KEY)).contains("would get another key");
    assertThat(refusalOf(Edit.ROW)).isEmpty();
    assertThat(spec().pausedRules()).containsExactly("sign up");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aDeployThatMeetsAPauseIsJudgedAgain(boolean runs) {
    start(runs);
    script.await(script.space.write(new User("ann@example.org", 1)));
    for (int step = 0; step < 60; step++) {
      Edit edit = List.of(Edit.ROW, Edit.KEY, Edit.NONE).get(step % 3);
      boolean paused = step % 2 == 0;
      CompletableFuture<SpaceSpec> deploying = deploying(script.clients.operator(), edit);
      script.runFor(step * MILLIS / 2);
      script.await(script.clients.pause(spec(), "sign up", paused));

      if (edit == Edit.KEY) {
        assertThat(refusalOf(deploying)).as("step " + step).contains("would get another key");
      } else {
        assertThat(refusalOf(deploying)).as("step " + step).isEmpty();
      }
      script.await(script.clients.operator().awaitRevision(spec()));
      assertThat(spec().pausedRules()).isEqualTo(paused ? List.of("sign up") : List.of());
    }
  }

  @Test
  void aDeployThatAnotherHasOvertakenMayBeRepeated() {
    start(false);
    SpaceSpec before = spec();
    assertThat(refusalOf(deploying(script.clients.operator(), Edit.ROW))).isEmpty();
    var late = new Users(false, Edit.KEY);
    Schema next = Schema.of(late, Layout.decode(before.layout()));
    Throwable failure =
        script.await(
            Deployer.to(script.clients.operator(), before, script.cluster.jarOf(late), next)
                .handle((_, thrown) -> thrown));
    assertThat(failure.getCause())
        .isInstanceOfSatisfying(
            Refused.class, refused -> assertThat(refused.reason()).isEqualTo(Reason.UNAVAILABLE));
    assertThat(SpaceInfo.of(spec()).pausedRules()).isEmpty();
  }

  /** Whenever the odd row comes, from a client or a task, it can be found where it lies. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void noWriteSlipsPastTheJudgement(boolean runs) {
    start(runs);
    int refused = 0;
    int accepted = 0;
    for (int step = 0; accepted < 6; step++) {
      boolean byTask = step % 2 == 0;
      CompletableFuture<SpaceSpec> deploying = deploying(script.clients.operator(), Edit.ROW);
      script.runFor(step * MILLIS / 4);
      CompletableFuture<?> task =
          script.space.write(byTask ? new SignUp(step, "odd") : new User("odd", -1));
      boolean went = refusalOf(deploying).isEmpty();
      script.await(task);
      script.await(script.clients.operator().awaitRevision(spec()));
      script.finish();
      long row = went ? 1 : -1;
      script.await(script.space.remove(Match.of(User.class).at("odd"), row));
      assertThat(script.readAll(User.class)).as("step " + step).hasSize(50);
      if (went) assertThat(refusalOf(Edit.NONE)).isEmpty();
      script.await(script.clients.operator().awaitRevision(spec()));
      accepted += went ? 1 : 0;
      refused += went ? 0 : 1;
    }
    assertThat(refused).isPositive();
  }

  @Test
  void aSpaceGoesOnIfTheDeployThatHoldsItDies() {
    start(false);
    Client doomed = new SimClients("deploy", script.world, script.cluster).operator();
    var _ = deploying(doomed, Edit.KEY);
    assertThat(script.world.timeline().runUntil(() -> spec().isHeld(), 10 * SECONDS)).isTrue();
    assertThat(SpaceInfo.of(spec()).pausedRules()).isEmpty();
    doomed.close();
    script.runFor(SECONDS);

    script.await(script.space.write(new SignUp(1, "ann@example.org")));
    script.finish();
    assertThat(spec().program()).isEqualTo(script.spec.program());
    assertThat(script.readAll(User.class)).contains(new User("ann@example.org", -1));
  }
}
