package meridian.rules;

import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/**
 * The names that the ends of a cell's edges have in the next map.
 *
 * @param vertices their names here, ascending
 * @param firsts for each, the first of the vertices that stand for it there, which share a cell.
 *     Since a released type may gain no field, the {@linkplain #withResized resized} edges follow
 * @param counts how many follow one another from there; empty if the next map is this one's graph
 *     read back, where it is always one
 */
public record Successors(long map, long[] vertices, long[] firsts, int[] counts) {
  /** One vertex's names. It has none if the next map lacks it. */
  record Name(long vertex, long first, int count) {}

  static Successors of(long map, List<Name> ascending, boolean sameGraph) {
    return new Successors(
        map,
        ascending.stream().mapToLong(Name::vertex).toArray(),
        ascending.stream().mapToLong(Name::first).toArray(),
        sameGraph ? new int[0] : ascending.stream().mapToInt(Name::count).toArray());
  }

  /** Whether it says what becomes of a vertex, even if that is nothing. */
  boolean knows(long vertex) {
    return Arrays.binarySearch(vertices, vertex) >= 0;
  }

  /** These and some further names, unless none of those is news. */
  Optional<Successors> with(Successors further) {
    List<Name> news =
        further
            .names()
            .filter(it -> !knows(it.vertex()) && (it.count() > 0 || !isSameGraph()))
            .toList();
    if (news.isEmpty()) {
      return Optional.empty();
    }
    List<Name> all =
        Stream.concat(names(), news.stream())
            .sorted(Comparator.comparingLong(Name::vertex))
            .toList();
    long[] resized =
        Arrays.stream(firsts, vertices.length, firsts.length)
            .flatMap(
                code -> LongStream.of(vertices[(int) (code >> Integer.SIZE)], vertices[(int) code]))
            .toArray();
    return Optional.of(of(map, all, isSameGraph()).withResized(resized));
  }

  private Stream<Name> names() {
    return IntStream.range(0, vertices.length)
        .mapToObj(i -> new Name(vertices[i], firsts[i], isSameGraph() ? 1 : counts[i]));
  }

  /** Whether added edges go on too. A new file, in contrast, says which edges there are. */
  public boolean isSameGraph() {
    return counts.length == 0;
  }

  /** The names that a vertex has in the next map, if it has any. */
  public long[] of(long vertex) {
    int index = Arrays.binarySearch(vertices, vertex);
    return index < 0
        ? new long[0]
        : LongStream.range(firsts[index], firsts[index] + (isSameGraph() ? 1 : counts[index]))
            .toArray();
  }

  /**
   * The same, but saying that some edges have another length in the next map.
   *
   * @param ends the two names here of each
   */
  public Successors withResized(long[] ends) {
    LongStream edges =
        IntStream.range(0, ends.length / 2).mapToLong(i -> code(ends[2 * i], ends[2 * i + 1]));
    long[] both = LongStream.concat(LongStream.of(firsts), edges.sorted()).toArray();
    return new Successors(map, vertices, both, counts);
  }

  /**
   * Whether an edge's live weight must stay behind. A cell keeps a speed as a time, which on
   * another length would be another speed.
   */
  public boolean outdatesWeight(EdgeState edge) {
    return edge.loaded() >= 0
        && edge.live() >= 0
        && edge.hasLiveWeight()
        && Arrays.binarySearch(firsts, vertices.length, firsts.length, code(edge.from(), edge.to()))
            >= 0;
  }

  /** It is the same for all edges of a map's segment, and negative if an end is unknown. */
  private long code(long from, long to) {
    return (long) nodeIndex(from) << Integer.SIZE | nodeIndex(to);
  }

  private int nodeIndex(long vertex) {
    int index = Arrays.binarySearch(vertices, vertex);
    while (index > 0 && firsts[index - 1] == firsts[index]) {
      index--;
    }
    return index;
  }
}
