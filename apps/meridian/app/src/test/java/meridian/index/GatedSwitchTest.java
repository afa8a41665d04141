package meridian.index;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import blackboard.client.Deployment;
import blackboard.client.Match;
import blackboard.client.Mirror;
import blackboard.client.Space;
import blackboard.node.Embedded;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.LongStream;
import meridian.graph.Columns;
import meridian.graph.EdgeList;
import meridian.graph.StoredParts;
import meridian.graph.TrafficRow;
import meridian.index.build.CellTree;
import meridian.index.build.Share;
import meridian.index.load.Loader;
import meridian.index.release.Leftovers;
import meridian.rules.Blueprints;
import meridian.rules.Catalog;
import meridian.rules.Dismantler;
import meridian.rules.Flush;
import meridian.rules.Gates;
import meridian.rules.IncidentReport;
import meridian.rules.Names;
import meridian.rules.Overlap;
import meridian.rules.Releases;
import meridian.rules.Releasing;
import meridian.rules.Roster;
import meridian.rules.Steer;
import meridian.rules.Weights;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/**
 * Releases of one road. Each map extends it by another length, and so has its upper cells at other
 * vertices. The tests share a space, since a deploy costs more than a release.
 */
@Timeout(180)
class GatedSwitchTest {
  private static final Duration WAIT = Duration.ofSeconds(60);
  private static final String NAME = "gated";
  private static final long CACHE_BYTES = 32 << 20;
  private static final int WIDTH = 6;
  private static final int VERTICES = 40 * WIDTH;

  private static Embedded node;
  private static Space space;

  private Mirror mirror;
  private Catalog old;

  /** Stands for the death of a loader, which cleans nothing up. */
  private static final class Killed extends Error {
    private static final long serialVersionUID = 1;
  }

  @BeforeAll
  static void startNode() {
    node = Embedded.start();
    load(VERTICES, _ -> {});
    space = MeridianSpace.open(node.client(), node.client().find(NAME).orElseThrow());
  }

  @AfterAll
  static void stopNode() {
    node.close();
  }

  @BeforeEach
  void openMirror() {
    mirror = space.mirror(CACHE_BYTES, RoadIndex.TABLES);
    old = fresh().catalog();
    space.write(everyEdge(TrafficRow.RESET));
  }

  @AfterEach
  void closeMirror() {
    mirror.close();
  }

  @Test
  void theGatesAloneSilenceTheOldCells() {
    List<Record> late = everyEdge(9);
    space.write(everyEdge(3));

    // Without their roster, nothing reaches the old cells to retire them.
    var roster = Match.of(Roster.class).at(old.map());
    release(atNotice(() -> space.readAll(roster).forEach(it -> space.remove(roster, it.part()))));
    List<int[]> atSwitch = oldCells().stream().map(Weights::edges).toList();
    space.write(late);

    assertEveryEdgeWeighs(3);
    assertThat(oldCells())
        .noneMatch(Weights::retired)
        .map(Weights::edges)
        .containsExactlyElementsOf(atSwitch);
  }

  @Test
  void anOldMapIsRetiredAndDeletedAFewCellsInEachRun() {
    load(260 * WIDTH, _ -> {});
    old = fresh().catalog();
    int perRun = Dismantler.cellsPerRun(old);
    long[] keys = oldCells().stream().mapToLong(row -> Names.key(row.cell())).toArray();
    assertThat(keys).hasSizeGreaterThan(2 * perRun);
    List<Remains> early = new ArrayList<>();

    release(step -> {
      if (step.startsWith("the new map is served")) {
        early.add(remains(keys, switchRun()));
      }
    });
    assertThat(early.getFirst().retired())
        .isLessThanOrEqualTo(perRun * (early.getFirst().run() - switchRun()));
    node.advance(Duration.ofSeconds(30));
    assertThat(oldCells()).hasSameSizeAs(keys).allMatch(Weights::retired);

    long run = space.write(new Steer(new Steer.Forget(old.map()))).version();
    Remains remains = remains(keys, run);
    assertThat(keys.length - remains.cells())
        .isLessThanOrEqualTo(perRun * (remains.run() - run + 1));
    assertThat(remains.hasCatalog() || remains.cells() == 0).isTrue();
    node.advance(Duration.ofSeconds(30));
    assertThat(oldCells()).isEmpty();
    assertThat(space.readAll(Match.of(Catalog.class))).noneMatch(one -> one.map() == old.map());
    assertThat(space.readAll(Match.of(Roster.class))).noneMatch(one -> one.map() == old.map());
  }

  @Test
  void runsOverlapDuringAReleaseAndWhatGoesBackwardsWaitsInOrder() {
    release(
        atNotice(() -> {
          space.write(everyEdge(3));
          assertThat(held()).isPositive();
          space.write(new Flush(Optional.empty()));
          space.freshVersion();
          node.advance(Duration.ofSeconds(1));
          assertThat(held()).isZero();
          assertThat(space.count(Match.of(Releasing.Building.class))).isZero();

          space.write(everyEdge(4));
          space.freshVersion();
          space.write(everyEdge(5));
          assertThat(held()).isPositive();
        }));

    assertEveryEdgeWeighs(5);
    assertThat(held()).isZero();
    assertThat(space.count(Match.of(Releasing.Building.class))).isZero();
  }

  @Test
  void aWriteInTheOldNamesCountsExactlyIfItsRunIsAtMostTheSwitchs() {
    var noticed = new CompletableFuture<Boolean>();
    var release =
        CompletableFuture.runAsync(
            () -> release(atNotice(() -> noticed.complete(true))), Thread::startVirtualThread);
    CompletableFuture.anyOf(noticed, release).join();
    List<long[]> runsOfWrites = new ArrayList<>();
    boolean wasDone;
    do {
      wasDone = release.isDone();
      List<TrafficRow> rows = rows(2 + runsOfWrites.size());
      var batch =
          mirror
              .fresh(WAIT)
              .join()
              .compute(view -> RoadIndex.ofSpare(view, old.map()).traffic(rows))
              .join();
      runsOfWrites.add(batch.runOfEachRow(space.write(batch.tuples()).versions()));
    } while (!wasDone);
    release.join();

    long lastRun = switchRun();
    RoadIndex served = fresh();
    List<TrafficRow> expected = new ArrayList<>();
    List<TrafficRow> edges = rows(1);
    for (int i = 0; i < edges.size(); i++) {
      int row = i;
      long counted = runsOfWrites.stream().filter(runs -> runs[row] <= lastRun).count();
      if (counted > 0) {
        expected.add(new TrafficRow(edges.get(i).from(), edges.get(i).to(), 1 + (int) counted));
      }
    }
    assertThat(traffic(served)).isEqualTo(Set.copyOf(expected));
  }

  @Test
  void anIncidentThatWaitedAtTheGatesEndsInTheNewMap() {
    space.write(everyEdge(3));
    long[] ends =
        rows(1).stream().flatMapToLong(row -> LongStream.of(row.from(), row.to())).toArray();
    release(
        atNotice(() -> {
          space.write(fresh().rows(_ -> true).incident(1, "flood", ends, 0, _ -> false).tuples());
          assertThat(held()).isPositive();
        }));
    assertThat(traffic(fresh())).containsAll(rows(TrafficRow.CLOSED));

    space.write(IncidentReport.ending(fresh().catalog().map(), 1));

    assertEveryEdgeWeighs(3);
  }

  @Test
  void theGatesKeepNothingForAMapWhoseLoaderHasDied() {
    Runnable death =
        () -> {
          throw new Killed();
        };
    assertThatThrownBy(() -> release(atNotice(death))).isInstanceOf(Killed.class);
    space.write(everyEdge(3));
    assertThat(held()).isPositive();

    // The next map is at work in the run that deletes it.
    Releases.Next next = nextMap();
    List<Record> tuples = new ArrayList<>(everyEdge(4));
    tuples.add(new Steer(new Steer.Lapse(next.map(), next.beats())));
    space.write(tuples);

    assertThat(held()).isZero();
    assertEveryEdgeWeighs(4);
  }

  @Test
  void withoutTheLoadersWordAllRunsAreJointAndAllCellsRetireAtOnce() {
    release(
        atNotice(() -> {
          space.write(everyEdge(2));
          assertThat(held()).isPositive();
          space.remove(Match.of(Overlap.class).at(Catalog.KEY));
          space.write(Steer.NOTHING);
          assertThat(space.count(Match.of(Releasing.Building.class))).isOne();
          space.write(everyEdge(3));
          assertThat(held()).isZero();
        }));

    assertEveryEdgeWeighs(3);
    assertThat(oldCells()).allMatch(Weights::retired);
  }

  @Test
  void aMapIsFetchedWithRestsOnlyWhileAnotherIsServed() {
    assertThat(restsWhileFetching(old)).isEmpty();
    release(
        atNotice(() -> {
          Catalog next =
              space
                  .read(Match.of(Catalog.class).at(Catalog.spareKey(nextMap().map())))
                  .orElseThrow();
          // It cannot ask for a cell before it has the parent.
          assertThat(restsWhileFetching(next))
              .hasSizeGreaterThan(Names.level(next.root()))
              .allMatch(rest -> rest.toMillis() <= 500);
        }));
  }

  private List<Duration> restsWhileFetching(Catalog map) {
    List<Duration> rests = new ArrayList<>();
    try (Mirror empty = space.mirror(CACHE_BYTES, RoadIndex.TABLES)) {
      empty.fresh(WAIT).join();
      new Warming(empty, map, CACHE_BYTES, nanos -> rests.add(Duration.ofNanos(nanos))).run();
      var tables = new Tables.Mirrored(empty.latest());
      assertThat(space.scan(Match.of(Weights.class)).map(Weights::cell).filter(map::has))
          .allMatch(cell -> tables.cellAtHand(cell) != null);
    }
    return rests;
  }

  private record Remains(long run, long cells, long retired, boolean hasCatalog) {}

  /** What is left of the first map in a run, or in one soon after. */
  private Remains remains(long[] keys, long run) {
    return mirror
        .atLeast(run, WAIT)
        .thenCompose(soon ->
            soon.compute(view -> {
              view.prefetch(Weights.class, keys);
              List<Weights> cells =
                  Arrays.stream(keys)
                      .mapToObj(key -> view.at(Weights.class, key).find(0))
                      .flatMap(Optional::stream)
                      .toList();
              return new Remains(
                  view.version(),
                  cells.size(),
                  cells.stream().filter(Weights::retired).count(),
                  view.get(Catalog.class, Catalog.spareKey(old.map())) != null);
            }))
        .join();
  }

  private long switchRun() {
    return space.read(Match.of(Releases.class)).orElseThrow().retired().getLast().lastRun();
  }

  private static Releases.Next nextMap() {
    return space.read(Match.of(Releases.class)).orElseThrow().next().orElseThrow();
  }

  private void release(Consumer<String> progress) {
    load(old.vertexCount() == VERTICES ? VERTICES + 7 * WIDTH : VERTICES, progress);
  }

  private static void load(int vertices, Consumer<String> progress) {
    var edges = new EdgeList(2 * vertices);
    rows(vertices, 1).forEach(row -> edges.add((int) row.from() - 1, (int) row.to() - 1, 1));
    var parts = StoredParts.of(edges.toGraph(vertices), 16, Columns.TEMPORARY);
    var job =
        new Loader.Job(
            parts,
            List.of(),
            true,
            Leftovers.IGNORED,
            Share.ALL,
            Columns.TEMPORARY,
            Optional.of(true));
    new Loader(node.client(), NAME, Deployment.withPartitions(6), progress)
        .layingOut(Blueprints.PAIRED.blueprint)
        .load(job, new CellTree.Sizes(4, 2, 800));
  }

  private static Consumer<String> atNotice(Runnable action) {
    return step -> {
      if (step.equals("switching")) {
        action.run();
      }
    };
  }

  private static List<TrafficRow> rows(int weight) {
    return rows(VERTICES, weight);
  }

  /** The road has several lanes, so that its cuts have edges of their own. */
  private static List<TrafficRow> rows(int vertices, int weight) {
    List<TrafficRow> rows = new ArrayList<>();
    for (long id = 1; id <= vertices; id++) {
      if (id % WIDTH != 0) {
        rows.add(new TrafficRow(id, id + 1, weight));
      }
      if (id + WIDTH <= vertices) {
        rows.add(new TrafficRow(id, id + WIDTH, weight));
      }
    }
    return rows;
  }

  private List<Record> everyEdge(int weight) {
    return fresh().traffic(rows(weight)).tuples();
  }

  private void assertEveryEdgeWeighs(int weight) {
    RoadIndex index = fresh();
    assertThat(space.parked(1).tasks()).isEmpty();
    assertThat(traffic(index)).isEqualTo(Set.copyOf(rows(weight)));
    int steps = WIDTH - 1 + VERTICES / WIDTH - 1;
    assertThat(index.route(1, VERTICES, false).time()).isEqualTo((long) weight * steps);
  }

  private static Set<TrafficRow> traffic(RoadIndex index) {
    Set<TrafficRow> rows = new HashSet<>();
    OptionalLong next = OptionalLong.empty();
    do {
      var page = index.changes(next, 2 * VERTICES);
      rows.addAll(page.rows());
      next = page.next();
    } while (next.isPresent());
    return rows;
  }

  private RoadIndex fresh() {
    return RoadIndex.of(mirror.fresh(WAIT).join());
  }

  private long held() {
    return space.count(Match.of(Gates.Held.class));
  }

  private List<Weights> oldCells() {
    return space.scan(Match.of(Weights.class)).filter(row -> old.has(row.cell())).toList();
  }
}
