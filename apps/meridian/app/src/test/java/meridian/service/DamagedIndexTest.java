package meridian.service;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import blackboard.client.Backup;
import blackboard.client.Match;
import blackboard.client.Restore;
import blackboard.client.Space;
import blackboard.node.Embedded;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.function.IntUnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import meridian.graph.EdgeList;
import meridian.graph.Graph;
import meridian.graph.TrafficRow;
import meridian.index.RoadIndex;
import meridian.index.Standings;
import meridian.index.release.Leftovers;
import meridian.rules.BuildStart;
import meridian.rules.Catalog;
import meridian.rules.Geography;
import meridian.rules.Incident;
import meridian.rules.Names;
import meridian.rules.Places;
import meridian.rules.Releases;
import meridian.rules.Shape;
import meridian.rules.Weights;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A service answers from no index that may differ from the weights of its edges. */
@Timeout(120)
class DamagedIndexTest {
  private static final int LENGTH = 1500;
  private static final int PARTITIONS = 3;

  @TempDir Path folder;
  private FeedRig rig;

  @BeforeEach
  void loadAndServe() throws Exception {
    rig = new FeedRig(Embedded.start(folder.resolve("node")));
    load(() -> {});
    rig.serve(_ -> {});
    rig.ok("POST /v1/traffic", "1,2,7");
  }

  @AfterEach
  void stop() {
    rig.close();
  }

  @Test
  void aFailedRepairIsRetriedOrReplacedButNeverDiscarded() {
    Space space = rig.space();
    long root = space.readAll(Match.of(Catalog.class)).getFirst().root();
    Match<Shape> atRoot = Match.of(Shape.class).at(Names.key(root));
    Shape shape = space.read(atRoot).orElseThrow();
    for (int weight : new int[] {20, 30}) {
      space.remove(atRoot);
      rig.ok(
          "POST /v1/traffic",
          IntStream.range(1, LENGTH)
              .mapToObj(v -> "%d,%d,%d".formatted(v, v + 1, weight))
              .collect(Collectors.joining(" ")));
      space.freshVersion();
      space.write(shape);
      space.freshVersion();
      String task = space.parked(1).tasks().getFirst().id();
      assertThatThrownBy(space::discardAll).hasMessageContaining("meridian load --replace");
      assertThatThrownBy(() -> space.discard(task)).hasMessageContaining("meridian load --replace");
      assertThat(rig.send("GET /v1/route?from=1&to=2", "").statusCode()).isEqualTo(503);
      if (weight == 20) {
        space.retryAll();
        assertThat(time(1, LENGTH)).isEqualTo(20 * (LENGTH - 1));
      }
    }
    load(() -> {});
    assertThat(time(1, LENGTH))
        .isEqualTo(
            rig.ok("GET /v1/traffic", "")
                .path("rows")
                .valueStream()
                .mapToLong(row -> row.path(2).asLong())
                .sum());
  }

  @Test
  void afterALossLookupsAreRefusedUntilTheMapIsBuiltAgain() throws Exception {
    acceptALoss();
    rig.serve(_ -> {});
    assertRefused();
    rig.ok("POST /v1/traffic", "2,3,8");
    load(this::assertRefused);
    assertThat(time(1, LENGTH)).isEqualTo(7 + 8 + 10 * (LENGTH - 3));
    assertThat(rig.ok("GET /v1/status", "").toString())
        .contains("\"needs_rebuild\":false", "\"accepted_losses\":1");
  }

  @Test
  void aMapWhoseLoaderNotedNoStartIsJudgedByItsRelease() throws Exception {
    acceptALoss();
    load(() -> {});
    forgetStarts();
    rig.serve(_ -> {});
    assertThat(time(1, 2)).isEqualTo(7);

    acceptALoss();
    forgetStarts();
    load(() -> {
      try (var mirror = rig.space().mirror(1 << 20, RoadIndex.TABLES)) {
        assertThatThrownBy(() -> RoadIndex.of(mirror.latest()).route(1, 2, false))
            .hasMessageContaining("loss of data");
      }
    });
  }

  /** Expected to fail: 0.4.0 notes no starts, and keeps only its last loader's turn. */
  @Test
  void knownIssueItIsRefusedOnceALaterLoadHasFailed() throws Exception {
    acceptALoss();
    load(() -> {});
    Runnable die =
        () -> {
          throw new IllegalStateException("the loader dies");
        };
    assertThatThrownBy(() -> load(die)).hasMessageContaining("the loader dies");
    forgetStarts();
    rig.serve(_ -> {});
    assertRefused();
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aRestoredSpaceIsRefusedOnlyIfItsBackupCameAfterTheLoss(boolean notesStarts)
      throws Exception {
    Runnable forget = notesStarts ? () -> {} : this::forgetStarts;
    // A service would note the start again.
    rig.close();
    rig = new FeedRig(Embedded.start(folder.resolve("node")));
    forget.run();
    backUp("before");
    acceptALoss();
    backUp("after");
    load(() -> {});
    forget.run();
    backUp("rebuilt");
    restore("before");
    assertThat(time(1, 2)).isEqualTo(7);
    restore("after");
    assertRefused();
    restore("rebuilt");
    assertThat(time(1, 2)).isEqualTo(7);
    restore("before");
    assertThat(time(1, 2)).isEqualTo(7);
  }

  @Test
  void theRebuiltMapClosesJustTheEdgesOfTheListedIncidents() throws Exception {
    rig.ok("PUT /v1/incidents/listed", "{\"edges\":[[700,701]]}");
    Incident listed = rig.space().readAll(Match.of(Incident.class)).getFirst();
    rig.ok("DELETE /v1/incidents/listed", "");
    rig.ok("PUT /v1/incidents/lost", "{\"edges\":[[1,2],[3,4]]}");
    rig.ok("POST /v1/traffic", "3,4,closed");
    // The list goes back, and the cells do not.
    Incident lost = rig.space().readAll(Match.of(Incident.class)).getFirst();
    rig.space().remove(Match.of(Incident.class).at(Catalog.KEY), lost.id());
    rig.space().write(listed);
    acceptALoss();
    load(() -> {});
    rig.serve(_ -> {});
    assertThat(rig.changes())
        .containsExactlyInAnyOrder("[1,2,7]", "[3,4,\"closed\"]", "[700,701,\"closed\"]");
    rig.ok("DELETE /v1/incidents/listed", "");
    assertThat(time(700, 701)).isEqualTo(10);
  }

  @Test
  void cellsThatRememberALostSwitchRefuseTrafficAndLoseNoIncident() throws Exception {
    rig.ok("PUT /v1/incidents/crash", "{\"edges\":[[700,701]]}");
    Space space = rig.space();
    List<Record> before =
        Stream.of(Catalog.class, Incident.class, BuildStart.class)
            .<Record>map(type -> space.readAll(Match.of(type)).getFirst())
            .toList();
    load(() -> {});
    space.write(before);
    space.remove(Match.of(Releases.class).at(Catalog.KEY));
    acceptALoss();
    rig.serve(_ -> {});
    assertThat(rig.send("POST /v1/traffic", "2,3,8").body()).contains("takes no traffic");
    assertThatThrownBy(() ->
            load(
                "the new map is served",
                () -> {
                  throw new IllegalStateException("the loader dies");
                }))
        .hasMessage("the loader dies");
    assertRefused();
    load(() -> {});
    assertThat(rig.changes()).contains("[700,701,\"closed\"]");
    rig.ok("POST /v1/traffic", "2,3,8");
    assertThat(time(2, 3)).isEqualTo(8);
  }

  @Test
  void aMapThatHasLostACellIsBuiltAgainOnlyFromItsFile() throws Exception {
    rig.ok("POST /v1/origins", "depot,1, depot," + LENGTH + ",");
    loseTheLastCell();
    assertThatThrownBy(rig.loader(PARTITIONS, _ -> {})::readBack)
        .hasMessageContaining("name its file");
    load(() -> {});
    rig.serve(_ -> {});
    assertThat(time(1, LENGTH)).isEqualTo(7 + 10 * (LENGTH - 2));
    assertThat(rig.ok("GET /v1/origins", "").toString()).contains("[1," + LENGTH + "]");
    rig.ok("POST /v1/traffic", (LENGTH - 1) + "," + LENGTH + ",3", "Idempotency-Key", "new");
    assertThat(time(LENGTH - 1, LENGTH)).isEqualTo(3);
  }

  @Test
  void aRepeatOfWhatALostCellTookDoesNotApplyAgain() throws Exception {
    loadWithPlaces(v -> v, Leftovers.IGNORED);
    List<String> requests = List.of("POST /v1/traffic", "POST /v1/speeds?ttl=600");
    String edge = (LENGTH - 1) + "," + LENGTH + ",";
    requests.forEach(it -> rig.ok(it, edge + 11, "Idempotency-Key", "before " + it));
    loseTheLastCell();
    loadWithPlaces(v -> v, Leftovers.IGNORED);
    rig.serve(_ -> {});
    requests.forEach(it -> rig.ok(it, edge + 33, "Idempotency-Key", "after " + it));
    rig.ok("POST /v1/traffic", edge + 22);

    for (String request : requests) {
      var repeat = rig.send(request, edge + 11, "Idempotency-Key", "before " + request);
      rig.ok(request, edge + 33, "Idempotency-Key", "after " + request);
      assertThat(time(LENGTH - 1, LENGTH)).isEqualTo(22);
      assertThat(repeat.statusCode()).isEqualTo(409);
      assertThat(repeat.body()).contains("loss of data", "under a new key");
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void whatNamesALostCellStaysOnlyIfNoVertexHasMoved(boolean movesOne) throws Exception {
    loadWithPlaces(v -> v, Leftovers.IGNORED);
    rig.ok("POST /v1/origins", "depot," + LENGTH + ",");
    rig.ok("PUT /v1/incidents/works", "{\"edges\":[[%d,%d]]}".formatted(LENGTH, LENGTH - 1));
    loseTheLastCell();
    var heard = new HeardLeftovers();

    loadWithPlaces(v -> movesOne && v == LENGTH - 1 ? v + 800 : v, heard);

    rig.serve(_ -> {});
    int kept = movesOne ? 0 : 1;
    assertThat(Standings.origins(rig.space())).hasSize(kept);
    assertThat(rig.changes()).filteredOn(row -> row.contains("closed")).hasSize(kept);
    assertThat(heard.origins).hasSize(1 - kept);
    assertThat(heard.traffic)
        .extracting(Leftovers.Left::row)
        .isEqualTo(
            movesOne ? List.of(new TrafficRow(LENGTH, LENGTH - 1, TrafficRow.CLOSED)) : List.of());
    assertThat(rig.space().count(Match.of(Geography.class))).isOne();
  }

  private void loseTheLastCell() throws IOException {
    Space space = rig.space();
    int served = space.read(Match.of(Catalog.class).at(Catalog.KEY)).orElseThrow().firstCell();
    for (Places places : space.readAll(Match.of(Places.class))) {
      if (Names.number(places.cell()) >= served
          && Arrays.stream(places.ids()).anyMatch(id -> id == LENGTH)) {
        Stream.of(Places.class, Shape.class, Weights.class)
            .forEach(type -> space.remove(Match.of(type).at(Names.key(places.cell()))));
      }
    }
    acceptALoss();
  }

  /** The vertices lie on the equator, at the given multiples of about 100 m. */
  private void loadWithPlaces(IntUnaryOperator place, Leftovers leftovers) {
    int[] longitudes = IntStream.range(0, LENGTH).map(v -> 1000 * place.applyAsInt(v)).toArray();
    var places = new Graph.Coordinates(longitudes, new int[LENGTH]);
    rig.loader(PARTITIONS, _ -> {})
        .load(chain().withCoordinates(places), List.of(), true, leftovers);
  }

  private static Graph chain() {
    var edges = new EdgeList(2 * LENGTH);
    for (int v = 1; v < LENGTH; v++) {
      edges.addBothWays(v - 1, v, 10);
    }
    return edges.toGraph(LENGTH);
  }

  private void load(Runnable beforeSwitch) {
    load("switching", beforeSwitch);
  }

  private void load(String atStep, Runnable action) {
    rig.loader(
            PARTITIONS,
            step -> {
              if (step.startsWith(atStep)) {
                action.run();
              }
            })
        .load(chain(), List.of(), true);
  }

  private long time(int from, int to) {
    return rig.ok("GET /v1/route?from=%d&to=%d".formatted(from, to), "").path("time").asLong();
  }

  private void assertRefused() {
    for (String path : List.of("route?from=1&to=2", "route?from=1&to=2&stale=ok", "traffic")) {
      var reply = rig.send("GET /v1/" + path, "");
      assertThat(reply.statusCode()).isEqualTo(503);
      assertThat(reply.body()).contains("loss of data", "meridian load --replace");
    }
    assertThat(rig.ok("GET /v1/status", "").path("needs_rebuild").asBoolean()).isTrue();
  }

  private void forgetStarts() {
    Space space = rig.space();
    for (BuildStart start : space.readAll(Match.of(BuildStart.class))) {
      space.remove(Match.of(BuildStart.class).at(Catalog.KEY), start.map());
    }
    space.freshVersion();
  }

  private void backUp(String file) throws IOException {
    try (var out = Files.newOutputStream(folder.resolve(file))) {
      Backup.save(rig.node.client().client(), FeedRig.SPACE, out).join();
    }
  }

  private void restore(String file) throws Exception {
    rig.node.client().drop(FeedRig.SPACE);
    Restore.from(folder.resolve(file), rig.node.client(), Optional.empty(), OptionalInt.empty());
    rig.space().freshVersion();
    rig.serve(_ -> {});
  }

  private void acceptALoss() throws IOException {
    rig.close();
    rig = new FeedRig(AcceptedLoss.in(folder.resolve("node")));
    rig.space().freshVersion();
  }
}
