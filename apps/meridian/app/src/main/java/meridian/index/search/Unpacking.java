package meridian.index.search;

import com.carrotsearch.hppc.LongArrayList;
import com.carrotsearch.hppc.LongIntHashMap;
import com.carrotsearch.hppc.LongLongHashMap;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import meridian.index.Homes;
import meridian.index.Route;
import meridian.index.Tables;
import meridian.index.region.Errand;
import meridian.index.region.Far;
import meridian.rules.Names;
import meridian.rules.Shape;
import org.jspecify.annotations.Nullable;

/** Turns hops into a path. Other regions' services do the parts that lie in their regions. */
public final class Unpacking extends Expansion {
  private final LongArrayList vertices = new LongArrayList(256);
  private final @Nullable Far far;

  /** The ids of the vertices that other regions have told of. */
  private @Nullable LongLongHashMap told;

  private boolean hasFreeEdge;

  public Unpacking(Tables tables, @Nullable Far far) {
    super(tables);
    this.far = far;
  }

  /** The route along some hops, with no source, and no vertex twice but for copies. */
  Route route(long time, long start, List<Hop> hops) {
    follow(start, hops);
    if (hasFreeEdge || told != null) {
      dropLoops();
    }
    int skipped = Names.isSource(start) ? 1 : 0;
    long[] names = Arrays.copyOfRange(vertices.buffer, skipped, vertices.size());
    long[] ids = new long[names.length];
    var homes = new Homes(tables);
    for (int i = 0; i < ids.length; i++) {
      ids[i] = id(names[i], homes);
    }
    return withoutRepeats(time, ids, names);
  }

  private long id(long vertex, Homes homes) {
    if (told != null && told.containsKey(vertex)) {
      return told.get(vertex);
    }
    if (far != null && far.isServed(Names.home(vertex))) {
      // An added edge has brought another region's vertex into the top.
      var naming = new Errand.Naming(new long[] {vertex});
      return ((Errand.Trail) far.ask(Names.home(vertex), naming)).ids()[0];
    }
    return homes.id(vertex);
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
        ? new Route(time, ids, names)
        : new Route(time, Arrays.copyOf(ids, kept), Arrays.copyOf(names, kept));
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

  @Override
  void edge(Shape shape, int from, int to, long time) {
    vertices.add(shape.vertices()[to]);
    hasFreeEdge |= time == 0 && from < shape.real();
  }

  @Override
  boolean tryBelow(long cell, int first, int second, long time) {
    return (far != null && far.isServed(cell))
        ? ask(cell, new Errand.Passage(cell, first, second, time))
        : super.tryBelow(cell, first, second, time);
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
