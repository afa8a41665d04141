package blackboard.program;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import blackboard.wire.codec.Codec;
import blackboard.wire.space.Position;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Locale;
import java.util.Set;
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
    // An early jar comes back only by a rollback, which makes no checks of a deploy.
    Schema schema =
        ProgramJar.open(jar).isEarlyEdition()
            ? Programs.load(jar, null)
            : Programs.loadToDeploy(jar, null);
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
          static class A { static final List<Integer> ALL = IntStream.of(1).mapToObj(i -> i * B.K).toList(); } static class B { static final int K = "ab".length(); static final Object ALL = A.ALL; } | B.ALL | [2]
          static class A { static final Object ALL = Stream.of(1).collect(Collectors.toMap(i -> B.K, i -> i)); } static class B { static final int K = "ab".length(); static final Object ALL = A.ALL; } | B.ALL | {2=1}
          static class A { static final Object ALL = f(() -> B.K); static Object f(Supplier<Object> s) { return s.get(); } } static class B { static final int K = "ab".length(); static final Object ALL = A.ALL; } | B.ALL | 2
          static class A { static final Supplier<Object> LATER = () -> A.ALL; static final Object ALL = Stream.of(1).map(i -> B.K).toList(); } static class B { static final int K = "ab".length(); static final Object ALL = A.ALL; } | B.ALL | [2]
          static class A { static final Object ALL = Stream.of(1).map(new Function<Integer, Object>() { public Object apply(Integer i) { return B.K; } }).toList(); } static class B { static final int K = "ab".length(); static final Object ALL = A.ALL; } | B.ALL | [2]
          static class A { static final Object ALL = f(new Supplier<>() { public Object get() { return B.K; } }); static Object f(Supplier<Object> s) { return s.get(); } } static class B { static final int K = "ab".length(); static final Object ALL = A.ALL; } | B.ALL | 2
          static class A { record R() { public String toString() { return "" + B.K; } } static final Object ALL = "" + new R(); } static class B { static final int K = "ab".length(); static final Object ALL = A.ALL; } | B.ALL | 2
          static class A { static final Object LATER = new Supplier<>() { public Object get() { return A.ALL; } }; static final Object ALL = Stream.of(1).map(new Function<Integer, Object>() { public Object apply(Integer i) { return B.K; } }).toList(); } static class B { static final int K = "ab".length(); static final Object ALL = A.ALL; } | B.ALL | [2]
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
  void aKeyThatCutsASurrogatePairStaysWhereAnEarlierReleasePutIt() throws IOException {
    byte[] jar =
        Sources.jar(
            folder,
            "record Name(String text) {}",
            "p.bag(Name.class, p.hashed(String.class), n -> n.text().substring(0, 1));");
    byte[] name = Codec.of(String.class).encode("\uD83D\uDE00 Cy");
    TupleType stored = Programs.load(early(jar), null).types().getFirst();
    assertThat(stored.placeOf(name)).hasValue(new Position(stored.key("?"), 0));
    assertThat(Programs.load(jar, null).types().getFirst().placeOf(name)).isEmpty();
  }

  @Test
  void aRuleOfAnEarlierReleaseStillWritesHalfASurrogatePair() throws Exception {
    byte[] jar =
        Sources.jar(
            folder,
            "public record Name(String text) {}",
            "p.bag(Name.class, p.hashed(Long.class), n -> 1L);");
    assertThat(withHalfAPair(early(jar))).isEqualTo(Codec.of(String.class).encode("?"));
    assertThatThrownBy(() -> withHalfAPair(jar)).hasMessageContaining("half a surrogate pair");
  }

  private static byte[] withHalfAPair(byte[] jar) throws ReflectiveOperationException {
    TupleType names = Programs.load(jar, null).types().getFirst();
    return names
        .codec()
        .encode(names.recordClass().getConstructor(String.class).newInstance("\uD83D"));
  }

  /** By their hashes, twelve keys would hardly ever be in order. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "new HashSet<>(all)",
        "new HashMap<>(linked(all)).keySet()",
        "filled(HashSet.newHashSet(2), all)",
        "filled(Collections.newSetFromMap(HashMap.newHashMap(2)), all)",
        "(Set<?>) new HashSet<>(all).clone()",
        "((Map<?, ?>) new HashMap<>(linked(all)).clone()).keySet()",
        "new HashMap<Object, Object>() { { for (var k : all) super.put(k, k); } }.values()",
        "new HashSet<Object>(all) {}",
        "all.stream().collect(Collectors.toSet())",
        "all.stream().collect(Collectors.toCollection(HashSet::new))",
        "all.stream().collect(Collectors.toMap(k -> k, k -> k)).values()",
        "all.stream().collect(Collectors.toMap(k -> k, k -> 1, Integer::sum)).keySet()",
        "all.stream().collect(Collectors.toMap(k -> k, k -> 1, Integer::sum, HashMap::new)).keySet()",
        "all.stream().collect(Collectors.groupingBy(k -> k)).keySet()",
        "all.stream().collect(Collectors.groupingBy(k -> k, Collectors.counting())).keySet()"
      })
  void hashedKeysWithoutASteadyHashKeepTheOrderOfArrival(String collection) {
    String members =
        """
        record Box(Object any) {}
        record Own(int month) { public int hashCode() { return java.time.Month.of(month).hashCode(); } }
        static Map<Object, Object> linked(List<Object> all) { var map = new LinkedHashMap<>(); all.forEach(k -> map.put(k, k)); return map; }
        static Set<Object> filled(Set<Object> set, List<Object> all) { set.addAll(all); return set; }
        static boolean keeps(Function<java.time.Month, Object> key) {
          List<Object> all = Stream.of(java.time.Month.values()).map(key).toList();
          return all.equals(new ArrayList<Object>(%s)); }
        """
            .formatted(collection);
    String keys =
        """
        List.of(keeps(m -> m), keeps(m -> new int[0]), keeps(m -> new Box(List.of(Optional.of(m)))),
            keeps(m -> Map.of(1, m)), keeps(m -> new Own(m.getValue())))
        """;
    assertShows(showing(members, keys), "[true, true, true, true, true]");
  }

  @Test
  void recordsThatShareAHashCodeKeepTheOrderOfArrivalToo() {
    String members =
        """
        record At(int x, int y) {}
        static List<At> all() { return IntStream.range(0, 40).mapToObj(i -> new At(i, -31 * i)).toList(); }
        static Map<At, At> map() { return all().stream().collect(Collectors.toMap(k -> k, k -> k)); }
        """;
    String orders =
        """
        Stream.of(new HashSet<>(all()), map().keySet(), new HashMap<>(map()).keySet())
            .map(keys -> List.copyOf(keys).equals(all())).toList()
        """;
    assertShows(showing(members, orders), "[true, true, true]");
  }

  @Test
  void aConcurrentCollectorIsRefusedButAStoredOneLoads() throws IOException {
    byte[] jar =
        showing(
            "",
            "((Map<?, ?>) Stream.of(1).collect(Collectors.groupingByConcurrent(k -> k))).size()");
    assertThatThrownBy(() -> Programs.loadToDeploy(jar, null))
        .hasMessageContaining("use toMap or groupingBy");
    assertThat(Programs.load(early(jar), null).rules()).hasSize(1);
  }

  private byte[] keyedByDays(String body) {
    return Sources.jar(
        folder,
        """
        record Plan(List<java.time.DayOfWeek> days, List<String> names) {}
        record Kept(Set<java.time.DayOfWeek> days) { Kept { days = new HashSet<>(days); } }
        static final Set<java.time.DayOfWeek> ALL = new HashSet<>(Arrays.asList(java.time.DayOfWeek.values()));
        static <T> Set<T> setOf(List<T> all) { return new HashSet<>(all); }
        static String show(Set<?> set) { return String.valueOf(set); }
        """,
        "p.table(Plan.class, p.hashed(String.class), t -> { " + body + " });");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "return t.days().stream().collect(Collectors.toSet()).toString();",
        "return t.days().stream().skip(1).collect(Collectors.toCollection(HashSet::new)).toString();",
        "return t.names().stream().map(java.time.DayOfWeek::valueOf).collect(Collectors.toSet()) + \"\";",
        "return t.days().stream().collect(Collectors.groupingBy(d -> d)).keySet().toString();",
        "return new HashSet<>(t.days()).stream().map(Enum::name).collect(Collectors.joining());",
        "return new ArrayList<>(new HashSet<>(t.days())).get(0).name();",
        "var m = new HashMap<Object, Integer>(); for (var d : t.days()) m.put(d, 1); return \"\" + m;",
        "var s = new HashSet<Object>(); t.days().forEach(s::add); return s.toString();",
        "for (var d : setOf(t.days())) return d.name(); return \"\";",
        "return show(new HashSet<>(t.days()));",
        "return new Kept(Set.copyOf(t.days())).days().toString();",
        "return ALL.stream().filter(t.days()::contains).toList().toString();"
      })
  void aKeyMayNotFollowTheOrderOfHashedEnums(String body) {
    assertThatThrownBy(() -> Programs.loadToDeploy(keyedByDays(body), null))
        .hasMessageMatching("(?s)P.java:\\d: Plan's key or row would differ.*EnumSet.*");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "return t.days().stream().collect(Collectors.toCollection(TreeSet::new)).toString();",
        "return t.days().stream().map(d -> d.name()).collect(Collectors.toSet()).toString();",
        "return t.days().stream().collect(Collectors.groupingBy(d -> d.name())).toString();",
        "return t.days().stream().collect(Collectors.groupingBy(d -> d, TreeMap::new, Collectors.counting())).toString();",
        "return setOf(t.days()).size() + \"\" + ALL.containsAll(t.days()) + new HashSet<>(t.names());",
        "return setOf(t.days()).stream().map(Enum::name).sorted().toList() + \"\" + EnumSet.copyOf(ALL);",
        "return setOf(t.names()) + \"\" + setOf(t.days()).size() + setOf(t.names());",
        "var l = new ArrayList<>(setOf(t.days())); Collections.sort(l); return l.toString();",
        "var m = new HashMap<String, Object>(); m.put(\"a\", t.days()); return m.toString();",
        "return new LinkedHashSet<>(t.days()) + \"\" + new TreeSet<>(ALL);"
      })
  void aKeyMayUseHashedEnumsWithoutTheirOrder(String body) {
    assertThat(Programs.loadToDeploy(keyedByDays(body), null).types()).hasSize(1);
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
    assertThat(Rewriter.insert(ProgramJar.open(jar), Set.of(), true)).containsKey("P");
  }
}
