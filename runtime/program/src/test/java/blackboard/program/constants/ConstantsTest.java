package blackboard.program.constants;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import blackboard.program.Programs;
import blackboard.program.RuleDef;
import blackboard.program.Schema;
import blackboard.program.Sources;
import blackboard.program.budget.ProgramLoader;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.DynamicTest;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestFactory;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** No route lets a task change a constant, and none stops it from changing its own objects. */
class ConstantsTest {
  private static final String MEMBERS =
      """
      record Job(long id) {}
      enum Kind { A, B; int uses; }
      static class Tally { long n; double share; boolean seen; String name = "";
        Tally() {} Tally(Tally parent) { parent.n++; } }
      static class Log extends ArrayList<Long> { void note() { super.add(1L); } }
      static class Countdown extends AbstractList<Long> { int left = 3;
        public Long get(int i) { return 1L; } public int size() { return left; }
        public void clear() { left = 0; } }
      interface Adder { static void add(List<Long> to) { List.of(1L).forEach(to::add); } }
      static <T> T hide(T it) { return Stream.of(1).map(_ -> it).findFirst().orElseThrow(); }
      static class All {
        List<Long> list = new ArrayList<>(List.of(2L, 1L));
        LinkedList<Long> linked = new LinkedList<>(list);
        List<Long> collected = list.stream().collect(Collectors.toList());
        Deque<Long> deque = new ArrayDeque<>(list);
        PriorityQueue<Long> heap = new PriorityQueue<>(list);
        Stack<Long> stack = new Stack<>();
        Set<Long> set = new HashSet<>(list);
        TreeSet<Long> sorted = new TreeSet<>(list);
        EnumSet<Kind> kinds = EnumSet.of(Kind.A);
        Map<Long, Long> map = new HashMap<>(Map.of(1L, 1L));
        LinkedHashMap<Long, Long> ordered = new LinkedHashMap<>(map);
        Set<Long> keys = new HashMap<>(map).keySet();
        TreeMap<Long, List<Long>> lists = new TreeMap<>(Map.of(1L, new ArrayList<>()));
        Map<Long, List<Long>> fixed = Map.of(1L, new ArrayList<>());
        Map<Kind, Long> byKind = new EnumMap<>(Map.of(Kind.A, 1L));
        Map.Entry<Long, Long> pair = new AbstractMap.SimpleEntry<>(1L, 1L);
        Log log = new Log(); List<Long> countdown = new Countdown();
        int[] ints = {2, 1}; long[] longs = {1}; byte[] bytes = new byte[16]; char[] chars = {'a'};
        boolean[] flags = {false}; double[] doubles = {1}; float[] floats = {1}; short[] shorts = {1};
        Long[] boxes = {2L, 1L}; int[][] grid = new int[20][3];
        Tally tally = new Tally();
        BitSet bits = new BitSet(); StringBuilder text = new StringBuilder(); Random random = new Random(1);
        java.nio.ByteBuffer buffer = java.nio.ByteBuffer.allocate(8);
        java.util.zip.CRC32 crc = new java.util.zip.CRC32();
        LongSummaryStatistics stats = new LongSummaryStatistics();
        RuntimeException failure = new IllegalStateException();
        Iterator<Long> turns = List.of(1L, 2L).iterator();
        Spliterator<Long> parts = List.of(1L, 2L).spliterator();
        Set<Map.Entry<Long, Long>> pairs = new HashSet<>(Set.of(Map.entry(1L, 1L)));
        java.util.stream.Collector<Long, ?, List<Long>> intoList = Collectors.toCollection(() -> list);
        Comparator<Long> counting = counting(new int[1]);
        static Comparator<Long> counting(int[] n) { return Comparator.<Long, Integer>comparing(_ -> n[0]++).reversed(); }
        public String toString() {
          return List.of(list, linked, collected, deque, heap, stack, set, sorted, kinds, map, ordered,
              keys, lists, fixed, byKind, pair, log, countdown, bits, text, buffer, buffer.getLong(0),
              crc.getValue(), stats, tally.n, tally.share, tally.seen, tally.name)
              + Arrays.deepToString(new Object[] {ints, longs, bytes, chars, flags, doubles, floats,
                  shorts, boxes, grid});
        }
      }
      static final All SHARED = new All();
      static All pick(Job job) { return job.id() == 0 ? new All() : hide(SHARED); }
      """;

  private static final List<String> CHANGES =
      """
      var own = new TreeMap<Long, List<Long>>(); own.put(1L, c.list); own.get(1L).add(1L);
      new HashMap<>(c.lists).get(1L).add(1L);
      c.lists.forEach((_, items) -> items.add(1L));
      c.lists.firstEntry().getValue().add(1L);
      c.fixed.values().stream().forEach(List::clear); c.fixed.get(1L).add(1L);
      Stream.of(c.list).forEach(List::clear);
      Adder.add(c.list);
      Stream.of(1L).forEach(c.log::add);
      Stream.of(1L).collect(Collectors.toCollection(() -> c.list));
      Stream.of(2L).collect(Collectors.toMap(x -> x, x -> x, (x, y) -> x, () -> c.map));
      Stream.of(1L).collect(c.intoList);
      Stream.of(1L).collect(Collectors.groupingBy(x -> x, () -> new TreeMap<>(c.lists), Collectors.toList()));
      ((java.util.function.BiConsumer) Collectors.toList().accumulator()).accept(c.list, 1L);
      ((java.util.function.BinaryOperator) Collectors.toList().combiner()).apply(c.list, c.collected);
      c.stats.andThen((long _) -> {}).accept(1L);
      Iterable<Long> all = () -> c.turns; all.forEach(_ -> {});
      Iterable<Long> all = () -> SHARED.turns; if (j.id() > 0) all.forEach(_ -> {});
      Stream.of(1L).collect(Stream.<java.util.stream.Collector<Long, ?, List<Long>>>generate(Collectors::toList).map(it -> Collectors.groupingBy((Long x) -> x, () -> new TreeMap<>(c.lists), it)).findFirst().get());
      Iterable<Long> all = List.of(c.turns)::getFirst; all.forEach(_ -> {});
      java.util.stream.StreamSupport.stream(() -> c.parts, 0, false).toList();
      new AbstractMap<Long, Long>() { public Set<Entry<Long, Long>> entrySet() { return c.pairs; } }.clear();
      Stream.of(3L).collect(() -> c.set, Set::add, Set::addAll);
      var it = c.list.iterator(); it.next(); it.remove();
      var it = c.list.listIterator(); it.next(); it.set(5L);
      var it = c.map.keySet().iterator(); it.next(); it.remove();
      var it = c.deque.descendingIterator(); it.next(); it.remove();
      var it = Stream.of(c.list).map(List::iterator).toList().get(0); it.next(); it.remove();
      var it = c.list.subList(0, 2).reversed().listIterator(); it.add(5L);
      c.list.subList(0, 1).clear();
      c.list.sort(null);
      Collections.reverse(c.list.subList(0, 2));
      Collections.synchronizedList(c.list).add(1L);
      c.collected.add(1L);
      c.linked.pop();
      c.deque.reversed().push(1L);
      c.heap.poll();
      c.stack.push(1L);
      c.set.retainAll(List.of(1L));
      c.sorted.headSet(2L, true).pollFirst();
      c.kinds.add(Kind.B);
      c.keys.clear();
      c.map.values().clear();
      c.map.entrySet().removeIf(it -> it.getValue() > 0);
      c.map.entrySet().stream().forEach(it -> it.setValue(2L));
      new ArrayList<>(c.byKind.entrySet()).get(0).setValue(2L);
      c.ordered.sequencedEntrySet().reversed().getFirst().setValue(2L);
      c.lists.descendingMap().entrySet().iterator().next().setValue(List.of());
      c.lists.tailMap(0L).clear();
      c.lists.pollFirstEntry();
      c.pair.setValue(2L);
      c.log.note();
      c.countdown.clear();
      c.ints[0]++;
      c.longs[0]++;
      c.bytes[0]++;
      c.chars[0]++;
      c.shorts[0]++;
      c.flags[0] = true;
      c.doubles[0] /= 2;
      c.floats[0] /= 2;
      c.boxes[0] = 7L;
      c.grid[19][2] = 1;
      c.grid[0] = new int[3];
      c.ints[0]++; c.ints[0]--;
      Stream.of(c.ints).forEach(Arrays::sort);
      Arrays.asList(c.boxes).set(0, 7L);
      List.of(7L).toArray(c.boxes);
      Stream.of(7L, 8L).toArray(_ -> c.boxes);
      "b".getChars(0, 1, c.chars, 0);
      new Random(1).nextBytes(c.bytes);
      Base64.getEncoder().encode(new byte[3], c.bytes);
      java.nio.ByteBuffer.wrap(c.bytes).putInt(1);
      Vectors.minPlus(c.ints, 0, 1, new int[1], new int[1], new int[1], 1);
      for (int[] row : List.of(new int[3], c.grid[9])) for (int i = 0; i < 3; i++) row[i]++;
      int[][] rows = {new int[3], c.grid[9]}; for (int i = 0; i < 6; i++) rows[i / 3][i % 3] = 1;
      int[] own = new int[3]; for (int i = 0; i < 3; i++) (i < 2 ? own : c.grid[9])[i] = 1;
      int[] row = new int[3]; for (int i = 0; i < 2; i++) row[(row = c.grid[9])[0]] = 1;
      for (int[] row : c.grid) for (int i = 0; i < 3; i++) row[i] = i;
      int[][] rows = {new int[3]}; int k = 0; for (int i = 0; i < 2; i++) { rows[k][i] = 1; rows[k] = c.grid[9]; }
      int[][] rows = c.grid; for (int k = 20; k > 0; k--) for (int i = 0; i < 3; i++) if (k < 20) rows[k][i] = 1;
      int[] none = null; for (int i = 0; i < 3; i++) try { none[i] = 1; } catch (NullPointerException _) { c.grid[9][i] = 1; }
      c.tally.n++;
      c.tally.share += 1;
      c.tally.seen = true;
      c.tally.name += "x";
      new Tally(c.tally);
      if (j.id() > 0) hide(Kind.A).uses++;
      c.bits.set(1);
      c.text.append(j);
      HexFormat.of().formatHex(c.text, new byte[1]);
      c.random.nextInt();
      Collections.shuffle(new ArrayList<>(c.list), c.random);
      new java.math.BigInteger(8, c.random);
      java.util.function.BiFunction<Integer, Random, Number> make = java.math.BigInteger::new; make.apply(8, c.random);
      c.buffer.get();
      c.buffer.duplicate().asIntBuffer().put(1);
      c.buffer.array()[0] = 1;
      c.crc.update(1);
      LongStream.of(1).forEach(c.stats::accept);
      LongStream.of(1).forEach(c.stats);
      LongConsumer sink = c.stats; sink.accept(1);
      c.failure.addSuppressed(new Error());
      c.turns.next();
      c.counting.compare(1L, 2L);
      if (j.id() > 0) hide(captured)[0]++;
      """
          .lines()
          .toList();

  /** Each gives the same for the constants as for a copy. */
  private static final List<String> READS =
      """
      all.map.entrySet().removeIf(it -> it.getValue() == 0)
      all.lists.values().removeIf(it -> !it.isEmpty())
      all.lists.computeIfAbsent(1L, _ -> new ArrayList<>())
      all.lists.putIfAbsent(1L, List.of())
      all.lists.headMap(1L).remove(1L)
      all.lists.descendingMap().navigableKeySet().first()
      all.byKind.entrySet().iterator().next().setValue(1L)
      all.map.entrySet().equals(Map.of(1L, 1L).entrySet()) && Set.of(1L).equals(all.map.keySet())
      all.map.keySet().hashCode() + " " + all.map.entrySet().hashCode() + all.map.values()
      all.list.subList(0, 1).equals(List.of(2L))
      all.list.reversed().stream().mapToLong(it -> it).sum()
      all.linked.reversed().getFirst()
      ((TreeSet<Long>) all.sorted.headSet(2L)).floor(9L) + " " + (all.sorted.tailSet(1L) instanceof TreeSet)
      ((SequencedCollection<Long>) all.ordered.values()).getFirst()
      all.list.listIterator(2).previous()
      all.countdown.iterator().next()
      all.heap.remove(9L) || all.set.add(1L) || all.kinds.add(Kind.A) || all.log.remove(1L)
      all.list.toArray(new Long[0])[1]
      Arrays.asList(all.boxes).indexOf(1L) + Arrays.binarySearch(all.longs, 1)
      java.nio.ByteBuffer.wrap(all.bytes).getInt() + all.buffer.slice().getInt()
      (all.ints[0] += 0) + (all.tally.n *= 2) + " " + (all.flags[0] = false) + (all.boxes[0] = 2L)
      all.bits.nextSetBit(0) + all.text.length() + all.stats.getCount()
      Collections.nCopies(Integer.MAX_VALUE, 1).size() + endless.size()
      """
          .lines()
          .toList();

  @TempDir private Path folder;

  /** Nothing but the guards sees these changes, as in a program that an old release deployed. */
  private Schema load(List<String> bodies) {
    String rules =
        bodies.stream()
            .map(body ->
                "p.rule(\"%d\", jobs).fire((j, out) -> { All c = pick(j); %s });"
                    .formatted(bodies.indexOf(body), body))
            .collect(Collectors.joining());
    String define =
        """
        var jobs = p.bag(Job.class, p.hashed(Long.class), Job::id); int[] captured = {0};
        var endless = Collections.nCopies(Integer.MAX_VALUE, new int[1]); %s
        p.rule("check", jobs).fire((j, out) -> {
          if (!SHARED.toString().equals(new All().toString())) throw new IllegalStateException(); });
        """
            .formatted(rules);
    return Programs.load(Sources.jar(folder, MEMBERS, define), null);
  }

  private static void run(RuleDef rule, boolean onConstants) {
    Object job = rule.trigger().codec().decode(new byte[] {(byte) (onConstants ? 2 : 0)});
    rule.body().run(job, new Object[0], null);
  }

  @TestFactory
  Stream<DynamicTest> aChangeFailsUnlessTheObjectIsTheTasksOwn() {
    List<RuleDef> rules = load(CHANGES).rules();
    return IntStream.range(0, CHANGES.size())
        .mapToObj(i ->
            DynamicTest.dynamicTest(
                CHANGES.get(i),
                () -> {
                  assertThatCode(() -> run(rules.get(i), false))
                      .as(CHANGES.get(i))
                      .doesNotThrowAnyException();
                  assertThatThrownBy(() -> run(rules.get(i), true), CHANGES.get(i))
                      .isInstanceOf(UnsupportedOperationException.class);
                  run(rules.getLast(), true);
                }));
  }

  @Test
  void whatChangesNothingRunsAsOnACopy() {
    String compare =
        """
        Function<All, Object> read = all -> %s;
        if (!Objects.equals(read.apply(c), read.apply(new All()))) throw new IllegalStateException();
        """;
    List<String> bodies = READS.stream().map(compare::formatted).toList();
    for (RuleDef rule : load(bodies).rules()) {
      assertThatCode(() -> run(rule, true)).as(rule.name()).doesNotThrowAnyException();
    }
  }

  @Test
  void onlyTheTypesOfChangeableConstantsAreGuarded() {
    String body = "(new int[1])[0]++; new ArrayList<Long>().add(1L);";
    String fixed =
        "static final int[] NONE = {}; static final Map<Long, Job> JOBS = Map.of(1L, new Job(1));";

    assertThat(codeOf(fixed, body)).doesNotContain("storeElement", "copyIfConstant");
    assertThat(codeOf("static final int[] ONE = {1};", body))
        .contains("storeElement")
        .doesNotContain("copyIfConstant");
  }

  @Test
  void aLoopLooksUpEachOfItsArraysOnce() {
    String table = "static final int[][] TABLE = new int[20][3];";
    String loop = "int[][] own = new int[20][3]; for (int i = 0; i < 3; i++) ";

    assertThat(codeOf(table, loop + "own[i / 3][i] = i;")).contains("nextMemo");
    for (String inner :
        List.of(
            "for (int[] row : own) for (int k = 0; k < 3; k++) row[k] += row[i];",
            "for (int k = 0; k < 3; k++) own[i][k] = k > 0 ? own[k][i] : own.length;")) {
      assertThat(codeOf(table, loop + inner)).contains("memoOf").doesNotContain("nextMemo");
    }
  }

  @Test
  void spacesThatShareClassesEachHaveTheirConstants() {
    byte[] jar =
        Sources.rule(folder, "", "int[] count = {0};", "Stream.of(count).forEach(it -> it[0]++);");
    Schema first = Programs.load(jar, null);
    Schema second = Programs.load(jar, null);

    assertThat(second.program().getClass()).isSameAs(first.program().getClass());
    for (Schema schema : List.of(first, second)) {
      assertThatThrownBy(() -> Sources.run(schema)).hasMessageContaining("outside the rule");
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"%s", "Collections.unmodifiableMap(%s)"})
  void aMapInAccessOrderCannotBeAConstant(String wrapped) {
    String members =
        """
        static Map<Long, Long> make(boolean byAccess) {
          var map = new LinkedHashMap<Long, Long>(4, 1, byAccess); map.put(1L, 1L); map.put(2L, 2L);
          return %s;
        }
        """
            .formatted(wrapped.formatted("map"));
    String body = "make(true).get(1L); shared.get(1L);";
    byte[] sound = Sources.rule(folder, members, "var shared = make(false);", body);
    byte[] changing = Sources.rule(folder, members, "var shared = make(true);", body);

    assertThat(Programs.loadToDeploy(sound, null).rules()).hasSize(1);
    assertThatThrownBy(() -> Programs.loadToDeploy(changing, null))
        .hasMessageContaining("access order");
    assertThat(Programs.load(changing, null).rules()).as("a stored program").hasSize(1);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "Stream.of(1L)",
        "Collectors.<Long>reducing(Long::sum).supplier().get()",
        "java.util.stream.Gatherers.windowFixed(2).initializer().get()",
        "new LongSummaryStatistics().andThen((long _) -> {})"
      })
  void whatEachUseChangesInsideTheJdkCannotBeAConstant(String made) {
    String body = "Objects.requireNonNull(it);";
    byte[] own = Sources.rule(folder, "", "", "Object it = " + made + ";" + body);
    byte[] shared = Sources.rule(folder, "", "Object it = " + made + ";", body);

    assertThat(Programs.loadToDeploy(own, null).rules()).hasSize(1);
    assertThatThrownBy(() -> Programs.loadToDeploy(shared, null))
        .hasMessageContaining("each use would change it");
  }

  @Test
  void aCollectorThatAnInitializerMadeFillsNoConstant() {
    String members =
        """
        static final List<Long> LIST = new ArrayList<>();
        static final java.util.stream.Collector<Long, ?, List<Long>> INTO = Collectors.toCollection(() -> LIST);
        """;
    Schema schema =
        Programs.load(Sources.rule(folder, members, "", "Stream.of(1L).collect(INTO);"), null);

    assertThatThrownBy(() -> Sources.run(schema)).hasMessageContaining("outside the rule");
  }

  @Test
  void aMethodWithALargeTableIsGuarded() {
    Schema schema = Programs.loadToDeploy(withTableOf(""), null);

    assertThatThrownBy(() -> Sources.run(schema)).hasMessageContaining("outside the rule");
  }

  @Test
  void aMethodWithoutRoomForGuardsLoadsButIsNotDeployed() {
    byte[] jar = withTableOf("n + ");

    assertThatThrownBy(() -> Programs.loadToDeploy(jar, null)).hasMessageContaining("too long");
    assertThat(Programs.load(jar, null).rules()).hasSize(1);
  }

  private byte[] withTableOf(String beforeEach) {
    String table =
        IntStream.range(1000, 7000).mapToObj(i -> beforeEach + i).collect(Collectors.joining(","));
    String members =
        "static final int[] SHARED = {0}; static void use(int n) { int[] table = {"
            + table
            + "}; Stream.of(SHARED, table).toList().get(n)[0]++; }";
    return Sources.rule(folder, members, "", "use(0);");
  }

  private String codeOf(String members, String body) {
    Schema schema = Programs.load(Sources.rule(folder, members, "", body), null);
    var loader = (ProgramLoader) schema.program().getClass().getClassLoader();
    return new String(loader.classFile("P").orElseThrow(), StandardCharsets.ISO_8859_1);
  }
}
