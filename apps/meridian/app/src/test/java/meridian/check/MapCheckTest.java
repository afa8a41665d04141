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
}
