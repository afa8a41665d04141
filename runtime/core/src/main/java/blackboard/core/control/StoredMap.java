package blackboard.core.control;

import blackboard.wire.access.Grant;
import blackboard.wire.codec.Codec;
import blackboard.wire.codec.Grown;
import blackboard.wire.codec.Input;
import blackboard.wire.codec.Since;
import blackboard.wire.control.ClusterMap;
import blackboard.wire.control.Member;
import blackboard.wire.control.Placement;
import blackboard.wire.control.Roll;
import java.util.List;

/**
 * A map without its {@link Additions}, as 0.1.0 and 0.2.0 stored it. What is stored today starts
 * with the same bytes, and those follow.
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

  /** The fields of a map that 0.2.0 did not have. */
  public record Additions(
      Roll roll, List<ClusterMap.Replication> replications, @Since(5) List<Grant> tokens)
      implements Grown {
    static final Additions NONE = new Additions(Roll.EMPTY, List.of());

    public Additions(Roll roll, List<ClusterMap.Replication> replications) {
      this(roll, replications, List.of());
    }

    static Additions of(ClusterMap map) {
      return new Additions(map.roll(), map.replications(), map.tokens());
    }

    @Override
    public boolean hasLaterFields() {
      return ClusterMap.announceTokens(replications);
    }
  }

  /** Completes it with what follows it, which ends the input. */
  public ClusterMap withRest(Input in) {
    return with(in.hasRemaining() ? Codec.of(Additions.class).readAll(in) : Additions.NONE);
  }

  ClusterMap with(Additions additions) {
    return new ClusterMap(
        cluster,
        version,
        term,
        members,
        control,
        spaces,
        lastSpace,
        additions.roll(),
        additions.replications(),
        additions.tokens());
  }
}
