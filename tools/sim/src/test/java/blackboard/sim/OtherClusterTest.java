package blackboard.sim;

import static blackboard.sim.Timeline.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import blackboard.api.Program;
import blackboard.api.Rules;
import blackboard.client.AsyncSpace;
import blackboard.client.BlackboardException;
import blackboard.client.BlackboardException.Reason;
import blackboard.client.Match;
import blackboard.client.Mirror;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** Another cluster starts at node 1's address, with the same numbers for its space and versions. */
class OtherClusterTest {
  private static final Duration BRIEF = Duration.ofSeconds(3);

  static final class Rows implements Program {
    record Row(long id, String owner) {}

    record Faulty(long id) {}

    record Job(long id) {}

    @Override
    public void define(Rules rules) {
      rules.table(Rows.Row.class, rules.hashed(Long.class), Rows.Row::id);
      rules.bag(Rows.Job.class, rules.hashed(Long.class), Rows.Job::id);
      rules
          .rule("fail", rules.bag(Rows.Faulty.class, rules.hashed(Long.class), Rows.Faulty::id))
          .fire((_, _) -> {
            throw new IllegalStateException("it is parked");
          });
    }
  }

  private final Script ours = new Script(3, 6, new Rows());

  private static List<Rows.Row> rows(String owner) {
    return LongStream.range(0, 30).mapToObj(id -> new Rows.Row(id, owner)).toList();
  }

  private static Match<Rows.Row> at(long id) {
    return Match.of(Rows.Row.class).where(Rows.Row::id, id);
  }

  private AsyncSpace startTheirs() {
    var cluster = new SimCluster(ours.world, ours.cluster.sizes(), 1, machine -> machine);
    var clients = new SimClients("their clients", ours.world, cluster);
    ours.runFor(SECONDS);
    clients.await(clients.create("test", new Rows(), 6, false));
    AsyncSpace theirs = clients.await(clients.operator().space("test"));
    clients.await(theirs.write(rows("theirs")));
    return theirs;
  }

  private Mirror mirror() {
    return ours.await(Mirror.open(ours.space, 1 << 20, List.of(Rows.Row.class), Runnable::run));
  }

  private void assertRefused(CompletableFuture<?> call, Reason reason) {
    ours.await(call.handle((_, _) -> true));
    assertThat(call).isCompletedExceptionally();
    assertThat(call.exceptionNow())
        .isInstanceOfSatisfying(
            BlackboardException.Refused.class,
            refused -> assertThat(refused.reason()).isEqualTo(reason));
  }

  @Test
  void itCountsAsANodeThatIsDown() {
    ours.await(ours.space.write(rows("old")));
    Mirror mirror = mirror();
    var unaware = new SimClients("unaware", ours.world, ours.cluster);
    AsyncSpace space = ours.await(unaware.operator().space("test"));
    ours.cluster.node(1).destroy();
    AsyncSpace theirs = startTheirs();

    ours.await(space.write(rows("ours")));

    for (Rows.Row row : rows("ours")) {
      assertThat(ours.await(ours.space.read(at(row.id())))).contains(row);
      assertThat(ours.await(theirs.read(at(row.id())))).contains(new Rows.Row(row.id(), "theirs"));
    }
    assertThat(ours.await(mirror.fresh(Duration.ofSeconds(20)))).isNotNull();
  }

  @Test
  void nothingIsServedWhileItStandsInOurPlaceAndAllIsOnceOursIsBack() {
    ours.await(ours.space.write(rows("ours")));
    ours.cluster.nodes().forEach(SimNode::kill);
    AsyncSpace theirs = startTheirs();

    assertRefused(ours.space.within(BRIEF).read(at(1)), Reason.UNAVAILABLE);
    assertRefused(ours.space.within(BRIEF).write(rows("lost")), Reason.UNAVAILABLE);
    assertThat(ours.await(theirs.readAll(Match.of(Rows.Row.class))))
        .containsExactlyInAnyOrderElementsOf(rows("theirs"));

    ours.cluster.node(2).start();
    ours.cluster.node(3).start();
    assertThat(ours.readAll(Rows.Row.class)).containsExactlyInAnyOrderElementsOf(rows("ours"));
  }

  @Test
  void aMirrorKeepsItsViewThroughAnOutageButNotOnceItsClusterIsReplaced() {
    ours.await(ours.space.write(rows("ours")));
    Mirror mirror = mirror();
    ours.cluster.nodes().forEach(SimNode::destroy);
    ours.runFor(10 * SECONDS);
    assertThat(mirror.latest()).isNotNull();

    startTheirs();
    ours.runFor(10 * SECONDS);

    assertThatThrownBy(mirror::latest).hasMessageContaining("another cluster");
    assertRefused(mirror.fresh(BRIEF), Reason.UNAVAILABLE);
    assertRefused(mirror.atLeast(0, BRIEF), Reason.UNAVAILABLE);
  }

  @Test
  void aParkedTasksIdDiscardsNothingThere() {
    ours.await(ours.space.write(rows("ours")));
    String id = parkOne(ours.space);
    ours.cluster.nodes().forEach(SimNode::destroy);
    AsyncSpace theirs = startTheirs();
    parkOne(theirs);

    assertRefused(theirs.unpark(Optional.of(id), true), Reason.EXPIRED);
    assertThat(ours.await(theirs.parked(1)).total()).isOne();
  }

  private String parkOne(AsyncSpace space) {
    ours.await(space.write(new Rows.Faulty(1)));
    ours.await(space.await(BRIEF));
    return ours.await(space.parked(1)).tasks().getFirst().id();
  }

  @Test
  void aLeaseSettlesNothingThere() {
    String old = leaseOne(ours.space);
    ours.cluster.nodes().forEach(SimNode::destroy);
    AsyncSpace theirs = startTheirs();
    String own = leaseOne(theirs);

    assertRefused(theirs.renew(old, BRIEF), Reason.EXPIRED);
    assertRefused(theirs.complete(old, List.of()), Reason.EXPIRED);
    ours.await(theirs.complete(own, List.of()));
  }

  private String leaseOne(AsyncSpace space) {
    ours.await(space.write(new Rows.Job(1)));
    var lease = space.once("k").lease(Match.of(Rows.Job.class), Duration.ofMinutes(5), BRIEF);
    return ours.await(lease).orElseThrow().lease();
  }

  @Test
  void aScanDoesNotGoOnThere() {
    ours.await(ours.space.write(rows("ours")));
    Match<Rows.Row> all = Match.of(Rows.Row.class);
    Optional<String> next = ours.await(ours.space.page(all, 2, Optional.empty())).next();
    ours.cluster.nodes().forEach(SimNode::destroy);
    AsyncSpace theirs = startTheirs();
    ours.await(theirs.page(all, 2, Optional.empty()));

    assertRefused(theirs.page(all, 2, next), Reason.EXPIRED);
  }
}
