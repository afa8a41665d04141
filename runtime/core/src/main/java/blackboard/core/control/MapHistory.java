package blackboard.core.control;

import blackboard.core.limits.Eras;
import blackboard.wire.control.ClusterMap;
import blackboard.wire.control.MapDelta;
import blackboard.wire.control.Member;
import blackboard.wire.control.NodeReply;
import blackboard.wire.control.Roll;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/** A map with the last deltas that led to it, for bringing others up to date cheaply. */
public final class MapHistory {
  private static final int MAX_DELTAS = 64;

  private final ArrayDeque<MapDelta> deltas = new ArrayDeque<>();
  private volatile ClusterMap map;

  public MapHistory(ClusterMap map) {
    this.map = map;
  }

  public ClusterMap map() {
    return map;
  }

  /** A node as the map has it or, if it has lately left, as it last was. */
  public Optional<Member> lastRecordOf(int node) {
    return map.member(node)
        .or(() ->
            deltas.stream()
                .flatMap(delta -> delta.edits().stream())
                .flatMap(edit ->
                    edit instanceof MapDelta.PutMember put
                        ? Stream.of(put.member())
                        : Stream.empty())
                .filter(member -> member.id() == node)
                .reduce((_, later) -> later));
  }

  /** Moves on to a map that is the result of this delta. */
  void add(MapDelta delta, ClusterMap result) {
    map = result;
    deltas.addLast(delta);
    if (deltas.size() > MAX_DELTAS) {
      deltas.removeFirst();
    }
  }

  /** False if a map with a later version cannot have come from this one. */
  public boolean mayLeadTo(ClusterMap later) {
    return map.version() == 0
        || later.version() <= map.version()
        || (later.control().epoch() >= map.control().epoch()
            && later.lastSpace() >= map.lastSpace()
            && later.members().stream().allMatch(it -> mayKeep(later, it.id())));
  }

  /** Whether a later map may have a node: its stay here has not begun, or not been ended. */
  private boolean mayKeep(ClusterMap later, int node) {
    long since = later.roll().since(node);
    boolean isShutOut = map.roll().removal(node, since).filter(Roll.Removal::atOnce).isPresent();
    // Entries that were lost may have ended it, in a drain.
    boolean mayBeLost = Eras.precedes(map.term(), later.control().epoch());
    return since > map.version()
        || (mayBeLost && map.roll().removal(node, since).isEmpty())
        || (map.member(node).isPresent()
            && map.roll().since(node) == since
            && (!isShutOut || later.roll().removal(node, since).isPresent()));
  }

  /** Takes whatever is new in a reply, and says whether anything was. */
  public boolean learn(NodeReply reply) {
    long before = map.version();
    if (reply instanceof NodeReply.Whole(ClusterMap whole)) {
      if (whole.cluster() == map.cluster() && whole.version() > before) {
        map = whole;
        deltas.clear();
      }
    } else if (reply instanceof NodeReply.Deltas(List<MapDelta> news)) {
      for (MapDelta delta : news) {
        if (delta.version() == map.version() + 1) {
          add(delta, map.apply(delta));
        }
      }
    }
    return map.version() > before;
  }

  public NodeReply since(long version) {
    if (map.version() == 0) {
      return new NodeReply.Refused("this node has lost its map and is looking for another");
    }
    if (version <= 0 || version < map.version() - deltas.size()) {
      return new NodeReply.Whole(map);
    }
    return new NodeReply.Deltas(deltas.stream().filter(each -> each.version() > version).toList());
  }
}
