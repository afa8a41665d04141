package meridian.command;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import meridian.graph.TrafficCsv;
import meridian.graph.TrafficRow;
import meridian.index.release.Leftovers;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class LeftoverReportTest {
  @TempDir Path folder;

  private static void release(LeftoverReport report, int rows) {
    try (report) {
      for (int i = 0; i < rows; i++) {
        report.traffic(left(i, 0));
      }
      report.save();
    }
  }

  private static Leftovers.Left left(int weight, long endMillis) {
    return new Leftovers.Left(new TrafficRow(1, 2, weight), Leftovers.Reason.EDGE_GONE, endMillis);
  }

  @Test
  void rowsKeepTheirEndsAndPostingThemWarnsThatTheyWillNotEnd() throws IOException {
    Path file = folder.resolve("left.csv");
    try (var report = new LeftoverReport(file, "roads")) {
      report.traffic(left(5, 0));
      report.traffic(left(TrafficRow.CLOSED, 1_800_000_000_000L));
      report.save();
    }
    assertThat(file).hasContent("from,to,weight,ends_at\n1,2,5\n1,2,closed,2027-01-15T08:00:00Z\n");
    List<String> warnings = new ArrayList<>();
    List<Integer> weights = new ArrayList<>();
    try (var in = Files.newInputStream(file)) {
      TrafficCsv.readWeights(in, "left.csv", warnings::add, (row, _) -> weights.add(row.weight()));
    }
    assertThat(weights).containsExactly(5, TrafficRow.CLOSED);
    assertThat(warnings).singleElement().asString().contains("ends_at");
  }

  @Test
  void noReleaseErasesEarlierLeftovers() {
    Path file = folder.resolve("left.csv");
    release(new LeftoverReport(file, "roads"), 1);
    new LeftoverReport(file, "roads").close();
    assertThat(file).hasContent("from,to,weight\n1,2,0\n");
    release(new LeftoverReport(file, "roads"), 0);
    assertThat(file).hasContent("from,to,weight\n");
    assertThat(folder.resolve("left.csv.1")).hasContent("from,to,weight\n1,2,0\n");
  }

  @Test
  void allLeftoversAreSavedUnasked() {
    String space = folder.resolve("roads").toString();
    release(new LeftoverReport(null, space), 0);
    assertThat(folder).isEmptyDirectory();
    release(new LeftoverReport(null, space), 30);
    assertThat(folder.resolve("roads-leftovers.csv")).content().hasLineCount(31);
  }
}
