package meridian.index;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import blackboard.client.Deployment;
import blackboard.client.Match;
import blackboard.client.Mirror;
import blackboard.client.Space;
import blackboard.client.SpaceInfo;
import blackboard.node.Embedded;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ForkJoinPool;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import meridian.graph.Columns;
import meridian.graph.EdgeList;
import meridian.graph.Graph;
import meridian.graph.Origin;
import meridian.graph.StoredParts;
import meridian.index.build.Assembly;
import meridian.index.build.Share;
import meridian.index.load.Loader;
import meridian.index.release.Leftovers;
import meridian.index.release.Release;
import meridian.index.release.ServedGraph;
import meridian.rules.Catalog;
import meridian.rules.Meridian;
import meridian.rules.Names;
import meridian.rules.Releases;
import meridian.rules.Releasing;
import meridian.rules.Roster;
import meridian.rules.Shape;
import meridian.rules.Steer;
import meridian.rules.Switch;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(120)
class RivalReleasesTest {
  private static final String SPACE = "roads";

  private final Embedded node = Embedded.start();
  private Space space;

  /** Passes every handler of the loader's, as the end of its process would. */
  private static final class Killed extends Error {
    private static final long serialVersionUID = 1;
  }

  @BeforeEach
  void loadFirstMap() {
    loader(_ -> {}).load(road(1), List.of(), false);
    space = node.client().space(SPACE, new Meridian());
  }

  @AfterEach
  void stop() {
    node.close();
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "matching", "carrying", "switching"})
  void aReleaseThatLosesDeploysNothing(String step) {
    int revision = spec().revision();
    Runnable rival = () -> loader(_ -> {}).load(road(2), List.of(), true);
    Loader loser = loaderOfThreeReplicas(step.isEmpty() ? _ -> {} : onceAt(step, rival));
    loser.takeTurn();
    if (step.isEmpty()) {
      rival.run();
    }

    assertThatThrownBy(() -> loser.load(inTiers(road(3)))).hasMessageContaining("changed nothing");

    int rivalsFences = step.isEmpty() ? 0 : 1;
    assertThat(spec().revision()).isEqualTo(revision + rivalsFences);
    assertThat(time()).isEqualTo(2 * 99);
  }

  @Test
  void aReleaseThatFailsDeploysNothingAndTheNextMovesToTiers() {
    int revision = spec().revision();
    Runnable failure =
        () -> {
          throw new IllegalStateException("no disk");
        };
    assertThatThrownBy(
            () -> loaderOfThreeReplicas(onceAt("switching", failure)).load(inTiers(road(3))))
        .hasMessage("no disk");
    assertThat(spec().revision()).isEqualTo(revision);

    loaderOfThreeReplicas(_ -> {}).load(inTiers(road(4)));
    assertThat(MeridianSpace.table(spec()).tiers()).isEqualTo(3);
    assertThat(space.count(Match.of(Releasing.Building.class))).isZero();
    assertThat(time()).isEqualTo(4 * 99);
  }

  @Test
  void aReleaseThatIsHeldUpAfterItsSwitchLeavesALaterOnesSpaceAlone() {
    int revision = spec().revision();
    Runnable rival = () -> loader(_ -> {}).load(road(2), List.of(), true);

    assertThatThrownBy(
            () -> loaderOfThreeReplicas(onceAt("the new map", rival)).load(inTiers(road(3))))
        .hasMessageContaining("leaves the replicas and tiers alone");

    int rivalsFences = 1;
    assertThat(spec().revision()).isEqualTo(revision + rivalsFences);
    assertThat(time()).isEqualTo(2 * 99);
  }

  @Test
  void aLoaderThatIsHeldUpBetweenItsSwitchAndItsNextLookKnowsThatItWasServed() {
    Runnable switchedAndReplaced =
        () -> {
          for (int run = 0; run < Releases.NOTICE_RUNS; run++) {
            space.write(Steer.NOTHING);
            space.freshVersion();
          }
          Catalog built = space.read(Match.of(Catalog.class).at(Catalog.spareKey(1))).orElseThrow();
          space.write(new Switch(built, 0, false));
          assertThat(time()).isEqualTo(3 * 99);
          loader(_ -> {}).load(road(2), List.of(), true);
        };
    List<String> said = new ArrayList<>();

    loader(onceAt("switching", switchedAndReplaced).andThen(said::add))
        .load(road(3), List.of(), true);

    assertThat(said).anyMatch(line -> line.startsWith("the new map is served"));
    assertThat(time()).isEqualTo(2 * 99);
  }

  @Test
  void aLoaderThatIsHeldUpAfterItsLastLookDoesNotSetTheReplicas() {
    var looks = new AtomicLong();
    Runnable check =
        () -> {
          switch ((int) looks.incrementAndGet()) {
            case 1 -> {}
            case 2 -> loaderOfThreeReplicas(_ -> {}).load(road(2), List.of(), true);
            default -> throw new IllegalStateException("replaced");
          }
        };

    assertThatThrownBy(() -> MeridianSpace.replicate(node.client(), spec(), 3, check))
        .hasMessage("replaced");
  }

  @Test
  void rulesThatWereChosenBeforeTheMoveToTiersDoNotUndoIt() {
    SpaceInfo before = spec();
    loader(_ -> {}).load(inTiers(road(2)));
    String tiered = spec().program();

    MeridianSpace.deploy(node.client(), before, MeridianSpace::blueprint);

    assertThat(spec().program()).isEqualTo(tiered);
  }

  @Test
  void aLaterReleaseWithoutAFileStartsOverWithTheEarlierOnesMap() {
    Loader earlier = loader(_ -> {});
    earlier.takeTurn();
    Consumer<String> rival = onceAt("", () -> earlier.load(road(2), List.of(), true));

    loader(_ -> {})
        .reload(served -> {
          rival.accept("");
          return job(served.graph(), Optional.empty(), Optional.of(served.source()));
        });

    assertThat(space.read(Match.of(Catalog.class).at(Catalog.KEY)).orElseThrow().map())
        .isEqualTo(2);
    assertThat(time()).isEqualTo(2 * 99);
  }

  @Test
  void whatAnOvertakenLoaderWroteLateGoesThoughItIsKilled() {
    Catalog first = space.read(Match.of(Catalog.class).at(Catalog.KEY)).orElseThrow();
    Runnable overtakenAndKilled =
        () -> {
          space.freshVersion();
          List<Shape> late =
              space.scan(Match.of(Shape.class)).filter(row -> !first.has(row.cell())).toList();
          assertThat(late).isNotEmpty();
          // The last moment at which its writes can apply.
          loader(onceAt(Release.SHUTTING_OUT, () -> space.write(late)))
              .load(road(2), List.of(), true);
          throw new Killed();
        };
    long cells = space.count(Match.of(Shape.class));
    assertThatThrownBy(
            () -> loader(onceAt("carrying", overtakenAndKilled)).load(road(1), List.of(), true))
        .isInstanceOf(Killed.class);

    assertThat(time()).isEqualTo(2 * 99);
    assertThat(space.count(Match.of(Shape.class))).isEqualTo(2 * cells);
    assertThat(space.readAll(Match.of(Roster.class))).noneMatch(part -> part.map() == 1);
  }

  @Test
  void aReleaseThatIsRunAgainAsTheNumbersGoRoundStays() {
    long cells = space.count(Match.of(Shape.class));
    serveTheLastNumbers();
    Runnable kill =
        () -> {
          throw new Killed();
        };
    assertThatThrownBy(() -> loader(onceAt("carrying", kill)).load(road(3), List.of(), true))
        .isInstanceOf(Killed.class);
    loader(_ -> {}).load(road(4), List.of(), true);

    node.advance(Duration.ofSeconds(181));

    assertThat(space.count(Match.of(Shape.class))).isEqualTo(2 * cells);
    assertThat(time()).isEqualTo(4 * 99);
  }

  @ParameterizedTest
  @ValueSource(strings = {"matching", Assembly.BUILDING, "carrying", "switching"})
  void aLoaderThatWakesLeavesTheWinnerOfItsCellNumbersAlone(String step) {
    serveTheLastNumbers();
    var cells = new AtomicLong();
    Runnable rival =
        () -> {
          loader(_ -> {}).load(road(4), List.of(), true);
          cells.set(space.count(Match.of(Shape.class)));
        };

    assertThatThrownBy(() -> loader(onceAt(step, rival)).load(road(3), List.of(), true))
        .hasMessageContaining("changed nothing");
    node.advance(Duration.ofSeconds(181));

    assertThat(space.count(Match.of(Shape.class))).isEqualTo(cells.get());
    assertThat(time()).isEqualTo(4 * 99);
  }

  @Test
  void whatASilentLoaderWritesAsItWakesGoesWithTheNextRelease() {
    Catalog first = space.read(Match.of(Catalog.class).at(Catalog.KEY)).orElseThrow();
    long cells = space.count(Match.of(Shape.class));
    Runnable silentAndKilled =
        () -> {
          List<Shape> late =
              space.scan(Match.of(Shape.class)).filter(row -> !first.has(row.cell())).toList();
          assertThat(late).isNotEmpty();
          node.advance(Duration.ofSeconds(181));
          space.write(late);
          throw new Killed();
        };
    assertThatThrownBy(
            () -> loader(onceAt("carrying", silentAndKilled)).load(road(1), List.of(), true))
        .isInstanceOf(Killed.class);

    loader(_ -> {}).load(road(2), List.of(), true);

    assertThat(space.count(Match.of(Shape.class))).isEqualTo(2 * cells);
  }

  @Test
  void aLoaderNoticesItsLossBeforeItUploadsThoughItsPoolIsBusy() {
    var busy = new Semaphore(0);
    Runnable overtaken =
        () -> {
          loader(_ -> {}).load(road(2), List.of(), true);
          for (int i = 0; i < 2 * ForkJoinPool.getCommonPoolParallelism(); i++) {
            ForkJoinPool.commonPool().execute(busy::acquireUninterruptibly);
          }
          for (long end = System.nanoTime() + 1_100_000_000; System.nanoTime() - end < 0; ) {
            LockSupport.parkNanos(end - System.nanoTime());
          }
        };
    try {
      CompletableFuture<Void> load =
          CompletableFuture.runAsync(
              () -> loader(onceAt(Assembly.BUILDING, overtaken)).load(road(3), List.of(), true),
              Thread::startVirtualThread);

      assertThat(load)
          .failsWithin(Duration.ofSeconds(60))
          .withThrowableThat()
          .withMessageContaining("changed nothing");
    } finally {
      busy.release(Integer.MAX_VALUE);
    }
  }

  @Test
  void theCountOfOriginsLeavesOutThoseOfARivalsMap() {
    var depot = new Origin("depot", new long[] {1}, OptionalLong.empty());
    loader(_ -> {}).load(road(1), List.of(depot), true);
    var counted = new AtomicLong();
    Runnable count = () -> counted.set(loader(_ -> {}).originCount());

    loader(onceAt("switching", count)).load(road(2), List.of(), true);

    assertThat(counted).hasValue(1);
  }

  /** Every release after this starts at the first number again. */
  private void serveTheLastNumbers() {
    Catalog first = space.read(Match.of(Catalog.class).at(Catalog.KEY)).orElseThrow();
    int numbers = Names.number(first.root()) + 1;
    space.write(new Steer(new Steer.Begin(1, 1, Names.MAX_CELLS - numbers)));
    loader(_ -> {}).load(road(2), List.of(), true);
    node.advance(Duration.ofMinutes(12));
  }

  private SpaceInfo spec() {
    return node.client().find(SPACE).orElseThrow();
  }

  private long time() {
    try (Mirror mirror = space.mirror(1 << 20, RoadIndex.TABLES)) {
      return Release.read(mirror, view -> RoadIndex.of(view).route(1, 100, false).time());
    }
  }

  private static Consumer<String> onceAt(String step, Runnable action) {
    var done = new AtomicBoolean();
    return now -> {
      if (now.startsWith(step) && !done.getAndSet(true)) {
        action.run();
      }
    };
  }

  private Loader loader(Consumer<String> progress) {
    return new Loader(node.client(), SPACE, Deployment.withPartitions(4), progress);
  }

  private Loader loaderOfThreeReplicas(Consumer<String> progress) {
    return new Loader(node.client(), SPACE, Deployment.DEFAULT.withReplicas(3), progress);
  }

  private static Loader.Job inTiers(Graph graph) {
    return job(graph, Optional.of(true), Optional.empty());
  }

  private static Loader.Job job(
      Graph graph, Optional<Boolean> tiers, Optional<ServedGraph.Source> source) {
    return new Loader.Job(
        StoredParts.of(graph, StoredParts.BLOCK_SIZE, Columns.TEMPORARY),
        List.of(),
        true,
        Leftovers.IGNORED,
        Share.ALL,
        Columns.TEMPORARY,
        tiers,
        source);
  }

  private static Graph road(int weight) {
    EdgeList edges = new EdgeList(200);
    for (int v = 1; v < 100; v++) {
      edges.addBothWays(v - 1, v, weight);
    }
    return edges.toGraph(100);
  }
}
