package blackboard.program.standins;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import blackboard.program.Programs;
import blackboard.program.Schema;
import blackboard.program.Sources;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A task's results are the same in every process, whatever it hashes or prints. */
class IdentitiesTest {
  private static final String MEMBERS =
      """
      enum Kind { A, B }
      static class Node {}
      static class Marked { public int hashCode() { return super.hashCode() + 1; } }
      record Parcel(Kind kind, int[] sizes) {}
      record Edge(Node from, Node to) { public int hashCode() { return Objects.hash(from, to); } }
      record Steady(long a, boolean b, double c, char d, String e, List<Long> f, Optional<Job> g) {}
      """;

  record Job(long id) {}

  record Steady(long a, boolean b, double c, char d, String e, List<Long> f, Optional<Job> g) {}

  @TempDir private Path folder;

  /** The values of some expressions, in a newly loaded copy of the program. */
  private String valuesOf(String expressions) {
    String body = "throw new IllegalStateException(List.of(%s).toString());".formatted(expressions);
    Schema schema =
        Programs.load(
            Sources.rule(folder, MEMBERS, "int[] unshared = {1};", "if (unshared[0] > 0) " + body),
            null);
    Throwable thrown = catchThrowable(() -> Sources.run(schema));
    assertThat(thrown).isInstanceOf(IllegalStateException.class);
    return thrown.getMessage();
  }

  @Test
  void noIdentityShows() {
    String expressions =
        """
        new int[1].hashCode(), Kind.A.hashCode(), new Node().hashCode(), new Marked().hashCode(),
        new Parcel(Kind.A, new int[1]).hashCode(), new Edge(new Node(), new Node()).hashCode(),
        Objects.hash(Kind.A, new Node()), Objects.hashCode(new Node()),
        Arrays.hashCode(Kind.values()), Arrays.deepHashCode(new Object[] {Kind.values()}),
        List.of(Kind.A).hashCode(), EnumSet.of(Kind.A).hashCode(), Optional.of(Kind.A).hashCode(),
        Map.of(Kind.A, new int[1]).hashCode(), Stream.of(Kind.A).mapToInt(Object::hashCode).sum(),
        ((IntSupplier) new Node()::hashCode).getAsInt(), "" + new int[1], new Node().toString(),
        "" + new Parcel(Kind.A, new int[1]), "%s".formatted(new Node()),
        new StringBuilder().append(new int[1]), Arrays.toString(new int[1][1]),
        Stream.of(new Node()).map(String::valueOf).toList(), new Node(),
        "%h %H %<s %1$10h".formatted(new int[1], Kind.A)
        """;

    assertThat(valuesOf(expressions)).isEqualTo(valuesOf(expressions));
  }

  @Test
  void aFormatWithHashesKeepsItsOtherParts() {
    String pattern = "%2$s %h %%h %<-6H|%d %5.2f %h %5$tY";
    String values = "\"a\", 7, 1.5, null, java.time.LocalDate.of(2020, 1, 2)";

    assertThat(valuesOf("\"" + pattern + "\".formatted(" + values + ")"))
        .isEqualTo("[7 61 %h 61    |7  1.50 null 2020]");
  }

  @Test
  void enumsHashByNameAndOtherValuesAsInTheJdk() {
    var steady = new Steady(1L << 40, true, 1.5, 'x', "e", List.of(3L), Optional.of(new Job(4)));
    List<Object> expected =
        List.of(
            "A".hashCode(),
            steady.hashCode(),
            Objects.hash("a", null, Set.of(1L, 2L), Map.of("k", 2.5)),
            Arrays.deepHashCode(new Object[] {new int[] {7}, new String[] {"b"}, null, 3L}),
            "[me@1b6d]");

    assertThat(
            valuesOf(
                """
                Kind.A.hashCode(),
                new Steady(1L << 40, true, 1.5, 'x', "e", List.of(3L), Optional.of(new Job(4))).hashCode(),
                Objects.hash("a", null, Set.of(1L, 2L), Map.of("k", 2.5)),
                Arrays.deepHashCode(new Object[] {new int[] {7}, new String[] {"b"}, null, 3L}),
                "" + List.of("me@1b6d")
                """))
        .isEqualTo(expected.toString());
  }

  /** If their hashes collided, each put would compare its key with all the others. */
  @Test
  void aHashTableStillTellsIdentitiesApart() {
    String comparisons =
        """
        ((IntSupplier) () -> {
          int[] count = {0};
          record Key(Node node, int[] count) {
            public int hashCode() { return node.hashCode(); }
            public boolean equals(Object other) { return count[0]++ < 0; }
          }
          var all = new HashSet<Key>();
          for (int i = 0; i < 1000; i++) all.add(new Key(new Node(), count));
          return count[0];
        }).getAsInt() < 1000
        """;

    assertThat(valuesOf(comparisons)).isEqualTo("[true]");
  }
}
