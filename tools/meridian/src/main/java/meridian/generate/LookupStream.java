package meridian.generate;

import java.util.List;
import meridian.generate.Lookup.Kind;
import meridian.graph.Graph;
import meridian.graph.Origin;
import org.jspecify.annotations.Nullable;

/**
 * Endless lookups: half from origins, each as likely as another, and half between two vertices (85%
 * in one town, 12% in a region, 3% anywhere). One in ten wants the path.
 */
public final class LookupStream {
  private final Terrain terrain;
  private final List<Origin> origins;
  private final Dice dice;

  /** The map, if lookups give positions on it in place of ids. */
  private final @Nullable Graph positioned;

  LookupStream(Terrain terrain, List<Origin> origins, Dice dice, @Nullable Graph positioned) {
    this.positioned = positioned;
    this.terrain = terrain;
    this.origins = List.copyOf(origins);
    this.dice = dice;
  }

  public Lookup next() {
    return positioned == null ? nextByIds() : nextByIds().byPosition(positioned, dice);
  }

  private Lookup nextByIds() {
    boolean path = dice.chance(0.1);
    if (!origins.isEmpty() && dice.chance(0.5)) {
      Origin origin = origins.get(dice.below(origins.size()));
      long[] members = origin.vertices();
      if (origin.limit().isEmpty()) {
        Kind kind = members.length > 1 ? Kind.ORIGIN_SET : Kind.UNLIMITED_ORIGIN;
        return new Lookup(kind, origin, 0, terrain.anywhere(dice), path);
      }
      long to = terrain.inTownOf(members[dice.below(members.length)], dice);
      return new Lookup(Kind.LIMITED_ORIGIN, origin, 0, to, path);
    }
    long from = terrain.busyVertex(dice);
    double share = dice.between(0, 1);
    if (share < 0.85) {
      return new Lookup(Kind.TOWN, null, from, terrain.inTownOf(from, dice), path);
    }
    return share < 0.97
        ? new Lookup(Kind.REGION, null, from, terrain.inRegionOf(from, dice), path)
        : new Lookup(Kind.COUNTRY, null, from, terrain.anywhere(dice), path);
  }
}
