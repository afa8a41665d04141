package meridian.transit.network;

import com.carrotsearch.hppc.IntIntHashMap;
import com.carrotsearch.hppc.LongArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.atomic.AtomicReferenceArray;
import meridian.heap.Sizes;
import meridian.heap.Spare;
import meridian.heap.Spares;
import meridian.rules.transit.Entry;

/** The stops to which one can change from each. They are kept while there is room. */
public final class Links {
  private static final int LINK_BYTES = 56;

  /**
   * A way between two stops that the feed joins. It may serve even one who will not walk so far.
   *
   * @param metres in a straight line, which counts within a station and under a rule that permits
   * @param streetMetres may be {@link Footways#TOO_FAR} beyond the limit, or within a station
   * @param isWithin whether they are one stop, or share a station
   * @param outward the feed's rules for going to {@code stop}, most specific first
   * @param inward those for coming from it
   */
  public record Link(
      int stop,
      int metres,
      int streetMetres,
      boolean isWithin,
      List<Entry.Transfer> outward,
      List<Entry.Transfer> inward) {}

  /** The ways from one stop. */
  public final class Ways extends Spare {
    public final Link[] stated;

    /** The other stops within the limit, and perhaps some beyond, with the nearest first. */
    public final int[] walkedStops;

    public final char[] walkedMetres;

    private final int from;
    private final int limit;
    private final Object ground;

    /** Each walk has its metres in the high half, and its stop in the low. */
    private Ways(int from, int limit, Object ground, Link[] stated, long[] walks) {
      this.from = from;
      this.limit = limit;
      this.ground = ground;
      this.stated = stated;
      Arrays.sort(walks);
      walkedStops = new int[walks.length];
      walkedMetres = new char[walks.length];
      for (int i = 0; i < walks.length; i++) {
        walkedStops[i] = (int) walks[i];
        walkedMetres[i] = (char) (walks[i] >> Integer.SIZE);
      }
    }

    private long sizeBytes() {
      long bytes = LINK_BYTES + Sizes.of(walkedStops) + Sizes.ofArray(walkedMetres.length, 2);
      for (Link link : stated) {
        int rules = link.outward().size() + link.inward().size();
        bytes += LINK_BYTES + (rules == 0 ? 0 : LINK_BYTES + Sizes.ofArray(rules, Long.BYTES));
      }
      return bytes;
    }

    @Override
    protected void evict() {
      known.compareAndSet(from, this, null);
    }
  }

  private final Stops stops;
  private final Berths berths;
  private final Spares.Group spares;
  private final AtomicReferenceArray<Ways> known;

  Links(Stops stops, Berths berths, Spares.Group spares) {
    this.stops = stops;
    this.berths = berths;
    this.spares = spares;
    known = new AtomicReferenceArray<>(stops.count());
  }

  /** The limit is in metres, of which a {@code char} must hold as many. */
  public Ways of(int stop, int limit, Footways footways) {
    Ways kept = known.get(stop);
    if (kept == null || kept.limit < limit || !kept.ground.equals(footways.ground())) {
      kept = find(stop, limit, footways);
      spares.keep(kept, kept.sizeBytes(), known.getAndSet(stop, kept));
    }
    kept.use();
    return kept;
  }

  private Ways find(int stop, int limit, Footways footways) {
    Position here = stops.position(stop);
    Set<Integer> joined = new TreeSet<>(berths.joinedTo(stop));
    joined.addAll(stops.withPlatforms(stops.station(stop)));
    List<Integer> near = stops.near(here, limit);
    near.removeIf(other -> stops.station(other) == stops.station(stop));
    int[] metres = footways.metres(here, near.stream().map(stops::position).toList(), limit);
    var walks = new LongArrayList(metres.length);
    var streetMetres = new IntIntHashMap();
    for (int i = 0; i < metres.length; i++) {
      if (metres[i] > limit) continue;
      if (joined.contains(near.get(i))) streetMetres.put(near.get(i), metres[i]);
      else walks.add((long) metres[i] << Integer.SIZE | near.get(i));
    }
    List<Link> stated = new ArrayList<>();
    for (int other : joined) {
      stated.add(
          new Link(
              other,
              here.metresTo(stops.position(other)),
              streetMetres.getOrDefault(other, Footways.TOO_FAR),
              stops.station(other) == stops.station(stop),
              berths.rules(stop, other),
              berths.rules(other, stop)));
    }
    return new Ways(stop, limit, footways.ground(), stated.toArray(Link[]::new), walks.toArray());
  }
}
