package meridian.check;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import meridian.osm.MapText;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A street of five nodes whose segments take 10 s, and a lane that is cut off from it. */
class MapCheckTest {
  private static final Answer.Asked SHOP = new Answer.Asked(1500, 100, 11.1);

  private GraphHistory history;

  @BeforeEach
  void drawMap(@TempDir Path folder) {
    var map = new MapText();
    IntStream.rangeClosed(1, 5).forEach(id -> map.node(id, id, 0, ""));
    map.node(6, 3, 1, "").node(7, 4, 1, "");
    map.way(1, "highway=road", 1, 2, 3, 4, 5).way(2, "highway=road", 6, 7);
    history = new GraphHistory(map.read(folder));
    IntStream.range(1, 5).forEach(id -> history.add(1, history.edge(id, id + 1L), 10_000));
  }

  private String fault(int latitude, double snapMetres, long time, long... path) {
    var house = new Answer.Asked(3250, latitude, snapMetres);
    return String.join(
        "", history.faults(List.of(new Answer(null, 0, 0, 1, time, path, SHOP, house))));
  }

  @Test
  void acceptsRightAnswers() {
    assertThat(fault(0, 0, 17_500, 1, 2, 3, 4)).isEmpty();
    assertThat(fault(1000, 111.2, 17_500, 1, 2, 3, 4)).isEmpty();
  }

  @Test
  void findsAWrongTimePathOrPoint() {
    assertThat(fault(0, 0, 17_499, 1, 2, 3, 4)).contains("the time is 17500");
    assertThat(fault(0, 0, 17_501, 1, 2, 3, 4)).contains("the time is 17500");
    assertThat(fault(0, 0, -1)).contains("the time is 17500");
    assertThat(fault(0, 0, 17_500, 2, 3, 4)).contains("does not lead");
    assertThat(fault(0, 0, 17_500, 1, 2, 3, 4, 3)).contains("the path takes");
    assertThat(fault(0, 27.8, 15_000, 1, 2, 3)).contains("did not snap");
    assertThat(fault(1000, 0, -1)).contains("did not snap");
  }

  @Test
  void knowsWhatTurningRoundOnAMainRoadTakes(@TempDir Path folder) {
    var map = new MapText().node(5, 2, 1, "").node(6, 3, 1, "");
    IntStream.rangeClosed(1, 3).forEach(id -> map.node(id, id, 0, ""));
    map.way(1, "highway=primary", 1, 2)
        .way(2, "highway=primary", 2, 3)
        .way(3, "highway=road", 2, 5);
    map.node(4, 4, 0, "").way(4, "highway=primary,oneway=yes", 6, 3, 4);
    map.restriction("restriction=no_left_turn", "from:w1 via:n2 to:w3");
    history = new GraphHistory(map.read(folder));
    long[] path = {1, 2, 3, 2, 5};
    IntStream.range(1, 5).forEach(i -> history.add(1, history.edge(path[i - 1], path[i]), 1000));
    assertThat(history.faults(List.of(new Answer(null, 1, 5, 1, 604_000, path)))).isEmpty();
    assertThat(history.faults(List.of(new Answer(null, 1, 5, 1, 4000, path)))).hasSize(1);
  }

  @Test
  void knowsThatAHouseIsNotOnTheMotorwayBesideIt(@TempDir Path folder) {
    var map = new MapText().node(1, 1, 0, "").node(2, 4, 0, "").node(3, 4, 1, "").node(4, 1, 1, "");
    history =
        new GraphHistory(
            map.way(1, "highway=road", 4, 1, 2).way(2, "highway=motorway", 2, 3, 4).read(folder));
    history.add(1, history.edge(1, 2), 12_000);
    assertThat(fault(700, 77.8, 7000, 1, 2)).isEmpty();
    assertThat(fault(900, 100.1, 7000, 1, 2)).contains("did not snap");
  }
}
