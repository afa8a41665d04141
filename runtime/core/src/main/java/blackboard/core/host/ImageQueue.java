package blackboard.core.host;

import java.util.ArrayList;
import java.util.List;

/**
 * Lets a node send only a few images at once. That bounds the pieces in memory at both ends, and
 * makes the first groups whole sooner. Copies that a group lacks have a line of their own, so they
 * never wait behind those that only move a replica.
 */
final class ImageQueue {
  private static final int MAX_AT_ONCE = 3;

  // The first few of each have started.
  private final List<ImageSender> repairs = new ArrayList<>();
  private final List<ImageSender> others = new ArrayList<>();

  void add(ImageSender sender, boolean isRepair) {
    List<ImageSender> senders = isRepair ? repairs : others;
    senders.add(sender);
    if (senders.size() <= MAX_AT_ONCE) {
      sender.start();
    }
  }

  void remove(ImageSender sender) {
    List<ImageSender> senders = repairs.contains(sender) ? repairs : others;
    int place = senders.indexOf(sender);
    senders.remove(place);
    if (place < MAX_AT_ONCE && senders.size() >= MAX_AT_ONCE) {
      senders.get(MAX_AT_ONCE - 1).start();
    }
  }
}
