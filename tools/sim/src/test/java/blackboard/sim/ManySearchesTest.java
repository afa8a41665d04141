package blackboard.sim;

import static blackboard.sim.Timeline.MILLIS;
import static blackboard.sim.Timeline.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import blackboard.client.AsyncSpace;
import blackboard.client.Client;
import blackboard.client.Match;
import blackboard.client.context.ClientSettings;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongFunction;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** A client with little memory for calls still serves every search that asks all partitions. */
class ManySearchesTest {
  private static final int ROOM_BYTES = 200_000;
  private static final int SEARCHES = 60;
  private static final Duration WAIT = Duration.ofSeconds(40);

  record Ticket(long id, long number) {}

  record Job(long id) {}

  private static final List<Ticket> TICKETS =
      LongStream.range(0, SEARCHES).mapToObj(id -> new Ticket(id, id)).toList();

  private final Script script =
      new Script(
          3,
          16,
          rules -> {
            rules.inRuns();
            var _ = rules.bag(Ticket.class, rules.hashed(Long.class), Ticket::id);
            rules
                .rule("work", rules.bag(Job.class, rules.hashed(Long.class), Job::id))
                .fire((_, _) -> {});
          });
  private final Client client =
      new Client(
          script.clients.process,
          List.of(SimNode.addressOf(1)),
          script.world.dice().fork(),
          script.clients.process,
          script.cluster::load,
          new ClientSettings(50_000, 2000, 1 << 20, ROOM_BYTES));
  private final AsyncSpace space = script.await(client.space("test"));
  private long mostBytes;

  /** Brief and waiting calls each have the room, and one fan-out may pass it. */
  @AfterEach
  void theCallsKeptToTheirRoom() {
    assertThat(mostBytes).isBetween((long) ROOM_BYTES, 3L * ROOM_BYTES);
  }

  private static Match<Ticket> numbered(long number) {
    return Match.of(Ticket.class).where("number", number);
  }

  private <T> List<CompletableFuture<T>> start(LongFunction<CompletableFuture<T>> search) {
    return LongStream.range(0, SEARCHES).mapToObj(search).toList();
  }

  private boolean endWithin(int seconds, List<? extends CompletableFuture<?>> searches) {
    return script
        .world
        .timeline()
        .runUntil(
            () -> {
              mostBytes = Math.max(mostBytes, client.readsMemory.heldBytes());
              return searches.stream().allMatch(CompletableFuture::isDone);
            },
            seconds * SECONDS);
  }

  private void slowTheLinks() {
    for (int node = 1; node <= 3; node++)
      script.world.network().delay(SimNode.addressOf(node), 20 * MILLIS);
  }

  private void assertEachGetsItsTicketSoon(List<CompletableFuture<Optional<Ticket>>> waits) {
    assertThat(endWithin(2, waits)).isFalse();
    var _ = script.space.write(TICKETS);
    assertThat(endWithin(3, waits)).isTrue();
    assertThat(waits.stream().map(wait -> wait.join().orElseThrow())).isEqualTo(TICKETS);
  }

  @Test
  void takesThatHaveNoRoomToWaitAtLeadersAreWokenToo() {
    assertEachGetsItsTicketSoon(start(number -> space.take(numbered(number), WAIT)));
  }

  @Test
  void soAreReads() {
    assertEachGetsItsTicketSoon(start(number -> space.read(numbered(number), WAIT)));
  }

  @Test
  void soArePolls() {
    assertEachGetsItsTicketSoon(
        start(number ->
            space
                .poll(script.await(script.space.watch(numbered(number))), Ticket.class, WAIT)
                .thenApply(events -> events.tuples().stream().findFirst())));
  }

  @Test
  void waitersKeepTheirPlacesIfLookingForAllOutlastsOneWait() {
    var waits = LongStream.range(0, 400).mapToObj(it -> space.take(numbered(it), WAIT)).toList();
    slowTheLinks();
    assertThat(endWithin(2, waits)).isFalse();
    var _ = script.space.write(List.of(new Ticket(0, 300), new Ticket(1, 399)));
    assertThat(endWithin(20, List.of(waits.get(300), waits.get(399)))).isTrue();
    assertThat(waits.get(399).join()).contains(new Ticket(1, 399));
  }

  @Test
  void equalTakesShareTheirTurnsAndAreNotRefused() {
    script.await(script.space.write(TICKETS));
    slowTheLinks();
    AsyncSpace hasty = space.within(Duration.ofSeconds(3));
    var takes =
        LongStream.range(0, 1000)
            .mapToObj(_ -> hasty.take(Match.of(Ticket.class), Duration.ZERO))
            .toList();
    assertThat(endWithin(20, takes)).isTrue();
    assertThat(takes.stream().flatMap(take -> take.join().stream()))
        .containsExactlyInAnyOrderElementsOf(TICKETS);
  }

  @Test
  void thePinsOfManyScansTakeTurns() {
    script.await(script.space.write(TICKETS));
    slowTheLinks();
    var pages = start(_ -> space.page(Match.of(Ticket.class), 1, Optional.empty()));
    assertThat(endWithin(20, pages)).isTrue();
    assertThat(pages).allMatch(page -> page.join().tuples().size() == 1);
    assertThat(mostBytes).isLessThan(2L * ROOM_BYTES);
  }

  @Test
  void countsThatWaitForARunHoldUpNoOtherCall() {
    script.await(script.clients.pause(script.spec, "work", true));
    script.runFor(SECONDS);
    script.await(script.space.write(new Job(0)));
    assertThat(endWithin(1, start(_ -> space.count(Match.of(Ticket.class))))).isFalse();
    assertThat(endWithin(1, List.of(space.stats(), space.parked(1)))).isTrue();
  }

  @Test
  void scansThatAreStuckAtOneNodeHoldUpNoCallToLeaders() {
    script.await(script.space.write(TICKETS));
    script.cluster.node(3).kill();
    script.runFor(2 * SECONDS);
    var _ = endWithin(1, start(_ -> space.page(Match.of(Ticket.class), 1, Optional.empty())));
    assertThat(endWithin(1, List.of(space.stats(), space.parked(1)))).isTrue();
  }
}
