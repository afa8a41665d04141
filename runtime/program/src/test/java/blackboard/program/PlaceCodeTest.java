package blackboard.program;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.List;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Which types a deploy must try on the stored tuples. All cases share two programs. */
class PlaceCodeTest {
  /** A record's body, and its key and row functions, in each program. {@code #} is its name. */
  private record Case(
      String name, String body, String functions, String nextBody, String nextFunctions) {}

  private static final String SHARED =
      "record In(long a, long b) {} static long mix(long x, int by) { long y = x << by; return y | x; }"
          + " interface Keyed { long id(); default long key() { return id(); } }";

  private static final List<Case> ALIKE =
      List.of(
          same("Constant", "_ -> 7L"),
          same("Helped", "t -> mix(t.id(), 40)"),
          same("Nested", "t -> t.in().a() + t.all()[0] - t.all().length"),
          same("WithRows", "t -> -t.id(), #::part"),
          functions(
              "Inlined", "t -> mix(t.id(), 3)", "t -> { long x = t.id(); return x << 3 | x; }"),
          functions("Rewritten", "#::id, #::part", "t -> t.id(), #::part"));

  private static final List<Case> DOUBTED =
      List.of(
          functions("OtherConstant", "t -> t.id() % 1000003", "t -> t.id() % 1000033"),
          functions(
              "OtherOrder",
              "t -> { long a = t.id(), b = t.in().a(); return a - b; }",
              "t -> { long a = t.id(), b = t.in().a(); return b - a; }"),
          functions("OtherField", "t -> t.in().a()", "t -> t.in().b()"),
          functions("OtherRow", "#::id, t -> t.in().a()", "#::id, t -> t.in().b()"),
          functions("MayThrow", "t -> t.id()", "t -> { long x = t.id(), y = 1 / x; return x; }"),
          same("Branches", "t -> t.id() == 5 ? 0 : t.id()"),
          same("Captures", "t -> t.id() + local"),
          same("RowCaptures", "#::id, t -> local"),
          same("RowChosen", "#::id, local > 0 ? t -> 1 : t -> 2"),
          same("ReadsAStatic", "t -> t.id() + SHIFTS[0]"),
          same("OtherHelper", "t -> changing(t.id())"),
          same("Recurses", "t -> endless(t.id())"),
          new Case(
              "NewAccessor",
              "",
              "t -> -t.id()",
              "public long id() { return id + 1; }",
              "t -> -t.id()"),
          new Case("Overrides", "", "Keyed::key", "public long key() { return 1; }", "Keyed::key"),
          new Case(
              "NewConstructor",
              "",
              "_ -> 7L",
              "# { if (id == 99) throw new IllegalStateException(); }",
              "_ -> 7L"));

  @TempDir Path folder;

  @Test
  void codeThatIsProvablyAlikeNeedsNoHold() {
    assertThat(doubted(ALIKE)).isEmpty();
  }

  @Test
  void allOtherCodeIsTried() {
    assertThat(doubted(DOUBTED)).isEqualTo(DOUBTED.stream().map(Case::name).toList());
  }

  @Test
  void soIsATypeThatHoldsARecordWithAConstructor() {
    String members =
        "sealed interface S {} record In(long a) implements S { In { a++; } } record T(List<S> all) {}";
    Schema schema = load(members, "p.table(T.class, p.hashed(Long.class), _ -> 7L);");
    assertThat(new ProgramChange(schema.layout(), schema, schema).needsHold()).isTrue();
  }

  private static Case same(String name, String functions) {
    return functions(name, functions, functions);
  }

  private static Case functions(String name, String present, String next) {
    return new Case(name, "", present, "", next);
  }

  private List<String> doubted(List<Case> cases) {
    Schema present = program(cases, 1, Case::body, Case::functions);
    Schema next = program(cases, 2, Case::nextBody, Case::nextFunctions);
    return new ProgramChange(present.layout(), present, next)
        .doubtedTypes().stream().map(id -> cases.get(id).name).toList();
  }

  private Schema program(
      List<Case> cases, int number, Function<Case, String> body, Function<Case, String> functions) {
    String helpers =
        (" static long changing(long x) { return x + %d; } static final long[] SHIFTS = {%<d};"
                + " static long endless(long x) { return endless(x / 0); }")
            .formatted(number);
    return load(
        SHARED
            + helpers
            + each(
                cases,
                "record #(long id, int part, In in, long[] all) implements Keyed { %s }",
                body),
        "long local = %d; ".formatted(number)
            + each(cases, "p.table(#.class, p.hashed(Long.class), %s);", functions));
  }

  private static String each(List<Case> cases, String form, Function<Case, String> part) {
    return cases.stream()
        .map(it -> form.formatted(part.apply(it)).replace("#", it.name))
        .collect(Collectors.joining(" "));
  }

  private Schema load(String members, String define) {
    return Programs.load(Sources.jar(folder, members, define), null);
  }
}
