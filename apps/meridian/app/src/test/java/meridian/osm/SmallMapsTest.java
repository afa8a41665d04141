package meridian.osm;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import meridian.directions.Itinerary;
import meridian.directions.Onward;
import meridian.graph.Columns;
import meridian.graph.HeapMaps;
import meridian.graph.StoredParts;
import meridian.graph.Street;
import meridian.graph.TrafficRow;
import meridian.index.Interpreter;
import meridian.index.RoadIndex;
import meridian.index.build.CellTree;
import meridian.index.position.RoadFilter;
import meridian.index.position.Snap;
import meridian.index.position.TripEnd;
import meridian.index.position.TripTable;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** What the loader makes of restrictions and roundabouts that random towns do not draw. */
class SmallMapsTest {
  private static final String ROAD = "highway=residential";
  private static final String ONE_WAY = ROAD + ",oneway=yes";

  @TempDir Path folder;
  private final Interpreter space = new Interpreter();

  /** A street from west to east through node 2, and one from there to the south. */
  private final MapText map =
      new MapText()
          .node(1, 0, 2, "")
          .node(2, 1, 2, "")
          .node(3, 2, 2, "")
          .node(4, 1, 1, "")
          .node(5, 1, 0, "");

  private RoadIndex load() {
    space.load(map.read(folder), List.of(), new CellTree.Sizes(4, 2, 1000));
    return new RoadIndex(space);
  }

  private RoadIndex loadFor(String profile) {
    var stored =
        OpenStreetMap.store(
            map.write(folder),
            ProfileFile.named(profile).profile(),
            StoredParts.BLOCK_SIZE,
            Columns.TEMPORARY,
            map.notes::add,
            _ -> {});
    space.load(HeapMaps.of(stored), List.of(), new CellTree.Sizes(4, 2, 1000));
    return new RoadIndex(space);
  }

  private boolean keepsLeft() {
    return load().streets().at(Snap.node(1)).is(Street.KEEP_LEFT);
  }

  @Test
  void aWalkerAvoidsACrossingThatIsClosedToWalkers() {
    map.node(6, 1, 5, "highway=crossing,foot=no").node(7, 0, 5, "").node(8, 9, 5, "");
    map.node(9, 1, 6, "")
        .way(1, "highway=primary,foot=no", 7, 6, 8)
        .way(2, "highway=footway", 4, 2, 6, 9)
        .way(3, "highway=footway,bridge=yes", 2, 3, 9);
    assertThat(loadFor("foot").route(4, 9, true).path()).containsExactly(4, 2, 3, 9);
  }

  @Test
  void butPassesItAlongTheStreet() {
    map.node(6, 1, 5, "highway=crossing,foot=no").node(7, 0, 5, "").node(8, 9, 5, "");
    map.way(1, "highway=primary", 7, 6, 8).way(2, "highway=cycleway", 4, 2, 6);
    assertThat(loadFor("foot").route(7, 8, true).path()).containsExactly(7, 6, 8);
    assertThat(loadFor("bike").route(4, 8, true).path()).containsExactly(4, 2, 6, 8);
  }

  @ParameterizedTest
  @CsvSource({"false", "true"})
  void knownIssueAWalkerGoesRoundASquareThatIsAMultipolygon(boolean isMultipolygon) {
    String square = "highway=pedestrian,area=yes";
    map.node(6, 1, 9, "")
        .way(1, "highway=footway", 1, 2)
        .way(2, isMultipolygon ? "" : square, 2, 3, 4, 2)
        .way(3, "highway=footway", 4, 5)
        .way(4, "highway=footway", 1, 6, 5);
    if (isMultipolygon) {
      map.raw(
          """
          <relation id='1'><member role='outer' type='way' ref='2'/>
          <tag k='type' v='multipolygon'/><tag k='highway' v='pedestrian'/></relation>
          """);
    }
    assertThat(loadFor("foot").route(1, 5, true).path())
        .containsExactly(isMultipolygon ? new long[] {1, 6, 5} : new long[] {1, 2, 4, 5});
  }

  @Test
  void knownIssueStepsUpWhichABikeIsPushedCountAsCycled() {
    map.way(1, "highway=steps", 1, 2, 3);
    assertThat(loadFor("bike").streets().at(Snap.node(1)).is(Street.CYCLED)).isTrue();
  }

  @Test
  void aBanOnATurnAgainstAOneWayStreetBansNoOtherTurn() {
    map.way(1, ONE_WAY, 1, 2, 3)
        .way(2, ROAD, 5, 4, 2)
        .restriction("restriction=no_left_turn", "from:w2 via:n2 to:w1")
        .restriction("restriction=no_u_turn", "from:w1 via:n2 to:w1");
    RoadIndex index = load();
    assertThat(index.route(4, 3, true).path()).containsExactly(4, 2, 3);
    assertThat(index.route(1, 3, true).path()).containsExactly(1, 2, 3);
  }

  @Test
  void aCarTurnsRoundAtAStopIfItCanNowhereElse() {
    map.way(1, ROAD, 1, 2, 3)
        .way(2, ROAD, 2, 4)
        .way(3, ROAD, 4, 5)
        .restriction("restriction=only_straight_on", "from:w2 via:n4 to:w3");
    RoadIndex index = load();
    close(index, 4, 5);
    Snap stop = index.snap(1000, 1500, Snap.End.FINISH).orElseThrow();
    List<Snap> stops = List.of(Snap.node(1), stop, Snap.node(3));
    assertThat(Itinerary.through(index, stops, _ -> Onward.STRAIGHT).orElseThrow())
        .map(drive -> drive.route().path())
        .containsExactly(new long[] {1, 2, 4}, new long[] {4, 2, 3});
  }

  @Test
  void aCarThatStopsInAZoneOnAViaWayMayLeaveTheZoneAndComeBack() {
    String zone = ROAD + ",access=destination";
    map.node(6, 2, 0, "").node(7, 20, 1, "").node(8, 2, 1, "");
    map.way(1, ROAD, 1, 2)
        .way(2, zone, 2, 3)
        .way(3, ONE_WAY, 3, 8)
        .way(4, ONE_WAY, 3, 4, 8)
        .way(5, zone, 3, 7, 6, 8)
        .restriction("restriction=no_right_turn", "from:w1 via:w2 to:w3");
    RoadIndex index = load();
    Snap stop = index.snap(1500, 2000, Snap.End.FINISH).orElseThrow();
    List<Snap> stops = List.of(Snap.node(1), stop, Snap.node(6));
    assertThat(Itinerary.through(index, stops, _ -> Onward.STRAIGHT).orElseThrow())
        .map(drive -> drive.route().path())
        .containsExactly(new long[] {1, 2, 3}, new long[] {2, 3, 4, 8, 6});
  }

  @Test
  void aCarLeavesABollardOnTheSideFromWhichItCame() {
    map.node(6, 1, 3, "barrier=bollard").way(1, ROAD, 1, 5, 3, 6, 1);
    List<Snap> stops = List.of(Snap.node(1), Snap.node(6), Snap.node(3));
    assertThat(Itinerary.through(load(), stops, _ -> Onward.EITHER_WAY).orElseThrow())
        .map(drive -> drive.route().path())
        .containsExactly(new long[] {1, 6}, new long[] {6, 1, 5, 3});
  }

  @Test
  void aRowOfKerbsidePlacesDrivesTheirRoadOnce() {
    int length = 100;
    LongStream.range(0, length).forEach(i -> map.node(10 + i, (double) i, 9, ""));
    map.way(1, ROAD, LongStream.range(10, 10 + length).toArray());
    var reads = new AtomicLong();
    var counted =
        new Interpreter() {
          @Override
          public <R extends Record> @Nullable R get(Class<R> table, long key) {
            reads.incrementAndGet();
            return super.get(table, key);
          }
        };
    counted.load(map.read(folder), List.of(), new CellTree.Sizes(16, 4, 1000));
    var index = new RoadIndex(counted);
    TripTable table =
        index.tripTable(eastbound(index, Snap.End.START), eastbound(index, Snap.End.FINISH));
    reads.set(0);
    assertThat(table.row(0, true).times()).isSorted().doesNotHaveDuplicates();
    assertThat(reads).hasValueLessThan(40L * length);
  }

  private static List<TripEnd> eastbound(RoadIndex index, Snap.End end) {
    return IntStream.range(0, 90)
        .mapToObj(i ->
            index.tripEnd(1000 * i + 500, 9000, end, 50, RoadFilter.heading(90, 10)).orElseThrow())
        .toList();
  }

  private void close(RoadIndex index, long from, long to) {
    index
        .traffic(List.of(new TrafficRow(from, to, TrafficRow.CLOSED)))
        .tuples()
        .forEach(space::write);
    space.runInStages();
  }

  @ParameterizedTest
  @CsvSource({"yes,START", "yes,FINISH", "no,START", "no,FINISH"})
  void aNodeWhoseRoadsAreClosedOrUndergroundCoversNoGround(String tunnel, Snap.End end) {
    map.way(1, ROAD + ",tunnel=" + tunnel, 1, 2, 3);
    RoadIndex index = load();
    if (tunnel.equals("no")) {
      close(index, 1, 2);
      close(index, 2, 1);
    }
    var areas = index.isochrones(Snap.node(1), end, 60_000).orElseThrow();
    assertThat(areas.within(60_000).isEmpty()).isTrue();
  }

  @Test
  void aCarInAContraflowSnapsToItsStreet() {
    map.way(1, ONE_WAY, 2, 1).way(2, ROAD, 2, 4, 5, 1);
    RoadIndex index = load();
    index.traffic(List.of(new TrafficRow(1, 2, 8000))).tuples().forEach(space::write);
    close(index, 2, 1);
    RoadFilter east = RoadFilter.heading(90, 10);
    Snap car = index.tripEnd(500, 2000, Snap.End.START, 50, east).orElseThrow().nearest();
    assertThat(car.closed()).isFalse();
    assertThat(index.route(car, Snap.node(2), false).time()).isEqualTo(4000);
    close(index, 1, 2);
    assertThat(index.tripEnd(500, 2000, Snap.End.START, 50, east)).isEmpty();
  }

  @Test
  void aCarThatARestrictionSendsTowardAClosureTurnsRoundThere() {
    map.way(1, ROAD, 1, 2)
        .way(2, ROAD, 2, 3)
        .way(3, ROAD, 2, 4, 5)
        .restriction("restriction=only_right_turn", "from:w1 via:n2 to:w3");
    RoadIndex index = load();
    assertThat(index.route(1, 3, true).path()).containsExactly(1, 2, 4, 5, 4, 2, 3);
    close(index, 4, 5);
    assertThat(index.route(1, 3, true).path()).containsExactly(1, 2, 4, 2, 3);
    assertThat(index.changes(OptionalLong.empty(), 9).rows())
        .containsExactly(new TrafficRow(4, 5, TrafficRow.CLOSED));
    index.traffic(List.of(new TrafficRow(4, 5, TrafficRow.OPEN))).tuples().forEach(space::write);
    space.runInStages();
    assertThat(index.route(1, 3, true).path()).containsExactly(1, 2, 4, 5, 4, 2, 3);
  }

  @Test
  void aClosureOnAViaWayLetsNoCarDriveToAndFroThroughItsBan() {
    map.node(6, 0, 0, "")
        .node(7, 9, 0, "")
        .way(1, ONE_WAY, 1, 2)
        .way(2, ROAD, 2, 4, 5)
        .way(3, ROAD, 5, 6)
        .way(4, ROAD, 5, 7)
        .way(5, ROAD, 2, 3)
        .restriction("restriction=no_u_turn", "from:w1 via:w2 to:w3");
    RoadIndex index = load();
    close(index, 2, 3);
    close(index, 4, 2);
    assertThat(index.route(1, 6, true).path()).containsExactly(1, 2, 4, 5, 7, 5, 6);
  }

  /** The ring is drawn anticlockwise, but its only way with a bend bends the other way. */
  @ParameterizedTest
  @CsvSource({
    "yes,,false",
    "-1,,true",
    "yes,left,true",
    "-1,right,false",
    "no,left,true",
    "no,,false"
  })
  void aWaysTagOrElseAWholeRoundaboutGivesTheDrivingSide(
      String oneWay, @Nullable String tag, boolean left) {
    String ring = ROAD + ",junction=roundabout,oneway=" + oneWay;
    map.node(6, 2.1, 2.002, "")
        .node(7, 2.2, 2, "")
        .node(8, 2.2, 2.2, "")
        .node(9, 2, 2.2, "")
        .way(1, ROAD + (tag == null ? "" : ",driving_side=" + tag), 1, 2, 3)
        .way(2, ring, 3, 6, 7)
        .way(3, ring, 8, 9)
        .way(4, ring, 7, 8)
        .way(5, ring, 9, 3);
    assertThat(keepsLeft()).isEqualTo(left);
  }
}
