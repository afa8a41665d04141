package meridian.graph;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.file.Path;
import java.util.Arrays;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ColumnsTest {
  private static final int LONGS_FOR_A_FILE = (int) Columns.LEAST_FILE_BYTES / 4;

  @TempDir Path folder;

  @Test
  void aColumnKeepsItsContentsAsItGrowsIntoAFileThatHasNoName() {
    Column column = new Columns(folder).empty();
    long[] values = new SplittableRandom(1).longs(LONGS_FOR_A_FILE).toArray();
    for (int i = 0; i < values.length; i++) {
      column.putLong(i, values[i]);
    }
    assertThat(column.longs(0, values.length)).isEqualTo(values);
    assertThat(folder).isEmptyDirectory();
    column.discard();
    assertThatThrownBy(() -> column.longAt(0)).isInstanceOf(IndexOutOfBoundsException.class);
  }

  @Test
  void aFolderThatIsMissingOrTooSmallIsNamed() {
    assertThatThrownBy(() -> new Columns(folder.resolve("gone")).longs(LONGS_FOR_A_FILE))
        .isInstanceOf(BadInputException.class)
        .hasMessageContainingAll("temporary files", "gone", "--scratch");
    assertThatThrownBy(() -> new Columns(folder).bytes(1L << 60))
        .isInstanceOf(BadInputException.class)
        .hasMessageContainingAll("temporary files", folder.toString(), "--scratch");
    assertThat(folder).isEmptyDirectory();
  }

  @Test
  void idsOfAnySpreadAreSortedAndFoundFromAnywhere() {
    var random = new SplittableRandom(2);
    long[] given =
        Stream.of(
                random.longs(200_000, -50_000, 50_000),
                random.longs(50_000),
                LongStream.generate(() -> 7).limit(100_000),
                LongStream.of(Long.MAX_VALUE, Long.MIN_VALUE))
            .flatMapToLong(ids -> ids)
            .toArray();
    var columns = new Columns(folder);
    Column column = columns.longs(given.length);
    column.setLongs(0, given);
    SortedIds sorted = SortedIds.of(column, given.length, columns);
    long[] expected = LongStream.of(given).sorted().distinct().toArray();
    assertThat(sorted.values().longs(0, sorted.count())).isEqualTo(expected);

    long[] asked = LongStream.of(given).flatMap(id -> LongStream.of(id, id + 1)).toArray();
    assertThat(LongStream.of(asked).mapToInt(sorted.cursor()::rankOf).toArray())
        .isEqualTo(
            LongStream.of(asked)
                .mapToInt(id -> Math.max(-1, Arrays.binarySearch(expected, id)))
                .toArray());
  }

  @Test
  void groupedRecordsKeepTheirOrderWithinEachGroup() {
    var columns = new Columns(folder);
    var streets = new RecordList<>(Street.class, columns);
    for (int way = 0; way < 7; way++) {
      streets.add(new Street(way, "é".repeat(300 * way), "", "", "", 0));
    }
    RecordList<Street> grouped = streets.grouped(4, way -> way % 3, columns);
    assertThat(IntStream.range(0, grouped.size()).mapToObj(grouped::get))
        .isEqualTo(IntStream.of(0, 3, 6, 1, 4, 2, 5).mapToObj(streets::get).toList());
  }
}
