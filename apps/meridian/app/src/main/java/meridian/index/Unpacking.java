package meridian.index;

import com.carrotsearch.hppc.LongArrayList;
import com.carrotsearch.hppc.LongIntHashMap;
import java.util.Arrays;
import java.util.List;
import meridian.graph.Copy;
import meridian.rules.Names;
import meridian.rules.Shape;
import meridian.rules.Times;
import meridian.rules.Weights;

/**
 * Turns hops into the graph's own edges. Nothing records how an arc got its time, since that would
 * double what traffic rewrites: an edge, a lower triangle or a child with just that time is looked
 * for instead.
 */
final class Unpacking {
  private final Tables tables;
  private final LongArrayList vertices = new LongArrayList(256);
  private final Scratch scratch = Scratch.FORWARD.get();
  private boolean hasFreeEdge;

  Unpacking(Tables tables) {
    this.tables = tables;
  }

  /** The ids along some hops, with no source, and no vertex twice but for copies. */
  long[] path(long start, List<Hop> hops) {
    vertices.add(start);
    for (Hop hop : hops) {
      expand(hop.shape(), tables.weights(hop.shape().cell()), hop.from(), hop.to(), hop.time());
    }
    if (hasFreeEdge) {
      dropLoops();
    }
    int skipped = Names.isSource(start) ? 1 : 0;
    long[] ids = new long[vertices.size() - skipped];
    long home = Names.NO_CELL;
    long[] homeIds = ids;
    for (int i = 0; i < ids.length; i++) {
      long vertex = vertices.get(skipped + i);
      if (Names.home(vertex) != home) {
        home = Names.home(vertex);
        homeIds = tables.places(home).ids();
      }
      ids[i] = Copy.id(homeIds[Names.index(vertex)]);
    }
    // The last edge may lead from a node's copy to the node itself.
    int last = ids.length - 1;
    return last > 0 && ids[last] == ids[last - 1] ? Arrays.copyOf(ids, last) : ids;
  }

  private void expand(Shape shape, Weights weights, int from, int to, long time) {
    if (!tryExpand(shape, weights, from, to, time)) {
      throw new IllegalStateException(
          "cell %d has no route of %d from its vertex %d to %d"
              .formatted(shape.cell(), time, from, to));
    }
  }

  /** Appends the vertices after {@code from}, if this subtree has a route with this time. */
  private boolean tryExpand(Shape shape, Weights weights, int from, int to, long time) {
    int slot = shape.edges().slot(from, to);
    if (slot >= 0 && weights.edges()[slot] == time) {
      vertices.add(shape.vertices()[to]);
      hasFreeEdge |= time == 0 && from < shape.real();
      return true;
    }
    // Among free routes the lowest has no loops, which could otherwise multiply at every level.
    return time == 0
        ? inChild(shape, from, to, time) || byTriangle(shape, weights, from, to, time)
        : byTriangle(shape, weights, from, to, time) || inChild(shape, from, to, time);
  }

  private boolean byTriangle(Shape shape, Weights weights, int from, int to, long time) {
    if (shape.open()) {
      return false;
    }
    Shape.Arcs arcs = shape.arcs();
    int[] below = arcs.below();
    int i = arcs.belowStart()[from];
    int j = arcs.belowStart()[to];
    while (i < arcs.belowStart()[from + 1] && j < arcs.belowStart()[to + 1]) {
      int group = below[i];
      int other = below[j];
      if (group == other && viaGroup(shape, weights, group, from, to, time)) {
        return true;
      }
      i += group <= other ? 1 : 0;
      j += other <= group ? 1 : 0;
    }
    return false;
  }

  private boolean viaGroup(Shape shape, Weights weights, int group, int from, int to, long time) {
    Shape.Arcs arcs = shape.arcs();
    int first = arcs.fromEnd(group, from);
    int second = arcs.fromEnd(group, to);
    Times down = weights.down();
    Times up = weights.up();
    for (int middle = group, end = arcs.groupEnd(group, Math.min(from, to));
        middle < end;
        middle++) {
      int rowEnd = arcs.start()[middle + 1];
      long before = down.get(rowEnd - first);
      if (before <= time && before + up.get(rowEnd - second) == time) {
        expand(shape, weights, from, middle, before);
        expand(shape, weights, middle, to, time - before);
        return true;
      }
    }
    return false;
  }

  private boolean inChild(Shape shape, int from, int to, long time) {
    long[] children = shape.children().cells();
    for (int child = 0; child < children.length; child++) {
      int first = shape.positionIn(child, from);
      int second = first < 0 ? -1 : shape.positionIn(child, to);
      if (second >= 0) {
        Shape below = tables.shape(children[child]);
        Weights weights = tables.weights(children[child]);
        scratch.touched = Touch.forPath(below, weights);
        if (tryExpand(below, weights, below.own() + first, below.own() + second, time)) {
          return true;
        }
      }
    }
    return false;
  }

  private void dropLoops() {
    LongIntHashMap last = new LongIntHashMap(vertices.size());
    for (int i = 0; i < vertices.size(); i++) {
      last.put(vertices.get(i), i);
    }
    int kept = 0;
    int next = 0;
    while (next < vertices.size()) {
      long vertex = vertices.get(next);
      vertices.set(kept++, vertex);
      next = last.get(vertex) + 1;
    }
    vertices.resize(kept);
  }
}
