package meridian.reply;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayOutputStream;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import meridian.index.Interpreter;
import meridian.index.RoadIndex;
import meridian.index.build.CellTree;
import meridian.index.position.Snap;
import meridian.index.position.TripEnd;
import meridian.index.position.TripTable;
import meridian.osm.GridTown;
import meridian.reply.TableText.Matrix;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

class TableTextTest {
  private static final int SIDE = 8;

  /** So many that each matrix takes several pieces. */
  private static final int PLACES = 400;

  private static final Matrix TIMES =
      Matrix.of("times", false, (json, row, column) -> json.number(row.times()[column]));

  @Test
  void theTextIsTheSameHoweverMuchOfItIsHeldBack(@TempDir Path folder) {
    var space = new Interpreter();
    space.load(GridTown.of(SIDE, "").read(folder), List.of(), new CellTree.Sizes(8, 2, 1000));
    var index = new RoadIndex(space);
    TripTable table = index.tripTable(ends(index, Snap.End.START), ends(index, Snap.End.FINISH));
    String inTurns = text(table, 0);
    JsonNode json = JsonMapper.shared().readTree(inTurns);
    assertThat(json.propertyNames()).containsExactly("run", "times", "distances", "again");
    assertThat(json.get("distances").size()).isEqualTo(PLACES);
    assertThat(json.get("again").equals(json.get("times"))).isTrue();
    for (long heldBytes : new long[] {1, 700_000, 1 << 30}) {
      assertThat(text(table, heldBytes).equals(inTurns)).as("with %d held", heldBytes).isTrue();
    }
  }

  private static List<TripEnd> ends(RoadIndex index, Snap.End end) {
    return IntStream.range(0, PLACES)
        .mapToObj(i -> index.tripEnd(GridTown.node(i % SIDE, i / SIDE % SIDE), end))
        .toList();
  }

  private static String text(TripTable table, long heldBytes) {
    var matrices = List.of(TIMES, Matrix.DISTANCES, new Matrix("again", false, TIMES.items()));
    var bytes = new ByteArrayOutputStream();
    new TableText(Map.of("run", 1), table, matrices, heldBytes).forEachRemaining(bytes::writeBytes);
    return bytes.toString(UTF_8);
  }
}
