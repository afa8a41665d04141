package meridian.transit.gtfs;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import meridian.graph.BadInputException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DamagedTableTest {
  private static final String HEADER = "id,name,sign\n";
  private static final String DAMAGE = "\"\"\",\n\r x\0";
  private static final List<String> VALUES =
      List.of("", "Hall", "\"Hall\"", "\"\"", "\"a, b\"", "\", b\"", "5\"", "\"a \"\"b\"\"\"");
  private static final int ROWS = 8;

  @TempDir Path folder;

  private List<List<String>> read(String rows) throws IOException {
    Files.writeString(folder.resolve("table.txt"), HEADER + rows);
    List<List<String>> found = new ArrayList<>();
    try (var files = new FeedFiles(folder)) {
      files.read(
          "table.txt",
          List.of("id"),
          row -> found.add(List.of(row.text("id"), row.text("name"), row.text("sign"))));
    }
    return found;
  }

  @Test
  void oneDamagedByteRefusesTheTableOrChangesOnlyItsOwnLine() throws IOException {
    var random = new Random(1);
    int loaded = 0;
    for (int round = 0; round < 3000; round++) {
      var text = new StringBuilder();
      for (int row = 0; row < ROWS; row++) {
        text.append(row);
        random.ints(2, 0, VALUES.size()).forEach(it -> text.append(',').append(VALUES.get(it)));
        text.append('\n');
      }
      List<List<String>> others = read(text.toString());
      assertThat(others).hasSize(ROWS);
      int place = random.nextInt(text.length());
      int line = (int) text.chars().limit(place).filter(it -> it == '\n').count();
      // A line break belongs to both its lines.
      others.subList(line, Math.min(ROWS, line + (text.charAt(place) == '\n' ? 2 : 1))).clear();
      if (random.nextInt(4) == 0) text.deleteCharAt(place);
      else text.setCharAt(place, DAMAGE.charAt(random.nextInt(DAMAGE.length())));
      try {
        assertThat(read(text.toString())).as("%s", text).containsSubsequence(others);
        loaded++;
      } catch (BadInputException e) {
        assertThat(e).hasMessageContaining("table.txt, line ");
      }
    }
    assertThat(loaded).isBetween(500, 2500);
  }
}
