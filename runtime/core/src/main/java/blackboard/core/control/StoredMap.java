package blackboard.core.control;

import blackboard.wire.codec.Codec;
import blackboard.wire.codec.Input;
import blackboard.wire.control.ClusterMap;
import blackboard.wire.control.Member;
import blackboard.wire.control.Placement;
import blackboard.wire.control.Roll;
import java.util.List;

/**
 * A map without its {@link Roll}, as 0.1.0 and 0.2.0 stored it. What is stored today starts with
 * the same bytes, and the roll follows.
 */
public record StoredMap(
    long cluster,
    long version,
    long term,
    List<Member> members,
    Placement control,
    List<ClusterMap.Space> spaces,
    int lastSpace) {
  static StoredMap of(ClusterMap map) {
    return new StoredMap(
        map.cluster(),
        map.version(),
        map.term(),
        map.members(),
        map.control(),
        map.spaces(),
        map.lastSpace());
  }

  /** Reads what follows a stored map, which ends the input. */
  public static Roll rollAfter(Input in) {
    return in.hasRemaining() ? Codec.of(Roll.class).readAll(in) : Roll.EMPTY;
  }

  public ClusterMap with(Roll roll) {
    return new ClusterMap(cluster, version, term, members, control, spaces, lastSpace, roll);
  }
}
