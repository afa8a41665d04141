import static java.util.stream.Collectors.toMap;
import static org.assertj.core.api.Assertions.assertThat;

import blackboard.client.Completion;
import blackboard.client.Leased;
import blackboard.client.Match;
import blackboard.client.Space;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** Each vehicle serves a district of its own, so only one result is right. */
class FleetTest {
  private static final int VEHICLES = 40;
  private static final int TRIPS = 5;
  private static final int ORDERS = VEHICLES * TRIPS;
  private static final Instant FAR_AHEAD = Instant.parse("2200-01-01T00:00:00Z");
  private static final Match<Fleet.Order> BY_ID =
      Match.of(Fleet.Order.class).orderBy(Fleet.Order::id);

  private final Cluster cluster = Cluster.shared();
  private final Space fleet = cluster.deploy("Fleet");
  private final Map<Long, Integer> attempts = new HashMap<>();

  @Test
  void everyOrderIsDeliveredAndSettledOnceWhileNodesDie() {
    placeOrders();
    for (int trip = 0; trip < TRIPS; trip++) {
      deliverAssignedOrders();
      if (trip == 1) cluster.kill(0);
    }
    chargeWhatIsDue();
    cluster.restart();
    cluster.kill(1);
    var expectedAttempts = ids().boxed().collect(toMap(id -> id, FleetTest::attemptsFor));
    while (!attempts.equals(expectedAttempts)) chargeWhatIsDue();
    cluster.restart();

    for (long id : ids().filter(it -> !isPaid(it)).toArray()) {
      awaitStatus(id, Fleet.Status.UNPAID);
    }
    awaitStatus(-1, Fleet.Status.NO_VEHICLE);
    Cluster.finish(fleet);
    List<Fleet.Order> settled = ids().mapToObj(FleetTest::settled).toList();
    for (var status : List.of(Fleet.Status.CHARGING, Fleet.Status.PAID, Fleet.Status.UNPAID)) {
      assertThat(fleet.readAll(BY_ID.where(Fleet.Order::status, status)))
          .isEqualTo(settled.stream().filter(it -> it.status() == status).toList());
    }
    assertThat(fleet.readAll(BY_ID.descending().where(Fleet.Order::customer, customer(3))))
        .isEqualTo(
            settled.reversed().stream().filter(it -> it.customer().equals(customer(3))).toList());
    assertThat(fleet.readAll(Match.of(Fleet.Idle.class)))
        .containsExactlyInAnyOrderElementsOf(idleVehicles(1));
    assertThat(fleet.count(Match.of(Fleet.Charge.class))).isZero();
  }

  /** Vehicle 0 starts out of reach and must move. Order -1 is out of everyone's reach. */
  private void placeOrders() {
    var requests =
        ids()
            .mapToObj(id -> new Fleet.Request(id, customer(id), 100 + id, cell(id, 0), FAR_AHEAD))
            .toList();
    fleet.write(requests);
    fleet.write(requests);
    fleet.write(new Fleet.Request(-1, "remote", 100, cell(0, -50), Instant.now().plusSeconds(1)));
    fleet.write(idleVehicles(0).subList(1, VEHICLES));
    fleet.write(new Fleet.Idle(0, cell(0, 50)));
    var first = Match.of(Fleet.Idle.class).where(Fleet.Idle::vehicle, 0L);
    String lease = fleet.lease(first, Cluster.PATIENCE, Cluster.PATIENCE).orElseThrow().lease();
    fleet.complete(lease, List.of(new Fleet.Idle(0, cell(0, 0))));
  }

  private void deliverAssignedOrders() {
    Cluster.finish(fleet);
    var assigned = fleet.readAll(BY_ID.where(Fleet.Order::status, Fleet.Status.ASSIGNED));
    assertThat(assigned).map(Fleet.Order::vehicle).hasSize(VEHICLES).doesNotHaveDuplicates();
    var reports =
        assigned.stream().map(it -> new Fleet.Delivered(it.id(), cell(it.id(), 1))).toList();
    fleet.write(reports);
    fleet.write(reports);
  }

  /** Acts as the payment worker, which neither counts attempts nor pauses between them. */
  private void chargeWhatIsDue() {
    List<Leased<Fleet.Charge>> charges =
        fleet.lease(Match.of(Fleet.Charge.class), ORDERS, Cluster.PATIENCE, Cluster.PATIENCE);
    assertThat(charges).isNotEmpty();
    var paid = new ArrayList<Completion>();
    var declined = new ArrayList<String>();
    for (Leased<Fleet.Charge> charge : charges) {
      long id = charge.tuple().order();
      if (providerAccepts(id)) {
        paid.add(new Completion(charge.lease(), List.of(new Fleet.Payment(id, true))));
      } else {
        declined.add(charge.lease());
      }
    }
    assertThat(fleet.complete(paid)).isEmpty();
    assertThat(fleet.renew(declined, Duration.ZERO)).isEmpty();
  }

  private void awaitStatus(long id, Fleet.Status status) {
    var order = Match.of(Fleet.Order.class).at(id).where(Fleet.Order::status, status);
    assertThat(fleet.read(order, Cluster.PATIENCE)).isPresent();
  }

  private boolean providerAccepts(long order) {
    int attempt = attempts.merge(order, 1, Integer::sum);
    assertThat(attempt).isLessThanOrEqualTo(attemptsFor(order));
    return attempt > declines(order);
  }

  private static int declines(long order) {
    return (int) (order % 6);
  }

  private static boolean isPaid(long order) {
    return declines(order) < Fleet.PAYMENT_ATTEMPTS;
  }

  private static int attemptsFor(long order) {
    return Math.min(declines(order) + 1, Fleet.PAYMENT_ATTEMPTS);
  }

  private static Fleet.Order settled(long id) {
    var status = isPaid(id) ? Fleet.Status.PAID : Fleet.Status.UNPAID;
    return new Fleet.Order(id, customer(id), 100 + id, status, OptionalLong.of(id % VEHICLES));
  }

  private static List<Fleet.Idle> idleVehicles(int y) {
    return LongStream.range(0, VEHICLES).mapToObj(id -> new Fleet.Idle(id, cell(id, y))).toList();
  }

  private static Fleet.Cell cell(long id, int y) {
    return new Fleet.Cell((int) (id % VEHICLES) * 10, y);
  }

  private static String customer(long order) {
    return "customer " + order % 7;
  }

  private static LongStream ids() {
    return LongStream.range(0, ORDERS);
  }
}
