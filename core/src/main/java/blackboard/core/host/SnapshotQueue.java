package blackboard.core.host;

import java.util.ArrayList;
import java.util.List;

/**
 * Lets a node send only a few snapshots at once. That bounds the pieces in memory at both ends, and
 * makes the first groups whole sooner.
 */
final class SnapshotQueue {
  private static final int MOST_AT_ONCE = 3;

  /** The first few have started. */
  private final List<SnapshotSender> senders = new ArrayList<>();

  void add(SnapshotSender sender) {
    senders.add(sender);
    if (senders.size() <= MOST_AT_ONCE) {
      sender.start();
    }
  }

  void remove(SnapshotSender sender) {
    int place = senders.indexOf(sender);
    senders.remove(place);
    if (place < MOST_AT_ONCE && senders.size() >= MOST_AT_ONCE) {
      senders.get(MOST_AT_ONCE - 1).start();
    }
  }
}
