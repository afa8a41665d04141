package blackboard.core.control;

import blackboard.core.limits.Tuning;
import blackboard.wire.Group;
import blackboard.wire.control.ClusterMap;
import blackboard.wire.control.Placement;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * Times the moves under way. A node can answer every beat and yet take minutes over a copy, and
 * only the time that its move has taken shows that. A new leader starts every count again.
 */
final class Arrivals {
  private static final long PATIENCE_MILLIS = 10_000;

  /** A tenth of the rate at which a copy is sent. */
  private static final long LEAST_BYTES_PER_MILLI = 4 << 10;

  /** A node that has kept a move waiting is the last choice for this long. */
  private static final long DISTRUST_MILLIS = 60_000;

  private static final int MOST_DOUBLINGS = 10;

  /**
   * One move, through all its changes of target.
   *
   * @param from the replicas that had the data when it began
   * @param turns how often it was late and got another target. Each time doubles its patience, so
   *     it ends even where every node is slow.
   */
  private record Move(List<Integer> from, long dueAtBeat, int turns) {}

  private final long beatMillis;
  private final Map<Group, Move> moves = new TreeMap<>();
  private final Map<Integer, Long> distrustedUntilBeat = new HashMap<>();
  private long beats;

  Arrivals(Tuning tuning) {
    beatMillis = tuning.beatMillis();
  }

  void begin(Group group, List<Integer> from, long sizeBytes) {
    moves.put(group, new Move(List.copyOf(from), dueAtBeat(sizeBytes, 0), 0));
  }

  boolean isTimed(Group group) {
    return moves.containsKey(group);
  }

  /** Gives a move's new target its own time. */
  void turn(Group group, long sizeBytes) {
    moves.computeIfPresent(
        group,
        (_, move) -> {
          int turns = Math.min(MOST_DOUBLINGS, move.turns() + (isLate(group) ? 1 : 0));
          return new Move(move.from(), dueAtBeat(sizeBytes, turns), turns);
        });
  }

  private long dueAtBeat(long sizeBytes, int turns) {
    long millis = (PATIENCE_MILLIS + sizeBytes / LEAST_BYTES_PER_MILLI) << turns;
    return beats + Math.ceilDiv(millis, beatMillis);
  }

  boolean isLate(Group group) {
    Move move = moves.get(group);
    return move != null && beats >= move.dueAtBeat();
  }

  /** The replicas that had the data when a group's move began. */
  List<Integer> origins(Group group) {
    Move move = moves.get(group);
    return move == null ? List.of() : move.from();
  }

  boolean isDistrusted(int node) {
    return distrustedUntilBeat.containsKey(node);
  }

  /** Counts one beat, and says whether a move has just become late. */
  boolean beat(ClusterMap map) {
    beats++;
    moves.keySet().removeIf(group -> map.placement(group).map(Placement::settled).orElse(true));
    distrustedUntilBeat.values().removeIf(beat -> beat <= beats);
    moves.forEach((group, move) -> {
      if (isLate(group)) {
        map.placement(group).orElseThrow().replicas().stream()
            .filter(node -> !move.from().contains(node))
            .forEach(node -> distrustedUntilBeat.put(node, beats + DISTRUST_MILLIS / beatMillis));
      }
    });
    return moves.values().stream().anyMatch(move -> move.dueAtBeat() == beats);
  }
}
