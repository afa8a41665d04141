package meridian.index.profile;

import blackboard.client.Match;
import blackboard.client.Mirror;
import blackboard.client.MirrorView;
import blackboard.client.Space;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import meridian.index.MissingRowException;
import meridian.index.RoadIndex;
import meridian.rules.Catalog;
import meridian.rules.ProfileRow;
import meridian.rules.RoadPlace;

/** Where the maps of the profiles that share the car's traffic had some roads, at one moment. */
final class ProfileMaps {
  private static final Duration PATIENCE = Duration.ofSeconds(60);
  private static final long CACHE_BYTES = 64 << 20;
  private static final long NO_MAP = -1;

  private final Map<Ends, List<RoadPlace>> places = new HashMap<>();

  private final int count;

  private ProfileMaps(int count) {
    this.count = count;
  }

  /** It looks again if a release comes between, since a road may pass from one map to another. */
  static ProfileMaps of(Supplier<List<Space>> profiles, Collection<Ends> roads) {
    List<Space> spaces = roads.isEmpty() ? List.of() : profiles.get();
    while (true) {
      var found = new ProfileMaps(spaces.size());
      List<Long> maps = spaces.stream().map(it -> found.lookUp(it, roads)).toList();
      if (maps.equals(spaces.stream().map(ProfileMaps::servedMap).toList())) return found;
    }
  }

  /** Whether a profile had no space. It may have been removed, or be about to be restored. */
  boolean lacksAnyListedIn(MirrorView car) {
    int fed = 0;
    for (ProfileRow row : car.at(ProfileRow.class, Catalog.KEY)) {
      if (row.isFed()) fed++;
    }
    return count < fed;
  }

  static long servedMap(Space profile) {
    return profile.read(Match.of(Catalog.class).at(Catalog.KEY)).map(Catalog::map).orElse(NO_MAP);
  }

  /** Returns the map in which it has looked. */
  private long lookUp(Space profile, Collection<Ends> roads) {
    try (Mirror mirror = profile.mirror(CACHE_BYTES, RoadIndex.TABLES)) {
      MirrorView own = mirror.fresh(PATIENCE).join();
      var ended = new CompletableFuture<Boolean>();
      var _ = own.keep(ended);
      try {
        Catalog map = own.get(Catalog.class, Catalog.KEY);
        for (Ends road : roads) {
          (map == null ? Optional.of(RoadPlace.UNKNOWN) : placeIn(MapRoads.of(own, map), road))
              .ifPresent(it -> places.computeIfAbsent(road, _ -> new ArrayList<>()).add(it));
        }
        return map == null ? NO_MAP : map.map();
      } finally {
        ended.complete(true);
      }
    }
  }

  /** A map that is not loaded yet, or has lost rows, may have any road. */
  private static Optional<RoadPlace> placeIn(MapRoads map, Ends road) {
    try {
      return map.placeOf(road.from(), road.to());
    } catch (MissingRowException _) {
      return Optional.of(RoadPlace.UNKNOWN);
    }
  }

  /** Where some map has the road that was last known to lie at a place; empty if none has it. */
  Optional<RoadPlace> find(Ends road, RoadPlace last) {
    List<RoadPlace> same =
        places.getOrDefault(road, List.of()).stream().filter(last::isSame).toList();
    return same.isEmpty()
        ? Optional.empty()
        : Optional.of(
            same.stream().filter(it -> !it.equals(RoadPlace.UNKNOWN)).findFirst().orElse(last));
  }
}
