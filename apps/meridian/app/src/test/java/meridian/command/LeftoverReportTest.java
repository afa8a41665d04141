package meridian.command;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import meridian.graph.TrafficRow;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class LeftoverReportTest {
  @TempDir Path folder;

  private static void release(LeftoverReport report, int rows) {
    try (report) {
      for (int i = 0; i < rows; i++) {
        report.traffic(new TrafficRow(1, 2, i));
      }
      report.save();
    }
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
