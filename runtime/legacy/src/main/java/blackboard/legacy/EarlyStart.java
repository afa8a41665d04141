package blackboard.legacy;

import blackboard.core.agent.SavedMap;
import blackboard.core.log.Recovery;
import blackboard.wire.FormatLevel;
import blackboard.wire.Speaks;
import blackboard.wire.control.ClusterMap;
import blackboard.wire.control.Member;
import blackboard.wire.control.NodeReply.Levels;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * Stops a node that is upgraded while an earlier release still serves below the floor. It could not
 * work with that release, which in turn may not read a folder that this one has opened.
 */
public final class EarlyStart {
  private EarlyStart() {}

  /** The addresses to ask before a folder is changed, the most telling first. */
  public static List<String> whomToAsk(Recovery folder, List<String> seeds) {
    ClusterMap map = SavedMap.read(folder).orElse(null);
    if (map == null) {
      return seeds;
    } else if (!map.isBelowFloor()) {
      return List.of();
    }
    Stream<Member> control =
        map.control().holders().stream().flatMap(it -> map.member(it).stream());
    return Stream.of(
            control.map(Member::address),
            seeds.stream(),
            map.members().stream().map(Member::address))
        .flatMap(it -> it)
        .distinct()
        .toList();
  }

  /** Whether an answer shows that the level has risen, so that the asker only slept through it. */
  public static boolean clears(Levels peer) {
    return peer.writes().isAtLeast(FormatLevel.FLOOR);
  }

  /** Why this release must not run beside the nodes that gave these answers, by their addresses. */
  public static Optional<String> objection(Map<String, Levels> peers) {
    if (peers.values().stream().anyMatch(EarlyStart::clears)) {
      return Optional.empty();
    }
    return peers.entrySet().stream()
        .filter(it -> !it.getValue().reads().isAtLeast(FormatLevel.NEWEST))
        .min(Map.Entry.comparingByKey())
        .map(it ->
            "the node at %s runs an earlier release at format %s; %s"
                .formatted(it.getKey(), it.getValue().writes(), Speaks.WAYS_TO_THE_FLOOR));
  }
}
