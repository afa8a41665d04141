package meridian.transit.search;

import java.util.List;
import meridian.rules.transit.Entry.Transfer;
import meridian.transit.network.Berths;
import meridian.transit.network.Footways;
import meridian.transit.network.Links.Link;
import meridian.transit.network.Links.Ways;
import meridian.transit.network.Network;
import org.jspecify.annotations.Nullable;

/** How long it takes to get from one vehicle to the next, or between a vehicle and a near stop. */
final class Changes {
  private static final int IMPOSSIBLE = -1;

  /** Is told of each place that can be reached. */
  interface Visitor {
    void reach(int place, int seconds);
  }

  private final Network network;
  private final Berths berths;
  private final Terms terms;

  Changes(Network network, Terms terms) {
    this.network = network;
    this.berths = network.berths;
    this.terms = terms;
  }

  private Ways ways(int stop) {
    return network.links.of(stop, terms.walkMetres(), terms.footways());
  }

  private void walk(Ways ways, Visitor visitor) {
    for (int i = 0; i < ways.walkedStops.length; i++) {
      if (ways.walkedMetres[i] > terms.walkMetres()) break;
      visitor.reach(ways.walkedStops[i], Footways.seconds(ways.walkedMetres[i]));
    }
  }

  /** The berths to which one can change from this one, or if not {@code outward}, from which. */
  void fromBerth(int berth, boolean outward, Visitor visitor) {
    Ways ways = ways(berths.stop(berth));
    for (Link link : ways.stated) {
      List<Transfer> rules = rules(link, berth, outward);
      for (int other : berths.at(link.stop())) {
        int seconds = seconds(link, firstFor(other, rules, outward), terms.changeSeconds());
        if (seconds != IMPOSSIBLE) visitor.reach(other, seconds);
      }
    }
    walk(
        ways,
        (stop, seconds) -> {
          for (int other : berths.at(stop)) {
            visitor.reach(other, Math.max(terms.changeSeconds(), seconds));
          }
        });
  }

  /**
   * The same between stops, for a rider who has not ridden yet or will ride no more. That is no
   * change, so no rule forbids it, but one that permits a change shows that there is a way.
   */
  void fromStop(int stop, boolean outward, Visitor visitor) {
    Ways ways = ways(stop);
    for (Link link : ways.stated) {
      List<Transfer> permitting =
          rules(link, stop, outward).stream()
              .filter(it -> it.kind() != Transfer.Kind.FORBIDDEN)
              .toList();
      Transfer rule = firstFor(link.stop(), permitting, outward);
      boolean isAssured = rule != null && rule.kind() == Transfer.Kind.ASSURED;
      int seconds = isAssured ? Footways.seconds(link.metres()) : seconds(link, rule, 0);
      if (seconds != IMPOSSIBLE && link.stop() != stop) visitor.reach(link.stop(), seconds);
    }
    walk(ways, visitor);
  }

  private List<Transfer> rules(Link link, int berth, boolean outward) {
    List<Transfer> all = outward ? link.outward() : link.inward();
    return all.isEmpty()
        ? all
        : all.stream().filter(it -> berths.isUnder(berth, outward ? it.from() : it.to())).toList();
  }

  private @Nullable Transfer firstFor(int other, List<Transfer> rules, boolean outward) {
    for (int i = 0; i < rules.size(); i++) {
      Transfer rule = rules.get(i);
      if (berths.isUnder(other, outward ? rule.to() : rule.from())) return rule;
    }
    return null;
  }

  private int seconds(Link link, @Nullable Transfer rule, int least) {
    int usual = Math.max(least, Footways.seconds(link.metres()));
    if (rule == null) {
      if (link.isWithin()) return usual;
      return link.streetMetres() <= terms.walkMetres()
          ? Math.max(least, Footways.seconds(link.streetMetres()))
          : IMPOSSIBLE;
    }
    return switch (rule.kind()) {
      case POSSIBLE -> usual;
      case ASSURED -> 0;
      case TIMED -> rule.seconds();
      case FORBIDDEN -> IMPOSSIBLE;
    };
  }
}
