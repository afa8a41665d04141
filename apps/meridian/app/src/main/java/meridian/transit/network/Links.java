package meridian.transit.network;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.atomic.AtomicReferenceArray;
import meridian.rules.transit.Entry;

/** The stops to which one can change from each. They are found when first needed, and kept. */
public final class Links {
  /**
   * A way between two stops.
   *
   * @param isWithin whether they are one stop, or share a station
   * @param outward the feed's rules for going to {@code stop}, most specific first
   * @param inward those for coming from it
   */
  public record Link(
      int stop,
      int metres,
      boolean isWithin,
      List<Entry.Transfer> outward,
      List<Entry.Transfer> inward) {
    /** Whether it may serve even one who will not walk so far. */
    public boolean isStated() {
      return isWithin || !outward.isEmpty() || !inward.isEmpty();
    }
  }

  private record Known(Object ground, int limit, Link[] links) {}

  private final Stops stops;
  private final Berths berths;
  private final AtomicReferenceArray<Known> known;

  Links(Stops stops, Berths berths) {
    this.stops = stops;
    this.berths = berths;
    known = new AtomicReferenceArray<>(stops.count());
  }

  /** The stated ones, and then by their length all within the limit, and perhaps some beyond. */
  public Link[] of(int stop, int limit, Footways footways) {
    Known kept = known.get(stop);
    if (kept == null || kept.limit() < limit || !kept.ground().equals(footways.ground())) {
      kept = new Known(footways.ground(), limit, find(stop, limit, footways));
      known.set(stop, kept);
    }
    return kept.links();
  }

  private Link[] find(int stop, int limit, Footways footways) {
    Position here = stops.position(stop);
    Map<Integer, List<Entry.Transfer>> rules = berths.rulesFrom(stop);
    Set<Integer> others = new TreeSet<>(stops.near(here, limit));
    others.addAll(rules.keySet());
    others.addAll(stops.withPlatforms(stops.station(stop)));
    int[] walked = footways.metres(here, others.stream().map(stops::position).toList(), limit);
    List<Link> links = new ArrayList<>();
    int place = 0;
    for (int other : others) {
      int metres = walked[place++];
      boolean isWithin = stops.station(other) == stops.station(stop);
      // What a feed joins has a way of its own, which the streets need not show.
      boolean isStated = isWithin || rules.containsKey(other);
      if (isStated || metres <= limit) {
        links.add(
            new Link(
                other,
                isStated ? here.metresTo(stops.position(other)) : metres,
                isWithin,
                rules.getOrDefault(other, List.of()),
                berths.rulesFrom(other).getOrDefault(stop, List.of())));
      }
    }
    links.sort(Comparator.comparingInt(link -> link.isStated() ? -1 : link.metres()));
    return links.toArray(Link[]::new);
  }
}
