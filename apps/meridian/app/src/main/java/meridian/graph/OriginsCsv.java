package meridian.graph;

import com.carrotsearch.hppc.LongArrayList;
import com.carrotsearch.hppc.LongHashSet;
import de.siegmar.fastcsv.writer.CsvWriter;
import de.siegmar.fastcsv.writer.LineDelimiter;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Path;
import java.text.Normalizer;
import java.text.Normalizer.Form;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.OptionalLong;
import java.util.function.IntConsumer;
import java.util.function.LongPredicate;
import java.util.stream.LongStream;

/** Origins as {@code origin,vertex,limit} rows; those with one name form a set. */
public final class OriginsCsv {
  private static final List<String> COLUMNS = List.of("origin", "vertex", "limit");
  private static final List<Integer> ID_COLUMNS = List.of(1);
  private static final int LONGEST_NAME = 200;
  private static final int MOST_WARNINGS = 20;

  private record Draft(LongArrayList vertices, OptionalLong limit, long line) {}

  private OriginsCsv() {}

  public static List<Origin> read(Path file, LongPredicate isVertex) {
    try (InputStream in = InputFiles.open(file)) {
      return read(in, file.toString(), isVertex);
    } catch (IOException e) {
      throw InputFiles.unreadable(file, e);
    }
  }

  public static List<Origin> read(InputStream in, String source, LongPredicate isVertex) {
    return read(in, source, isVertex, _ -> {});
  }

  /**
   * The same, for a caller with a limit.
   *
   * @param counted is told how many origins there are so far, and may refuse more
   */
  public static List<Origin> read(
      InputStream in, String source, LongPredicate isVertex, IntConsumer counted) {
    Map<String, Draft> drafts = new LinkedHashMap<>();
    var table = new Csv(COLUMNS.stream().map(List::of).toList(), ID_COLUMNS, false, _ -> {});
    table.read(
        in,
        source,
        (values, line) -> {
          String name = name(values.get(0));
          long vertex = Numbers.vertexId(values.get(1));
          OptionalLong limit =
              values.get(2).isEmpty()
                  ? OptionalLong.empty()
                  : OptionalLong.of(Numbers.whole(values.get(2), "limit", 0, Long.MAX_VALUE));
          if (!isVertex.test(vertex)) {
            throw new BadInputException("unknown vertex " + vertex);
          }
          Draft draft =
              drafts.computeIfAbsent(name, _ -> new Draft(new LongArrayList(1), limit, line));
          if (!draft.limit().equals(limit)) {
            throw new BadInputException(
                "origin %s has another limit on line %d; all its rows need the same one"
                    .formatted(name, draft.line()));
          }
          draft.vertices().add(vertex);
          counted.accept(drafts.size());
        });
    return drafts.entrySet().stream()
        .map(entry ->
            new Origin(
                entry.getKey(), distinct(entry.getValue().vertices()), entry.getValue().limit()))
        .toList();
  }

  private static long[] distinct(LongArrayList vertices) {
    return LongStream.of(vertices.toArray()).filter(new LongHashSet()::add).toArray();
  }

  /** Names are exact, so rows that were meant as one set may have made two. */
  public static List<String> warnings(List<Origin> origins) {
    Map<String, String> firstSpellings = new HashMap<>();
    List<String> warnings = new ArrayList<>();
    for (Origin origin : origins) {
      String plain = Normalizer.normalize(origin.name(), Form.NFKC).toLowerCase(Locale.ROOT);
      String first = firstSpellings.putIfAbsent(plain, origin.name());
      if (first != null && warnings.size() < MOST_WARNINGS) {
        warnings.add(
            "\"%s\" and \"%s\" are two origins; if one was meant, spell its name the same in each row"
                .formatted(first, origin.name()));
      }
    }
    return warnings;
  }

  private static String name(String text) {
    if (text.indexOf('\ufffd') >= 0) {
      throw new BadInputException("the origin's name is not UTF-8; save the file as CSV UTF-8");
    }
    if (text.isEmpty()
        || text.length() > LONGEST_NAME
        || text.chars().anyMatch(Character::isISOControl)) {
      throw new BadInputException(
          "an origin's name must have 1 to " + LONGEST_NAME + " characters, on one line");
    }
    return text;
  }

  public static void write(Path file, List<Origin> origins) throws IOException {
    try (CsvWriter out = CsvWriter.builder().lineDelimiter(LineDelimiter.LF).build(file)) {
      out.writeRecord(COLUMNS);
      for (Origin origin : origins) {
        String limit = origin.limit().isPresent() ? Long.toString(origin.limit().getAsLong()) : "";
        for (long vertex : origin.vertices()) {
          out.writeRecord(origin.name(), Long.toString(vertex), limit);
        }
      }
    }
  }
}
