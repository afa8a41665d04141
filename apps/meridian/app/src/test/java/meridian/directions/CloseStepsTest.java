package meridian.directions;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.List;
import meridian.index.Interpreter;
import meridian.index.RoadIndex;
import meridian.index.build.CellTree;
import meridian.index.position.Snap;
import meridian.osm.MapText;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** What a driver is told where several junctions are one. A unit of the maps is 111 m. */
class CloseStepsTest {
  private static final String BROAD = "highway=primary,oneway=yes,name=Broad";

  @TempDir Path folder;
  private final MapText map = new MapText().node(1, 0, 0, "").node(2, 5, 0, "").node(3, 9, 0, "");

  private String told(long from, long to) {
    var space = new Interpreter();
    space.load(map.read(folder), List.of(), new CellTree.Sizes(4, 2, 1000));
    var index = new RoadIndex(space);
    List<Piece> pieces =
        Piece.of(index, new Drive(Snap.node(from), Snap.node(to), index.route(from, to, true)));
    List<Step> steps = Step.along(index.streets(), pieces);
    assertThat(steps).flatMap(Step::pieces).isEqualTo(pieces);
    return String.join(
        ", ",
        steps.stream()
            .skip(1)
            .map(step ->
                "%s %s %s %d"
                    .formatted(
                        step.maneuver().type(),
                        step.maneuver().side(),
                        step.street().name(),
                        step.bearing()))
            .toList());
  }

  private void dividedRoad(double gap, String westbound, String crossing) {
    map.node(4, 9, gap, "").node(5, 5, gap, "").node(6, 0, gap, "");
    map.way(1, BROAD, 1, 2, 3).way(2, westbound, 4, 5, 6).way(3, crossing, 2, 5);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '>',
      textBlock =
          """
          0.13 > highway=secondary,name=High > CONTINUE UTURN Broad 270
          -0.13 > highway=secondary,name=High > CONTINUE UTURN Broad 270
          0.45 > highway=primary_link,oneway=yes > CONTINUE UTURN Broad 270
          0.13 > highway=primary,name=Broad > CONTINUE UTURN Broad 270
          1.35 > highway=secondary,name=High > TURN LEFT High 0, END_OF_ROAD LEFT Broad 270
          """)
  void aGapBetweenCarriagewaysIsOneTurn(double gap, String crossing, String expected) {
    dividedRoad(gap, BROAD, crossing);
    assertThat(told(1, 6)).isEqualTo(expected);
  }

  @Test
  void soIsTheNodeAtWhichTheyJoin() {
    map.node(6, 0, 0.2, "").way(1, BROAD, 1, 2, 6).way(2, "highway=primary,name=Broad", 2, 3);
    assertThat(told(1, 6)).isEqualTo("CONTINUE UTURN Broad 272");
  }

  @Test
  void aTurnAcrossTheOtherCarriagewayNamesTheRoadBeyondIt() {
    dividedRoad(0.13, BROAD, "highway=road,name=Gap");
    map.node(7, 5, 5, "").way(4, "highway=road,name=High", 5, 7);
    assertThat(told(1, 7)).isEqualTo("TURN LEFT High 0");
  }

  @Test
  void theNameOfAShortBridgeGoesUntold() {
    map.node(4, 5.1, 0, "").way(1, BROAD, 1, 2).way(3, BROAD, 4, 3);
    map.way(2, "highway=primary,name=Bridge", 2, 4);
    assertThat(told(1, 3)).isEmpty();
  }

  @Test
  void aLeftAndARightStayTwo() {
    map.node(4, 5, 0.13, "").node(5, 5, 5, "").node(6, 9, 0.13, "");
    map.way(1, BROAD, 1, 2, 3).way(2, "highway=road,name=High", 2, 4, 5);
    map.way(3, "highway=road,name=Side", 4, 6);
    assertThat(told(1, 6)).isEqualTo("TURN LEFT High 0, TURN RIGHT Side 90");
  }
}
