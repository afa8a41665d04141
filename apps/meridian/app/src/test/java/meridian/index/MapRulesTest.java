package meridian.index;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.OptionalLong;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import meridian.graph.Origin;
import meridian.graph.TrafficRow;
import meridian.index.build.CellTree;
import meridian.index.position.Snap;
import meridian.index.position.TripEnd;
import meridian.osm.MapText;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** On a street 1-2-3-4-5 whose middle has a way round, 2-6-4. */
class MapRulesTest {
  @TempDir Path folder;
  private final MapText map = new MapText();
  private final Interpreter space = new Interpreter();

  private RoadIndex load(String middle, String nodeThree) {
    for (int node = 1; node <= 5; node++) {
      map.node(node, node, 0, node == 3 ? nodeThree : "");
    }
    map.node(6, 3, 3, "").way(1, "highway=road", 1, 2).way(2, "highway=road," + middle, 2, 3, 4);
    map.way(3, "highway=road", 4, 5).way(4, "highway=road", 2, 6, 4);
    space.load(map.read(folder), List.of(), CellTree.Sizes.USUAL);
    return new RoadIndex(space);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '>',
      textBlock =
          """
          restriction=no_straight_on > from:w1 via:n2 to:w2 > 6
          restriction=no_straight_on > from:w1 to:w2 > 6
          restriction=only_left_turn > from:w1 via:n2 to:w4 > 6
          restriction:motorcar=no_straight_on > from:w1 via:n2 to:w2 > 6
          restriction=no_entry > from:w4 from:w1 via:n2 to:w2 > 6
          restriction=no_exit > from:w2 via:n4 to:w3 to:w4 to:w2 > 6
          restriction=no_straight_on,except=psv;bicycle > from:w1 via:n2 to:w2 > 6
          restriction=no_straight_on,except=psv;motorcar > from:w1 via:n2 to:w2 > 3
          restriction:hgv=no_straight_on > from:w1 via:n2 to:w2 > 3
          restriction=no_right_turn_on_red > from:w1 via:n2 to:w2 > 3
          restriction:conditional=no_straight_on @ Su > from:w1 via:n2 to:w2 > 3
          restriction=only_left_turn > from:w1 via:n2 to:w3 > 3
          """)
  void aRestrictionBindsOnlyTheCarsItNames(String tags, String members, long third) {
    map.restriction(tags, members);
    assertThat(load("", "").route(1, 5, true).path()).containsExactly(1, 2, third, 4, 5);
  }

  @Test
  void aRestrictionOnAWayThatRunsThroughItsJunctionBindsTheSideThatItNames() {
    map.node(7, 3, -1, "").way(5, "highway=road", 7, 3);
    map.restriction("restriction=no_left_turn", "from:w5 via:n3 to:w2");
    RoadIndex index = load("", "");
    assertThat(index.route(7, 5, true).path()).containsExactly(7, 3, 4, 5);
    assertThat(index.route(7, 1, true).path()).containsExactly(7, 3, 4, 3, 2, 1);
  }

  @ParameterizedTest
  @CsvSource({
    "access=destination, ''",
    "service=parking_aisle, ''",
    "'', 'barrier=gate,access=destination'"
  })
  void aDestinationOnlyRoadServesOnlyTheTripsThatNeedIt(String middle, String node) {
    map.node(7, 3, -1, "").way(5, "highway=service", 3, 7);
    RoadIndex index = load(middle, node);
    assertThat(index.route(1, 5, true).path()).containsExactly(1, 2, 6, 4, 5);
    assertThat(index.route(1, 4, true).path()).containsExactly(1, 2, 6, 4);
    assertThat(index.route(1, 7, true).path()).containsExactly(1, 2, 3, 7);
    assertThat(index.route(7, 5, true).path()).containsExactly(7, 3, 4, 5);
  }

  @ParameterizedTest
  @CsvSource({"both, 5000, 5000", "forward, 5000, 0", "backward, 0, 5000"})
  void aTrafficLightDelaysTheCarsThatItFaces(String direction, long east, long west) {
    RoadIndex index = load("", "highway=traffic_signals,traffic_signals:direction=" + direction);
    long unlit = 2 * index.route(1, 2, false).time();
    assertThat(index.route(2, 4, false).time()).isEqualTo(unlit + east);
    assertThat(index.route(4, 2, false).time()).isEqualTo(unlit + west);
  }

  @ParameterizedTest
  @CsvSource({
    "surface=asphalt, 25",
    "surface=gravel, 20",
    "surface=mud, 8",
    "smoothness=very_bad, 15"
  })
  void aBadSurfaceSlowsACar(String tag, long kilometresPerHour) {
    assertThat(Math.round(111.2 * 3600 / (double) load(tag, "").route(2, 3, false).time()))
        .isEqualTo(kilometresPerHour);
  }

  @ParameterizedTest
  @CsvSource({"tunnel=yes, 6", "tunnel=building_passage, 3", "bridge=yes, 3"})
  void aPlaceDoesNotSnapIntoATunnel(String tag, long towardNode) {
    Snap snap = load(tag, "").snap(2500, 0, Snap.End.FINISH).orElseThrow();
    assertThat(List.of(snap.from(), snap.to())).containsExactlyInAnyOrder(2L, towardNode);
  }

  /** Either restriction makes the cars from the zone and those from the network differ at 4. */
  @ParameterizedTest
  @CsvSource({"from:w2 via:n4 to:w5", "from:w4 via:n4 to:w5"})
  void aTripToAPositionBeyondAZoneGoesRoundIt(String members) {
    map.node(7, 4, -1, "").way(5, "highway=road,oneway=yes", 4, 7);
    map.node(8, 6, 0, "").node(9, 7, 0, "").way(6, "highway=road", 5, 8, 9);
    map.restriction("restriction=no_right_turn", members);
    RoadIndex index = load("access=destination", "");
    Snap from = index.snap(1000, 0, Snap.End.START).orElseThrow();
    for (int east : new int[] {4500, 5500, 6500}) {
      Snap to = index.snap(east, 0, Snap.End.FINISH).orElseThrow();
      Route route = index.route(from, to, true);
      assertThat(route.path()).startsWith(1, 2, 6, 4);
      assertThat(index.table(List.of(from), List.of(to))[0][0]).isEqualTo(route.time());
    }
  }

  @ParameterizedTest
  @CsvSource({"1", "2"})
  void aZoneBehindAnotherCarriesNoThroughTraffic(int ferries) {
    long shore = 1;
    for (int land = 1; land <= ferries; land++) {
      long[] road = LongStream.range(100L * land, 100L * land + 20L * land).toArray();
      Arrays.stream(road).forEach(node -> map.node(node, (double) -node, 0, ""));
      map.way(100L * land, "highway=road", road);
      map.way(100L * land + 1, "route=ferry,motor_vehicle=customers", road[0], shore);
      shore = road[road.length - 1];
    }
    RoadIndex index = load("access=destination", "");
    assertThat(index.route(1, 5, true).path()).containsExactly(1, 2, 6, 4, 5);
    assertThat(index.route(shore, 5, true).path()).endsWith(1, 2, 6, 4, 5);
    assertThat(index.route(5, shore, true).path()).startsWith(5, 4, 6, 2, 1);
    assertThat(index.route(shore, 3, true).path()).endsWith(1, 2, 3);
  }

  private void add(RoadIndex index, long from, long to) {
    index.traffic(List.of(new TrafficRow(from, to, 1))).tuples().forEach(space::write);
    space.runInStages();
  }

  @Test
  void anAddedSegmentLeadsToABarrierButNotPastIt() {
    RoadIndex index = load("", "barrier=bollard");
    add(index, 1, 3);
    add(index, 3, 5);
    assertThat(index.route(1, 3, true).path()).containsExactly(1, 3);
    assertThat(index.route(3, 5, true).path()).containsExactly(3, 5);
    assertThat(index.route(1, 5, true).path()).containsExactly(1, 2, 6, 4, 5);
  }

  @Test
  void anAddedSegmentAtAZonesMouthSendsNoTrafficThroughIt() {
    map.node(7, 1, -9, "").way(5, "highway=road", 1, 7);
    map.node(8, 5, -9, "").way(6, "highway=road", 5, 8);
    RoadIndex index = load("access=destination", "");
    add(index, 7, 2);
    add(index, 4, 8);
    assertThat(index.route(7, 3, true).path()).containsExactly(7, 2, 3);
    assertThat(index.route(7, 5, true).path()).containsExactly(7, 2, 6, 4, 5);
    assertThat(index.route(1, 8, true).path()).containsExactly(1, 2, 6, 4, 8);
  }

  /** The open road is 7-1-3-4-5-6, and a zone 2-10-11-12-5 cuts it short by way of 1-2. */
  private RoadIndex loadShortcut(String street) {
    map.node(7, -2, -3, "").node(1, -2, 0, "").node(3, 0, 20, "").node(4, 6, 20, "");
    map.node(5, 6, 0, "").node(6, 8, 0, "").node(2, 0, 0, "");
    map.node(10, 2, 0, "").node(11, 3, 1, "").node(12, 4, 0, "");
    map.way(1, "highway=road", 7, 1, 3, 4, 5, 6).way(2, "highway=road," + street, 1, 2);
    map.way(3, "highway=road,access=destination", 2, 10, 11, 12, 5);
    space.load(map.read(folder), List.of(), CellTree.Sizes.USUAL);
    return new RoadIndex(space);
  }

  @ParameterizedTest
  @CsvSource({"''", "access=destination"})
  void aTripFromAForkKeepsOutOfAZoneThatOnlyTripsFromItsStreetNeed(String spur) {
    map.node(8, -3, 0, "").way(4, "highway=road," + spur, 1, 8);
    RoadIndex index = loadShortcut("oneway=yes");
    assertThat(index.route(1, 6, true).path()).containsExactly(1, 3, 4, 5, 6);
    assertThat(index.route(8, 6, true).path()).containsExactly(8, 1, 3, 4, 5, 6);
    assertThat(index.route(1, 11, true).path()).containsExactly(1, 2, 10, 11);
    Snap partway = index.snap(-1000, 0, Snap.End.START).orElseThrow();
    Snap end = index.snap(8000, 0, Snap.End.FINISH).orElseThrow();
    assertThat(partway.connected()).isTrue();
    assertThat(index.route(partway, end, true).path()).containsExactly(1, 2, 10, 11, 12, 5, 6);
  }

  @ParameterizedTest
  @CsvSource({"1,2", "1,10", "12,10", "10,12", "11,1", "12,2", "11,6", "7,11"})
  void aSegmentAddedInOrBesideAZoneServesOnlyTheTripsThatNeedTheZone(long from, long to) {
    RoadIndex index = loadShortcut("oneway=-1");
    add(index, from, to);
    assertThat(index.route(7, 6, true).path()).containsExactly(7, 1, 3, 4, 5, 6);
    assertThat(index.route(6, 7, true).path()).containsExactly(6, 5, 4, 3, 1, 7);
    assertThat(index.route(from, to, true).path()).containsExactly(from, to);
  }

  @Test
  void anAddedSegmentIsAnOpenRoadThatLeadsIntoAZoneAndOutOfIt() {
    RoadIndex index = loadShortcut("oneway=-1");
    add(index, 12, 10);
    assertThat(index.route(12, 10, true).path()).containsExactly(12, 10);
    // Taking it would make a crossing of the zone's road before it, or of that after it.
    assertThat(index.route(6, 2, true).path()).containsExactly(6, 5, 12, 11, 10, 2);
    assertThat(index.route(12, 7, true).path()).containsExactly(12, 11, 10, 2, 1, 7);
    add(index, 7, 11);
    add(index, 10, 4);
    assertThat(index.route(1, 10, true).path()).containsExactly(1, 7, 11, 10);
    assertThat(index.route(11, 3, true).path()).containsExactly(11, 10, 4, 3);
  }

  @Test
  void addedSegmentsJoinAnIslandToAZone() {
    map.node(20, 3, -5, "").node(21, 4, -5, "").way(4, "highway=road", 20, 21);
    RoadIndex index = loadShortcut("oneway=-1");
    add(index, 12, 20);
    add(index, 20, 12);
    assertThat(index.route(6, 21, true).path()).containsExactly(6, 5, 12, 20, 21);
    assertThat(index.route(21, 6, true).path()).containsExactly(21, 20, 12, 5, 6);
  }

  @Test
  void addedSegmentsMakeAWayThroughOpenRoadsThatLayBehindAZone() {
    map.node(20, 3, -5, "").node(21, 4, -5, "").way(4, "highway=road", 11, 20, 21);
    RoadIndex index = loadShortcut("oneway=-1");
    add(index, 1, 20);
    add(index, 21, 5);
    assertThat(index.route(7, 6, true).path()).containsExactly(7, 1, 20, 21, 5, 6);
  }

  /** An open road of so many nodes, numbered from its first. */
  private void road(long first, int count) {
    long[] nodes = LongStream.range(first, first + count).toArray();
    Arrays.stream(nodes).forEach(node -> map.node(node, (double) -node, -30, ""));
    map.way(first, "highway=road", nodes);
  }

  /** Puts the shortcut's town behind a ferry from a longer road, 100-101-... */
  private void mainland() {
    road(100, 20);
    map.way(9, "route=ferry,motor_vehicle=customers", 100, 7);
  }

  @ParameterizedTest
  @CsvSource({"1,2", "1,10", "12,10", "10,12", "11,1", "12,2", "11,6", "7,11"})
  void anAddedSegmentOpensNoZoneThatLiesBehindAnother(long from, long to) {
    mainland();
    RoadIndex index = loadShortcut("oneway=-1");
    add(index, from, to);
    assertThat(index.route(101, 6, true).path()).containsExactly(101, 100, 7, 1, 3, 4, 5, 6);
    assertThat(index.route(6, 101, true).path()).containsExactly(6, 5, 4, 3, 1, 7, 100, 101);
    assertThat(index.route(from, to, true).path()).containsExactly(from, to);
  }

  @Test
  void aCarThatAnAddedSegmentBringsBehindAZoneKeepsOutOfTheNextOne() {
    mainland();
    RoadIndex index = loadShortcut("");
    add(index, 101, 1);
    assertThat(index.route(101, 6, true).path()).containsExactly(101, 1, 3, 4, 5, 6);
  }

  @Test
  void aOneWayRoadKeepsToItselfButItsZonesLeadBack() {
    IntStream.rangeClosed(21, 28).forEach(node -> map.node(node, node, 10 + node % 2 * 9, ""));
    map.way(20, "highway=road,oneway=yes", 21, 22, 23, 24, 25, 26, 27, 28);
    map.way(21, "highway=road,access=destination", 22, 24);
    map.way(22, "highway=road,access=destination", 26, 28);
    RoadIndex index = load("", "");
    assertThat(index.route(21, 28, true).path()).containsExactly(21, 22, 23, 24, 25, 26, 27, 28);
    assertThat(index.route(25, 28, true).path()).containsExactly(25, 26, 27, 28);
    assertThat(index.route(23, 22, true).path()).containsExactly(23, 24, 22);
  }

  /** Beside a mainland, the open road 1-2-3-4-5 makes a long bend round the zone at node 10. */
  private void islandWithBend(String road, long mouth) {
    road(100, 20);
    map.node(1, 0, 0, "").node(2, 1, 0, "").node(3, 1, 20, "").node(4, 5, 0, "");
    map.node(5, 6, 0, "").node(10, 3, -1, "").way(1, "highway=road," + road, 1, 2, 3, 4, 5);
    map.way(2, "highway=road,access=destination", mouth, 10, 4);
  }

  private RoadIndex loadAsDrawn() {
    space.load(map.read(folder), List.of(), CellTree.Sizes.USUAL);
    return new RoadIndex(space);
  }

  @Test
  void aDetourByAnotherIslandOpensNoZone() {
    islandWithBend("", 2);
    road(20, 2);
    RoadIndex index = loadAsDrawn();
    add(index, 2, 20);
    add(index, 21, 10);
    assertThat(index.route(1, 5, true).path()).containsExactly(1, 2, 3, 4, 5);
    assertThat(index.route(20, 5, true).path()).containsExactly(20, 21, 10, 4, 5);
  }

  @Test
  void anAddedSegmentOpensNoZoneBesideOneWayRoads() {
    islandWithBend("oneway=yes", 6);
    map.node(6, 1, -1, "").way(3, "highway=road,oneway=yes", 1, 6);
    RoadIndex index = loadAsDrawn();
    add(index, 1, 10);
    assertThat(index.route(1, 5, true).path()).containsExactly(1, 2, 3, 4, 5);
  }

  @Test
  void aSecondOneWayRoadOpensNoZone() {
    islandWithBend("oneway=yes", 2);
    LongStream.range(11, 19).forEach(node -> map.node(node, (double) node - 9, -3, ""));
    map.way(3, "highway=road,oneway=yes", LongStream.range(11, 19).toArray());
    map.way(4, "highway=road,access=destination", 10, 12);
    assertThat(loadAsDrawn().route(1, 5, true).path()).containsExactly(1, 2, 3, 4, 5);
  }

  @ParameterizedTest
  @CsvSource({"2", "200"})
  void aZoneIsNoWayToAnotherAcrossTheRoadsOfALargeNetwork(int mainland) {
    road(1000, mainland);
    road(100, 100);
    map.way(6, "highway=road", 1, 100);
    map.node(7, 4, -1, "").way(5, "highway=road,access=destination", 4, 7);
    assertThat(load("access=destination", "").route(1, 7, true).path())
        .containsExactly(1, 2, 6, 4, 7);
  }

  @Test
  void aClosureSendsThroughAZoneOnlyTripsBetweenTwoNetworksAndTheySaySo() {
    map.node(7, 0, 0, "").way(5, "highway=road,access=destination", 7, 1);
    RoadIndex index = load("access=destination", "");
    index.traffic(List.of(new TrafficRow(6, 4, TrafficRow.CLOSED))).tuples().forEach(space::write);
    space.runInStages();
    assertThat(index.route(1, 5, true).reachable()).isFalse();
    assertThat(index.route(7, 5, true).path()).containsExactly(7, 1, 2, 3, 4, 5);
    assertThat(index.route(7, 5, false).zoneCrossings()).isOne();
  }

  @Test
  void aSetIsAsNearAsItsMemberBehindAZoneOrOnAScrapOfRoad() {
    map.node(7, 6, 0, "").node(8, 7, 0, "").way(5, "highway=road,access=destination", 5, 7);
    map.way(6, "highway=road", 7, 8);
    road(20, 2);
    RoadIndex index = load("", "");
    space.write(index.define(new Origin("depots", new long[] {1, 2, 8, 20}, OptionalLong.empty())));
    space.runInStages();
    assertThat(index.route("depots", 4, true).path()).containsExactly(2, 3, 4);
    index.traffic(List.of(new TrafficRow(2, 3, 90_000))).tuples().forEach(space::write);
    space.runInStages();
    assertThat(index.route("depots", 4, true).path()).containsExactly(8, 7, 5, 4);
    TripEnd scrap = index.tripEnd(-21_000, -30_000, Snap.End.FINISH, 10_000).orElseThrow();
    // From the main network the trip ends at node 1, which is a member too.
    assertThat(index.route("depots", scrap, Route.Detail.PATH).route().path()).containsExactly(1);
    space.write(index.define(new Origin("depots", new long[] {4, 5, 8, 20}, OptionalLong.empty())));
    space.runInStages();
    assertThat(index.route("depots", scrap, Route.Detail.PATH).route().path())
        .containsExactly(20, 21);
  }

  @Test
  void aNetworkWithAOneWayRoadToTheMainOneHasZonesOfItsOwn() {
    road(100, 20);
    map.way(9, "highway=road,oneway=yes", 7, 100);
    assertThat(loadShortcut("").route(7, 6, true).path()).containsExactly(7, 1, 3, 4, 5, 6);
  }

  @Test
  void anAddedSegmentOpensNoZoneOfALargeNetworkThatZonesMeetOnce() {
    road(1000, 200);
    road(100, 100);
    map.node(20, -100, -31, "").way(9, "highway=road,access=destination", 1000, 20, 100);
    RoadIndex index = load("", "");
    add(index, 20, 199);
    assertThat(index.route(101, 199, true).path()).hasSize(99);
    assertThat(index.route(1000, 199, true).path()).containsExactly(1000, 20, 199);
  }

  @ParameterizedTest
  @CsvSource({"1,11", "11,6"})
  void addedSegmentsByWayOfAnIslandLeadThroughNoZone(long out, long back) {
    road(100, 2);
    RoadIndex index = loadShortcut("");
    add(index, out, 100);
    add(index, 101, back);
    assertThat(index.route(7, 6, true).path()).containsExactly(7, 1, 3, 4, 5, 6);
    assertThat(index.route(7, 101, true).path()).endsWith(out, 100, 101);
    assertThat(index.route(100, 6, true).path()).startsWith(100, 101, back);
  }

  @Test
  void anAddedSegmentBetweenTwoIslandsServesTheirZones() {
    road(100, 20);
    road(200, 2);
    RoadIndex index = loadShortcut("");
    add(index, 12, 200);
    add(index, 200, 12);
    assertThat(index.route(6, 201, true).path()).containsExactly(6, 5, 12, 200, 201);
    assertThat(index.route(201, 6, true).path()).containsExactly(201, 200, 12, 5, 6);
  }

  @Test
  void anAddedSegmentFromAZoneIsNoShortcutToABarrierOnTheNetwork() {
    map.node(8, 9, 0, "barrier=bollard").way(4, "highway=road", 6, 8);
    RoadIndex index = loadShortcut("");
    add(index, 11, 8);
    assertThat(index.route(7, 8, true).path()).containsExactly(7, 1, 3, 4, 5, 6, 8);
    assertThat(index.route(10, 8, true).path()).containsExactly(10, 11, 8);
  }

  @Test
  void anOnlyTurnThatLeavesTheExtractStillBansTheOthers() {
    map.way(5, "highway=road", 2, 99)
        .restriction("restriction=only_right_turn", "from:w1 via:n2 to:w5");
    assertThat(load("", "").route(1, 5, false).reachable()).isFalse();
  }

  @Test
  void aFerryThatTheExtractCutsDoesNotSpendItsWholeDurationOnWhatIsLeft() {
    map.node(7, 6, 0, "").way(5, "route=ferry,motorcar=yes,duration=10:00", 5, 7, 99);
    assertThat(load("", "").route(5, 7, false).time()).isBetween(19_000L, 21_000L);
  }

  @Test
  void anOpenRoadDoesNotBorrowTheSpeedOfARestrictedOneOverTheSameNodes() {
    map.node(7, 6, 0, "").way(5, "highway=living_street", 5, 7);
    map.way(6, "highway=primary,access=destination", 5, 7);
    assertThat(load("", "").route(5, 7, false).time()).isBetween(39_000L, 41_000L);
  }

  @Test
  void aFerryTakesItsDurationAndNoPositionSnapsToIt() {
    map.node(7, 25, 0, "").way(5, "route=ferry,motorcar=yes,duration=00:10", 5, 7);
    map.node(8, 26, 0, "").way(6, "highway=road", 7, 8);
    RoadIndex index = load("", "");
    assertThat(index.route(5, 7, false).time()).isEqualTo(600_000);
    assertThat(index.snap(10_000, 0, Snap.End.START).orElseThrow().at().id()).isEqualTo(5);
  }

  @Test
  void aScrapOfRoadIsToldFromTheNetworkForEachEndOfATrip() {
    map.node(7, 1, -1, "").way(5, "highway=road,oneway=yes", 7, 1);
    RoadIndex index = load("", "");
    assertThat(index.snap(1000, -500, Snap.End.START).orElseThrow().connected()).isTrue();
    assertThat(index.snap(1000, -500, Snap.End.FINISH).orElseThrow().connected()).isFalse();
    assertThat(index.tripEnd(1000, -500, Snap.End.FINISH, 60).orElseThrow().onNetwork().at().id())
        .isEqualTo(1);
    assertThat(index.tripEnd(1000, -500, Snap.End.FINISH, 50).orElseThrow().onNetwork().metres())
        .isZero();
  }
}
