package blackboard.sim;

import static blackboard.sim.Timeline.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import blackboard.api.Program;
import blackboard.api.Rules;
import blackboard.client.Mirror;
import blackboard.client.MirrorView;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class MirrorsAcrossUpgradesTest {
  record Price(long id, long cents) {}

  record Offer(long id, long cents) {}

  record Shop(boolean hasOffers) implements Program {
    @Override
    public void define(Rules rules) {
      rules.table(Price.class, rules.hashed(Long.class), Price::id);
      if (hasOffers) rules.table(Offer.class, rules.hashed(Long.class), Offer::id);
    }
  }

  private static Mirror mirror(Script script) {
    return script.await(
        Mirror.open(
            script.space, 1 << 20, List.of(Price.class, Offer.class), script.clients.process));
  }

  @Test
  void aClientMirrorsATableThatWasAddedAfterItConnected() {
    Script script = new Script(3, 2, new Shop(false));
    script.await(script.clients.upgrade(script.spec, new Shop(true)));
    Mirror mirror = mirror(script);
    script.await(script.space.write(new Offer(1, 5)));
    MirrorView view = script.await(mirror.fresh(Duration.ofSeconds(20)));
    assertThat(script.await(view.load(Offer.class, 1))).containsExactly(new Offer(1, 5));
  }

  @Test
  void aNewMirrorStartsAtTheLastVersionThatWasAskedForOnlyIfNoOtherCanBeMade() {
    Script script = new Script(3, 2, new Shop(true));
    script.await(script.space.freshVersion());
    script.await(script.space.write(new Price(1, 5)));
    Mirror first = mirror(script);
    MirrorView view = first.latest();
    assertThat(script.await(view.load(Price.class, 1))).containsExactly(new Price(1, 5));
    first.close();
    script.runFor(SECONDS);
    var others = new ArrayList<>(script.cluster.nodes());
    others.remove(script.leader(script.partition(0)));
    long last = script.await(script.space.latestVersion(0, Duration.ZERO)).version();
    others.forEach(script::isolate);
    assertThat(mirror(script).latest().version()).isEqualTo(last);
  }

  @Test
  void aMirrorGoesOnFollowingWhenAProgramLeavesOutOneOfItsTables() {
    Script script = new Script(3, 2, new Shop(true));
    script.await(script.space.write(new Offer(1, 5)));
    Mirror mirror = mirror(script);
    assertThat(script.await(mirror.latest().load(Offer.class, 1))).hasSize(1);
    script.deploy(new Shop(false));
    for (long cents = 1; cents <= 3; cents++) {
      script.await(script.space.write(new Price(1, cents)));
      MirrorView view = script.await(mirror.fresh(Duration.ofSeconds(20)));
      assertThat(script.await(view.load(Price.class, 1))).containsExactly(new Price(1, cents));
      assertThat(script.await(view.load(Offer.class, 1))).isEmpty();
      assertThat(view.get(Offer.class, 1)).isNull();
      // Its subscriptions are renewed meanwhile.
      script.runFor(35 * SECONDS);
    }
    script.deploy(new Shop(true));
    MirrorView view = script.await(mirror.fresh(Duration.ofSeconds(20)));
    assertThat(script.await(view.load(Offer.class, 1))).containsExactly(new Offer(1, 5));
  }
}
