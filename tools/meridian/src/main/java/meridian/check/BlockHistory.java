package meridian.check;

import com.carrotsearch.hppc.IntArrayDeque;
import com.carrotsearch.hppc.IntArrayList;
import com.carrotsearch.hppc.IntHashSet;
import com.carrotsearch.hppc.IntObjectHashMap;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import meridian.graph.Block;
import meridian.graph.GraphParts;
import meridian.graph.Pace;
import meridian.graph.TrafficRow;
import org.jspecify.annotations.Nullable;

/**
 * The history of a graph that is never held whole. It names an edge by its tail and its head. A
 * search draws each block as it gets there, and gives it the weights of the answer's run.
 */
public final class BlockHistory implements TrafficHistory {
  private static final int MAX_THREADS = 16;
  private static final int LARGEST_POCKET = 20_000;
  private static final int[] NONE = {};

  /** One search checks all the answers that end at one vertex in one run. */
  private record Goal(long to, long run) {}

  private final GraphParts parts;
  private final Consumer<String> progress;

  /** For each block, the run, tail, head and weight of each row that leads into it, in order. */
  private final List<IntArrayList> rows;

  /** For each block, the tail, head and weight of each edge into it from another. */
  private final List<IntArrayList> entering;

  /**
   * Runs are kept as distances from this one: those of a space that was made again exceed an int.
   */
  private long baseRun = -1;

  private boolean knowsEntering;
  private @Nullable Block lastBlock;

  public BlockHistory(GraphParts parts, Consumer<String> progress) {
    this.parts = parts;
    this.progress = progress;
    rows = Stream.generate(IntArrayList::new).limit(parts.blockCount()).toList();
    entering = Stream.generate(IntArrayList::new).limit(parts.blockCount()).toList();
  }

  @Override
  public long edge(long from, long to) {
    int tail = parts.vertexOf(from);
    int head = parts.vertexOf(to);
    if (lastBlock == null || !lastBlock.has(tail)) {
      lastBlock = parts.block(parts.blockOf(tail));
    }
    return lastBlock.edge(tail, head) < 0 ? -1 : (long) tail << 32 | head;
  }

  @Override
  public void add(long run, long edge, int weight) {
    baseRun = baseRun < 0 ? run : baseRun;
    rows.get(parts.blockOf((int) edge))
        .add(Math.toIntExact(run - baseRun), (int) (edge >>> 32), (int) edge, weight);
  }

  @Override
  public List<String> faults(List<Answer> answers) {
    if (!knowsEntering && !answers.isEmpty()) {
      var pace = new Pace(progress, "finding the roads between tiles", parts.blockCount());
      IntStream.range(0, parts.blockCount())
          .parallel()
          .forEach(block -> {
            noteLeaving(parts.block(block));
            pace.advance(1);
          });
      knowsEntering = true;
    }
    // The longest searches start first, so that none is left to run alone at the end.
    var waiting =
        new ConcurrentLinkedQueue<>(
            answers.stream()
                .collect(Collectors.groupingBy(answer -> new Goal(answer.to(), answer.run())))
                .values()
                .stream()
                .sorted(Comparator.comparingLong(BlockHistory::reach).reversed())
                .toList());
    var pace = new Pace(progress, "checking", answers.size());
    return IntStream.range(0, MAX_THREADS)
        .parallel()
        .boxed()
        .flatMap(_ -> Stream.generate(waiting::poll).takeWhile(Objects::nonNull))
        .flatMap(group -> {
          List<String> faults = faultsOfOneGoal(group);
          pace.advance(group.size());
          return faults.stream();
        })
        .toList();
  }

  /** How far a search goes. To confirm that there is no route it may need all of the graph. */
  private static long reach(List<Answer> group) {
    return group.stream()
        .mapToLong(answer -> answer.time() < 0 ? answer.limit() : answer.time())
        .max()
        .orElse(0);
  }

  private void noteLeaving(Block block) {
    for (int i = 0; i < block.size(); i++) {
      for (int e = block.firstEdge()[i]; e < block.firstEdge()[i + 1]; e++) {
        if (!block.has(block.heads()[e])) {
          IntArrayList into = entering.get(parts.blockOf(block.heads()[e]));
          synchronized (into) {
            into.add(block.first() + i, block.heads()[e], block.weights()[e]);
          }
        }
      }
    }
  }

  private List<String> faultsOfOneGoal(List<Answer> group) {
    long run = group.getFirst().run();
    IntFunction<Inward> blocks = block -> inward(block, run);
    long[] times = times(group, blocks);
    List<String> faults = new ArrayList<>();
    for (int i = 0; i < times.length; i++) {
      Answer answer = group.get(i);
      String fault = answer.fault(times[i], path -> pathFault(answer, path, blocks));
      if (!fault.isEmpty()) {
        faults.add(answer.describe() + ": " + fault);
      }
    }
    return faults;
  }

  /** The right time for each, or -1 if it has no route within its limit. */
  private long[] times(List<Answer> group, IntFunction<Inward> blocks) {
    int end = parts.vertexOf(group.getFirst().to());
    var bySource = new IntObjectHashMap<IntArrayList>();
    var left = new BitSet();
    for (int i = 0; i < group.size(); i++) {
      Answer answer = group.get(i);
      int[] sources = Arrays.stream(answer.starts()).mapToInt(parts::vertexOf).toArray();
      if (answer.time() >= 0
          || answer.limit() < Long.MAX_VALUE
          || !isShutIn(sources, end, blocks)) {
        left.set(i);
        for (int source : sources) {
          bySource.putIfAbsent(source, new IntArrayList());
          bySource.get(source).add(i);
        }
      }
    }
    long limit = left.stream().mapToLong(i -> group.get(i).limit()).max().orElse(-1);
    long[] times = new long[group.size()];
    Arrays.fill(times, -1);
    new BlockDijkstra(parts, blocks)
        .search(
            end,
            (vertex, time) -> {
              IntArrayList starting = bySource.get(vertex);
              for (int i : starting == null ? NONE : starting.toArray()) {
                times[i] = left.get(i) && time <= group.get(i).limit() ? time : times[i];
                left.clear(i);
              }
              return !left.isEmpty() && time <= limit;
            });
    return times;
  }

  /**
   * Whether closed roads keep some sources in a small pocket without the end. A search from the end
   * would have to visit the whole graph to find that out.
   */
  private boolean isShutIn(int[] sources, int end, IntFunction<Inward> blocks) {
    Map<Integer, Block> outward = new HashMap<>();
    Map<Integer, Inward> inward = new HashMap<>();
    var seen = IntHashSet.from(sources);
    var waiting = IntArrayDeque.from(sources);
    while (!waiting.isEmpty() && seen.size() < LARGEST_POCKET) {
      int tail = waiting.removeFirst();
      Block block = outward.computeIfAbsent(parts.blockOf(tail), parts::block);
      int own = tail - block.first();
      for (int e = block.firstEdge()[own]; e < block.firstEdge()[own + 1]; e++) {
        int head = block.heads()[e];
        Inward into = inward.computeIfAbsent(parts.blockOf(head), blocks::apply);
        if (into.weights()[into.arc(tail, head)] >= 0 && seen.add(head)) {
          waiting.addLast(head);
        }
      }
    }
    return waiting.isEmpty() && !seen.contains(end);
  }

  private String pathFault(Answer answer, long[] path, IntFunction<Inward> blocks) {
    long time = 0;
    Inward block = null;
    for (int i = 1; i < path.length; i++) {
      int head = parts.vertexOf(path[i]);
      if (head >= 0 && (block == null || !block.has(head))) {
        block = blocks.apply(parts.blockOf(head));
      }
      int arc = head < 0 || block == null ? -1 : block.arc(parts.vertexOf(path[i - 1]), head);
      if (block == null || arc < 0 || block.weights()[arc] < 0) {
        return Answer.notOpen(path, i);
      }
      time += block.weights()[arc];
    }
    return answer.lengthFault(time);
  }

  /** The edges into a block's vertices, with their weights in a run. */
  private Inward inward(int index, long run) {
    Block block = parts.block(index);
    var edges = new IntArrayList(3 * block.heads().length);
    for (int i = 0; i < block.size(); i++) {
      for (int e = block.firstEdge()[i]; e < block.firstEdge()[i + 1]; e++) {
        if (block.has(block.heads()[e])) {
          edges.add(block.first() + i, block.heads()[e]);
          edges.add(block.weights()[e]);
        }
      }
    }
    edges.addAll(entering.get(index));
    Inward inward = Inward.of(block.first(), block.size(), edges);
    int[] loaded = inward.weights().clone();
    IntArrayList own = rows.get(index);
    for (int i = 0; i < own.size(); i += 4) {
      if (baseRun + own.get(i) <= run) {
        int arc = inward.arc(own.get(i + 1), own.get(i + 2));
        inward.weights()[arc] = own.get(i + 3) == TrafficRow.RESET ? loaded[arc] : own.get(i + 3);
      }
    }
    return inward;
  }
}
