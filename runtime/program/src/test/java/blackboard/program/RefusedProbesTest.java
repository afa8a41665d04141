package blackboard.program;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.file.Path;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A made-up tuple that a program refuses counts for nothing in what is concluded about it. */
class RefusedProbesTest {
  private static final String HOURS =
      """
      enum Day { MON, TUE } record Pair<A, B>(A first, B second) {} record Box(Object any) {}
      record Hours(String shop, Day day, java.time.Month month, List<Day> days, int[] sizes) {
        Hours { if (!shop.matches("[a-z]+")) throw new IllegalArgumentException(); } }
      static final List<Object> ALL = List.of(Day.MON);
      static final java.util.regex.Pattern DASH = java.util.regex.Pattern.compile("-");
      static int hashAll(Object... all) { int h = 0; for (Object each : all) h += each.hashCode(); return h; }
      static int listed(Object... all) { return List.of(all).hashCode(); }
      static <T> T same(T any) { return any; }
      static Object hidden(Hours h) { return h.day(); }
      """;

  private static final String OFFER =
      """
      record Offer(String item, String seller, long price) {
        Offer { if (!seller.contains("@")) throw new IllegalArgumentException(); }
        Offer later(Offer other) { return other; } }
      static <T> BinaryOperator<T> latest() { return (w, a) -> a; }
      static <T> T second(T first, T second) { return second; }
      static boolean isNone(Object any) { return any == null; }
      static class Latest implements BinaryOperator<Offer> { public Offer apply(Offer w, Offer a) { return a; } }
      static class Wary extends Latest { public Offer apply(Offer w, Offer a) { return w == null ? a : w; } }
      """;

  @TempDir Path folder;

  private byte[] keyedBy(String body) {
    return Sources.jar(
        folder, HOURS, "p.table(Hours.class, p.hashed(Integer.class), h -> { " + body + " });");
  }

  /** The function itself refuses every made-up tuple, so only its code can tell. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "return new Pair<>(h.shop(), h.day()).hashCode();",
        "return new Pair<>(h.shop(), h.month()).hashCode();",
        "return new Box(h.sizes()).hashCode();",
        "var all = new ArrayList<Object>(); all.add(h.day()); return all.hashCode();",
        "return hashAll(h.shop(), h.day());",
        "return new AbstractMap.SimpleEntry<>(h.shop(), h.day()).hashCode();",
        "return Arrays.deepHashCode(new Object[] {h.shop(), h.day()});",
        "Object[] all = {h.shop()}; all[0] = h.day(); return Objects.hash(all);",
        "return (h.shop().isEmpty() ? \"\" : h.day()).hashCode();",
        "return (h.shop().isEmpty() ? h.day() : \"\").hashCode();",
        "Object any = h.shop(); if (h.days().isEmpty()) any = h.day(); return any.hashCode();",
        "for (Object day : Day.values()) return day.hashCode(); return 0;",
        "return hidden(h).hashCode();",
        "return Objects.hashCode(same(h.day()));",
        "return h.days().stream().mapToInt(Object::hashCode).sum();",
        "return h.days().stream().map(day -> (Object) day).toList().hashCode();",
        "return h.days().stream().map(Day::name).map(Day::valueOf).toList().hashCode();",
        "return h.days().stream().map(day -> List.of(day)).toList().hashCode();",
        "return h.days().stream().map(Box::new).toList().hashCode();",
        "return ALL.get(0).hashCode();"
      })
  void aHashBehindAnUnknownTypeIsRefused(String body) {
    byte[] jar = keyedBy("Long.parseLong(h.shop(), 36); " + body);
    assertThatThrownBy(() -> Programs.loadToDeploy(jar, null))
        .hasMessageMatching("(?s)P.java:\\d+: Hours's key or row would differ between processes.*");
    assertThat(Programs.load(jar, null).types()).hasSize(1);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"return (\"\" + h.sizes()).hashCode();", "return h.toString().hashCode();"})
  void aKeyIsTriedOnTuplesThatItsRecordRefuses(String body) {
    assertThatThrownBy(() -> Programs.loadToDeploy(keyedBy(body), null))
        .hasMessageContaining("Hours's key or row would differ between processes");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "return new Pair<>(h.shop(), h.day().name()).hashCode();",
        "var all = new ArrayList<Object>(); all.add(h.day().ordinal()); return all.hashCode();",
        "return hashAll(h.shop(), \"\" + h.day(), h.days().size(), Arrays.hashCode(h.sizes()));",
        "return hashAll(switch (h.day()) { case MON -> 1; case TUE -> 2; }, h.day() == Day.MON);",
        "var day = h.day(); return hashAll(day.name());",
        "return Objects.hash(h.shop(), EnumSet.of(h.day()).toString(), 1L);",
        "return new Pair<>(h.shop(), List.of(EnumSet.of(h.day()).toString())).hashCode();",
        "return listed(h.shop(), h.day().name());",
        "return hashAll(h.shop().toLowerCase(Locale.ROOT), h.day().name());",
        "return hashAll(DASH.matcher(h.shop()).replaceAll(\"\"));",
        "return h.days().stream().map(Day::name).toList().hashCode();",
        "return h.days().stream().map(day -> day.ordinal()).sorted().toList().hashCode();",
        "return Objects.hash(h.shop(), h.days().stream().findFirst().map(Day::name));",
        "return EnumSet.copyOf(h.days()).toString().hashCode();"
      })
  void aHashThatNoEnumCanReachIsAccepted(String body) {
    assertThat(Programs.loadToDeploy(keyedBy(body), null).types()).hasSize(1);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = ';',
      quoteCharacter = '"',
      textBlock =
          """
          (w, a) -> a;                                                    true
          (w, a) -> second(w, a);                                         true
          (w, a) -> a.price() > least ? a : new Offer(a.item(), a.seller(), least); true
          P::second;                                                      true
          Offer::later;                                                   true
          latest();                                                       true
          new Latest();                                                   true
          (w, a) -> w == null || a.price() <= w.price() ? a : w;          false
          (w, a) -> isNone(w) || a.price() < 100 ? a : w;                 false
          (w, a) -> second(a, w);                                         false
          (w, a) -> second(null, a.price() > 0 ? w : a);                  false
          (w, a) -> Objects.equals(w, a) ? w : a;                         false
          new Wary();                                                     false
          BinaryOperator.minBy(Comparator.comparingLong(Offer::price));   false
          """)
  void onlyAMergesCodeShowsThatItIgnoresTheWaitingTuple(String merge, boolean ignores) {
    for (String form :
        new String[] {"bag.merge(%s);", "BinaryOperator<Offer> m = %s; bag.merge(m);"}) {
      String define =
          "long least = \"a\".length(); var bag = p.bag(Offer.class, p.hashed(String.class), Offer::item);"
              + form.formatted(merge);
      Schema schema = Programs.load(Sources.jar(folder, OFFER, define), null);
      assertThat(schema.types().getFirst().ignoresWaiting()).as(form).isEqualTo(ignores);
    }
  }
}
