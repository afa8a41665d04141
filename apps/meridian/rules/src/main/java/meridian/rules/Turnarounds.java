package meridian.rules;

import blackboard.api.Rules;
import blackboard.api.Table;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;

/**
 * Lets a car that a restriction has sent along a road turn round where that road is closed. Such a
 * car's copy of a node has no edge back. A loader gives it an absent edge to an earlier copy that
 * has one, and that edge is free for as long as the copy's edge ahead is closed.
 *
 * <p>The node's home holds the one edge, and a cell below it may hold the other. An instance
 * gathers what one task of that cell has to tell.
 */
public final class Turnarounds {
  /** The loaded edge from a vertex has closed, or opened again. */
  public record DeadEnd(long vertex, boolean closed) {}

  private record Flip(long from, long to, boolean closed) {}

  /** What all the edges of a map's segment share. */
  private record Likeness(long fromHome, long toHome, int loaded) {}

  private final Map<Likeness, List<Flip>> flips = new LinkedHashMap<>();

  void note(long from, long to, int loaded, boolean closed) {
    flips
        .computeIfAbsent(
            new Likeness(Names.home(from), Names.home(to), loaded), _ -> new ArrayList<>())
        .add(new Flip(from, to, closed));
  }

  /**
   * A node's first copy has every segment, so a later copy's edge never flips alone. That spares
   * most other closures a tuple.
   */
  void send(Consumer<Record> out) {
    for (List<Flip> alike : flips.values()) {
      List<Flip> distinct = alike.stream().distinct().toList();
      for (Flip flip : alike) {
        if (distinct.stream().anyMatch(other -> other.from < flip.from && other.to != flip.from)) {
          out.accept(new DeadEnd(flip.from, flip.closed));
        }
      }
    }
  }

  static void define(
      Rules rules,
      CellMail mail,
      Table<Long, Shape> shapes,
      Table<Long, Places> places,
      IntUnaryOperator stage) {
    rules
        .rule("turn round at closures", mail.deadEnds())
        .stage(end -> stage.applyAsInt(Names.level(Names.home(end.vertex))))
        .with(mail.deadEnds().gather())
        .with(shapes.slot())
        .with(places.slot())
        .fire((_, ends, shape, natives, out) -> {
          if (shape.exists() && natives.exists()) {
            long[] labels = natives.get().ids();
            Shape home = shape.get();
            ends.forEach(end -> follow(end, home, labels, mail.through(out)));
          }
        });
  }

  /**
   * Where a zone ends, a car inside it faces the same closure as the copy that it would cross to.
   */
  private static void follow(DeadEnd end, Shape home, long[] labels, Consumer<Record> out) {
    long[] copies = copiesOfNode(end.vertex, labels);
    for (long copy : copies) {
      if (copy != end.vertex && home.loaded(copy, end.vertex) != Weights.CROSSING) {
        continue;
      }
      for (long earlier = copies[0]; earlier < copy; earlier++) {
        if (isReserved(home, copy, earlier)) {
          int[] weight = {end.closed ? 0 : Edit.Traffic.CLOSED};
          var row = new Edit.Traffic(new long[] {copy}, new long[] {earlier}, weight);
          out.accept(new Change(home.cell(), row, true, false));
        }
      }
    }
  }

  /** Whether a loader has kept the place of an edge from one copy of a node to another. */
  public static boolean isReserved(Shape home, long one, long other) {
    return home.slot(one, other) >= 0
        && home.loaded(one, other) == -1
        && home.loaded(other, one) == -1;
  }

  /** A node's copies follow its own vertex, and have negative labels. */
  private static long[] copiesOfNode(long vertex, long[] labels) {
    int own = Names.index(vertex);
    while (labels[own] < 0) {
      own--;
    }
    return IntStream.range(own + 1, labels.length)
        .takeWhile(index -> labels[index] < 0)
        .mapToLong(index -> Names.vertex(Names.home(vertex), index))
        .toArray();
  }
}
