package meridian.index.search;

import com.carrotsearch.hppc.LongArrayList;
import com.carrotsearch.hppc.LongIntHashMap;
import com.carrotsearch.hppc.LongLongHashMap;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.function.Supplier;
import meridian.index.Homes;
import meridian.index.Route;
import meridian.index.Tables;
import meridian.index.region.Errand;
import meridian.index.region.Far;
import meridian.rules.Names;
import meridian.rules.Shape;
import meridian.rules.Weights;
import org.jspecify.annotations.Nullable;

/**
 * Turns hops into a path. Other regions' services do the parts that lie in their regions, all at
 * the same time: each leaves a gap, which is filled at the end.
 */
public final class Unpacking extends Expansion {
  /** The trail that belongs before a position, which at least one of some regions will find. */
  private record Gap(int position, List<Supplier<Errand.Finding>> candidates) {}

  private final LongArrayList vertices = new LongArrayList(256);
  private final @Nullable Far far;

  /** The ids of the vertices that other regions have told of. */
  private @Nullable LongLongHashMap told;

  /** The regions that have been asked for the hop that is being looked for. */
  private final List<Supplier<Errand.Finding>> candidates = new ArrayList<>();

  private final List<Gap> gaps = new ArrayList<>();
  private boolean hasFreeEdge;

  public Unpacking(Tables tables, @Nullable Far far) {
    super(tables);
    this.far = far;
  }

  /** The route along some hops, with no source, and no vertex twice but for copies. */
  Route route(long time, long start, List<Hop> hops) {
    follow(start, hops);
    fillGaps();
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
    if (!super.tryBelow(cell, from, to, time)) {
      vertices.add(firstFound(candidates));
    }
    return trail();
  }

  private Errand.Trail trail() {
    fillGaps();
    long[] names = vertices.toArray();
    var homes = new Homes(tables);
    return new Errand.Trail(names, Arrays.stream(names).map(name -> id(name, homes)).toArray());
  }

  private void follow(long start, List<Hop> hops) {
    if (hops.isEmpty() || hops.getFirst().from() >= 0) {
      vertices.add(start);
    }
    KeptPaths kept = far == null ? tables.paths() : null;
    boolean keeps = kept != null && kept.hasBegun();
    for (Hop hop : hops) {
      Shape shape = hop.shape();
      if (kept != null && keeps && Names.level(shape.cell()) > 0) {
        expand(hop, kept);
      } else if (hop.from() >= 0) {
        expand(hop);
      } else {
        long cell = shape.children().cells()[~hop.from()];
        var approach = new Errand.Approach(start, cell, shape.positionIn(~hop.from(), hop.to()));
        gaps.add(
            new Gap(0, List.of(Objects.requireNonNull(far).send(Names.home(start), approach))));
      }
    }
  }

  private void expand(Hop hop) {
    expand(hop.shape(), tables.cell(hop.shape().cell()).weights, hop.from(), hop.to(), hop.time());
  }

  private void expand(Hop hop, KeptPaths kept) {
    var key = new KeptPaths.Key(hop.shape().cell(), hop.from(), hop.to(), hop.time());
    KeptPaths.Path known = kept.find(key);
    if (known != null) {
      vertices.add(known.vertices());
      hasFreeEdge |= known.hasFreeEdge();
      return;
    }
    int first = vertices.size();
    boolean hadFreeEdge = hasFreeEdge;
    hasFreeEdge = false;
    expand(hop);
    if (kept.hasRoom()) {
      long[] path = Arrays.copyOfRange(vertices.buffer, first, vertices.size());
      kept.keep(key, new KeptPaths.Path(path, hasFreeEdge));
    }
    hasFreeEdge |= hadFreeEdge;
  }

  @Override
  void expand(Shape shape, Weights weights, int from, int to, long time) {
    candidates.clear();
    super.expand(shape, weights, from, to, time);
  }

  @Override
  boolean leaveToOthers() {
    return !candidates.isEmpty() && gaps.add(new Gap(vertices.size(), List.copyOf(candidates)));
  }

  private void fillGaps() {
    for (Gap gap : gaps.reversed()) {
      long[] trail = firstFound(gap.candidates);
      if (trail.length == 0) {
        throw new IllegalStateException("no region has a part of a route that must lie in one");
      }
      int after = vertices.size() - gap.position;
      vertices.resize(vertices.size() + trail.length);
      long[] all = vertices.buffer;
      System.arraycopy(all, gap.position, all, gap.position + trail.length, after);
      System.arraycopy(trail, 0, all, gap.position, trail.length);
    }
  }

  /** Waits for the vertices of the first trail that is found, and notes their ids. */
  private long[] firstFound(List<Supplier<Errand.Finding>> asked) {
    for (Supplier<Errand.Finding> each : asked) {
      if (each.get() instanceof Errand.Trail(long[] names, long[] ids) && names.length > 0) {
        if (told == null) {
          told = new LongLongHashMap(names.length);
        }
        for (int i = 0; i < names.length; i++) {
          told.put(names[i], ids[i]);
        }
        return names;
      }
    }
    return new long[0];
  }

  @Override
  void edge(Shape shape, int from, int to, long time) {
    vertices.add(shape.vertices()[to]);
    hasFreeEdge |= time == 0 && from < shape.real();
  }

  @Override
  boolean tryBelow(long cell, int first, int second, long time) {
    if (far == null || !far.isServed(cell)) {
      return super.tryBelow(cell, first, second, time);
    }
    Supplier<Errand.Finding> passage =
        far.send(cell, new Errand.Passage(cell, first, second, time));
    if (time > 0) {
      candidates.add(passage);
      return false;
    }
    // A free route must be the lowest, so no other may be tried meanwhile.
    long[] trail = firstFound(List.of(passage));
    vertices.add(trail);
    return trail.length > 0;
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
