package blackboard.core.host;

import blackboard.core.log.GroupLog;
import blackboard.core.log.Storage;
import blackboard.core.raft.Members;
import blackboard.wire.Group;
import blackboard.wire.codec.Codec;
import java.util.List;

/**
 * Decides whether a new replica may start sure. It may if this node cannot have held one of that
 * group before: its disk has been trusted since before the group existed, and it has never dropped
 * a replica of that space or of a later one.
 */
final class Founding {
  /** Not a group: its saved state is the highest space that a replica has been dropped from. */
  private static final Group DROPPED = Storage.FIRST_NOTE;

  private static final Codec<Integer> SPACE = Codec.of(Integer.class);

  private final int node;
  private final Storage storage;
  private final GroupLog dropped;

  Founding(int node, Storage storage) {
    this.node = node;
    this.storage = storage;
    dropped = storage.group(DROPPED);
  }

  static boolean isReal(Group group) {
    return group.space() >= 0;
  }

  /** The members that a replica starts from if it has no saved state. */
  Members begin(GroupLog log, List<Founder> founders) {
    if (founders.isEmpty() || log.state().length > 0 || log.lastIndex() > 0) {
      return Members.NONE;
    }
    if (founders.contains(new Founder(node, storage.bootId()))
        && log.group().space() > highestDroppedSpace()) {
      log.markSure();
    }
    return Members.founding(founders.stream().map(Founder::node).toList());
  }

  void end(Group group) {
    if (group.space() > highestDroppedSpace()) {
      dropped.saveState(SPACE.encode(group.space()));
    }
  }

  private int highestDroppedSpace() {
    return dropped.state().length == 0 ? -1 : SPACE.decode(dropped.state());
  }
}
