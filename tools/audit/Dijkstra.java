import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.Set;
import java.util.function.IntPredicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * A graph under traffic as the manual defines it, and plain Dijkstra on it. Python is too slow for
 * millions of edges, so graph.py sends rows of traffic and questions here, one to a line.
 */
public class Dijkstra {
  static final int CLOSED = -1;

  record Visit(long time, int vertex) implements Comparable<Visit> {
    @Override
    public int compareTo(Visit other) {
      return Long.compare(time, other.time);
    }
  }

  int vertices;
  // A vertex's loaded edges lie from first[vertex] until last[vertex], in the order of their heads.
  int[] first, last, heads, loaded, weights;
  final Map<Integer, Map<Integer, Integer>> added = new HashMap<>();
  long[] best;
  // The run of the rows that come, each edge's last run, and the rows whose run was before that.
  long run;
  long[] runs;
  final Map<List<Integer>, Long> addedRuns = new HashMap<>();
  final List<List<Long>> setbacks = new ArrayList<>();

  void main(String[] args) throws IOException {
    load(Path.of(args[0]));
    var lines = new BufferedReader(new InputStreamReader(System.in), 1 << 16);
    for (String line = lines.readLine(); line != null; line = lines.readLine()) {
      if (Character.isDigit(line.charAt(0))) {
        String[] row = line.split(",");
        apply(Integer.parseInt(row[0]), Integer.parseInt(row[1]), row[2]);
      } else if (line.startsWith("run ")) {
        run = Long.parseLong(line.substring(4));
      } else {
        IO.println(answer(line.split(" ", -1)));
      }
    }
  }

  /** Each answer prints as JSON. */
  Object answer(String[] words) {
    return switch (words[0]) {
      case "vertices" -> vertices;
      case "edges" -> edges(_ -> true);
      case "spokes" -> spokes();
      case "changes" -> changes();
      case "setbacks" -> setbacks;
      case "length" -> length(numbers(words[1]));
      case "times" -> times(numbers(words[1]), numbers(words[2]), Long.parseLong(words[3]));
      default -> throw new IllegalArgumentException(words[0]);
    };
  }

  static List<Integer> numbers(String list) {
    return list.isEmpty() ? List.of() : Arrays.stream(list.split(",")).map(Integer::valueOf).toList();
  }

  void load(Path file) throws IOException {
    int[] tails = {};
    long[] ends = {};
    try (var lines = Files.newBufferedReader(file)) {
      int count = 0;
      for (String line = lines.readLine(); line != null; line = lines.readLine()) {
        String[] words = line.split(" ");
        if (words[0].equals("p")) {
          vertices = Integer.parseInt(words[2]);
          tails = new int[Integer.parseInt(words[3])];
          ends = new long[tails.length];
        } else if (words[0].equals("a")) {
          tails[count] = Integer.parseInt(words[1]);
          ends[count++] = Long.parseLong(words[2]) << 32 | Long.parseLong(words[3]);
        }
      }
    }
    arrange(tails, ends);
    weights = loaded.clone();
    runs = new long[loaded.length];
    best = new long[vertices + 1];
    Arrays.fill(best, Long.MAX_VALUE);
  }

  /** An end is a head and then a weight, so the lightest of parallel edges sorts first. */
  void arrange(int[] tails, long[] ends) {
    first = new int[vertices + 2];
    for (int tail : tails) first[tail + 1]++;
    Arrays.parallelPrefix(first, Integer::sum);
    long[] sorted = new long[ends.length];
    int[] next = first.clone();
    for (int n = 0; n < ends.length; n++) sorted[next[tails[n]]++] = ends[n];
    last = first.clone();
    heads = new int[ends.length];
    loaded = new int[ends.length];
    for (int tail = 1; tail <= vertices; tail++) {
      Arrays.sort(sorted, first[tail], first[tail + 1]);
      for (int n = first[tail]; n < first[tail + 1]; n++) {
        int head = (int) (sorted[n] >> 32);
        if (head != tail && find(tail, head) < 0) {
          heads[last[tail]] = head;
          loaded[last[tail]++] = (int) sorted[n];
        }
      }
    }
  }

  int find(int tail, int head) {
    return Arrays.binarySearch(heads, first[tail], last[tail], head);
  }

  void apply(int tail, int head, String word) {
    int edge = find(tail, head);
    int weight =
        switch (word) {
          case "closed" -> CLOSED;
          case "reset" -> edge < 0 ? CLOSED : loaded[edge];
          default -> Integer.parseInt(word);
        };
    if (run < (edge >= 0 ? runs[edge] : addedRuns.getOrDefault(List.of(tail, head), 0L))) {
      setbacks.add(List.of((long) tail, (long) head, run));
    }
    if (edge >= 0) {
      weights[edge] = weight;
      runs[edge] = run;
    } else {
      addedRuns.put(List.of(tail, head), run);
      added.computeIfAbsent(tail, _ -> new HashMap<>()).put(head, weight);
    }
  }

  /** The time to each target within the limit; with no targets, to every vertex within it. */
  List<List<Long>> times(List<Integer> sources, List<Integer> targets, long limit) {
    var found = new ArrayList<List<Long>>();
    var queue = new PriorityQueue<Visit>();
    var touched = IntStream.builder();
    Set<Integer> wanted = targets.stream().collect(Collectors.toSet());
    for (int source : sources) offer(queue, source, 0, 0);
    while (!queue.isEmpty() && (wanted.isEmpty() || found.size() < wanted.size())) {
      Visit at = queue.poll();
      if (at.time > best[at.vertex]) continue;
      touched.add(at.vertex);
      if (at.time > limit) break;
      if (wanted.isEmpty() || wanted.contains(at.vertex)) {
        found.add(List.of((long) at.vertex, at.time));
      }
      for (int edge = first[at.vertex]; edge < last[at.vertex]; edge++) {
        offer(queue, heads[edge], at.time, weights[edge]);
      }
      added.getOrDefault(at.vertex, Map.of()).forEach((head, w) -> offer(queue, head, at.time, w));
    }
    queue.forEach(waiting -> touched.add(waiting.vertex));
    touched.build().forEach(vertex -> best[vertex] = Long.MAX_VALUE);
    return found;
  }

  void offer(PriorityQueue<Visit> queue, int vertex, long time, int weight) {
    if (weight != CLOSED && time + weight < best[vertex]) {
      best[vertex] = time + weight;
      queue.add(new Visit(time + weight, vertex));
    }
  }

  /** Null if the path uses an edge that is closed or missing. */
  Long length(List<Integer> path) {
    long sum = 0;
    for (int n = 1; n < path.size(); n++) {
      int tail = path.get(n - 1);
      int edge = find(tail, path.get(n));
      int weight =
          edge >= 0
              ? weights[edge]
              : added.getOrDefault(tail, Map.of()).getOrDefault(path.get(n), CLOSED);
      if (weight == CLOSED) return null;
      sum += weight;
    }
    return sum;
  }

  /** The loaded edges with a chosen end. */
  List<List<Integer>> edges(IntPredicate chosen) {
    var rows = new ArrayList<List<Integer>>();
    for (int tail = 1; tail <= vertices; tail++) {
      for (int edge = first[tail]; edge < last[tail]; edge++) {
        if (chosen.test(tail) || chosen.test(heads[edge])) {
          rows.add(List.of(tail, heads[edge], loaded[edge]));
        }
      }
    }
    return rows;
  }

  List<List<Integer>> spokes() {
    int hub =
        IntStream.rangeClosed(1, vertices)
            .reduce(1, (a, b) -> last[b] - first[b] > last[a] - first[a] ? b : a);
    return edges(vertex -> vertex == hub);
  }

  /** The edges whose weight is not the loaded one. */
  List<List<Integer>> changes() {
    var rows = new ArrayList<List<Integer>>();
    for (int tail = 1; tail <= vertices; tail++) {
      for (int edge = first[tail]; edge < last[tail]; edge++) {
        if (weights[edge] != loaded[edge]) rows.add(List.of(tail, heads[edge], weights[edge]));
      }
      for (var edge : added.getOrDefault(tail, Map.of()).entrySet()) {
        if (edge.getValue() != CLOSED) rows.add(List.of(tail, edge.getKey(), edge.getValue()));
      }
    }
    return rows;
  }
}
