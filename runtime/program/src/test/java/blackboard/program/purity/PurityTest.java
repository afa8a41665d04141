package blackboard.program.purity;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import blackboard.program.Lines;
import blackboard.program.Programs;
import blackboard.program.Schema;
import blackboard.program.Sources;
import blackboard.program.error.ProgramException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class PurityTest {
  @TempDir Path folder;

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          System.nanoTime();                              | System.nanoTime reads a clock
          java.time.Instant.now();                        | Instant.now reads a clock
          LongSupplier s = System::currentTimeMillis;     | reads a clock
          Math.random();                                  | Math.random is random
          new Random().nextInt();                         | new Random is random
          UUID.randomUUID();                              | is random
          new Thread();                                   | new Thread is for threads
          List.of(1).parallelStream();                    | is for threads
          synchronized (j) { j.id(); }                    | synchronized is for threads
          new java.io.File("x");                          | new File reaches outside
          new java.net.Socket();                          | new Socket reaches outside
          Function<java.net.URI, ?> f = u -> { try { return u.toURL(); } catch (Exception e) { return e; } }; | URI.toURL reaches outside
          System.out.println(j);                          | System.out reaches outside
          Job.class.getDeclaredFields();                  | is reflection
          new WeakHashMap<Job, Job>();                    | among the JDK classes
          """)
  void theOutsideWorldIsRefusedByLine(String body, String reason) {
    assertThatThrownBy(() -> Programs.load(Sources.rule(folder, "", "", body), null))
        .isInstanceOf(ProgramException.class)
        .hasMessageStartingWith("P.java:4: rule \"r\": ")
        .hasMessageContaining(reason);
  }

  @Test
  void aHelpersLineNamesTheRulesThatCallIt() {
    byte[] jar =
        Sources.jar(
            folder,
            "record Job(long id) {} static long now() { return System.nanoTime(); }",
            """
            var jobs = p.bag(Job.class, p.hashed(Long.class), Job::id);
            p.rule("a", jobs).when(j -> now() > 0).fire((j, out) -> {});
            p.rule("b", jobs).fire((j, out) -> {});
            p.rule("c", jobs).fire((j, out) -> out.emit(jobs, new Job(now())));
            p.rule("d" + jobs, jobs).fire((j, out) -> now());
            """);
    assertThatThrownBy(() -> Programs.load(jar, null))
        .hasMessageStartingWith("P.java:2: rules \"a\", \"c\": System.nanoTime reads a clock");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          static long n;                          | ; | n++;                     | static field P.n
          long n;                                 | ; | n++;                     | the field P.n
          static final int[] T = new int[4];      | ; | T[1] += 2 * (int) j.id(); | changes an array
          static final long[][] T = {{1}};        | ; | var r = T[0]; r[0]++;    | changes an array
          static final int[] T = {1};             | ; | Arrays.fill(T, 0);       | Arrays.fill changes
          final List<Job> seen = new ArrayList<>(); | ; | seen.add(j);           | List.add changes
          ;   | long[] sum = {0};                     | sum[0] += j.id();        | changes an array
          ;   | var m = new HashMap<Job, Job>();      | m.put(j, j);             | HashMap.put changes
          ;   | var r = new Random(1);                | r.nextInt();             | Random.nextInt changes
          static void f(long x, int[] a) { a[0]++; } | int[] a = {0}; | f(1, a); | changes an array
          class C { int n; void up() { n++; } }   | var c = new C(); | c.up(); new C(); | field P.C.n
          int n; record V(P p) { void f() { p.n++; } } | ; | new V(this).f();    | the field P.n
          static class A { void f() {} } static class B extends A { int n; void f() { n++; } } | A a = new B(); | a.f(); | field P.B.n
          ; | var f = new LongSupplier() { long n; public long getAsLong() { return n++; } }; | f.getAsLong(); | sets the field
          enum E { A; int n; }                    | ; | E.valueOf("A").n++;      | the field P.E.n
          static java.security.MessageDigest D;   | ; | D.digest(new byte[1]);   | MessageDigest.digest changes
          static final java.util.regex.Matcher M = java.util.regex.Pattern.compile("a").matcher(""); | ; | M.reset("a"); | Matcher.reset changes
          static final java.nio.ByteBuffer B = java.nio.ByteBuffer.allocate(8); | ; | B.getInt(); | ByteBuffer.getInt changes
          static final Random R = new Random(1);  | ; | R.ints(3).sum();         | Random.ints changes
          static final Random R = new Random(1);  | ; | Collections.shuffle(new ArrayList<Job>(), R); | Collections.shuffle changes
          static class C extends LinkedHashMap<Job, Job> {} static final C SEEN = new C(); | ; | SEEN.put(j, j); | P.C.put changes
          static final Map<Job, List<Job>> M = Map.of(); | ; | M.getOrDefault(j, null).add(j); | List.add changes
          static final List<int[]> L = List.of(); | ; | for (int[] a : L) a[0]++; | changes an array
          static final Map<Job, int[]> M = Map.of(); | ; | for (var e : M.entrySet()) e.getValue()[0]++; | changes an array
          static final List<Job> L = new ArrayList<>(); static List<Job> l() { return L; } | ; | l().add(j); | List.add changes
          static final char[] T = new char[1];    | ; | "a".getChars(0, 1, T, 0); | String.getChars changes
          static final int[] T = {1};             | ; | Vectors.minPlus(T, 0, 1, null, null, null, 0); | Vectors.minPlus changes
          """)
  void hiddenStateIsRefused(String members, String setup, String body, String reason) {
    assertThatThrownBy(
            () -> Programs.loadToDeploy(Sources.rule(folder, members, setup, body), null))
        .hasMessageMatching("P.java:[24]: .*keep it in a table")
        .hasMessageContaining(reason);
  }

  @Test
  void addressesAndCurrenciesMayBeParsed() {
    String body =
        """
        String query = java.net.URI.create("shop:/pay?in=%45UR").getRawQuery();
        String code = java.net.URLDecoder.decode(query, java.nio.charset.StandardCharsets.UTF_8);
        throw new IllegalStateException(
            "digits: " + Currency.getInstance(code.substring(3)).getDefaultFractionDigits());
        """;
    Schema schema = Programs.load(Sources.rule(folder, "", "", body), null);
    assertThatThrownBy(() -> Sources.run(schema)).hasMessage("digits: 2");
  }

  @Test
  void ordinaryAlgorithmsPassAndRun() {
    String members =
        """
        static final int[] NONE = {}; static final long[] SQUARES = new long[8];
        static { IntStream.range(0, 8).forEach(i -> SQUARES[i] = i * i); }
        static final Map<String, Integer> WORDS = new HashMap<>(); static { WORDS.put("a", 1); }
        sealed interface S {} record A(int x) implements S {} enum B implements S { X, Y }
        Bag<Long, Job> kept;
        public static class Trie { int size; public void add() { size++; } public void clear() { size = 0; } }
        static final Trie TRIE = new Trie(); static { Stream.of(1).map(x -> { TRIE.add(); return x; }).toList(); }
        static final class Heap { long[] a = new long[1]; int n;
          void add(long x) { if (n == a.length) a = Arrays.copyOf(a, 2 * n); a[n++] = x; } }
        static int weigh(S s) { return switch (s) { case A(int x) -> x; case B.X -> 1; case B.Y -> 2; }; }
        public static void main(String[] args) { new Thread(() -> System.out.println()).start(); }
        """;
    String body =
        """
        var heap = new Heap(); for (long s : SQUARES) heap.add(s);
        long[] copy = SQUARES.clone(); copy[0] = 5; System.arraycopy(SQUARES, 1, copy, 1, 2);
        int[] grown = NONE; if (grown.length == 0) grown = new int[2]; grown[0] = WORDS.get("a");
        var list = new ArrayList<Integer>(); Stream.of(3, 1).sorted().forEach(list::add);
        switch (B.X) { case X -> list.add(weigh(new A(2))); default -> {} }
        try { new Random(j.id()).nextInt(0); } catch (RuntimeException e) { list.add(9); } finally { list.add(7); }
        assert kept != null;
        throw new IllegalStateException(heap.n + " " + list + " " + grown[0] + " " + j);
        """;
    Schema schema =
        Programs.loadToDeploy(Sources.rule(folder, members, "kept = jobs;", body), null);
    assertThatThrownBy(() -> Sources.run(schema))
        .hasMessage("8 [1, 3, 2, 9, 7] 1 Job[id=1]")
        .satisfies(e -> assertThat(Lines.of(e)).isEqualTo("P.java:4"));
  }
}
