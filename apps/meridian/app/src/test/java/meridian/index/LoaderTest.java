package meridian.index;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import blackboard.api.Program;
import blackboard.api.Rules;
import blackboard.client.Backup;
import blackboard.client.BlackboardException;
import blackboard.client.Deployment;
import blackboard.client.Match;
import blackboard.client.Mirror;
import blackboard.client.MirrorView;
import blackboard.client.Restore;
import blackboard.client.Space;
import blackboard.node.Embedded;
import blackboard.program.Schema;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HexFormat;
import java.util.List;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import meridian.cut.Overview;
import meridian.generate.Country;
import meridian.graph.BadInputException;
import meridian.graph.Columns;
import meridian.graph.EdgeList;
import meridian.graph.Graph;
import meridian.graph.GraphParts;
import meridian.graph.Origin;
import meridian.graph.Pace;
import meridian.graph.StoredParts;
import meridian.graph.TrafficRow;
import meridian.index.build.CellTree;
import meridian.index.build.Share;
import meridian.index.load.Loader;
import meridian.index.load.TrialRuns;
import meridian.index.load.Upload;
import meridian.index.region.Errand;
import meridian.index.region.Territory;
import meridian.index.release.Leftovers;
import meridian.index.release.ReleaseRoom;
import meridian.rules.Catalog;
import meridian.rules.Change;
import meridian.rules.Clique;
import meridian.rules.Edit;
import meridian.rules.IdPage;
import meridian.rules.Meridian;
import meridian.rules.Names;
import meridian.rules.Places;
import meridian.rules.Shape;
import meridian.rules.Standing;
import meridian.rules.Steer;
import meridian.rules.Times;
import meridian.rules.Weights;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

@Timeout(120)
class LoaderTest {
  private static final Duration WAIT = Duration.ofSeconds(30);
  private static Embedded node;

  public record Note(long id) {}

  public static final class Notes implements Program {
    @Override
    public void define(Rules rules) {
      rules.table(Note.class, rules.hashed(Long.class), Note::id);
    }
  }

  @BeforeAll
  static void start() {
    node = Embedded.start();
  }

  @AfterAll
  static void stop() {
    node.close();
  }

  /** A road of 1,000 vertices whose edges all have one weight. */
  private static Graph road(int weight) {
    EdgeList edges = new EdgeList(2000);
    for (int v = 1; v < 1000; v++) {
      edges.addBothWays(v - 1, v, weight);
    }
    return edges.toGraph(1000);
  }

  private static Loader loader(String space) {
    return new Loader(node.client(), space, Deployment.withPartitions(3), _ -> {});
  }

  private static Space space(String name) {
    return MeridianSpace.open(node.client(), node.client().find(name).orElseThrow());
  }

  private static long endToEnd(String space) {
    try (Mirror mirror = space(space).mirror(1 << 20, RoadIndex.TABLES)) {
      return RoadIndex.of(mirror.fresh(WAIT).join()).route(1, 1000, false).time();
    }
  }

  @Test
  void aLoadedGraphIsKeptUnlessItIsToBeReplacedByASoundOne() {
    loader("kept").load(road(1), List.of(), false);
    assertThatThrownBy(() -> loader("kept").load(road(2), List.of(), false))
        .isInstanceOf(BadInputException.class)
        .hasMessageContaining("--replace");
    var nowhere = List.of(new Origin("o", new long[] {5000}, OptionalLong.empty()));
    assertThatThrownBy(() -> loader("kept").load(road(2), nowhere, true))
        .hasMessageContaining("5000");
    assertThat(endToEnd("kept")).isEqualTo(999);
    loader("kept").load(road(2), List.of(), true);
    assertThat(endToEnd("kept")).isEqualTo(1998);
  }

  @Test
  void anUnfinishedLoadAnswersNothingAndLeavesNothingBehind() {
    Interpreter built = new Interpreter();
    built.load(
        road(1),
        List.of(new Origin("old", new long[] {1, 2}, OptionalLong.empty())),
        CellTree.Sizes.USUAL);
    node.deploy("half", new Meridian(), Deployment.DEFAULT);
    space("half").write(built.rows().stream().filter(row -> !(row instanceof Catalog)).toList());
    assertThatThrownBy(() -> endToEnd("half")).isInstanceOf(NotLoadedException.class);
    loader("half").load(road(3), List.of(), false);
    assertThat(endToEnd("half")).isEqualTo(2997);
    assertThat(Standings.origins(space("half"))).isEmpty();
  }

  private static GraphParts parts(Graph graph) {
    return StoredParts.of(graph, 16, Columns.TEMPORARY);
  }

  /** With regions of at most 64 vertices. */
  private static void load(Loader loader, Graph graph, Share share, boolean replace) {
    var origins = List.of(new Origin("set", new long[] {1, 400, 700}, OptionalLong.empty()));
    loader.load(
        new Loader.Job(
            parts(graph),
            origins,
            replace,
            Leftovers.IGNORED,
            share,
            Columns.TEMPORARY,
            Optional.empty()),
        new CellTree.Sizes(4, 2, 800));
  }

  private static List<String> contents(String name) {
    Schema schema = Schema.of(new Meridian(), null);
    return Stream.of(
            Catalog.class,
            Shape.class,
            Weights.class,
            Clique.class,
            Places.class,
            IdPage.class,
            Standing.class)
        .flatMap(table -> space(name).scan(Match.of(table)))
        .map(row -> HexFormat.of().formatHex(schema.type(row.getClass()).codec().encode(row)))
        .sorted()
        .toList();
  }

  @Test
  void severalLoadersSaveWhatOneWould() {
    Graph graph = Country.generate(4000, 2);
    load(loader("alone"), graph, Share.ALL, false);
    Stream.of(3, 2, 1)
        .map(number ->
            CompletableFuture.runAsync(
                () -> load(loader("shared"), graph, new Share(number, 3), false),
                Thread::startVirtualThread))
        .toList()
        .forEach(CompletableFuture::join);
    assertThat(contents("shared")).isNotEmpty().isEqualTo(contents("alone"));
  }

  private static void loadSecondHalf(String name, Graph graph) {
    Consumer<String> dying =
        step -> {
          if (step.startsWith("building")) {
            throw new IllegalStateException("killed");
          }
        };
    var first = new Loader(node.client(), name, Deployment.withPartitions(3), dying);
    assertThatThrownBy(() -> load(first, graph, new Share(1, 2), false)).hasMessage("killed");
    load(loader(name), graph, new Share(2, 2), false);
  }

  @ParameterizedTest
  @CsvSource({"3, going on with an unfinished load", "12, dropping an unfinished load"})
  void aRestoredLoadGoesOnOnlyWithItsCountOfPartitions(
      int partitions, String step, @TempDir Path folder) throws IOException {
    String begun = "begun" + partitions;
    String copy = "copy" + partitions;
    String direct = "direct" + partitions;
    loadSecondHalf(begun, road(5));
    Path backup = folder.resolve("backup");
    Backup.save(node.client(), begun, backup);
    Restore.from(backup, node.client(), Optional.of(copy), OptionalInt.of(partitions));

    var deployment = Deployment.withPartitions(partitions);
    var steps = new CopyOnWriteArrayList<String>();
    load(new Loader(node.client(), copy, deployment, steps::add), road(5), Share.ALL, false);
    load(new Loader(node.client(), direct, deployment, _ -> {}), road(5), Share.ALL, false);
    assertThat(space(copy).count(Match.of(Places.class)))
        .isEqualTo(space(direct).count(Match.of(Places.class)));
    assertThat(contents(copy)).isEqualTo(contents(direct));
    assertThat(steps).contains(step);
  }

  @Test
  void aLoadThatWasCutShortGoesOnWithoutBuildingItsFinishedRegionsAgain() {
    load(loader("whole"), road(5), Share.ALL, false);
    loadSecondHalf("resumed", road(5));
    assertThatThrownBy(() -> endToEnd("resumed")).isInstanceOf(NotLoadedException.class);
    Space space = space("resumed");
    long saved = space.count(Match.of(Shape.class));
    // If a finished region were built again, this would come back.
    Weights leaf =
        space
            .scan(Match.of(Weights.class))
            .filter(one -> Names.level(one.cell()) == 0)
            .findAny()
            .orElseThrow();
    space.remove(Match.of(Weights.class).at(Names.key(leaf.cell())));

    load(loader("resumed"), road(5), Share.ALL, false);
    assertThat(space.count(Match.of(Shape.class)))
        .isGreaterThan(saved)
        .isEqualTo(space.count(Match.of(Weights.class)) + 1);
    space.write(leaf);
    assertThat(endToEnd("resumed")).isEqualTo(5 * 999);
    assertThat(contents("resumed")).isEqualTo(contents("whole"));
  }

  @Test
  void aReleaseOfManyRegionsKeepsTheTraffic() {
    load(loader("regions"), road(1), Share.ALL, false);
    Space space = space("regions");
    try (Mirror mirror = space.mirror(1 << 20, RoadIndex.TABLES)) {
      var rows = IntStream.range(1, 500).mapToObj(v -> new TrafficRow(v, v + 1, 7)).toList();
      space.write(RoadIndex.of(mirror.fresh(WAIT).join()).traffic(rows).tuples());
    }
    load(loader("regions"), road(2), Share.ALL, true);
    assertThat(endToEnd("regions")).isEqualTo(499 * 7 + 500 * 2);
  }

  /** A lookup that misses the cache is finished on another thread. */
  private static long timeWithoutAMiss(MirrorView view, String origin) {
    Thread caller = Thread.currentThread();
    return view.compute(
            cached -> {
              assertThat(Thread.currentThread()).isSameAs(caller);
              return RoadIndex.of(cached).route(origin, 1000, true).time();
            })
        .join();
  }

  @Test
  void aWarmMirrorHasTheOriginsAndStaysWarmUnderTraffic() {
    var origins =
        List.of(
            new Origin("one", new long[] {1}, OptionalLong.empty()),
            new Origin("set", new long[] {1, 500}, OptionalLong.empty()));
    loader("warm").load(road(1), origins, false);
    Space space = space("warm");
    try (Mirror mirror = space.mirror(1 << 30, RoadIndex.TABLES)) {
      mirror.fresh(WAIT).join();
      assertThat(RoadIndex.warm(space, mirror, 1 << 30)).containsExactlyInAnyOrder("one", "set");
      assertThat(timeWithoutAMiss(mirror.latest(), "one")).isEqualTo(999);
      // A row comes whole when it first changes, and as a patch from then on.
      for (int weight = 2; weight < 6; weight++) {
        MirrorView before = mirror.latest();
        space.write(
            RoadIndex.of(before).traffic(List.of(new TrafficRow(700, 701, weight))).tuples());
        MirrorView after = mirror.fresh(WAIT).join();
        assertThat(timeWithoutAMiss(after, "set")).isEqualTo(499 + weight);
        assertThat(timeWithoutAMiss(before, "set")).isEqualTo(498 + weight);
      }
    }
  }

  @Test
  void trialRunsLeaveEveryWeightAsItWasLoaded() {
    loader("tried").load(road(8), List.of(), false);
    Space space = space("tried");
    try (Mirror mirror = space.mirror(1 << 30, RoadIndex.TABLES)) {
      MirrorView loaded = mirror.fresh(WAIT).join();
      new TrialRuns(
              new Overview(parts(road(8)), new Pace(_ -> {}, "", 0)),
              rows -> mirror.latest().compute(view -> RoadIndex.of(view).traffic(rows)).join(),
              new Upload(space.async()::write),
              space)
          .run(2);
      MirrorView tried = mirror.fresh(WAIT).join();
      assertThat(tried.version()).isGreaterThanOrEqualTo(loaded.version() + 2);
      assertThat(RoadIndex.of(tried).changes(OptionalLong.empty(), 10).rows()).isEmpty();
      assertThat(RoadIndex.of(tried).route(1, 1000, false).time()).isEqualTo(8 * 999);
    }
  }

  @Test
  void aMapThatWouldFillANodeIsRefused() {
    loader("roomy").load(road(1), List.of(), false);
    var headroom =
        new ReleaseRoom(node.client().client(), space("roomy").spec(), OptionalInt.empty());
    headroom.requireRoomFor(2000, true, 0);
    assertThatThrownBy(() -> headroom.requireRoomFor(1L << 40, false, 0))
        .hasMessageContainingAll("does not fit", "node 1");
  }

  @Test
  void batchesThatWouldFillANodeAreRefusedBeforeItHasThem() {
    loader("filling").load(road(1), List.of(), false);
    var headroom =
        new ReleaseRoom(node.client().client(), space("filling").spec(), OptionalInt.empty());
    long bytes = 8 << 20;
    for (int saved = 0; saved < 100; saved++) {
      headroom.admit(bytes, () -> CompletableFuture.completedFuture(true)).join();
    }
    assertThatThrownBy(
            () -> {
              for (int unsaved = 0; unsaved < 100; unsaved++) {
                var _ = headroom.admit(bytes, CompletableFuture<Boolean>::new);
              }
            })
        .hasMessageContaining("does not fit");
  }

  @Test
  void anotherProgramsSpaceIsNeverDropped() {
    Space notes = node.deploy("notes", new Notes(), Deployment.DEFAULT);
    notes.write(new Note(1));
    assertThatThrownBy(() -> loader("notes").load(road(1), List.of(), true))
        .hasMessageContaining("another program");
    assertThat(notes.count(Match.of(Note.class))).isEqualTo(1);
  }

  @Test
  void aViewThatIsReleasedStillKnowsItsRegion() {
    loader("regional").load(road(1), List.of(), false);
    Space space = space("regional");
    try (Mirror mirror = space.mirror(1 << 20, RoadIndex.TABLES)) {
      mirror.releaseViewsAfter(Duration.ZERO);
      var view = mirror.fresh(Duration.ofSeconds(30)).join();
      var territory = new Territory(0, 2, nobody());
      territory.attach(view);
      Object kept = view.shared(Object.class, Object::new);
      while (kept.equals(view.shared(Object.class, Object::new))) {
        space.write(Steer.NOTHING);
        mirror.fresh(Duration.ofSeconds(30)).join();
      }
      assertThat(Territory.of(view)).containsSame(territory);
    }
  }

  private static Territory.Neighbours nobody() {
    return new Territory.Neighbours() {
      @Override
      public boolean isServed(int region) {
        return false;
      }

      @Override
      public CompletableFuture<Optional<Errand.Finding>> ask(int region, long run, Errand errand) {
        return CompletableFuture.completedFuture(Optional.empty());
      }
    };
  }

  @Test
  void noRouteIsGivenFromARunInWhichATaskFailed() {
    loader("failed").load(road(1), List.of(), false);
    Space space = space("failed");
    space.write(
        new Change(1L << 39, new Edit.Retimed(0, new long[0], new Times(new int[0], new long[0]))));
    assertThatThrownBy(() -> endToEnd("failed"))
        .isInstanceOf(BlackboardException.class)
        .hasMessageContaining("parked");
    space.discardAnyway(space.parked(1).tasks().getFirst().id());
    try (Mirror mirror = space.mirror(1 << 20, RoadIndex.TABLES)) {
      space.write(
          RoadIndex.of(mirror.latest()).traffic(List.of(new TrafficRow(1, 999, 5))).tuples());
    }
    assertThat(endToEnd("failed")).isEqualTo(6);
  }
}
