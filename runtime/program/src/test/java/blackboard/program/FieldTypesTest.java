package blackboard.program;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import blackboard.wire.codec.Codec;
import blackboard.wire.codec.Input;
import blackboard.wire.codec.MalformedException;
import java.math.BigDecimal;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.util.Collections;
import java.util.HexFormat;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import java.util.UUID;
import org.junit.jupiter.api.Test;

class FieldTypesTest {
  record Mark() {}

  record Tree(int weight, Set<Tree> branches) {}

  record All(
      Instant at,
      LocalDate day,
      Duration span,
      BigDecimal price,
      UUID id,
      Set<String> tags,
      Map<Long, int[]> none,
      Map<String, Set<Tree>> woods,
      Set<Mark> marks) {}

  record Bunch(Set<Long> numbers, Set<Tree> trees, Set<BigDecimal> prices) {}

  record ByTree(Map<Tree, Long> counts) {}

  private static final Codec<All> CODEC = Codec.of(All.class);
  private static final All ALL =
      new All(
          Instant.ofEpochSecond(-1, 5),
          LocalDate.ofEpochDay(2),
          Duration.ofMillis(-1),
          new BigDecimal("-1.50"),
          new UUID(1, -1),
          Set.of("b", "aa"),
          Map.of(),
          Map.of("y", Set.of(new Tree(1, Set.of(new Tree(2, Set.of())))), "x", Set.of()),
          Set.of(new Mark()));

  @Test
  void theStoredBytesStayAsTheyAre() {
    byte[] bytes = CODEC.encode(ALL);
    assertThat(HexFormat.of().formatHex(bytes))
        .isEqualTo(
            "0105"
                + "04"
                + "01c08faedc03"
                + "0402ff6a"
                + "0100000000000000ffffffffffffffff"
                + "020261610162"
                + "00"
                + "0201780001790102010400"
                + "0100");
    assertThat(CODEC.decode(bytes)).isEqualTo(ALL);
  }

  @Test
  void extremesComeBackEqual() {
    for (Object value :
        List.of(
            Instant.MIN,
            Instant.MAX,
            LocalDate.MIN,
            LocalDate.MAX,
            Duration.ofSeconds(Long.MIN_VALUE),
            new BigDecimal("0.00"),
            new BigDecimal("-" + "9".repeat(500) + "e500"))) {
      Codec<Object> codec = Codec.ofType(value.getClass());
      assertThat(codec.decode(codec.encode(value))).isEqualTo(value);
    }
  }

  @Test
  void equalSetsHaveEqualBytesAndAreReadInOrder() {
    var numbers = new LinkedHashSet<>(List.of(300L, -7L, 2L));
    var trees = new LinkedHashSet<>(List.of(new Tree(2, Set.of()), new Tree(1, Set.of())));
    var prices = new LinkedHashSet<>(List.of(new BigDecimal("1.00"), new BigDecimal("1.0")));
    Codec<Bunch> codec = Codec.of(Bunch.class);
    byte[] bytes = codec.encode(new Bunch(numbers, trees, prices));
    assertThat(codec.encode(new Bunch(numbers.reversed(), trees.reversed(), prices.reversed())))
        .isEqualTo(bytes);
    assertThat(codec.decode(bytes).numbers()).containsExactly(-7L, 2L, 300L);
  }

  @Test
  void aLayoutAloneCanPassOverEachField() {
    var in = new Input(CODEC.encode(ALL));
    Layout.fieldsOf(All.class)
        .forEach(field -> FieldShape.parse(field.type()).skipField(in, false));
    assertThat(in.remaining()).isZero();
  }

  @Test
  void addedFieldsDefaultToZeros() {
    var old = (All) Codec.ofTuple(All.class, false, 0).decode(new byte[0]);
    assertThat(old.at()).isEqualTo(Instant.EPOCH);
    assertThat(CODEC.encode(old)).containsOnly(0);
  }

  @Test
  void probesNoticeAChangedKeyFunction() {
    List<OptionalLong> seconds = Probes.of(All.class, all -> ((All) all).at().getEpochSecond());
    List<OptionalLong> millis = Probes.of(All.class, all -> ((All) all).at().toEpochMilli());
    assertThat(Probes.differ(seconds, millis)).isTrue();
  }

  @Test
  void whatCannotBeStoredIsRefused() {
    assertThatThrownBy(() -> Codec.of(ByTree.class)).hasMessageContaining("the key of a Map");
    assertThatThrownBy(() -> Codec.of(BigDecimal.class).encode(new BigDecimal("1e999999999")))
        .hasMessageContaining("limited to 500");
    assertThatThrownBy(() -> Codec.of(Tree.class).encode(new Tree(1, Collections.singleton(null))))
        .hasMessageContaining("holds a null");
    byte[] farOff = Codec.of(Long.class).encode(Long.MAX_VALUE);
    assertThatThrownBy(() -> Codec.of(LocalDate.class).decode(farOff))
        .isInstanceOf(MalformedException.class);
  }
}
