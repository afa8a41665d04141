package meridian.index;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.List;
import meridian.osm.MapText;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** On a street 1-2-3-4-5 whose middle has a way round, 2-6-4. */
class MapRulesTest {
  @TempDir Path folder;
  private final MapText map = new MapText();

  private RoadIndex load(String middle, String nodeThree) {
    for (int node = 1; node <= 5; node++) {
      map.node(node, node, 0, node == 3 ? nodeThree : "");
    }
    map.node(6, 3, 3, "").way(1, "highway=road", 1, 2).way(2, "highway=road," + middle, 2, 3, 4);
    map.way(3, "highway=road", 4, 5).way(4, "highway=road", 2, 6, 4);
    var space = new Interpreter();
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
  @CsvSource({"access=destination, ''", "'', 'barrier=gate,access=destination'"})
  void aDestinationOnlyRoadServesOnlyTheTripsThatNeedIt(String middle, String node) {
    map.node(7, 3, -1, "").way(5, "highway=service", 3, 7);
    RoadIndex index = load(middle, node);
    assertThat(index.route(1, 5, true).path()).containsExactly(1, 2, 6, 4, 5);
    assertThat(index.route(1, 4, true).path()).containsExactly(1, 2, 6, 4);
    assertThat(index.route(1, 7, true).path()).containsExactly(1, 2, 3, 7);
    assertThat(index.route(7, 5, true).path()).containsExactly(7, 3, 4, 5);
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
    assertThat(index.snapToNetwork(1000, -500, Snap.End.FINISH, 60).orElseThrow().at().id())
        .isEqualTo(1);
    assertThat(index.snapToNetwork(1000, -500, Snap.End.FINISH, 50)).isEmpty();
  }
}
