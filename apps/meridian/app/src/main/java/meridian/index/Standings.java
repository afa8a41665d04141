package meridian.index;

import static java.nio.charset.StandardCharsets.UTF_8;

import blackboard.client.Match;
import blackboard.client.Space;
import blackboard.wire.space.PartitionTable;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.OptionalLong;
import java.util.UUID;
import java.util.function.LongPredicate;
import java.util.function.LongUnaryOperator;
import meridian.graph.BadInputException;
import meridian.graph.Origin;
import meridian.rules.Catalog;
import meridian.rules.Define;
import meridian.rules.Names;
import meridian.rules.Standing;
import meridian.rules.Times;

/** Turns origins into their {@link Standing} tuples, and back. */
public final class Standings {
  /** The first tier has at least one in so many of the partitions. */
  private static final int FIRST_PART = 8;

  /** The same for a tier of doors. */
  private static final int DOORS_PART = 32;

  public static final int MAX_MEMBERS = 1_000_000;

  private Standings() {}

  /** Its members are the ids that may share a source, or else the first. Lookups find the rest. */
  public static Standing standing(
      Origin origin, LongUnaryOperator names, LongPredicate sharesSource, long map) {
    if (origin.vertices().length == 0 || origin.vertices().length > MAX_MEMBERS) {
      throw new BadInputException(
          "origin %s has %d vertices; it needs from 1 to %d"
              .formatted(origin.name(), origin.vertices().length, MAX_MEMBERS));
    }
    long[] members =
        Arrays.stream(origin.vertices())
            .filter(sharesSource)
            .map(names)
            .distinct()
            .sorted()
            .toArray();
    return new Standing(
        source(origin.name(), map),
        origin.name(),
        origin.vertices(),
        members.length > 0 ? members : new long[] {names.applyAsLong(origin.vertices()[0])},
        origin.limit().orElse(-1));
  }

  public static Origin origin(Standing standing) {
    OptionalLong limit =
        standing.limit() < 0 ? OptionalLong.empty() : OptionalLong.of(standing.limit());
    return new Origin(standing.name(), standing.ids().clone(), limit);
  }

  /** A later map's origins lie in the first tier, even in a space whose keys ignore its tiers. */
  static long source(String name, long map) {
    UUID digest = UUID.nameUUIDFromBytes(name.getBytes(UTF_8));
    long hash = digest.getMostSignificantBits() ^ digest.getLeastSignificantBits() ^ (map << 2);
    int part = map < Catalog.FIRST_MAP_BEHIND_NEW_DOORS ? FIRST_PART : DOORS_PART;
    while (map != 0 && PartitionTable.spread(Names.source(hash), part) != 0) {
      hash += 1L << 34;
    }
    return Names.source(hash);
  }

  /** The origin reaches what takes less than this. */
  static long bound(Standing origin) {
    return origin.limit() < 0 || origin.limit() >= Times.NEVER ? Times.NEVER : origin.limit() + 1;
  }

  public static Record removal(String origin, long map) {
    return new Define(new Standing(source(origin, map), origin, new long[0], new long[0], -1), map);
  }

  /** Every origin, by name, from a fresh run. */
  public static List<Origin> origins(Space space) {
    while (true) {
      long map = servedMap(space);
      List<Standing> all = space.readAll(Match.of(Standing.class));
      RoadIndex.refuseIfDamaged(space.freshVersion().parked());
      if (servedMap(space) == map) {
        return all.stream()
            .filter(standing -> isOf(map, standing))
            .map(Standings::origin)
            .sorted(Comparator.comparing(Origin::name))
            .toList();
      }
    }
  }

  private static long servedMap(Space space) {
    return space.read(Match.of(Catalog.class).at(Catalog.KEY)).map(Catalog::map).orElse(0L);
  }

  /** Whether an origin belongs to this map. */
  public static boolean isOf(long map, Standing origin) {
    return origin.source() == source(origin.name(), map);
  }

  /** The number of an origin's map, which is all that tells the low halves of its sources apart. */
  public static long mapOf(Standing origin) {
    return Integer.toUnsignedLong((int) (origin.source() ^ source(origin.name(), 0)));
  }
}
