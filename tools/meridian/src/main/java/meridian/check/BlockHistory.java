package meridian.check;

import com.carrotsearch.hppc.IntArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.Consumer;
import java.util.function.IntFunction;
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
public final class BlockHistory implements History {
  private static final int MAX_THREADS = 16;

  private final GraphParts parts;
  private final Consumer<String> progress;

  /** For each block, the run, tail, head and weight of each row that leads into it, in order. */
  private final List<IntArrayList> rows;

  /** For each block, the tail, head and weight of each edge into it from another. */
  private final List<IntArrayList> entering;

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
    rows.get(parts.blockOf((int) edge))
        .add(Math.toIntExact(run), (int) (edge >>> 32), (int) edge, weight);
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
                .sorted(Comparator.comparingLong(BlockHistory::reach).reversed())
                .toList());
    var pace = new Pace(progress, "checking", answers.size());
    return IntStream.range(0, MAX_THREADS)
        .parallel()
        .boxed()
        .flatMap(_ -> Stream.generate(waiting::poll).takeWhile(Objects::nonNull))
        .map(answer -> {
          String fault = fault(answer);
          pace.advance(1);
          return fault.isEmpty() ? fault : answer.describe() + ": " + fault;
        })
        .filter(fault -> !fault.isEmpty())
        .toList();
  }

  /** How far a search goes. To confirm that there is no route it may need all of the graph. */
  private static long reach(Answer answer) {
    return answer.time() < 0 ? answer.limit() : answer.time();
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

  private String fault(Answer answer) {
    int[] sources = Arrays.stream(answer.starts()).mapToInt(parts::vertexOf).sorted().toArray();
    IntFunction<Inward> blocks = block -> inward(block, answer.run());
    long time =
        new BlockDijkstra(parts, blocks).time(sources, parts.vertexOf(answer.to()), answer.limit());
    return answer.fault(time, path -> pathFault(answer, path, blocks));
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
      if (own.get(i) <= run) {
        int arc = inward.arc(own.get(i + 1), own.get(i + 2));
        inward.weights()[arc] = own.get(i + 3) == TrafficRow.RESET ? loaded[arc] : own.get(i + 3);
      }
    }
    return inward;
  }
}
