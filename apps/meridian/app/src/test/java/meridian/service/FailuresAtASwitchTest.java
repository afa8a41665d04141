package meridian.service;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.tuple;

import blackboard.client.Deployment;
import blackboard.client.Match;
import blackboard.client.Space;
import blackboard.node.Embedded;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import meridian.graph.EdgeList;
import meridian.graph.Graph;
import meridian.graph.TrafficRow;
import meridian.index.ProgramMaker;
import meridian.index.RoadIndex;
import meridian.index.release.Leftovers.Left;
import meridian.index.release.Leftovers.Reason;
import meridian.index.release.Release;
import meridian.rules.Blueprint;
import meridian.rules.Catalog;
import meridian.rules.Change;
import meridian.rules.Clique;
import meridian.rules.Define;
import meridian.rules.Delivery;
import meridian.rules.Edit;
import meridian.rules.Incident;
import meridian.rules.IncidentReport;
import meridian.rules.JammedDoors;
import meridian.rules.Names;
import meridian.rules.Relay;
import meridian.rules.Releases;
import meridian.rules.Standing;
import meridian.rules.Steer;
import meridian.rules.Switch;
import meridian.rules.Times;
import meridian.rules.Unreported;
import meridian.rules.Weights;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** What a release could not carry over is reported whole, whatever is retried or retired first. */
@Timeout(300)
class FailuresAtASwitchTest {
  private static final int LENGTH = 600;
  private static final Left FAILED_CLOSURE =
      new Left(new TrafficRow(1, 2, TrafficRow.CLOSED), Reason.TASK_FAILED, 0);
  private static final String SERVED = "the new map is served";

  /** Stands for the death of a loader, which cleans nothing up. */
  private static final class Killed extends Error {}

  private final FeedRig rig = new FeedRig(Embedded.start());
  private final HeardLeftovers heard = new HeardLeftovers();
  private int partitions;
  private JammedDoors doors = new JammedDoors.One();
  private Space space;

  @AfterEach
  void stop() {
    rig.close();
  }

  @ParameterizedTest
  @CsvSource({
    "3, false, switching, false, false",
    "3, false, carrying traffic, true, true",
    "16, false, switching, true, false",
    "16, false, carrying traffic, false, true",
    "16, true, switching, true, false",
    "16, true, carrying traffic, false, true"
  })
  void aRetryAfterTheSwitchLosesNoRow(
      int count, boolean isPaired, String step, boolean retired, boolean singly) throws Exception {
    serve(count, isPaired);
    long cell = firstCell();
    Match<Clique> cliques = Match.of(Clique.class).at(Names.key(cell));
    List<Clique> taken = space.readAll(cliques);
    Runnable fail =
        () -> {
          taken.forEach(row -> space.remove(cliques, row.of()));
          rig.ok("POST /v1/traffic", "1,2,5");
          assertThat(space.freshVersion().parked()).isPositive();
          rig.ok("POST /v1/traffic", "2,1,closed");
        };
    List<Record> mended = new ArrayList<>(taken);
    // A large map's cell would keep this row for minutes after the switch.
    Runnable keepWeights = retired ? () -> {} : () -> mended.add(weights(cell));
    assertThatThrownBy(
            () -> release(LENGTH, Map.of(step, fail, "ordering", keepWeights, SERVED, this::die)))
        .isInstanceOf(Killed.class);
    retire(cell);
    space.write(mended);

    for (int i = 0; i < 3 && space.freshVersion().parked() > 0; i++) {
      if (singly) {
        space.retry(space.parked(1).tasks().getFirst().id());
      } else {
        space.retryAll();
      }
    }

    assertThat(rig.send("GET /v1/route?from=2&to=1", "").statusCode()).isEqualTo(503);
    assertThat(space.parked(10).tasks()).anyMatch(it -> it.error().contains("load --replace"));
    release(LENGTH, Map.of());
    assertThat(heard.traffic)
        .containsExactly(
            new Left(new TrafficRow(1, 2, 5), Reason.TASK_FAILED, 0),
            new Left(new TrafficRow(2, 1, TrafficRow.CLOSED), Reason.TASK_FAILED, 0));
    rig.ok("GET /v1/route?from=2&to=1", "");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aMalformedTupleHoldsUpNothingInFrontOfTheCells(boolean isPaired) throws Exception {
    serve(16, isPaired);
    long cell = firstCell();
    killTheLoaderBeforeItsOrder();
    var malformed = new Change(Names.NO_CELL, new Edit.Lift(0, 0));
    space.write(new Delivery(Delivery.doorOf(cell, doors.blueprint().doors()), List.of(malformed)));
    var incident = new Incident(1, "", new long[2], 0, new long[0], 0);
    space.write(new IncidentReport(0, incident, List.of(malformed)));
    rig.ok("POST /v1/traffic", "1,2,closed");
    rig.ok("PUT /v1/incidents/a", "{\"edges\":[[3,4]]}");
    assertThat(space.freshVersion().parked()).isZero();
    orderSwitch();

    assertThat(rig.changes()).containsExactlyInAnyOrder("[1,2,\"closed\"]", "[3,4,\"closed\"]");
  }

  @Test
  void whatIsParkedInFrontOfTheCellsAtTheSwitchIsReported() throws Exception {
    serve(3);
    long cell = firstCell();
    rig.ok("PUT /v1/incidents/old", "{\"edges\":[[5,6]]}");
    failAtTheGateOfADeadLoader();
    // Its end would have to emit more than a task may.
    long[] cells = LongStream.rangeClosed(0, 1_000_000).map(_ -> cell).toArray();
    space.write(new Incident(1, "huge", new long[] {7, 8}, 0, cells, 0));
    space.write(IncidentReport.ending(0, 1));
    assertThat(space.freshVersion().parked()).isEqualTo(2);
    rig.ok("POST /v1/traffic", "1,2,closed");
    rig.ok("PUT /v1/incidents/new", "{\"edges\":[[3,4]]}");
    rig.ok("DELETE /v1/incidents/old", "");
    orderSwitch();

    release(LENGTH, Map.of());
    assertThat(heard.traffic)
        .containsExactly(new Left(new TrafficRow(1, 2, TrafficRow.CLOSED), Reason.TASK_FAILED, 0));
    assertThat(heard.incidents)
        .containsExactly("huge is not ended", "new is not put", "old is not ended");
    rig.ok("GET /v1/route?from=2&to=1", "");
  }

  @ParameterizedTest
  @CsvSource({"3, false", "16, false", "16, true"})
  void aRetryLosesNothingThatWasParkedAtAGate(int count, boolean isPaired) throws Exception {
    serve(count, isPaired);
    failAtTheGateOfADeadLoader();
    rig.ok("POST /v1/traffic", "1,2,closed");

    switchRetryAndRelease();

    assertThat(heard.traffic).containsExactly(FAILED_CLOSURE);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void norAtADoor(boolean isPaired) throws Exception {
    serve(16, isPaired);
    killTheLoaderBeforeItsOrder();
    withJammedDoors(() -> rig.ok("POST /v1/traffic", "1,2,closed"));

    switchRetryAndRelease();

    assertThat(heard.traffic).containsExactly(FAILED_CLOSURE);
  }

  @Test
  void norAtACellThatHadNoOtherWork() throws Exception {
    serve(3);
    long cell = firstCell();
    killTheLoaderBeforeItsOrder();
    space.write(
        new Change(cell, new Edit.Retimed(-1, new long[1], new Times(new int[1], new long[0]))));
    String first = onlyParkedTask();
    rig.ok("POST /v1/traffic", "1,2,closed");
    space.freshVersion();
    space.discardAnyway(first);

    switchRetryAndRelease();

    assertThat(heard.traffic).containsExactly(FAILED_CLOSURE);
  }

  @Test
  void norAnIncidentOrAnOrigin() throws Exception {
    serve(3);
    long cell = firstCell();
    rig.ok("POST /v1/origins", "depot,1,");
    Standing depot = space.readAll(Match.of(Standing.class)).getFirst();
    killTheLoaderBeforeItsOrder();
    // To end either would take more tuples than a task may emit.
    long[] cells = LongStream.rangeClosed(0, 1_000_000).map(_ -> cell).toArray();
    space.write(new Incident(1, "huge", new long[] {7, 8}, 0, cells, 0));
    space.write(IncidentReport.ending(0, 1));
    rig.ok("PUT /v1/incidents/new", "{\"edges\":[[3,4]]}");
    long[] members = LongStream.rangeClosed(0, 1_000_000).map(it -> Names.vertex(it, 0)).toArray();
    space.write(new Standing(depot.source(), "depot", depot.ids(), members, -1));
    space.write(
        new Define(new Standing(depot.source(), "depot", new long[] {2}, depot.members(), -1), 0));
    space.freshVersion();
    assertThat(space.parked(9).tasks())
        .extracting(it -> it.rule())
        .containsOnly("report incident", "define origin");
    space.write(depot);
    space.remove(Match.of(Incident.class).at(Catalog.KEY), 1);

    switchRetryAndRelease();

    assertThat(heard.incidents).containsExactly("new is not put");
    assertThat(heard.origins).contains("depot is not [2]");
  }

  /** A keyed request first goes to the retired map, to learn if it is a repeat. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void onceALoaderHasLookedARetryStrandsNothing(boolean isPaired) throws Exception {
    serve(16, isPaired);
    release(LENGTH, Map.of());
    withJammedDoors(() -> rig.ok("POST /v1/traffic", "1,2,closed", "Idempotency-Key", "late"));

    space.retryAll();

    assertThat(rig.changes()).containsExactly("[1,2,\"closed\"]");
    rig.ok("GET /v1/route?from=2&to=1", "");
  }

  private void withJammedDoors(Runnable traffic) {
    rig.node.client().deploy(FeedRig.SPACE, doors.getClass(), Deployment.DEFAULT);
    traffic.run();
    assertThat(space.freshVersion().parked()).isPositive();
    rig.node
        .client()
        .deploy(FeedRig.SPACE, ProgramMaker.of(doors.blueprint()).getClass(), Deployment.DEFAULT);
  }

  private String onlyParkedTask() {
    assertThat(space.freshVersion().parked()).isOne();
    return space.parked(1).tasks().getFirst().id();
  }

  private void switchRetryAndRelease() {
    orderSwitch();
    space.retryAll();
    assertThat(rig.send("GET /v1/route?from=2&to=1", "").statusCode()).isEqualTo(503);
    assertThat(space.parked(10).tasks()).allMatch(it -> it.error().contains("load --replace"));
    release(LENGTH, Map.of());
    rig.ok("GET /v1/route?from=2&to=1", "");
  }

  private void killTheLoaderBeforeItsOrder() {
    assertThatThrownBy(() -> release(LENGTH, Map.of("ordering", this::die)))
        .isInstanceOf(Killed.class);
  }

  @Test
  void aFailedChangeOfAnOriginIsReported() throws Exception {
    serve(3);
    rig.ok("POST /v1/origins", "depot,1,");
    Standing depot = space.readAll(Match.of(Standing.class)).getFirst();
    // A task may emit only a million tuples, and each of these is in a cell of its own.
    long[] members =
        LongStream.rangeClosed(0, 1_000_000).map(cell -> Names.vertex(cell, 0)).toArray();
    space.write(new Define(new Standing(depot.source(), "depot", new long[] {2}, members, -1), 0));
    assertThat(space.freshVersion().parked()).isOne();

    release(LENGTH, Map.of());

    assertThat(heard.origins).containsExactly("depot is not [2]");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aLoadThatFailsAfterItsOrderDoesNotPassForUndone(boolean isPaired) throws Exception {
    serve(16, isPaired);
    Runnable fail =
        () -> {
          orderSwitch();
          throw new IllegalStateException("no room");
        };
    assertThatThrownBy(() -> release(LENGTH, Map.of("ordering", fail)))
        .hasMessageContainingAll("had been ordered", "no room");
  }

  @Test
  void leftoversSayWhenTheyWouldHaveEnded() throws Exception {
    serve(3);
    long start = System.currentTimeMillis();
    rig.ok("POST /v1/speeds?ttl=3600", "501,502,36 502,503,0 505,506,0");
    rig.ok("PUT /v1/incidents/a", "{\"edges\":[[503,504],[504,505],[505,506]],\"ttl\":7200}");
    rig.ok("POST /v1/traffic", "504,505,closed");
    long cell = firstCell();

    release(500, Map.of(SERVED, () -> retire(cell)));

    assertThat(heard.traffic)
        .extracting(
            it -> it.row().from(),
            it -> it.endMillis() == 0 ? null : Duration.ofMillis(it.endMillis() - start).toHours())
        .containsExactlyInAnyOrder(
            tuple(501L, 1L), tuple(502L, 1L), tuple(503L, 2L), tuple(504L, null), tuple(505L, 2L));
  }

  private void failAtTheGateOfADeadLoader() {
    long cell = firstCell();
    killTheLoaderBeforeItsOrder();
    var malformed = new Change(Names.NO_CELL, new Edit.Lift(0, 0));
    long next = weights(cell).successors().orElseThrow().map();
    space.write(new Relay(cell, next, List.of(malformed), List.of()));
  }

  private void serve(int count, boolean isPaired) throws Exception {
    doors = isPaired ? new JammedDoors.Paired() : new JammedDoors.One();
    serve(count);
  }

  private void serve(int count) throws Exception {
    partitions = count;
    release(LENGTH, Map.of());
    space = rig.space();
    rig.serve(_ -> {});
  }

  /** As a loader does once the notice has run out. */
  private void orderSwitch() {
    Catalog next =
        space.readAll(Match.of(Catalog.class)).stream()
            .filter(it -> it.map() > 0)
            .findAny()
            .orElseThrow();
    long originChanges = space.readAll(Match.of(Releases.class)).getFirst().originChanges();
    space.write(new Switch(next, originChanges, true));
    while (space.count(Match.of(Unreported.class)) == 0) {
      space.write(Steer.NOTHING);
    }
  }

  private void die() {
    throw new Killed();
  }

  private long firstCell() {
    try (var mirror = space.mirror(1 << 20, RoadIndex.TABLES)) {
      return Release.read(mirror, view -> RoadIndex.of(view).segment(1, 2).cell());
    }
  }

  private Weights weights(long cell) {
    return space.read(Match.of(Weights.class).at(Names.key(cell))).orElseThrow();
  }

  private void retire(long cell) {
    while (!weights(cell).retired()) {
      rig.node.advance(Duration.ofMillis(200));
    }
  }

  /** Of a straight road, with an action at some steps. */
  private void release(int length, Map<String, Runnable> actions) {
    var edges = new EdgeList(2 * length);
    IntStream.range(1, length).forEach(v -> edges.addBothWays(v - 1, v, 10));
    int[] east = IntStream.range(0, length).map(v -> 1000 * v).toArray();
    Graph road =
        edges.toGraph(length).withCoordinates(new Graph.Coordinates(east, new int[length]));
    rig.loader(
            partitions,
            now ->
                actions.keySet().stream()
                    .filter(now::startsWith)
                    .forEach(step -> actions.get(step).run()))
        .layingOut(partitions < 12 ? Blueprint.WITHOUT_TIERS : doors.blueprint())
        .load(road, List.of(), true, heard);
  }
}
