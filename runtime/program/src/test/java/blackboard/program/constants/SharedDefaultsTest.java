package blackboard.program.constants;

import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import blackboard.api.Slot;
import blackboard.program.ProgramJar;
import blackboard.program.Programs;
import blackboard.program.Schema;
import blackboard.program.Sources;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import java.nio.file.Path;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A task may read or copy a constant that stands in for a missing row, but not change it. */
class SharedDefaultsTest {
  private static final String MEMBERS =
      """
      record Job(long id) {} record Cart(long id, List<Long> items) {}
      static final Cart EMPTY = new Cart(0, new ArrayList<>());
      static final Cart FROZEN = new Cart(0, List.of());
      static final List<Cart> NONE = List.of();
      static final int[] NO_INTS = {};
      static final Supplier<Cart> MAKER = P::fresh;
      static final List<Long> ITEMS = new ArrayList<>();
      static class Tally { long n; long[] sums = new long[2]; Map<Long, Long> byId = new HashMap<>(Map.of(1L, 1L)); }
      static void requireUntouched(Cart captured) {
        if (EMPTY.items().size() + ITEMS.size() + captured.items().size() + ZERO.n + ZERO.sums[0]
            + ZERO.byId.get(1L) + ZERO.byId.size() != 2) throw new IllegalStateException("leaked");
        if (STOCK.lists.get(1L).size() + STOCK.arrays.get(1L)[0] + STOCK.rows.get(0)[0]
            + STOCK.carts.get(1L).items().size() + STOCK.nested.get(1L).get(0)[0]
            + STOCK.byMode.get(Mode.OWN) != 0) throw new IllegalStateException("leaked");
      }
      static class Stock {
        Map<Long, List<Long>> lists = new TreeMap<>(Map.of(1L, new ArrayList<>()));
        Map<Long, List<Long>> frozen = new TreeMap<>(Map.of(1L, List.of()));
        Map<Long, long[]> arrays = new TreeMap<>(Map.of(1L, new long[1]));
        Map<Long, List<long[]>> nested = new TreeMap<>(Map.of(1L, List.of(new long[1])));
        Map<Long, Cart> carts = new TreeMap<>(Map.of(1L, fresh()));
        Map<Long, Job> jobs = new TreeMap<>(Map.of(1000L, new Job(1)));
        Map<Long, Long> counts = new TreeMap<>(Map.of(1000L, 1000L));
        List<long[]> rows = new ArrayList<>(List.of(new long[1]));
        long[][] grid = new long[1][1];
        Map<Mode, Long> byMode = new EnumMap<>(Map.of(Mode.OWN, 0L));
      }
      static final Stock STOCK = new Stock();
      static Stock stock(boolean own) { return Optional.ofNullable(own ? new Stock() : null).orElse(STOCK); }
      static final Tally ZERO = new Tally();
      static Tally tally(boolean own) { return Optional.ofNullable(own ? new Tally() : null).orElse(ZERO); }
      static final List<Long> NO_ITEMS = List.of();
      record Pair(Cart one, Cart other) { Pair(Cart one) { this(one, fresh()); } }
      record Tidy(List<Long> items) { Tidy { items = new ArrayList<>(items); } }
      static class Box { List<Long> items; Box(List<Long> first) { items = first; } }
      enum Mode { LENT, OWN }
      record Lazy(List<Long> items, boolean isOwn, Mode mode) {
        static Lazy over(List<Long> items) { return new Lazy(items, false, Mode.LENT); }
        Lazy copy() { return new Lazy(new ArrayList<>(items), true, Mode.OWN); }
        Lazy plus(long x) { if (!isOwn) return copy().plus(x); items.add(x); return this; }
        Lazy with(long x) { if (isOwn) { push(x); return this; } return copy().with(x); }
        void push(long x) { items.add(x); }
      }
      static List<Long> items(boolean toChange) { return toChange ? new ArrayList<>(ITEMS) : ITEMS; }
      static Cart blank(int use) { if (use == 0) return around(ITEMS); return around(new ArrayList<>(EMPTY.items())); }
      static void addIf(boolean isOwn, Cart c) { if (isOwn) c.items().add(1L); }
      static Cart grown(Cart c) { c.items().add(1L); return c; }
      static Cart grownTwice(Cart c) { push(c); return grown(c); }
      static void push(Cart c) { c.items().add(1L); }
      record Grown(Cart c) { Grown { c.items().add(1L); } }
      static Cart around(List<Long> items) { return new Cart(1, items); }
      static Cart fresh() { return new Cart(1, new ArrayList<>()); }
      static Cart same(long wide, Cart c) { return c; }
      static Cart orEmpty(Slot<Cart> s) { if (s.exists()) return s.get(); return EMPTY; }
      static Cart own(Cart c) { if (c == EMPTY) return fresh(); return c; }
      static Cart filled(Cart c) { return c.items().isEmpty() ? fresh() : c; }
      static Cart deep(int n) { return n == 0 ? fresh() : deep(n - 1); }
      """;

  @TempDir private Path folder;

  private Schema deploy(String body) {
    String define =
        """
        var ids = p.hashed(Long.class); var carts = p.table(Cart.class, ids, Cart::id);
        Cart captured = fresh();
        p.rule("r", p.bag(Job.class, ids, Job::id)).with(carts.slot()).fire((j, slot, out) -> {
          requireUntouched(captured);
          Optional<Cart> maybe = Optional.empty(); %s });
        """
            .formatted(body);
    return Programs.loadToDeploy(ProgramJar.renew(Sources.jar(folder, MEMBERS, define)), null);
  }

  /** Runs the rule for job 1, whose row is missing. */
  private static void run(Schema schema) {
    InvocationHandler missing =
        (_, method, arguments) ->
            switch (method.getName()) {
              case "exists" -> false;
              case "orElse" -> arguments[0];
              default -> null;
            };
    Sources.run(
        schema,
        Proxy.newProxyInstance(Slot.class.getClassLoader(), new Class<?>[] {Slot.class}, missing));
  }

  /** The second task would see what the first has left. */
  private void assertSound(String body) {
    Schema schema = deploy(body);
    assertThatCode(() -> run(schema)).doesNotThrowAnyException();
    assertThatCode(() -> run(schema)).doesNotThrowAnyException();
  }

  private void assertFailsAndLeavesNothing(String body) {
    Schema schema = deploy(body);
    for (int i = 0; i < 2; i++) {
      assertThatThrownBy(() -> run(schema))
          .hasMessageContaining("changes an object from outside the rule");
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "slot.orElse(EMPTY)",
        "slot.orElse(captured)",
        "maybe.orElse(EMPTY)",
        "maybe.orElseGet(() -> EMPTY)",
        "new HashMap<Long, Cart>().getOrDefault(1L, EMPTY)",
        "new HashMap<Long, Cart>().computeIfAbsent(1L, k -> EMPTY)",
        "Objects.requireNonNullElse(slot.orElse(null), EMPTY)",
        "slot.exists() ? slot.get() : EMPTY",
        "!slot.exists() ? EMPTY : slot.get()",
        "same(1, slot.orElse(EMPTY))",
        "orEmpty(slot)",
        "new Cart(j.id(), ITEMS)",
        "new Cart(j.id(), slot.orElse(EMPTY).items().reversed())",
        "slot.orElse(new Cart(j.id(), ITEMS))",
        "slot.orElse(new Cart(j.id(), EMPTY.items()))",
        "slot.orElse(around(ITEMS))",
        "maybe.orElseGet(() -> new Cart(j.id(), ITEMS))",
        "slot.exists() ? slot.get() : new Cart(j.id(), ITEMS)",
        "!slot.exists() ? around(ITEMS) : slot.get()",
        "same(1, new Pair(around(ITEMS)).one())",
        "new Cart(j.id(), slot.orElse(EMPTY).items())"
      })
  void aChangeFailsItsTaskAndACopyDoesNot(String cart) {
    assertFailsAndLeavesNothing("Cart c = " + cart + "; c.items().add(1L);");
    assertSound("Cart c = " + cart + "; new ArrayList<>(c.items()).add(1L);");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "if (c == EMPTY) c = fresh();",
        "c = c == EMPTY ? fresh() : c;",
        "c = own(c);",
        "if (c == EMPTY) return;",
        "c = maybe.orElseGet(MAKER);",
        "c = slot.orElse(FROZEN); if (c.id() == 0) return;",
        "c = Map.of(1, List.of(fresh())).getOrDefault(1, NONE).getFirst();",
        "c = fresh(); Arrays.fill(j.id() == 0 ? NO_INTS : new int[1], 1);",
        "c = filled(c);",
        "c = filled(slot.orElse(around(ITEMS)));",
        "c = slot.orElse(around(NO_ITEMS)); if (j.id() == 1) return;",
        "c = slot.orElse(around(new ArrayList<>(ITEMS)));",
        "c = slot.orElse(around(ITEMS)); if (c.items() == ITEMS) return;",
        "c = around(ITEMS); if (c.items().isEmpty()) c = fresh();",
        "c = new Pair(around(ITEMS)).other();",
        "c = around(new Tidy(ITEMS).items());",
        "var box = new Box(ITEMS); box.items = new ArrayList<>(); c = around(box.items);",
        "c = around(items(true));",
        "c = blank(1);",
        "c = j.id() == 0 ? EMPTY : around(new ArrayList<>(ITEMS)); if (j.id() == 0) return;",
        "c = deep(3);"
      })
  void aDefaultThatIsReplacedFirstIsAccepted(String replace) {
    assertSound("Cart c = slot.orElse(EMPTY); " + replace + " c.items().add(1L);");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "Lazy.over(ITEMS).plus(1).plus(2);",
        "new Lazy(ITEMS, false, Mode.LENT).with(1);",
        "var it = Lazy.over(ITEMS); if (it.mode() == Mode.OWN) it.push(1);",
        "var it = Lazy.over(ITEMS); switch (it.mode()) { case OWN -> it.push(1); default -> {} }",
        "if (slot.exists()) c.items().add(1L);",
        "if (slot.exists()) slot.set(grown(c));",
        "if (slot.exists()) slot.set(grownTwice(c));",
        "if (slot.exists()) slot.set(new Grown(c).c());",
        "Cart d = c; if (slot.exists()) maybe.orElseGet(() -> grown(d));",
        "boolean isNew = !slot.exists(); if (isNew) slot.set(fresh()); else c.items().add(1L);",
        "addIf(slot.exists(), c);",
        "if (c.items().isEmpty()) { slot.set(fresh()); return; } c.items().add(1L);",
        "if (c.items().size() > 0) c.items().add(1L);",
        "if (c.id() > 0) c.items().add(1L);",
        "for (int i = 0; i < 2; i++) { if (c.id() != j.id()) continue; c.items().add(1L); }",
        "if (c.items() instanceof LinkedList<Long> own) own.add(1L);",
        "try { c.items().add(1L); } catch (UnsupportedOperationException e) { c = fresh(); }",
        "if (j.id() > 1) c.items().add(1L);",
        "c = slot.orElse(j.id() == 1 ? fresh() : EMPTY); if (j.id() == 1) c.items().add(1L);",
        "if (c.items().contains(1L)) c.items().remove(1L);",
        "if (c.items().size() > 10) c.items().removeFirst();",
        "c.items().remove(1L); c.items().clear(); Collections.sort(c.items());",
        "c.items().addAll(List.of()); c.items().reversed().removeIf(it -> it > 0);",
        "List.of(1L).forEach(c.items()::remove);",
        "var t = tally(false); t.byId.putIfAbsent(1L, 2L); t.byId.values().remove(2L);",
        "var t = tally(false); Arrays.sort(t.sums); System.arraycopy(new long[1], 0, t.sums, 0, 0);",
        "var t = tally(true); t.n += 2; t.sums[0]++; t.byId.put(2L, 2L); Arrays.fill(t.sums, 3);"
      })
  void aRuleThatSparesTheDefaultRuns(String change) {
    assertSound("Cart c = slot.orElse(EMPTY); " + change);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "if (j.id() > 0) c.items().add(1L);",
        "if (j.id() == 0) return; c.items().add(1L);",
        "if (!c.items().contains(1L)) c.items().add(1L);",
        "if (c.items().size() < 10) c.items().add(1L);",
        "if (c.id() > 100) return; c.items().add(1L);",
        "for (long i = 0; i < j.id(); i++) c.items().add(i);",
        "for (long i : List.of(1L, 2L)) c.items().add(i);",
        "if (slot.exists()) fresh(); c.items().add(1L);",
        "c = slot.exists() ? slot.get() : EMPTY; if (j.id() != 0) c.items().add(1L);",
        "if (slot.exists()) grown(c); slot.set(grown(c));",
        "Lazy.over(ITEMS).push(1);",
        "if (!slot.exists()) c.items().add(1L);",
        "if (c.items().isEmpty()) push(c);",
        "new ArrayList<>(ITEMS); c.items().add(1L);",
        "List.of(1L).forEach(c.items()::add);",
        "Collections.addAll(c.items(), 1L);",
        "tally(false).n++;",
        "tally(false).sums[0] += 2;",
        "Arrays.fill(tally(false).sums, 1);",
        "System.arraycopy(new long[] {1}, 0, tally(false).sums, 0, 1);",
        "tally(false).byId.merge(1L, 1L, Long::sum);",
        "tally(false).byId.keySet().clear();",
        "for (var entry : tally(false).byId.entrySet()) entry.setValue(2L);"
      })
  void aRuleThatDoesNotSpareItFails(String change) {
    assertFailsAndLeavesNothing("Cart c = slot.orElse(EMPTY); " + change);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "s.lists.computeIfAbsent(1L, k -> new ArrayList<>()).add(1L);",
        "s.lists.compute(1L, (k, v) -> { v.add(1L); return v; });",
        "s.lists.computeIfPresent(1L, (k, v) -> { v.add(1L); return v; });",
        "s.lists.merge(1L, List.of(1L), (x, y) -> { x.addAll(y); return x; });",
        "s.lists.replaceAll((k, v) -> { v.add(1L); return v; });",
        "s.lists.putIfAbsent(1L, new ArrayList<>()).add(1L);",
        "s.lists.put(1L, new ArrayList<>());",
        "s.lists.putAll(Map.of(1L, new ArrayList<>()));",
        "s.frozen.put(1L, new ArrayList<>());",
        "s.arrays.computeIfAbsent(1L, k -> new long[1])[0]++;",
        "s.nested.computeIfAbsent(1L, k -> List.of()).get(0)[0]++;",
        "s.carts.computeIfAbsent(1L, k -> fresh()).items().add(1L);",
        "s.rows.replaceAll(row -> { row[0]++; return row; });",
        "s.rows.removeIf(row -> row[0]++ > 5);",
        "s.rows.set(0, new long[1]);",
        "Arrays.fill(s.grid, new long[1]);",
        "for (var entry : s.byMode.entrySet()) entry.setValue(1L);"
      })
  void aChangeToAPartFailsUnlessItIsTheTasksOwn(String change) {
    assertFailsAndLeavesNothing("var s = stock(false); " + change);
    assertSound("var s = stock(true); " + change);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "s.lists.remove(2L); s.rows.addAll(List.of());",
        "s.frozen.computeIfAbsent(1L, k -> List.of());",
        "s.jobs.putIfAbsent(1000L, j); s.counts.put(1000L, 1000L);",
        "for (var entry : s.byMode.entrySet()) if (entry.getValue() > 0) entry.setValue(0L);"
      })
  void aRuleThatSparesThePartsRuns(String change) {
    assertSound("var s = stock(false); " + change);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "if (!slot.exists()) slot.set(grown(EMPTY));",
        "if (ITEMS.isEmpty()) ITEMS.add(1L);",
        "if (!slot.exists()) EMPTY.items().add(1L);"
      })
  void aCertainChangeIsRefused(String change) {
    assertThatThrownBy(() -> deploy("Cart c = slot.orElse(EMPTY); " + change))
        .hasMessageContaining("List.add changes an object from outside the rule");
  }
}
