package meridian.command;

import com.carrotsearch.hppc.IntArrayList;
import com.carrotsearch.hppc.LongArrayList;
import java.util.function.Consumer;

/** Some rows, as the service is to read them. */
final class TrafficPart {
  private final StringBuilder text = new StringBuilder();
  private final IntArrayList starts = IntArrayList.from(0);
  private final LongArrayList lines = new LongArrayList();
  private String header = "";

  /**
   * @param neededHeader a line that the row needs above it, or nothing
   */
  void add(long line, String neededHeader, Consumer<StringBuilder> row) {
    row.accept(text);
    starts.add(text.length());
    lines.add(line);
    if (!neededHeader.isEmpty()) {
      header = neededHeader;
    }
  }

  int size() {
    return lines.size();
  }

  /** A row's line in the user's file. */
  long line(int row) {
    return lines.get(row);
  }

  int length(int row) {
    return starts.get(row + 1) - starts.get(row);
  }

  String text(int first, int end) {
    return text.substring(starts.get(first), starts.get(end));
  }

  String body(int first, int end) {
    return header + text(first, end);
  }
}
