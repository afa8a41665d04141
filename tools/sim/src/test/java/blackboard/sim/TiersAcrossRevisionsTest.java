package blackboard.sim;

import static blackboard.sim.Timeline.MILLIS;
import static blackboard.sim.Timeline.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import blackboard.api.Program;
import blackboard.api.Rules;
import blackboard.client.Match;
import blackboard.wire.space.Key;
import blackboard.wire.space.SpaceSpec;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** Tiers against pauses and deploys. */
class TiersAcrossRevisionsTest {
  private static final long RARE_SHOP = 123_456_789;

  record Sale(long shop) {}

  record Report(long shop) {}

  record Chore(long id) {}

  record Join(long key) {}

  record Probe(long id) {}

  record Apart(long id) {}

  record Shops(boolean rekeyed, int edition) implements Program {
    @Override
    public void define(Rules rules) {
      var tiers = rules.inTiers(3, 1);
      var keys = rules.hashed(Long.class);
      var reports =
          rules.bag(
              Report.class,
              tiers.in(1, keys),
              report -> rekeyed && report.shop == RARE_SHOP ? 0 : report.shop);
      var apart = rules.bag(Apart.class, keys, Apart::id);
      tiers.joinWhile(rules.table(Join.class, keys, Join::key));
      rules
          .rule("report", rules.bag(Sale.class, keys, Sale::shop))
          .fire((sale, out) -> out.emit(reports, new Report(sale.shop)));
      rules.rule("chore", rules.bag(Chore.class, keys, Chore::id)).fire((_, _) -> {});
      rules
          .rule("probe", rules.bag(Probe.class, keys, Probe::id))
          .fire((probe, out) -> {
            if (!out.joint()) out.emit(apart, new Apart(probe.id));
          });
    }
  }

  @Test
  void runsStayJointWhileANewRevisionReachesTheNodes() {
    Script script = new Script(5, 8, new Shops(false, 0));
    SpaceSpec spec = script.spec;
    for (int key = 0; key < 8; key++) {
      script.await(script.space.write(new Join(key)));
      script.finish();
      SimNode slow =
          script.leader(
              script.partition(script.space.type("Join").partitionOf(new Key(key, 0), 8)));
      slow.starveOfProcessor(10);
      spec = script.await(script.clients.upgrade(spec, new Shops(false, key + 1)));
      for (int step = 0; step < 100; step++) {
        var _ = script.space.write(new Probe(step));
        script.runFor(20 * MILLIS);
      }
      slow.starveOfProcessor(1);
      script.finish();
      assertThat(script.readAll(Apart.class)).isEmpty();
      script.await(script.space.remove(Match.of(Join.class).at((long) key), 0));
    }
  }

  @Test
  void aDeployJudgesTheTuplesThatWaitForALaterTier() {
    Script script = new Script(5, 2, new Shops(false, 0));
    script.await(script.clients.pause(script.spec, "chore", true));
    script.finish();
    script.runFor(SECONDS);
    // The later tier is still on one run when the next, which cannot end, sends it a report.
    script.await(script.space.write(LongStream.range(0, 20_000).mapToObj(Sale::new).toList()));
    script.await(script.space.write(new Sale(RARE_SHOP), new Chore(1)));
    script.runFor(5 * SECONDS);

    var deploy = script.clients.upgradeJudged(script.spec.id(), new Shops(true, 0));
    assertThat(Depot.failureOf(script, deploy)).hasMessageContaining("another key");
  }
}
