package blackboard.program;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import blackboard.api.Program;
import blackboard.api.Rules;
import blackboard.program.error.ProgramException;
import blackboard.wire.space.Filter;
import java.io.IOException;
import java.lang.ref.WeakReference;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class ProgramsTest {
  @TempDir Path folder;

  record Part(int size) {}

  private record Word(String text, long count, List<Part> parts) {}

  record Cell(long id) {}

  static final class Nested implements Program {
    @Override
    public void define(Rules rules) {
      rules
          .bag(Word.class, rules.hashed(String.class), Word::text)
          .expireAfter(Duration.ofSeconds(2));
      rules.table(Cell.class, rules.ranged(100), cell -> cell.id() / 2);
    }
  }

  @Test
  void aNestedProgramIsPackedWithoutTheClassAroundIt() {
    byte[] jar = ProgramJar.of(Nested.class);
    Schema loaded = Programs.load(jar, null);
    assertThat(loaded.layout()).isEqualTo(Schema.of(new Nested(), null).layout());
    assertThat(loaded.type("Word").recordClass()).isNotEqualTo(Word.class);
    assertThat(loaded.rules())
        .singleElement()
        .returns("expire Word", RuleDef::name)
        .returns(
            2000L, rule -> Objects.requireNonNull(rule.waitMillis()).applyAsLong("any trigger"));
    assertThat(ProgramJar.of(Nested.class)).isEqualTo(jar);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "Set.of(9, 3, 7, 1, 8, 2, 6, 5)",
        "Set.of(ALL.toArray())",
        "Set.copyOf(ALL)",
        "Optional.of(ALL).map(Set::copyOf).get()",
        "Map.of(9, 0, 3, 0, 7, 0, 1, 0, 8, 0, 2, 0, 6, 0, 5, 0).keySet()",
        "Map.ofEntries(ALL.stream().map(n -> Map.entry(n, n)).toArray(Map.Entry[]::new)).keySet()",
        "Map.copyOf(ALL.stream().collect(Collectors.toUnmodifiableMap(n -> n, n -> n))).keySet()",
        "ALL.stream().collect(Collectors.toUnmodifiableSet())"
      })
  void unmodifiableSetsAndMapsKeepTheOrderGiven(String set) {
    byte[] jar =
        Sources.rule(
            folder,
            "static final List<Integer> ALL = List.of(9, 3, 7, 1, 8, 2, 6, 5);",
            "",
            "throw new IllegalStateException(\"\" + " + set + ");");
    assertThatThrownBy(() -> Sources.run(Programs.loadToDeploy(jar, null)))
        .hasMessage("[9, 3, 7, 1, 8, 2, 6, 5]");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "Set.of(1, 1) | java.lang.IllegalArgumentException",
        "Map.of(1, 2, 1, 3) | java.lang.IllegalArgumentException",
        "Set.of(1, null) | java.lang.NullPointerException",
        "Map.of(1, null) | java.lang.NullPointerException",
        "Set.of().add(1) | java.lang.UnsupportedOperationException"
      })
  void unmodifiableSetsAndMapsRefuseWhatTheJdksDo(String call, Class<?> thrown) {
    Schema schema = Programs.load(Sources.rule(folder, "", "", call + ";"), null);
    assertThatThrownBy(() -> Sources.run(schema)).isInstanceOf(thrown);
  }

  @ParameterizedTest
  @ValueSource(strings = {"t.color().hashCode()", "t.hashCode()", "Objects.hash(new int[0])"})
  void aKeyFromAnIdentityIsRefused(String key) {
    byte[] jar =
        Sources.jar(
            folder,
            "enum Color { RED, BLUE } record Tile(Color color) {}",
            "p.bag(Tile.class, p.hashed(Integer.class), t -> " + key + ");");
    assertThatThrownBy(() -> Programs.loadToDeploy(jar, null))
        .hasMessageMatching("(P.java:[24]: )?Tile's key or row would differ between processes.*");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"t -> new Object().toString()", "t -> \"\", t -> (\"\" + new int[0]).hashCode()"})
  void anIdentityThatTheCodeHidesShowsBetweenTwoLoads(String functions) {
    byte[] jar =
        Sources.jar(
            folder,
            "record Tile(int size) {}",
            "p.table(Tile.class, p.hashed(String.class), " + functions + ");");
    assertThatThrownBy(() -> Programs.loadToDeploy(jar, null))
        .hasMessageStartingWith("Tile's key or row would differ between processes");
  }

  @Test
  void typesKnowTheirKeysAndMatchFilters() {
    Schema schema = Schema.of(new Nested(), null);
    TupleType words = schema.type(Word.class);
    assertThat(words.keyField()).hasValue(0);
    assertThat(Shapes.isImmutable(words.recordClass())).isFalse();
    var matcher =
        words.matcher(
            new Filter(
                0,
                Optional.empty(),
                List.of(words.equal(1, 3L), words.equal(2, List.of(new Part(1))))));
    assertThat(matcher)
        .accepts(new Word("a", 3, List.of(new Part(1))))
        .rejects(new Word("a", 3, List.of()), new Word("a", 4, List.of(new Part(1))));
    var perPartition = new int[8];
    LongStream.range(0, 8000)
        .forEach(i -> perPartition[words.partitionOf(words.key("w" + i), 8)]++);
    assertThat(Arrays.stream(perPartition)).allMatch(count -> count > 850 && count < 1150);

    TupleType cells = schema.type("Cell");
    assertThat(cells.keyField()).isEmpty();
    assertThat(LongStream.of(0, 24, 25, 99).map(key -> cells.partitionOf(key, 4)))
        .containsExactly(0L, 0L, 1L, 3L);
    assertThatThrownBy(() -> cells.partitionOf(100, 4))
        .hasMessage("the key 100 is outside 0 to 99");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          static final int N = 3; enum E { A, B } | E.values();      | true
          static final Object[] LAST = {null};    | LAST[0] = jobs;  | false
          enum E { A; Object last; }              | E.A.last = jobs; | false
          """)
  void oneJarsClassesAreSharedUnlessTheyCanHoldState(String members, String setup, boolean shared) {
    byte[] jar = Sources.rule(folder, members, setup, "");
    Schema first = Programs.load(jar, null);
    Schema second = Programs.load(jar, first.layout());
    assertThat(second.program()).isNotSameAs(first.program());
    assertThat(second.program().getClass().equals(first.program().getClass())).isEqualTo(shared);
  }

  @Test
  @Timeout(60)
  void aRetiredProgramsClassesAreCollected() {
    Schema schema =
        Programs.load(Sources.rule(folder, "", "", "for (int i = 0; i < 9; i++) {}"), null);
    Sources.run(schema);
    var loader = new WeakReference<>(schema.program().getClass().getClassLoader());
    schema = null;
    while (loader.get() != null && !Thread.currentThread().isInterrupted()) {
      System.gc();
    }
    assertThat(loader.get()).isNull();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          p.rule("r", jobs);                                  | rule "r": it has no body
          p.rule("r", jobs).stage(j -> 1).fire((j, o) -> {}); | rule "r": stages need a space that works in runs
          for (int i = 0; i < 2; i++) p.rule("r", jobs).fire((j, o) -> {}); | rule "r": another rule has this name
          p.rule("r", jobs).with(jobs.take(Job::id)).fire((j, k, o) -> {}); jobs.merge((a, b) -> a); | rule "r": Job has a merge
          p.rule("r", jobs).with(p.table(Row.class, p.ranged(9), Row::id).slot()).fire((j, k, o) -> {}); | rule "r": Row is named at the trigger's key
          p.rule("r", jobs).with(p.table(Row.class, p.ranged(9), Row::id, Row::id).slot(Job::id)).fire((j, k, o) -> {}); | rule "r": Row has many rows
          p.bag(Job.class, p.ranged(9), Job::id);             | Job is declared twice
          p.bag(Bad.class, p.ranged(9), b -> 1L);             | Bad.map: java.util.TreeMap
          p.ranged(0);                                        | a range of keys must end above 0
          List.of().get(0);                                   | define threw java.lang.
          int x = "text";                                     | incompatible types
          """)
  void mistakesNameTheirLine(String declaration, String reason) {
    String records =
        "record Job(long id) {} record Row(long id) {} record Bad(TreeMap<Long, Long> map) {}";
    assertThatThrownBy(
            () -> Programs.load(Sources.jar(folder, records, Sources.BAG + declaration), null))
        .isInstanceOf(ProgramException.class)
        .hasMessageContaining("P.java:4: " + reason);
  }

  @Test
  void filesAsPeopleSaveThemLoadOrNameTheCause() throws IOException {
    Sources.rule(folder, "", "", "");
    String text = Files.readString(folder.resolve("P.java"));
    Path renamed =
        Files.writeString(folder.resolve("my rules.java"), "\uFEFF" + text.replace("\n", "\r\n"));
    assertThat(Programs.load(ProgramJar.read(renamed), null).rules()).hasSize(1);

    Path wide = Files.writeString(folder.resolve("Wide.java"), text, StandardCharsets.UTF_16);
    assertThatThrownBy(() -> ProgramJar.read(wide)).hasMessageContaining("save it as UTF-8");
    Path none = Files.writeString(folder.resolve("None.java"), "class None {}");
    assertThatThrownBy(() -> ProgramJar.read(none)).hasMessageContaining("no class implements");
    Path two = Files.writeString(folder.resolve("Two.java"), text + "class Q extends P {}");
    assertThatThrownBy(() -> ProgramJar.read(two))
        .hasMessageContaining("several programs, P and Q");
    Path junk = Files.writeString(folder.resolve("junk.jar"), "junk");
    assertThatThrownBy(() -> ProgramJar.read(junk)).hasMessageContaining("not a jar");
    assertThatThrownBy(() -> ProgramJar.read(folder.resolve("Gone.java")))
        .hasMessageContaining("no such file");
  }
}
