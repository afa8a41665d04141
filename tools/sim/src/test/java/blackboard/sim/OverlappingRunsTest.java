package blackboard.sim;

import static blackboard.sim.Timeline.MILLIS;
import static blackboard.sim.Timeline.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import blackboard.api.Program;
import blackboard.api.Rules;
import blackboard.client.Match;
import blackboard.core.channel.Message;
import blackboard.core.channel.Outgoing;
import blackboard.core.limits.Limits;
import blackboard.core.machine.Machine;
import blackboard.core.progress.Phase;
import blackboard.core.progress.Signal;
import blackboard.wire.Group;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.BiFunction;
import org.junit.jupiter.api.Test;

/** Cases that break simpler protocols for runs in tiers. Each key has a partition to itself. */
class OverlappingRunsTest {
  private static final int PARTITIONS = 4;
  private static final long SHOP = 1;
  private static final long TILL = 3;

  record Sale(long shop) {}

  record Price(long shop, long cents) {}

  record Coin(long till) {}

  record Takings(long till, long coins) {}

  record Shop(int edition) implements Program {
    @Override
    public void define(Rules rules) {
      var keys = rules.inTiers(1, 1).across(PARTITIONS);
      var coins = rules.bag(Coin.class, keys, Coin::till);
      rules
          .rule("sell", rules.bag(Sale.class, keys, Sale::shop))
          .with(rules.table(Price.class, keys, Price::shop).slot(_ -> 0L))
          .fire((_, _, out) -> out.emit(coins, new Coin(TILL)));
      rules
          .rule("count", coins)
          .with(rules.table(Takings.class, keys, Takings::till).slot())
          .fire((_, sum, _) -> sum.set(new Takings(TILL, sum.exists() ? sum.get().coins + 1 : 1)));
    }
  }

  /** What each test does with a post, in place of delivering it as it is. */
  private BiFunction<Group, Message.Mail, List<Message.Mail>> postman = (_, mail) -> List.of(mail);

  private final Script script =
      new Script(7, PARTITIONS, new Shop(0), Limits.forHeap(1L << 30), this::withPostman);

  private Machine withPostman(World world, Machine machine) {
    return PlantedBugsTest.replace(
        Machine.class,
        machine,
        "receive",
        post -> {
          Group from = (Group) post[0];
          for (Message.Mail mail : postman.apply(from, Outgoing.MAIL.decode((byte[]) post[1]))) {
            machine.receive(from, Outgoing.MAIL.encode(mail));
          }
        });
  }

  private long coins() {
    script.finish();
    return script.readAll(Takings.class).stream().mapToLong(Takings::coins).sum();
  }

  @Test
  void aWriteToALaterTierShowsFromTheRunOfItsStampAndNoSooner() {
    var stamps = new ArrayList<Long>();
    var seen = new TreeMap<Long, Long>();
    for (int step = 0; step < 300; step++) {
      var _ =
          script
              .space
              .write(step % 2 == 0 ? new Sale(SHOP) : new Coin(TILL))
              .thenAccept(saved -> stamps.add(saved.version()));
      var _ =
          script
              .space
              .page(Match.of(Takings.class), 1, Optional.empty())
              .thenAccept(page -> page.tuples().forEach(it -> seen.put(page.version(), it.coins)));
      script.runFor(7 * MILLIS);
    }
    script.runFor(SECONDS);

    assertThat(seen).hasSizeGreaterThan(10);
    seen.forEach((run, coins) ->
        assertThat(stamps).filteredOn(stamp -> stamp <= run).hasSize(coins.intValue()));
  }

  @Test
  void noRunEndsWithoutASilentPartitionThatHasAcknowledgedAWrite() {
    script.finish();
    postman = (from, mail) -> from.partition() == SHOP ? List.of() : List.of(mail);
    script.await(script.space.write(new Sale(SHOP)));
    assertThat(script.await(script.space.await(Duration.ofSeconds(3))).finished()).isFalse();

    postman = (_, mail) -> List.of(mail);
    assertThat(coins()).isEqualTo(1);
  }

  @Test
  void aNewLeaderThatCancelsReservationsBetweenRunsStopsNone() {
    script.await(script.space.write(new Sale(SHOP)));
    script.finish();
    script.leader(script.partition((int) SHOP)).cutPower();
    script.runFor(2 * SECONDS);
    script.await(script.space.write(new Sale(SHOP)));

    assertThat(coins()).isEqualTo(2);
  }

  @Test
  void aRunGoesOnThoughItsCoordinatorDiesAsItHandsItToTheNextTier() {
    script.finish();
    SimNode coordinator = script.leader(script.partition(0));
    // Its followers hear nothing more, so the entry that ends tier 0's run is lost with it.
    List<String> followers =
        script.placement(script.partition(0)).replicas().stream()
            .filter(id -> id != coordinator.id())
            .map(id -> script.cluster.node(id).address())
            .toList();
    boolean[] handedOver = {false};
    postman =
        (from, mail) -> {
          if (from.partition() == SHOP
              && mail.message() instanceof Message.Progress(Signal.Answer answer)
              && !answer.dues().isEmpty()
              && coordinator.isRunning()) {
            var _ = script.world.network().cut(List.of(coordinator.address()), followers);
          } else if (mail.message() instanceof Message.Progress(Signal.Probe probe)
              && !probe.opening().orElse(List.of()).isEmpty()
              && coordinator.isRunning()) {
            handedOver[0] = true;
            script.world.timeline().after(0, coordinator::cutPower);
          }
          return List.of(mail);
        };
    script.await(script.space.write(new Sale(SHOP)));

    assertThat(coins()).isEqualTo(1);
    assertThat(handedOver[0]).isTrue();
  }

  @Test
  void aProbeFromBeforeADeployBeginsNoRun() {
    script.finish();
    var _ = script.await(script.clients.upgrade(script.spec, new Shop(1)));
    script.finish();
    script.runFor(SECONDS);
    long next = script.await(script.space.latestVersion(0, Duration.ZERO)).version() + 1;
    var stale =
        new Message.Mail(
            0,
            new Phase(next, 0, next - 1, 1, false, false),
            new Message.Progress(
                new Signal.Probe(Signal.NO_QUESTION, false, Optional.of(List.of()))));
    Group till = script.partition((int) TILL);
    script
        .leader(till)
        .replica(till)
        .orElseThrow()
        .receive(script.partition(0), Outgoing.MAIL.encode(stale));

    assertThat(script.await(script.space.write(new Coin(TILL))).version()).isEqualTo(next);
  }
}
