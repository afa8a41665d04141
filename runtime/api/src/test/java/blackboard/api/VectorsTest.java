package blackboard.api;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.file.Path;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Each kind of JVM is held to the same plain arithmetic, for long enough to compile its loops. */
class VectorsTest {
  @ParameterizedTest
  @ValueSource(
      strings = {
        "-Dplain=true",
        "--add-modules=jdk.incubator.vector",
        "--add-modules=jdk.incubator.vector -XX:MaxVectorSize=32",
        "--add-modules=jdk.incubator.vector -XX:MaxVectorSize=16"
      })
  void everyKindOfJvmGivesTheSameAnswers(String flags) throws Exception {
    String java = Path.of(System.getProperty("java.home"), "bin", "java").toString();
    var start = new ProcessBuilder(java, "-Xmx64m", "-cp", System.getProperty("java.class.path"));
    start.command().addAll(Arrays.asList(flags.split(" ")));
    start.command().add(VectorsTest.class.getName());
    Process jvm = start.redirectErrorStream(true).start();
    String output = jvm.inputReader().readAllAsString();
    assertThat(jvm.waitFor()).as(output).isZero();
  }

  public static void main(String[] args) {
    var random = new Random(1);
    for (int round = 0; round < 8000; round++) {
      int count = random.nextInt(150);
      int[] starts = random.ints(random.nextInt(9), 160, 250).toArray();
      checkMinPlus(random, random.nextInt(10), count, starts);
      checkDifferences(random, count);
      checkTwoRows(random, count);
      checkPlusTimes(random, random.nextInt(10), count, starts);
    }
    for (int round = 0; round < 300; round++) {
      int most = round % 100 == 0 ? 500 : 70;
      checkMatrices(random, random.nextInt(12), random.nextInt(most), random.nextInt(most));
    }
    for (int round = 0; round < 1500; round++) {
      int size = round % 100 == 0 ? random.nextInt(250, 330) : random.nextInt(70);
      checkElimination(random, size, random.nextInt(size + 1));
    }
    checkMatrices(random, 32, 32, 200);
    checkMatrices(random, 8, 64, 3);
    checkMatrices(random, 9, 300, 400);
    int[] ones = new int[100];
    Arrays.fill(ones, 1);
    assertThatThrownBy(() -> Vectors.minPlus(ones, 0, 32, ones, new int[] {31}, new int[1], 1))
        .hasMessageContaining("overlaps");
    assertThatThrownBy(
            () -> Vectors.minPlus(ones, 0, 32, new int[40], new int[] {0, 9}, new int[2], 2))
        .isInstanceOf(IndexOutOfBoundsException.class);
    int[] at = {0, 9};
    assertThatThrownBy(() -> Vectors.minPlusMatrices(ones, at, 2, 10, new int[40], at, at, 2))
        .hasMessageContaining("overlaps");
    assertThatThrownBy(() -> Vectors.minPlusEliminate(ones, 11, 1))
        .isInstanceOf(IndexOutOfBoundsException.class);
    assertThat(ones).containsOnly(1);
  }

  private static void checkMinPlus(Random random, int at, int count, int[] starts) {
    int[] matrix = random.ints(400).map(VectorsTest::time).toArray();
    int[] addends = random.ints(starts.length).map(VectorsTest::time).toArray();
    int[] expected = matrix.clone();
    for (int k = 0; k < starts.length; k++) {
      for (int j = 0; j < count; j++) {
        long sum = (long) addends[k] + matrix[starts[k] + j];
        expected[at + j] = (int) Math.min(expected[at + j], sum);
      }
    }
    Vectors.minPlus(matrix, at, count, matrix, starts, addends, starts.length);
    assertThat(matrix).isEqualTo(expected);
  }

  private static void checkMatrices(Random random, int height, int width, int terms) {
    int[] rows = random.ints(1000).map(VectorsTest::time).toArray();
    int[] lefts = random.ints(terms, 0, 500).toArray();
    int[] rights = random.ints(terms, 0, 500).toArray();
    int[] ats = IntStream.range(0, height).map(i -> i * (width + 3)).toArray();
    int[] into = random.ints(height * (width + 3L)).map(VectorsTest::time).toArray();
    int[] expected = into.clone();
    for (int i = 0; i < height; i++) {
      for (int j = 0; j < width; j++) {
        for (int k = 0; k < terms; k++) {
          long sum = (long) rows[lefts[k] + i] + rows[rights[k] + j];
          expected[ats[i] + j] = (int) Math.min(expected[ats[i] + j], sum);
        }
      }
    }
    int[] fromTwo = into.clone();
    var moved = ReadOnlyInts.of(IntStream.concat(IntStream.of(0), IntStream.of(rows)).toArray());
    int[] movedRights = IntStream.of(rights).map(at -> at + 1).toArray();
    Vectors.minPlusProduct(
        fromTwo, ats, height, width, ReadOnlyInts.of(rows), lefts, moved, movedRights, terms);
    assertThat(fromTwo).isEqualTo(expected);
    Vectors.minPlusMatrices(into, ats, height, width, rows, lefts, rights, terms);
    assertThat(into).isEqualTo(expected);
  }

  private static void checkElimination(Random random, int size, int pivots) {
    int sparseness = random.nextInt(1, size + 2);
    int shift = random.nextInt(3);
    int[] matrix = random.ints((long) size * size + 20).map(it -> time(it) >> shift).toArray();
    Arrays.setAll(matrix, i -> random.nextInt(sparseness) == 0 ? matrix[i] : Integer.MAX_VALUE);
    int[] expected = matrix.clone();
    for (int k = 0; k < pivots; k++) {
      for (int i = k + 1; i < size; i++) {
        for (int j = k + 1; j < size; j++) {
          long sum = (long) expected[i * size + k] + expected[k * size + j];
          expected[i * size + j] = (int) Math.min(expected[i * size + j], sum);
        }
      }
    }
    Vectors.minPlusEliminate(matrix, size, pivots);
    assertThat(Arrays.mismatch(matrix, expected)).isEqualTo(-1);
  }

  private static void checkTwoRows(Random random, int count) {
    int[] one = random.ints(160).map(VectorsTest::time).toArray();
    int[] other = random.ints(160).map(VectorsTest::time).toArray();
    assertThat((long) Vectors.leastSum(one, 3, other, 7, count))
        .isEqualTo(
            IntStream.range(0, count)
                .mapToLong(j -> (long) one[3 + j] + other[7 + j])
                .reduce(Integer.MAX_VALUE, Math::min));
    int[] starts = random.ints(5, 0, one.length - count + 1).toArray();
    int[] margins = new int[starts.length];
    Vectors.minPlusMargins(margins, ReadOnlyInts.of(one), starts, 3, count, starts.length);
    for (int k = 0; k < starts.length; k++) {
      int start = starts[k];
      assertThat(margins[k])
          .isEqualTo(
              IntStream.range(0, count)
                  .map(j -> one[start + j] - one[3 + j])
                  .reduce(Integer.MAX_VALUE, Math::min));
    }
    int[] found = new int[count];
    assertThat(Arrays.copyOf(found, Vectors.atMost(one, 3, other, 7, count, found)))
        .isEqualTo(IntStream.range(0, count).filter(j -> one[3 + j] <= other[7 + j]).toArray());
  }

  private static void checkDifferences(Random random, int count) {
    int[] one = random.ints(160, 0, 2).toArray();
    int[] other = random.ints(160, 0, 2).toArray();
    assertThat(BitSet.valueOf(Vectors.differences(one, other, count)).stream().toArray())
        .isEqualTo(IntStream.range(0, count).filter(j -> one[j] != other[j]).toArray());
  }

  /** A quarter are infinite, and half of all sums pass 2^31. */
  private static int time(int bits) {
    return bits % 4 == 0 ? Integer.MAX_VALUE : bits >>> 1;
  }

  private static void checkPlusTimes(Random random, int at, int count, int[] starts) {
    double[] matrix = random.doubles(400, -1e3, 1e3).toArray();
    double[] factors = random.doubles(starts.length).toArray();
    double[] expected = matrix.clone();
    for (int j = 0; j < count; j++) {
      for (int k = 0; k < starts.length; k++) {
        expected[at + j] += factors[k] * matrix[starts[k] + j];
      }
    }
    Vectors.plusTimes(matrix, at, count, matrix, starts, factors, starts.length);
    assertThat(matrix).isEqualTo(expected);
  }
}
