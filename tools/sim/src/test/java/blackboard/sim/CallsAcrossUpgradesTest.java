package blackboard.sim;

import static blackboard.sim.Timeline.MILLIS;
import static blackboard.sim.Timeline.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import blackboard.api.Program;
import blackboard.api.Rules;
import blackboard.client.AsyncSpace;
import blackboard.client.Match;
import blackboard.wire.space.Key;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** A client and the partitions are at different revisions of the program. */
class CallsAcrossUpgradesTest {
  record Visit(long id) {}

  record Sample(long id, long[] values) {}

  record Old(boolean inRuns) implements Program {
    record Account(long id, long visits) {}

    @Override
    public void define(Rules rules) {
      if (inRuns) rules.inRuns();
      var ids = rules.hashed(Long.class);
      var accounts = rules.table(Old.Account.class, ids, Old.Account::id);
      rules
          .rule("visit", rules.bag(Visit.class, ids, Visit::id))
          .with(accounts.existing(Visit::id))
          .fire((visit, row, _) -> row.set(new Old.Account(visit.id(), row.get().visits() + 1)));
    }
  }

  record New(boolean inRuns) implements Program {
    record Account(long id, long visits, String email) {}

    @Override
    public void define(Rules rules) {
      if (inRuns) rules.inRuns();
      var ids = rules.hashed(Long.class);
      var accounts = rules.table(New.Account.class, ids, New.Account::id);
      rules
          .rule("visit", rules.bag(Visit.class, ids, Visit::id))
          .with(accounts.existing(Visit::id))
          .fire((visit, row, _) ->
              row.set(new New.Account(visit.id(), row.get().visits() + 1, row.get().email())));
      rules.bag(Sample.class, ids, Sample::id);
    }
  }

  private static final int PARTITIONS = 24;

  private Script script;
  private List<SimNode> stopped = List.of();
  private int healthy;

  /** Saves the upgrade while partition 0 has no majority, and gives a key of a whole partition. */
  private long upgradeThatMustWait(boolean inRuns) {
    script = new Script(7, PARTITIONS, new Old(inRuns));
    script.finish();
    List<Integer> down = script.placement(script.partition(0)).holders().subList(0, 2);
    stopped = down.stream().map(script.cluster::node).toList();
    stopped.forEach(SimNode::kill);
    healthy =
        IntStream.range(1, PARTITIONS)
            .filter(p -> down.stream().noneMatch(script.placement(script.partition(p))::holds))
            .findFirst()
            .orElseThrow();
    script.await(script.clients.upgrade(script.spec, new New(inRuns)));
    script.runFor(2 * SECONDS);
    var type = script.space.type("Account");
    return LongStream.iterate(0, key -> key + 1)
        .filter(key -> type.partitionOf(new Key(key, 0), PARTITIONS) == healthy)
        .findFirst()
        .orElseThrow();
  }

  private AsyncSpace anotherClient() {
    var other = new SimClients("another", script.world, script.cluster);
    return script.await(other.operator().space("test")).within(Duration.ofSeconds(50));
  }

  @Test
  void anAddedFieldWaitsForTheRulesThatKeepItAndOtherWritesDoNot() {
    long id = upgradeThatMustWait(false);
    AsyncSpace newer = anotherClient();
    script.await(newer.write(new New.Account(id, 0, "")));

    var saved =
        newer.write(new New.Account(id, 0, "ann")).thenCompose(_ -> newer.write(new Visit(id)));
    script.runFor(3 * SECONDS);
    stopped.forEach(SimNode::start);
    script.await(saved);
    script.finish();

    assertThat(script.readAll(New.Account.class)).containsExactly(new New.Account(id, 1, "ann"));
  }

  @Test
  void aLeaderThatIsAheadStoresNothingThatItsSuccessorMayNotKnow() {
    long id = upgradeThatMustWait(true);
    AsyncSpace newer = anotherClient();
    SimNode leader = script.leader(script.partition(healthy));
    leader.process().pause();
    script.runFor(2 * SECONDS);
    leader.process().resume();
    script.await(newer.write(new Visit(id)));

    var watched = newer.watch(Match.of(Sample.class).at(id));
    var saved = newer.write(new Sample(id, new long[1]));
    script.runFor(3 * SECONDS);
    assertThat(saved).isNotDone();
    assertThat(watched).isNotDone();

    stopped.forEach(SimNode::start);
    script.await(saved);
    assertThat(script.readAll(Sample.class)).hasSize(1);
  }

  @Test
  void aMatchOnAnAddedFieldWaitsForTheUpgradeAndIsNotCalledInvalid() {
    long id = upgradeThatMustWait(false);
    AsyncSpace newer = anotherClient();
    script.await(newer.write(new New.Account(id, 0, "")));

    var match = Match.of(New.Account.class).at(id).where("email", "");
    var found = newer.read(match, Duration.ZERO);
    script.runFor(3 * SECONDS);
    stopped.forEach(SimNode::start);

    assertThat(script.await(found)).contains(new New.Account(id, 0, ""));
  }

  /** The script's own client has not heard of it. */
  private AsyncSpace upgradeElsewhere() {
    script = new Script(3, 3, new Old(false));
    var other = new SimClients("another", script.world, script.cluster);
    var spec = script.await(other.upgrade(script.spec, new New(false)));
    script.await(other.operator().awaitRevision(spec));
    return script.await(other.operator().space("test"));
  }

  @Test
  void writesAndRemovalsKeepTheirOrderWhileTheProgramLoads() {
    upgradeElsewhere();
    List<CompletableFuture<?>> calls = new ArrayList<>();
    for (long id = 0; id < 40; id++) {
      calls.add(script.space.write(new New.Account(id, 1, "ann")));
      calls.add(
          id % 2 == 0
              ? script.space.write(new Old.Account(id, 2))
              : script.space.remove(Match.of("Account").at(id), 0));
      script.runFor(MILLIS / 4);
    }
    calls.forEach(script::await);

    assertThat(script.readAll(New.Account.class))
        .hasSize(20)
        .allMatch(row -> row.equals(new New.Account(row.id(), 2, "ann")));
  }

  @Test
  void aWriteThatWaitsForTheProgramStoresWhatItWasGiven() {
    upgradeElsewhere();
    long[] values = {7};
    var tuples = new ArrayList<>(List.of(new Sample(1, values), new Sample(2, values)));
    var saved = script.space.write(tuples);
    tuples.removeLast();
    values[0] = 0;
    script.await(saved);

    assertThat(script.readAll(Sample.class)).map(it -> it.values()[0]).containsExactly(7L, 7L);
  }

  @Test
  void aCompletionThatWaitsForTheProgramEmitsWhatItWasGiven() {
    script = new Script(3, 3, new Old(false));
    script.await(script.space.write(new Visit(1)));
    var held =
        script.await(script.space.lease(Match.of(Visit.class), Duration.ofHours(1), Duration.ZERO));
    var other = new SimClients("deployer", script.world, script.cluster);
    var spec = script.await(other.upgrade(script.spec, new New(false)));
    script.await(other.operator().awaitRevision(spec));

    var outputs = new ArrayList<>(List.of(new Sample(1, new long[1])));
    var completed = script.space.complete(held.orElseThrow().lease(), outputs);
    outputs.clear();
    script.await(completed);

    assertThat(script.readAll(Sample.class)).hasSize(1);
  }

  @Test
  void theFirstPageAfterAnUpgradeHasTheAddedField() {
    var row = new New.Account(1, 0, "ann");
    AsyncSpace newer = upgradeElsewhere();
    script.await(newer.write(row));

    var page = script.space.page(Match.of("Account").at(1L), 10, Optional.empty());

    assertThat(script.await(page).tuples()).containsExactly(row);
  }
}
