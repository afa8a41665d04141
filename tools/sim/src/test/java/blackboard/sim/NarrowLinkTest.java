package blackboard.sim;

import static blackboard.sim.Timeline.MILLIS;
import static blackboard.sim.Timeline.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import blackboard.sim.TreeSum.Part;
import blackboard.sim.TreeSum.Subtotal;
import java.time.Duration;
import java.util.List;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Links that pass beats and pings, and lose every large frame. The faults stay in place. */
class NarrowLinkTest {
  private final Script script = new Script(3, 6, new TreeSum(true));
  private final SimNode coordinator = script.leader(script.partition(0));
  private final List<SimNode> others =
      script.cluster.nodes().stream().filter(node -> node != coordinator).toList();
  private long sum;

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void runsGoOnBesideOneLink(boolean fromCoordinator) {
    String one = coordinator.address();
    String other = others.getFirst().address();
    var _ = fromCoordinator ? narrow(one, other) : narrow(other, one);

    assertThatRunsGoOn();
  }

  @Test
  void aFollowerThatIsCutFromItsLeaderHoldsNoPostsForAnElection() {
    long usualNanos = timeOfARun();
    List<String> one = List.of(coordinator.address());
    List<String> other = List.of(others.getFirst().address());
    script.world.network().cut(one, other);
    script.world.network().cut(other, one);

    assertThat(timeOfARun() - usualNanos).isLessThan(800 * MILLIS);
  }

  @Test
  void runsGoOnBesideANodeThatCanSendNothingLarge() {
    others.forEach(other -> narrow(coordinator.address(), other.address()));

    assertThatRunsGoOn();
  }

  @Test
  void whenOneOfANodesLinksStallsItsIdleOnesAreTriedToo() {
    var wide = new Script(6, 6, new TreeSum(false));
    SimNode leader = wide.leader(wide.partition(0));
    List<Integer> followers = wide.placement(wide.partition(0)).replicas();
    wide.cluster.nodes().forEach(it -> wide.world.network().narrow(leader.address(), it.address()));
    long key = wide.onePerPartition().getFirst().key();
    var _ = wide.space.write(new TreeSum.Note(key, wide.world.dice().longs(1000).toArray()));
    wide.runFor(1300 * MILLIS);

    assertThat(leader.diagnosis().orElseThrow().symptoms().links())
        .anyMatch(link -> !followers.contains(link.peer()));
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aClientGoesRoundItsLink(boolean fromClient) {
    String client = script.clients.process.address();
    String node = coordinator.address();
    var _ = fromClient ? narrow(client, node) : narrow(node, client);

    assertThatRunsGoOn();
  }

  @Test
  void aLinkThatHasOftenFailedReturnsAtOnceWhenAMajorityNeedsIt() {
    for (int relapse = 0; relapse < 6; relapse++) {
      script.rest();
      Runnable mend = narrow(coordinator.address(), others.getFirst().address());
      assertThat(timeOfARun()).isLessThan(3 * SECONDS);
      script.runFor(SECONDS);
      mend.run();
    }
    others.getLast().kill();

    assertThat(timeOfARun()).isLessThan(3 * SECONDS);
  }

  @Test
  void suchALinkIsNoticed() {
    var old = new Script(3, 6, new TreeSum(false));
    SimNode leader = old.leader(old.partition(0));
    var _ =
        old.world
            .network()
            .narrow(leader.address(), old.cluster.node(leader.id() % 3 + 1).address());
    long key = old.onePerPartition().getFirst().key();
    var _ = old.space.write(new TreeSum.Note(key, old.world.dice().longs(1000).toArray()));
    old.runFor(5 * SECONDS);

    assertThat(leader.diagnosis().orElseThrow().symptoms().links()).hasSize(1);
  }

  @Test
  void aMoveOverSuchALinkStallsNoOtherSpacesRuns() {
    var old = new Script(4, 8, new TreeSum(false));
    for (TreeSum.Note note : old.onePerPartition()) {
      old.await(
          old.space.write(new TreeSum.Note(note.key(), old.world.dice().longs(1000).toArray())));
    }
    old.await(old.clients.create("small", new TreeSum(true), 4, false));
    var small = old.await(old.clients.operator().space("small"));
    old.rest();
    SimNode leader = old.leader(old.partition(0));
    List<Integer> holders = old.placement(old.partition(0)).replicas();
    SimNode spare =
        old.cluster.nodes().stream()
            .filter(it -> !holders.contains(it.id()))
            .findFirst()
            .orElseThrow();
    int leaving = holders.stream().filter(id -> id != leader.id()).findFirst().orElseThrow();
    var _ = old.world.network().narrow(leader.address(), spare.address());
    BooleanSupplier finishesARun =
        () -> {
          var run =
              small
                  .write(TreeSum.leaves(16, 8))
                  .thenCompose(_ -> small.await(Duration.ofSeconds(50)));
          return old.world.timeline().runUntil(run::isDone, 5 * SECONDS) && run.join().finished();
        };
    assertThat(finishesARun.getAsBoolean()).as("before the move").isTrue();

    old.operator.drain(old.cluster.node(leaving));
    old.runFor(SECONDS);

    assertThat(finishesARun.getAsBoolean()).as("during the move").isTrue();
  }

  private Runnable narrow(String from, String to) {
    return script.world.network().narrow(from, to);
  }

  private void assertThatRunsGoOn() {
    assertThat(timeOfARun()).isLessThan(3 * SECONDS);
    for (int round = 0; round < 12; round++) {
      script.runFor(1700 * MILLIS);
      assertThat(timeOfARun()).as("round " + round).isLessThan(SECONDS);
    }
  }

  private long timeOfARun() {
    long startNanos = script.world.timeline().nanos();
    List<Part> leaves = TreeSum.leaves(10_000, 3000);
    sum += TreeSum.sum(leaves);
    script.await(script.space.write(leaves));
    script.finish();
    assertThat(script.readAll(Subtotal.class)).contains(new Subtotal(TreeSum.ROOT, sum));
    return script.world.timeline().nanos() - startNanos;
  }
}
