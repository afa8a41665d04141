package blackboard.program;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import blackboard.program.error.ProgramException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class LayoutTest {
  private static final String FIELDS = "long a, long b";
  private static final String MERGED =
      "p.bag(T.class, p.hashed(Long.class), t -> t.a() / 2).merge(T::b, (x, y) -> y);";

  @TempDir Path folder;

  private Schema load(String fields, String define, Schema previous) {
    byte[] jar = Sources.jar(folder, "record T(" + fields + ") {} record U(long a) {}", define);
    return Programs.load(jar, previous == null ? null : Layout.decode(previous.layout().encode()));
  }

  private Layout withPayer(String type, Layout previous) {
    String records =
        """
        interface User { record Id(long number) {} }
        interface Shop { record Id(long number, long branch) {} }
        record Parties(User.Id buyer, Shop.Id shop, %s payer) {}
        record T(Parties parties) {}
        """
            .formatted(type);
    String define = "p.bag(T.class, p.hashed(Long.class), t -> 0L);";
    return Programs.load(Sources.jar(folder, records, define), previous).layout();
  }

  @ParameterizedTest
  @CsvSource({"User.Id, Shop.Id", "Shop.Id, User.Id"})
  void aFieldCannotBecomeANamesakeOfItsType(String first, String second) {
    Layout stored = withPayer(first, null);
    assertThat(withPayer(first, stored)).isEqualTo(stored);
    assertThatThrownBy(() -> withPayer(second, stored)).hasMessageContaining("cannot change");
  }

  @Test
  void aLayoutThatNumbersNoNamesakesStillFitsItsProgram() {
    Layout.Type now = withPayer("User.Id", null).types().getFirst();
    var field = new Layout.Field("parties", now.fields().getFirst().type().replace("#1", ""));
    var old =
        new Layout.Type(
            0,
            "T",
            now.kind(),
            now.keys(),
            now.keyField(),
            now.keyProbes(),
            now.rowProbes(),
            now.fixedWidth(),
            1,
            List.of(field));

    assertThat(old.covers(now.fields())).isTrue();
    assertThat(withPayer("User.Id", new Layout(false, List.of(old), List.of())).types())
        .containsExactly(now);
  }

  @Test
  void fieldsAndTypesCanBeAddedAndRolledBack() {
    Schema first = load(FIELDS, MERGED, null);
    byte[] stored = {2, 4};
    Schema second =
        load(
            FIELDS + ", String note, int[] more",
            "p.table(U.class, p.ranged(5), U::a);" + MERGED,
            first);
    assertThat(second.types()).extracting(TupleType::name).containsExactly("T", "U");
    Object upgraded = second.type(0).codec().decode(stored);
    assertThat(upgraded.toString()).startsWith("T[a=1, b=2, note=, more=");

    Schema back =
        load(FIELDS, MERGED.replace("t.a() / 2", "t.a() >> 1").replace("-> y", "-> x"), second);
    assertThat(back.layout()).isEqualTo(second.layout());
    assertThat(back.type(1)).isNull();
    assertThat(back.type(0).codec().decode(second.type(0).codec().encode(upgraded)))
        .hasToString("T[a=1, b=2]");
    assertThatThrownBy(() -> load(FIELDS + ", long other", MERGED, back))
        .hasMessageContaining("field 3 is stored as `String note` and would become `long other`");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = ';',
      textBlock =
          """
          E(A | B);                 E(A | B | C | D);          E(A | B | C | D)
          R(E(A) a, F(X | Y) b);    R(E(A | B) a, F(X) b);     R(E(A | B) a, F(X | Y) b)
          R(E(A | B) a, I b);       R(E(A) a, I#1 b);          R(E(A | B) a, I#1 b)
          E(A | B);                 E(A | BC);
          E(A | B);                 E(A | C | B);
          E(A | B);                 E(B);
          R(long a);                R(long a, long b);
          S(A() | B());             S(A() | B() | C());
          S(A(long a));             S(A(long a) | E(X));
          """)
  void onlyConstantsAtTheEndOfAnEnumMayDiffer(String one, String other, String joined) {
    assertThat(Shapes.join(one, other).orElse(null)).isEqualTo(joined);
    assertThat(Shapes.join(other, one).orElse(null)).isEqualTo(joined);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          long b, long a      | ;                  | ;              | field 1 is stored as `long a`
          long a, int b       | ;                  | ;              | would become `int b`
          long a              | T::b               | T::a           | it would lose the field `long b`
          long a, long b, U u | ;                  | ;              | T.u has no default
          long a, long b      | p.hashed(Long.class) | p.ranged(9)  | keys would change from hashed(Long) to ranged(9)
          long a, long b      | / 2                | / 3            | its key would be computed differently
          long a, long b      | T::b               | T::a           | its row would be computed differently
          long a, long b      | T::b,              | ''             | would become a bag merged by key.
          long a, long b      | p.bag              | p.inRuns(); p.bag | cannot start or stop working in runs
          """)
  void unsafeChangesAreRefusedWithTheReason(String fields, String from, String to, String reason) {
    Schema first = load(FIELDS, MERGED, null);
    assertThatThrownBy(() -> load(fields, MERGED.replace(from, to), first))
        .isInstanceOf(ProgramException.class)
        .hasMessageContaining(reason);
  }
}
