package meridian.osm;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Remembers what ways' tags mean, since most ways differ only in their names. It is thread-safe.
 */
final class WayUses {
  private static final int MOST_KEPT = 4096;

  /** Keys that begin like this are hidden from {@link WayUse}, unless the profile names them. */
  private static final List<String> NAMING = List.of("name", "ref", "addr:", "tiger:", "wiki");

  private final Map<Map<String, String>, Optional<WayUse>> kept = new ConcurrentHashMap<>();
  private final Profile profile;
  private final List<String> impassable;

  WayUses(Profile profile) {
    this.profile = profile;
    impassable = profile.impassable().stream().map(tag -> tag.split("=", 2)[0]).toList();
  }

  /** Empty for a way that is no kind of road or ferry. */
  Optional<WayUse> of(Map<String, String> tags) {
    if (!WayUse.isRoadOrFerry(tags, profile)) {
      return Optional.empty();
    }
    Map<String, String> unnamed = new HashMap<>(tags);
    unnamed.keySet().removeIf(key -> NAMING.stream().anyMatch(key::startsWith) && !isNamed(key));
    if (kept.size() > MOST_KEPT) {
      kept.clear();
    }
    return kept.computeIfAbsent(unnamed, it -> WayUse.of(it, profile));
  }

  private boolean isNamed(String key) {
    return profile.obeys(key) || impassable.contains(key);
  }
}
