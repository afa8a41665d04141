package blackboard.sim;

import static org.assertj.core.api.Assertions.assertThat;

import blackboard.api.Program;
import blackboard.api.Rules;
import blackboard.client.Client;
import blackboard.client.Match;
import blackboard.client.deploy.Deployer;
import blackboard.core.limits.Limits;
import blackboard.program.Layout;
import blackboard.program.Schema;
import blackboard.wire.space.SpaceSpec;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** An enum gains a constant, and a bag gains a merge; and both go back. */
@SuppressWarnings("SameNameButDifferent") // A type keeps its name through an upgrade.
class GrowingProgramsTest {
  record Before() implements Program {
    enum Tier {
      PLAIN,
      GOLD
    }

    record Rate(Tier tier, long cents) {}

    @Override
    public void define(Rules rules) {
      rules.table(Rate.class, rules.hashed(Tier.class), Rate::tier);
    }
  }

  enum Tier {
    PLAIN,
    GOLD,
    PLATINUM
  }

  record Rate(Tier tier, long cents) {}

  record After() implements Program {
    @Override
    public void define(Rules rules) {
      rules.table(Rate.class, rules.hashed(Tier.class), Rate::tier);
    }
  }

  record Hit(long key, long page, long count) {}

  record Latch(long key) {}

  record Hits(boolean inRuns, boolean merged) implements Program {
    @Override
    public void define(Rules rules) {
      if (inRuns) rules.inRuns();
      var keys = rules.hashed(Long.class);
      var hits = rules.bag(Hit.class, keys, Hit::key);
      if (merged)
        hits.merge(Hit::page, (a, b) -> new Hit(a.key(), a.page(), a.count() + b.count()));
      rules
          .rule("check", hits)
          .when(hit -> hit.count() < 0)
          .fire((_, _) -> {
            throw new IllegalArgumentException("negative");
          });
      rules.rule("unlatch", rules.bag(Latch.class, keys, Latch::key)).fire((_, _) -> {});
    }
  }

  private Script script;

  /** Returns the refusal, if any. */
  private String deploy(Program program) {
    Client client = script.clients.operator();
    SpaceSpec spec = script.await(client.currentMap()).space("test").orElseThrow().spec();
    Schema next = Schema.of(program, Layout.decode(spec.layout()));
    return script.await(
        Deployer.to(client, spec, script.cluster.jarOf(program), next)
            .thenCompose(client::awaitRevision)
            .thenCompose(_ -> client.space("test"))
            .handle((_, failure) -> failure == null ? "" : failure.getMessage()));
  }

  @Test
  void aNewConstantStandsInTheWayOfARollbackOnlyWhileItIsStored() {
    script = new Script(3, 3, new Before());
    script.await(script.space.write(new Before.Rate(Before.Tier.GOLD, 5)));
    assertThat(deploy(new After())).isEmpty();
    script.await(script.space.write(new Rate(Tier.PLATINUM, 9)));
    script.await(script.space.write(new Before.Rate(Before.Tier.GOLD, 6)));
    assertThat(script.readAll(Rate.class))
        .containsExactlyInAnyOrder(new Rate(Tier.GOLD, 6), new Rate(Tier.PLATINUM, 9));

    assertThat(deploy(new Before())).contains("would fail on the stored Rate[tier=PLATINUM");
    script.await(script.space.remove(Match.of(Rate.class).at(Tier.PLATINUM), 0));
    assertThat(deploy(new Before())).isEmpty();
    assertThat(script.readAll(Rate.class)).containsExactly(new Rate(Tier.GOLD, 6));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void storedAndWaitingTuplesAreFoldedAndParkedOnesAreNot(boolean inRuns) {
    script = new Script(3, 3, new Hits(inRuns, false));
    List<Hit> hits = LongStream.range(0, 600).mapToObj(i -> new Hit(i % 3, i % 2, 1)).toList();
    script.await(script.space.write(hits));
    script.await(script.space.write(new Hit(0, 0, -1)));
    script.finish();
    Client client = script.clients.operator();
    script.await(
        script.clients.pause(script.spec, "unlatch", true).thenCompose(client::awaitRevision));
    script.await(script.space.write(new Latch(0)));
    script.await(script.space.await(Duration.ofSeconds(1)));
    script.await(script.space.write(hits));

    assertThat(deploy(new Hits(inRuns, true))).isEmpty();
    script.await(script.clients.pause(script.spec, "unlatch", false));
    script.isolate(script.leader(script.partition(1)));
    script.await(script.space.write(hits));
    assertThat(script.readAll(Hit.class))
        .map(Hit::count)
        .containsExactlyInAnyOrder(300L, 300L, 300L, 300L, 300L, 300L, -1L);
    assertThat(script.await(script.space.unpark(Optional.empty(), false))).isEqualTo(1);
    assertThat(script.readAll(Hit.class)).hasSize(6).contains(new Hit(0, 0, 299));

    assertThat(deploy(new Hits(inRuns, false))).isEmpty();
    script.await(script.space.write(hits));
    assertThat(script.readAll(Hit.class)).hasSize(606);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void readersSeeEveryHitWhileLeadersAreLostInTheMiddleOfRegrouping(boolean inRuns) {
    Limits usual = Limits.forHeap(1L << 30);
    var small =
        new Limits(
            usual.beatMillis(),
            usual.crowdedBeatMillis(),
            usual.silentBeats(),
            usual.windowBytes(),
            32 << 10,
            usual.retainBytes());
    script = new Script(3, 3, new Hits(inRuns, false), small);
    int count = 6000;
    for (int from = 0; from < count; from += 100) {
      script.await(
          script.space.write(
              LongStream.range(from, from + 100)
                  .mapToObj(i -> new Hit(i % 7, i % 600, 1))
                  .toList()));
    }
    Client client = script.clients.operator();
    for (boolean merged : List.of(true, false)) {
      SpaceSpec spec = script.await(client.currentMap()).space("test").orElseThrow().spec();
      var program = new Hits(inRuns, merged);
      Schema next = Schema.of(program, Layout.decode(spec.layout()));
      SpaceSpec saved =
          script.await(Deployer.to(client, spec, script.cluster.jarOf(program), next));
      var switched = client.awaitRevision(saved);
      for (int partition = 0; partition < 3; partition++) {
        script.runFor(Timeline.SECONDS / 20);
        Runnable heal = script.isolate(script.leader(script.partition(partition)));
        script.runFor(2 * Timeline.SECONDS);
        heal.run();
      }
      assertThat(script.readAll(Hit.class).stream().mapToLong(Hit::count).sum()).isEqualTo(count);
      script.await(switched);
      script.finish();
      assertThat(script.readAll(Hit.class)).hasSize(4200);
    }
  }

  @Test
  void aBagWithALeasedTupleGainsNoMerge() {
    script = new Script(3, 3, new Hits(false, false));
    script.await(script.space.write(new Hit(1, 1, 1)));
    script.await(script.space.lease(Match.of(Hit.class), Duration.ofMinutes(1), Duration.ZERO));
    assertThat(deploy(new Hits(false, true))).contains("one of its tuples is leased");
  }
}
