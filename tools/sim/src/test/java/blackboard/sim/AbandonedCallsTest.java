package blackboard.sim;

import static blackboard.sim.Timeline.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import blackboard.api.Program;
import blackboard.api.Rules;
import blackboard.client.AsyncSpace;
import blackboard.client.Match;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Calls that failed on a key which a waiting task holds leave nothing in the way of others. */
class AbandonedCallsTest {
  private static final int PARTITIONS = 12;
  private static final long KEYS = 1000;

  record Account(long id, byte[] note) {}

  record Close(long id, long from, long to) {}

  record Job(long id) {}

  record Done(long id) {}

  private static final Program BANK = AbandonedCallsTest::define;

  private static void define(Rules rules) {
    var ids = rules.ranged(PARTITIONS * KEYS);
    var accounts = rules.table(Account.class, ids, Account::id);
    rules.bag(Job.class, ids, Job::id);
    rules.bag(Done.class, ids, Done::id);
    rules
        .rule("close", rules.bag(Close.class, ids, Close::id))
        .with(accounts.slot(Close::from))
        .with(accounts.slot(Close::to))
        .fire((_, from, _, _) -> from.remove());
  }

  private final Script script = new Script(5, PARTITIONS, BANK);

  @Test
  void aCallKeepsItsPlaceInALineOfEightSecondsThatMoves() {
    assertThat(readAtAHub(20)).isCompleted();
  }

  /** The client sends it again after ten seconds, and that copy joins the end. */
  @Test
  void knownIssueACallStarvesInALineOfOverTenSeconds() {
    assertThat(readAtAHub(40)).isCompletedExceptionally();
  }

  private static CompletableFuture<?> readAtAHub(int slowness) {
    int partitions = 64;
    var hub =
        new Script(
            3,
            partitions,
            (Program)
                rules -> {
                  var ids = rules.ranged(partitions);
                  var accounts = rules.table(Account.class, ids, Account::id);
                  var jobs = rules.bag(Job.class, ids, Job::id);
                  rules
                      .rule("again", jobs)
                      .with(accounts.slot(_ -> 0L))
                      .fire((job, account, out) -> {
                        account.set(new Account(0, new byte[1]));
                        out.emit(jobs, job);
                      });
                });
    hub.cluster.nodes().forEach(node -> node.slowDownWorkers(slowness));
    hub.await(hub.space.write(LongStream.range(0, partitions).mapToObj(Job::new).toList()));
    hub.runFor(20 * SECONDS);

    var read = hub.space.read(Match.of(Account.class).at(0L));
    while (!read.isDone()) hub.runFor(SECONDS);
    return read;
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2, 3, 4, 5})
  void otherRowsAndCompletionsGoOnOnceTheirCallersHaveGivenUp(int seed) {
    var random = new Random(seed * 7919L);
    List<Integer> dead =
        script.placement(script.partition(PARTITIONS - 1)).replicas().subList(0, 2);
    int[] sound =
        IntStream.range(0, PARTITIONS)
            .filter(it -> !script.placement(script.partition(it)).replicas().containsAll(dead))
            .toArray();
    long held = sound[0] * KEYS;
    dead.forEach(node -> script.cluster.node(node).kill());
    script.runFor(10 * SECONDS);
    // With the trigger at the held key, writes wait behind that and not for the key.
    script.await(
        script.space.write(new Close(held + seed % 2L * 500, held, PARTITIONS * KEYS - 1)));
    script.runFor(2 * SECONDS);

    List<Long> others = LongStream.range(held + 1, held + 11).boxed().toList();
    List<CompletableFuture<?>> calls = new ArrayList<>();
    for (int caller = 0; caller < 12; caller++) {
      var client = new SimClients("caller " + caller, script.world, script.cluster).operator();
      AsyncSpace space =
          script.await(client.space("test")).within(Duration.ofSeconds(1 + random.nextInt(12)));
      var other = new Account(others.get(random.nextInt(others.size())), new byte[0]);
      calls.add(space.write(new Account(held, new byte[200_000 + random.nextInt(200_000)]), other));
      calls.add(space.read(Match.of(Account.class).at(held)));
    }
    script.runFor(30 * SECONDS);
    assertThat(calls).allMatch(CompletableFuture::isCompletedExceptionally);

    AsyncSpace space = script.space.within(Duration.ofSeconds(2));
    for (long id : others) {
      script.await(space.write(new Account(id, new byte[1])));
      assertThat(script.await(space.read(Match.of(Account.class).at(id)))).isPresent();
    }
    script.await(space.write(new Job(held + 20)));
    var leased =
        script.await(
            space.lease(
                Match.of(Job.class).at(held + 20), 1, Duration.ofMinutes(1), Duration.ZERO));
    script.await(space.complete(leased.getFirst().lease(), List.of(new Done(sound[1] * KEYS))));
  }
}
