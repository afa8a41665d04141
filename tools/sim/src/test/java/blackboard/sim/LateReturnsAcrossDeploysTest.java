package blackboard.sim;

import static blackboard.sim.Timeline.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import blackboard.api.Program;
import blackboard.api.Rules;
import blackboard.client.AsyncSpace;
import blackboard.client.Client;
import blackboard.client.InDoubt;
import blackboard.client.Match;
import blackboard.client.Parked;
import blackboard.client.deploy.Deployer;
import blackboard.client.takes.Handover;
import blackboard.program.Layout;
import blackboard.program.Schema;
import blackboard.wire.space.SpaceSpec;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** What a cut-off taker gives back lies where the running program puts it, or is parked. */
@SuppressWarnings("SameNameButDifferent") // A type keeps its name through an upgrade.
class LateReturnsAcrossDeploysTest {
  record User(long id) {}

  record Job(long id) {}

  record Sum(long id, long amount) {}

  record Note(long id) {}

  record Report(long id) {}

  record Shifted(boolean inRuns, long shift) implements Program {
    @Override
    public void define(Rules rules) {
      if (inRuns) {
        rules.inRuns();
      }
      var keys = rules.hashed(Long.class);
      rules.table(User.class, keys, it -> keyOf(it.id()));
      rules.bag(Job.class, keys, it -> keyOf(it.id()));
      rules
          .bag(Sum.class, keys, it -> keyOf(it.id()))
          .merge((a, b) -> new Sum(a.id(), a.amount() + b.amount()));
      var notes = rules.bag(Note.class, keys, it -> keyOf(it.id()));
      rules
          .rule("report", rules.bag(Report.class, keys, Report::id))
          .with(notes.all(Report::id))
          .fire((_, _, _) -> {});
    }

    /** No made-up tuple shows the change, so only the stored ones can. */
    private long keyOf(long id) {
      return id >= FIRST && id < FIRST + COUNT ? id + shift : id;
    }
  }

  record TwoColors() implements Program {
    enum Color {
      RED,
      GREEN
    }

    record Lamp(long id, Color color) {}

    @Override
    public void define(Rules rules) {
      rules.table(Lamp.class, rules.hashed(Long.class), Lamp::id);
    }
  }

  record OneColor() implements Program {
    enum Color {
      RED
    }

    record Lamp(long id, Color color) {}

    @Override
    public void define(Rules rules) {
      rules.table(Lamp.class, rules.hashed(Long.class), Lamp::id);
    }
  }

  private static final long FIRST = 7777;
  private static final int COUNT = 12;
  private static final long SHIFT = 100;

  private Script script = new Script(3, 3, new OneColor());
  private List<Handover<Record>> held = List.of();
  private Runnable mend = () -> {};

  @ParameterizedTest
  @CsvSource({"false, false", "false, true", "true, false", "true, true"})
  void aRowThatADeployHasMovedIsListedAndReturnsToItsNewKey(boolean inRuns, boolean comesBack) {
    begin(inRuns);
    takeAndFallSilent(ids().mapToObj(User::new).toList());
    script.await(upgrade(new Shifted(inRuns, SHIFT)));
    if (comesBack) comeBackAndKeep(0);
    AsyncSpace space = open();
    assertThat(script.await(space.readAll(Match.of(User.class)))).isEmpty();
    assertThat(script.await(space.inDoubt(COUNT)).tuples())
        .hasSize(COUNT)
        .allMatch(it -> it.reachedNobody() == comesBack);
    script.await(space.write(new User(FIRST)));

    assertThat(script.await(space.resolveInDoubt(Optional.empty(), false)))
        .isEqualTo(new InDoubt.Resolved(COUNT - 1, 1));
    comeBackAndKeep(0);
    assertThat(script.await(space.count(Match.of(User.class)))).isEqualTo(COUNT);
    ids()
        .forEach(id ->
            assertThat(script.await(space.readAll(Match.of(User.class).at(id + SHIFT))))
                .containsExactly(new User(id)));
    assertThat(script.await(space.inDoubt(COUNT)).total()).isOne();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aReturnUndoesNoRemovalAtARowsNewKey(boolean inRuns) {
    begin(inRuns);
    takeAndFallSilent(ids().mapToObj(User::new).toList());
    script.await(upgrade(new Shifted(inRuns, SHIFT)));
    AsyncSpace space = open();
    script.await(space.write(new User(FIRST)));
    script.await(space.remove(Match.of(User.class).at(FIRST + SHIFT), 0));

    assertThat(script.await(space.resolveInDoubt(Optional.empty(), false)))
        .isEqualTo(new InDoubt.Resolved(COUNT - 1, 1));
    assertThat(script.await(space.readAll(Match.of(User.class)))).doesNotContain(new User(FIRST));
  }

  /** Expected to fail: only a row's last move is watched. */
  @Test
  void knownIssueARowThatHasMovedTwiceUndoesARemovalInBetween() {
    begin(false);
    takeAndFallSilent(List.of(new User(FIRST)));
    script.await(upgrade(new Shifted(false, SHIFT)));
    script.await(open().remove(Match.of(User.class).at(FIRST + SHIFT), 0));
    script.await(upgrade(new Shifted(false, 2 * SHIFT)));

    assertThat(script.await(open().resolveInDoubt(Optional.empty(), false)).count()).isOne();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void anOperatorsReturnBringsABagsTupleToItsNewKey(boolean inRuns) {
    begin(inRuns);
    takeAndFallSilent(ids().mapToObj(Job::new).toList());
    script.await(upgrade(new Shifted(inRuns, SHIFT)));
    AsyncSpace space = open();

    assertThat(script.await(space.resolveInDoubt(Optional.empty(), false)))
        .isEqualTo(new InDoubt.Resolved(COUNT, 0));
    comeBackAndKeep(0);
    assertThat(script.await(space.count(Match.of(Job.class)))).isEqualTo(COUNT);
    ids()
        .forEach(id ->
            assertThat(script.await(space.readAll(Match.of(Job.class).at(id + SHIFT))))
                .containsExactly(new Job(id)));
  }

  @Test
  void aRowThatARollbackCannotReadStaysListedUntilAProgramCan() {
    script.await(upgrade(new TwoColors()));
    var lamp = new TwoColors.Lamp(FIRST, TwoColors.Color.GREEN);
    takeAndFallSilent(List.of(lamp));
    script.await(upgrade(new OneColor()));
    comeBackAndKeep(0);

    assertThat(script.await(open().readAll(Match.of(OneColor.Lamp.class)))).isEmpty();
    assertThat(script.await(open().resolveInDoubt(Optional.empty(), false)))
        .isEqualTo(new InDoubt.Resolved(0, 1));
    script.await(upgrade(new TwoColors()));
    script.await(open().resolveInDoubt(Optional.empty(), false));
    assertThat(script.await(open().readAll(Match.of(TwoColors.Lamp.class)))).containsExactly(lamp);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aRowThatIsRemovedOrKeptHindersNoDeploy(boolean isKept) {
    begin(false);
    takeAndFallSilent(List.of(new User(FIRST)));
    if (isKept) {
      comeBackAndKeep(1);
    } else {
      script.await(script.space.remove(Match.of(User.class).at(FIRST), 0));
    }
    script.await(upgrade(new Shifted(false, SHIFT)));
    comeBackAndKeep(0);

    assertThat(script.await(open().readAll(Match.of(User.class)))).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aRetryBringsABagsTupleToItsNewKey(boolean inRuns) {
    AsyncSpace space = returnAndRetry(inRuns, ids().mapToObj(Job::new).toList());

    assertThat(script.await(space.parked(COUNT)).total()).isZero();
    assertThat(script.await(space.count(Match.of(Job.class)))).isEqualTo(COUNT);
    ids()
        .forEach(id ->
            assertThat(script.await(space.readAll(Match.of(Job.class).at(id + SHIFT))))
                .containsExactly(new Job(id)));
  }

  @Test
  void aMergedOneStaysListedAndThenMergesThere() {
    begin(false);
    takeAndFallSilent(ids().mapToObj(id -> new Sum(id, 1)).toList());
    script.await(upgrade(new Shifted(false, SHIFT)));
    comeBackAndKeep(0);
    AsyncSpace space = open();
    script.await(space.write(ids().mapToObj(id -> new Sum(id, 2)).toList()));
    assertThat(script.await(space.parked(COUNT)).total()).isZero();
    assertThat(script.await(space.resolveInDoubt(Optional.empty(), false)).count()).isPositive();

    assertThat(script.await(space.readAll(Match.of(Sum.class))))
        .containsExactlyInAnyOrderElementsOf(ids().mapToObj(id -> new Sum(id, 3)).toList());
  }

  @Test
  void oneThatCannotBeSentStaysParkedAndSaysWhatToDo() {
    AsyncSpace space = returnAndRetry(false, ids().mapToObj(Note::new).toList());

    assertThat(script.await(space.parked(COUNT)).tasks())
        .isNotEmpty()
        .extracting(Parked.Task::error)
        .allMatch(error -> error.contains("write it again"));
  }

  private AsyncSpace returnAndRetry(boolean inRuns, List<? extends Record> tuples) {
    begin(inRuns);
    takeAndFallSilent(tuples);
    script.await(upgrade(new Shifted(inRuns, SHIFT)));
    comeBackAndKeep(0);
    AsyncSpace space = open();
    long parked = script.await(space.parked(COUNT)).total();
    assertThat(parked).isPositive();
    assertThat(script.await(space.unpark(Optional.empty(), false))).isEqualTo(parked);
    script.finish();
    return space;
  }

  private static LongStream ids() {
    return LongStream.range(FIRST, FIRST + COUNT);
  }

  private void begin(boolean inRuns) {
    script = new Script(3, 3, new Shifted(inRuns, 0));
  }

  /** The keys count from the first. The taker's later calls say that it has had its replies. */
  private void takeAndFallSilent(List<? extends Record> tuples) {
    var clients = new SimClients("taker", script.world, script.cluster);
    AsyncSpace taker = script.await(clients.operator().space("test"));
    script.await(taker.write(tuples));
    script.finish();
    Match<Record> type = Match.of(tuples.getFirst().getClass().getSimpleName());
    held =
        LongStream.range(FIRST, FIRST + tuples.size())
            .mapToObj(key -> {
              var taken =
                  script.await(taker.takeFor(type.at(key), 1, Optional.empty(), Duration.ZERO));
              script.runFor(2 * SECONDS);
              taken.stopProlonging();
              return taken;
            })
            .toList();
    List<String> nodes = script.cluster.nodes().stream().map(SimNode::address).toList();
    mend = script.world.network().cut(List.of("taker"), nodes);
    script.runFor(10 * SECONDS);
  }

  private void comeBackAndKeep(int count) {
    held.forEach(it -> it.keep(count));
    mend.run();
    mend = () -> {};
    script.runFor(20 * SECONDS);
  }

  private CompletableFuture<SpaceSpec> upgrade(Program program) {
    Client client = script.clients.operator();
    SpaceSpec now = script.await(client.currentMap()).space(script.spec.id()).orElseThrow().spec();
    Schema next = Schema.of(program, Layout.decode(now.layout()));
    return Deployer.to(client, now, script.cluster.jarOf(program), next)
        .thenCompose(client::awaitRevision);
  }

  private AsyncSpace open() {
    script.runFor(SECONDS);
    var other = new SimClients("other", script.world, script.cluster);
    return script.await(other.operator().space("test"));
  }
}
