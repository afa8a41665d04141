package blackboard.program;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Locale;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.zip.ZipEntry;
import java.util.zip.ZipOutputStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Isolated;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** What a deploy accepts loads on every node, and computes there what plain Java does. */
@Isolated("It changes the default locale.")
class AlikeEverywhereTest {
  /** No made-up tuple passes this constructor. */
  private static final String STOCK =
      """
      enum Region { NORTH } record Place(Region region) {}
      record Named(Region region) { public int hashCode() { return region.name().hashCode(); } }
      record Stock(String sku, Region region, java.time.DayOfWeek day, List<Place> places, Named named, int[] sizes, String[] tags) {
        Stock { if (!sku.startsWith("SKU-")) throw new IllegalArgumentException(); } }
      static int hashOf(Object any) { return any.hashCode(); }
      """;

  @TempDir Path folder;

  private byte[] showing(String members, String value) {
    return Sources.rule(
        folder, members, "", "throw new IllegalStateException(\"\" + " + value + ");");
  }

  private static void assertShows(byte[] jar, String expected) {
    Schema schema = Programs.loadToDeploy(jar, null);
    assertThatThrownBy(() -> Sources.run(schema)).hasMessage(expected);
  }

  /** The same classes without the manifest's edition, as 0.3.0 stored them. */
  private static byte[] early(byte[] jar) throws IOException {
    var bytes = new ByteArrayOutputStream();
    try (var zip = new ZipOutputStream(bytes)) {
      for (var file : ProgramJar.open(jar).files().entrySet()) {
        zip.putNextEntry(new ZipEntry(file.getKey() + ".class"));
        zip.write(file.getValue());
      }
    }
    return bytes.toByteArray();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          ; | StreamSupport.stream(List.of(1).spliterator(), true).isParallel() | false
          ; | StreamSupport.intStream(Arrays.spliterator(new int[1]), true).isParallel() | false
          ; | Stream.of(1, 2).gather(Gatherers.mapConcurrent(2, x -> x + 1)).toList() | [2, 3]
          static class A { static int f() { return 1; } } static class B extends A {} interface I { static int f() { return 2; } } static class C extends B implements I {} | C.f() | 1
          static class Fee { static final Fee USUAL = new Banded(); double cents; } static class Banded extends Fee { static final double RATE = Math.sqrt(4); Banded() { cents = RATE; } } | Fee.USUAL.cents | 2.0
          static class Z { static final int K = "ab".length(); static final A ONE = new A(); } static class A { static final int TWICE = 2 * Z.K; int v = TWICE; } | Z.ONE.v | 4
          ; | Stream.of(java.time.Instant.EPOCH.atZone(java.time.ZoneId.of("UTC"))).map(java.time.ZonedDateTime::toEpochSecond).toList() | [0]
          ; | java.time.ZoneId.of("Asia/Tokyo").getRules().getOffset(java.time.Instant.EPOCH) | +09:00
          static final BitSet B = BitSet.valueOf(new long[] {10}); | B.nextSetBit(0) | 1
          static final java.nio.ByteBuffer B = java.nio.ByteBuffer.wrap(new byte[] {1, 2}); | B.get(1) + B.duplicate().get() | 21
          static final List<int[]> L = List.of(new int[] {3}); static int f() { int n = 0; for (int[] a : L) n += a[0]; return n; } | f() | 3
          """)
  void plainJavaComputesOnOneThread(String members, String value, String expected) {
    assertShows(showing(members, value), expected);
  }

  @Test
  void anInheritedParallelStreamIsRefusedAndAStoredOneIsSequential() throws IOException {
    byte[] jar =
        showing(
            "static class L extends ArrayList<Job> {}", "new L().parallelStream().isParallel()");
    assertThatThrownBy(() -> Programs.loadToDeploy(jar, null))
        .hasMessageContaining("is for threads");
    assertShows(early(jar), "false");
  }

  @Test
  void theMachinesLocaleCountsOnlyInProgramsOfEarlierReleases() throws IOException {
    byte[] jar =
        showing(
            "",
            """
            "%.1f".formatted(1.5) + String.format(" %.1f ", 2.5) + Stream.of("I").map(String::toLowerCase).toList()
                + java.time.format.DateTimeFormatter.ofPattern(" MMMM").format(java.time.Month.MAY)
            """);
    Locale usual = Locale.getDefault();
    Locale.setDefault(Locale.of("tr"));
    try {
      assertShows(jar, "1.5 2.5 [i] May");
      assertShows(early(jar), "1,5 2,5 [ı] Mayıs");
      assertShows(ProgramJar.renew(early(jar)), "1.5 2.5 [i] May");
    } finally {
      Locale.setDefault(usual);
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "Objects.hash(s.sku(), s.region())",
        "Objects.hash(s.day(), 1)",
        "s.hashCode()",
        "s.places().hashCode()",
        "s.places().get(0).hashCode()",
        "List.of(s.sku(), s.region()).hashCode()",
        "Objects.hashCode(s.sizes())",
        "hashOf(new Place(s.region()))"
      })
  void anIdentityHashIsRefusedInAKeyOrARow(String hash) throws IOException {
    for (String functions : new String[] {"s -> " + hash, "s -> 1, s -> " + hash}) {
      byte[] jar =
          Sources.jar(
              folder, STOCK, "p.table(Stock.class, p.hashed(Integer.class), " + functions + ");");
      assertThatThrownBy(() -> Programs.loadToDeploy(jar, null))
          .hasMessageMatching("(?s)P.java:\\d: .*would differ between processes.*");
      assertThat(Programs.load(early(jar), null).types()).hasSize(1);
    }
  }

  @Test
  void hashesOfValuesMayBeKeys() {
    String key =
        """
        Objects.hash(s.sku(), s.region().name(), s.day().ordinal(), s.named(), s.places().size())
            + Arrays.hashCode(s.sizes()) + Arrays.hashCode(s.tags()) + hashOf(s.sku())
            + Map.of(Region.NORTH, "n").get(s.region()).hashCode()
        """;
    byte[] jar =
        Sources.jar(
            folder, STOCK, "p.table(Stock.class, p.hashed(Integer.class), s -> " + key + ");");
    assertThat(Programs.loadToDeploy(jar, null).types()).hasSize(1);
  }

  @Test
  void aLargeTableIsRewrittenForASmallHeapToo() {
    String cities =
        IntStream.range(0, 2900)
            .mapToObj(i -> "new City(\"c" + i + "\", 1000, 2000)")
            .collect(Collectors.joining(", "));
    byte[] jar =
        showing(
            "record City(String name, int x, int y) {} static final List<City> ALL = List.of("
                + cities
                + ");",
            "ALL.size()");
    assertThat(Checks.insert(ProgramJar.open(jar), true)).containsKey("P");
  }
}
