package meridian.check;

import com.carrotsearch.hppc.IntArrayList;
import com.carrotsearch.hppc.LongArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import meridian.graph.Graph;
import meridian.graph.SplitMap;
import meridian.graph.TrafficRow;
import org.jspecify.annotations.Nullable;

/** The history of a graph that is held whole. It names an edge by its number. */
public final class GraphHistory implements TrafficHistory {
  private static final int MAX_THREADS = 12;

  private final Graph graph;

  /** Each row as its edge in the high half and its weight in the low. */
  private final TreeMap<Long, LongArrayList> rowsByRun = new TreeMap<>();

  public GraphHistory(Graph graph) {
    this.graph = graph;
  }

  @Override
  public long edge(long from, long to) {
    return graph.edge(graph.vertexOf(from), graph.vertexOf(to));
  }

  @Override
  public void add(long run, long edge, int weight) {
    int actual = weight == TrafficRow.RESET ? graph.weights()[(int) edge] : weight;
    rowsByRun
        .computeIfAbsent(run, _ -> new LongArrayList())
        .add((edge << 32) | Integer.toUnsignedLong(actual));
  }

  private static void apply(Iterable<LongArrayList> runs, int[] weights) {
    for (LongArrayList rows : runs) {
      for (int i = 0; i < rows.size(); i++) {
        weights[(int) (rows.get(i) >>> 32)] = (int) rows.get(i);
      }
    }
  }

  @Override
  public List<String> faults(List<Answer> answers) {
    List<Answer> byRun = answers.stream().sorted((a, b) -> Long.compare(a.run(), b.run())).toList();
    SplitMap split = graph.split();
    Dijkstra backward = split == null ? Dijkstra.backward(graph) : Dijkstra.backward(graph, split);
    long threadBytes = 4L * graph.edgeCount() + 24L * graph.vertexCount();
    long threads = Runtime.getRuntime().maxMemory() / 4 / threadBytes;
    var nearby = new NearbyRoads(graph, answers.stream().flatMap(Answer::positions).toList());
    var next = new AtomicInteger();
    return IntStream.range(0, Math.clamp(threads, 1, MAX_THREADS))
        .parallel()
        .mapToObj(_ -> new Replay(backward.fork(), nearby).check(byRun, next))
        .flatMap(List::stream)
        .toList();
  }

  /** One thread's walk forward through the runs. */
  private final class Replay {
    private final Dijkstra backward;
    private final @Nullable MapCheck onMap;
    private final int[] weights = graph.weights().clone();
    private long run = -1;

    Replay(Dijkstra backward, NearbyRoads nearby) {
      this.backward = backward;
      SplitMap split = graph.split();
      onMap =
          split == null ? null : new MapCheck(graph, new MapRoutes(graph, split, backward), nearby);
    }

    List<String> check(List<Answer> byRun, AtomicInteger next) {
      var faults = new ArrayList<String>();
      for (int i = next.getAndIncrement(); i < byRun.size(); i = next.getAndIncrement()) {
        Answer answer = byRun.get(i);
        advanceTo(answer.run());
        String fault = fault(answer);
        if (!fault.isEmpty()) {
          faults.add(answer.describe() + ": " + fault);
        }
      }
      return faults;
    }

    private void advanceTo(long later) {
      apply(rowsByRun.subMap(run, false, later, true).values(), weights);
      run = later;
    }

    private String fault(Answer answer) {
      if (onMap != null) {
        return onMap.fault(answer, weights, this::pathFault);
      }
      int[] sources = Arrays.stream(answer.starts()).mapToInt(graph::vertexOf).sorted().toArray();
      long time = leastTime(sources, graph.vertexOf(answer.to()), answer.limit());
      return answer.fault(time > answer.limit() ? -1 : time, path -> pathFault(answer, path));
    }

    /** Negative if there is no route. It may be any time over the limit if the least one is. */
    private long leastTime(int[] sources, int end, long limit) {
      int found =
          backward.search(
              end, weights, v -> backward.time(v) > limit || Arrays.binarySearch(sources, v) >= 0);
      return found < 0 ? -1 : backward.time(found);
    }

    private boolean facesClosure(SplitMap split, int copy, int node) {
      return split.turnaround(copy) >= 0
          && split.ahead(copy).stream()
              .allMatch(id -> weights[graph.edge(node, graph.vertexOf(id))] < 0);
    }

    private String pathFault(Answer answer, long[] path) {
      var vertices = IntArrayList.from(Arrays.stream(path).mapToInt(graph::vertexOf).toArray());
      long time = 0;
      SplitMap split = graph.split();
      int copy = split == null ? -1 : split.start(vertices.get(0));
      for (int i = 1; i < path.length; i++) {
        int edge = graph.edge(vertices.get(i - 1), vertices.get(i));
        if (edge < 0 || weights[edge] < 0) {
          return Answer.notOpen(path, i);
        }
        if (split != null) {
          int move = split.edge(copy, vertices.get(i));
          if (move < 0 && facesClosure(split, copy, vertices.get(i - 1))) {
            move = split.edge(split.turnaround(copy), vertices.get(i));
          }
          if (move < 0 && split.guardedTurn(copy) >= 0) {
            move = split.edge(split.guardedTurn(copy), vertices.get(i));
            time += SplitMap.GUARDED_TURN_MILLIS;
          }
          if (move < 0) {
            return "the path takes %d->%d where a car may not".formatted(path[i - 1], path[i]);
          }
          copy = split.graph().heads()[move];
        }
        time += weights[edge];
      }
      return answer.lengthFault(time);
    }
  }
}
