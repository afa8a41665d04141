package meridian.index;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import blackboard.api.Program;
import blackboard.api.Rules;
import blackboard.client.BlackboardException;
import blackboard.client.Deployment;
import blackboard.client.Match;
import blackboard.client.Mirror;
import blackboard.client.MirrorView;
import blackboard.client.Space;
import blackboard.node.Embedded;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import meridian.graph.BadInputException;
import meridian.graph.EdgeList;
import meridian.graph.Graph;
import meridian.graph.Origin;
import meridian.graph.TrafficRow;
import meridian.rules.Catalog;
import meridian.rules.Change;
import meridian.rules.Edit;
import meridian.rules.Meridian;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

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
    return node.client().space(name, new Meridian());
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
    assertThat(RoadIndex.origins(space("half"))).isEmpty();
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
              road(8),
              rows -> mirror.latest().compute(view -> RoadIndex.of(view).traffic(rows)).join(),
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
    var headroom = new Headroom(node.client().client(), space("roomy").spec());
    headroom.requireRoomFor(2000);
    assertThatThrownBy(() -> headroom.requireRoomFor(1L << 40))
        .hasMessageContainingAll("does not fit", "node 1");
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
  void noRouteIsGivenFromARunInWhichATaskFailed() {
    loader("failed").load(road(1), List.of(), false);
    Space space = space("failed");
    space.write(new Change(1L << 39, new Edit.Lift(0, 0)));
    assertThatThrownBy(() -> endToEnd("failed"))
        .isInstanceOf(BlackboardException.class)
        .hasMessageContaining("parked");
    space.async().unpark(Optional.empty(), true).join();
    try (Mirror mirror = space.mirror(1 << 20, RoadIndex.TABLES)) {
      space.write(
          RoadIndex.of(mirror.latest()).traffic(List.of(new TrafficRow(1, 999, 5))).tuples());
    }
    assertThat(endToEnd("failed")).isEqualTo(6);
  }
}
