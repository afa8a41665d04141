package meridian.osm;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.Function;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Spellings that mean the same get the same verdict, on ways and on nodes. */
class SpellingsTest {
  private static final List<String> MODES =
      List.of("access", "vehicle", "motor_vehicle", "motorcar", "goods", "hgv", "bicycle", "foot");
  private static final List<String> ACCESS = List.of("yes", "no", "destination", "private");
  private static final List<String> LIMITS =
      List.of("maxweight", "maxheight", "maxlength", "maxweight:hgv", "maxwidth");
  private static final List<String> AMOUNTS = List.of("1.5", "3.5", "12", "50", "none");
  private static final List<String> CLASSES = List.of("primary", "track", "pedestrian", "cycleway");

  private final Random random = new Random(8);

  @ParameterizedTest
  @ValueSource(strings = {"car", "truck", "bike", "foot"})
  void aTagMeansTheSameHoweverItIsSpelled(String name) {
    Profile profile = ProfileFile.named(name).profile();
    Function<Map<String, String>, Object> onWay =
        tags -> {
          WayUse use = WayUse.of(tags, profile).orElseThrow();
          return List.of(use.forward().verdict().access(), use.backward().verdict().access());
        };
    for (int round = 0; round < 5_000; round++) {
      Map<String, String> plain = new HashMap<>();
      for (int i = random.nextInt(4); i >= 0; i--) {
        boolean isLimit = random.nextInt(3) == 0;
        plain.put(any(isLimit ? LIMITS : MODES), any(isLimit ? AMOUNTS : ACCESS));
      }
      Map<String, String> spelled = new HashMap<>();
      plain.forEach((key, value) -> spell(key, value, profile, spelled));
      assertSame(plain, spelled, "barrier", "gate", it -> Barriers.judge(it, profile).access());
      assertSame(plain, spelled, "highway", any(CLASSES), onWay);
    }
  }

  /** A condition, with or without parentheses where they change nothing. */
  private record Formula(String text, boolean holds, boolean isChoice) {}

  @ParameterizedTest
  @ValueSource(strings = {"car", "truck", "bike", "foot"})
  void aBanHoldsJustIfItsFormulaDoes(String name) {
    Profile profile = ProfileFile.named(name).profile();
    for (int round = 0; round < 2_000; round++) {
      Formula formula = formula(3, profile.size());
      var tags = Map.of("highway", "primary", "access:conditional", "no @ " + formula.text());
      assertThat(WayUse.of(tags, profile).orElseThrow().isClosed())
          .as(formula.text())
          .isEqualTo(formula.holds());
    }
  }

  private Formula formula(int depth, Profile.Size size) {
    if (depth == 0 || random.nextInt(4) == 0) {
      boolean byWeight = random.nextBoolean();
      boolean isOver = random.nextBoolean();
      double own = byWeight ? size.weight() : size.length();
      double amount = 0.5 + 7 * random.nextInt(8);
      return new Formula(
          (byWeight ? "weight" : "length") + (isOver ? ">" : " < ") + amount,
          own > 0 && own > amount == isOver,
          false);
    }
    Formula one = formula(depth - 1, size);
    Formula other = formula(depth - 1, size);
    return switch (random.nextInt(3)) {
      case 0 ->
          new Formula(
              enclosed(one, one.isChoice()) + " AND " + enclosed(other, other.isChoice()),
              one.holds() && other.holds(),
              false);
      case 1 ->
          new Formula(
              enclosed(one, false) + any(List.of(" OR ", " or ")) + enclosed(other, false),
              one.holds() || other.holds(),
              true);
      default ->
          new Formula(
              enclosed(one, one.text().contains("AND"))
                  + "; "
                  + enclosed(other, other.text().contains("AND")),
              one.holds() || other.holds(),
              true);
    };
  }

  private String enclosed(Formula formula, boolean must) {
    return must || random.nextBoolean() ? "(" + formula.text() + ")" : formula.text();
  }

  private void spell(String key, String value, Profile profile, Map<String, String> tags) {
    switch (random.nextInt(profile.drives() ? 7 : 4)) {
      case 0 -> tags.put(key, value);
      case 1 -> tags.putAll(Map.of(key + ":forward", value, key + ":backward", value));
      case 2 -> tags.put(key + ":conditional", value + " @ (24/7)");
      case 3 -> tags.putAll(Map.of(key, value, key + ":conditional", "no @ (Sa; Su); 1 @ wet"));
      case 4 -> tags.put(key + ":lanes", value + "|" + value);
      case 5 -> tags.put(key + ":conditional", "no @ weight>1; " + value + " @ (length >= 4 m)");
      default -> tags.putAll(Map.of(key, value, key + ":conditional", "no @ weight>60 AND 24/7"));
    }
  }

  private static void assertSame(
      Map<String, String> plain,
      Map<String, String> spelled,
      String key,
      String value,
      Function<Map<String, String>, Object> judge) {
    var one = new HashMap<>(plain);
    var other = new HashMap<>(spelled);
    one.put(key, value);
    other.put(key, value);
    assertThat(judge.apply(other)).as("%s as %s", one, other).isEqualTo(judge.apply(one));
  }

  private String any(List<String> values) {
    return values.get(random.nextInt(values.size()));
  }
}
