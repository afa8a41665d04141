package meridian.index.search;

import com.carrotsearch.hppc.LongArrayList;
import com.carrotsearch.hppc.LongIntHashMap;
import com.carrotsearch.hppc.LongLongHashMap;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import meridian.graph.Copy;
import meridian.index.CellRows;
import meridian.index.Route;
import meridian.index.Tables;
import meridian.index.region.Errand;
import meridian.index.region.Far;
import meridian.rules.Names;
import meridian.rules.Shape;
import meridian.rules.Times;
import meridian.rules.Weights;
import org.jspecify.annotations.Nullable;

/**
 * Turns hops into the graph's own edges. Nothing records how an arc got its time, since that would
 * double what traffic rewrites: an edge, a lower triangle or a child with just that time is looked
 * for instead.
 */
public final class Unpacking {
  private final Tables tables;
  private final LongArrayList vertices = new LongArrayList(256);
  private final Scratch scratch = Scratch.FORWARD.get();
  private final @Nullable Far far;

  /** The ids of the vertices that other regions have told of. */
  private @Nullable LongLongHashMap told;

  private boolean hasFreeEdge;

  public Unpacking(Tables tables, @Nullable Far far) {
    this.far = far;
    this.tables = tables;
  }

  /** The route along some hops, with no source, and no vertex twice but for copies. */
  Route route(long time, long start, List<Hop> hops) {
    follow(start, hops);
    if (hasFreeEdge || told != null) {
      dropLoops();
    }
    int skipped = Names.isSource(start) ? 1 : 0;
    long[] ids = new long[vertices.size() - skipped];
    long home = Names.NO_CELL;
    long[] homeIds = ids;
    for (int i = 0; i < ids.length; i++) {
      long vertex = vertices.get(skipped + i);
      if (told != null && told.containsKey(vertex)) {
        ids[i] = told.get(vertex);
        continue;
      }
      if (Names.home(vertex) != home) {
        if (far != null && far.isServed(Names.home(vertex))) {
          // An added edge has brought another region's vertex into the top.
          var named =
              (Errand.Trail) far.ask(Names.home(vertex), new Errand.Naming(new long[] {vertex}));
          ids[i] = named.ids()[0];
          continue;
        }
        home = Names.home(vertex);
        homeIds = tables.places(home).ids();
      }
      ids[i] = Copy.id(homeIds, Names.index(vertex));
    }
    return withoutRepeats(time, ids, Arrays.copyOfRange(vertices.buffer, skipped, vertices.size()));
  }

  /** An edge may stay within a node: out of a zone, or from a copy to the node itself. */
  private static Route withoutRepeats(long time, long[] ids, long[] names) {
    int kept = 0;
    for (int i = 0; i < ids.length; i++) {
      if (kept == 0 || ids[i] != ids[kept - 1]) {
        names[kept] = names[i];
        ids[kept++] = ids[i];
      }
    }
    return kept == ids.length
        ? new Route(time, ids, names, 0)
        : new Route(time, Arrays.copyOf(ids, kept), Arrays.copyOf(names, kept), 0);
  }

  /** The vertices along some hops, for another region. */
  public Errand.Trail trail(long start, List<Hop> hops) {
    follow(start, hops);
    return trail();
  }

  /** The same for a route between two of a cell's boundary, if there is one with this time. */
  public Errand.Trail across(long cell, int from, int to, long time) {
    var _ = tryBelow(cell, from, to, time);
    return trail();
  }

  private Errand.Trail trail() {
    return withIds(vertices.toArray(), tables);
  }

  public static Errand.Trail withIds(long[] names, Tables tables) {
    return new Errand.Trail(names, Arrays.stream(names).map(tables::id).toArray());
  }

  private void follow(long start, List<Hop> hops) {
    if (hops.isEmpty() || hops.getFirst().from() >= 0) {
      vertices.add(start);
    }
    for (Hop hop : hops) {
      Shape shape = hop.shape();
      if (hop.from() >= 0) {
        expand(shape, tables.cell(shape.cell()).weights, hop.from(), hop.to(), hop.time());
      } else {
        long cell = shape.children().cells()[~hop.from()];
        var _ =
            ask(cell, new Errand.Approach(start, cell, shape.positionIn(~hop.from(), hop.to())));
      }
    }
  }

  /** Appends the trail that another region finds, if it finds one. */
  private boolean ask(long cell, Errand errand) {
    var trail = (Errand.Trail) Objects.requireNonNull(far).ask(cell, errand);
    if (told == null) {
      told = new LongLongHashMap();
    }
    for (int i = 0; i < trail.vertices().length; i++) {
      told.put(trail.vertices()[i], trail.ids()[i]);
    }
    vertices.add(trail.vertices());
    return trail.vertices().length > 0;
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
    if (slot >= 0 && Times.ofEdge(weights.edges()[slot]) == time) {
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
      if (second >= 0 && tryBelow(children[child], first, second, time)) {
        return true;
      }
    }
    return false;
  }

  private boolean tryBelow(long cell, int first, int second, long time) {
    if (far != null && far.isServed(cell)) {
      return ask(cell, new Errand.Passage(cell, first, second, time));
    }
    CellRows rows = tables.cell(cell);
    Shape below = rows.shape;
    Weights weights = rows.weights;
    scratch.touched = Touch.forPath(below, weights);
    return tryExpand(below, weights, below.own() + first, below.own() + second, time);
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
