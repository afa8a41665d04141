package blackboard.core.host;

import java.util.ArrayList;
import java.util.List;

/**
 * Lets a node send only a few images at once. That bounds the pieces in memory at both ends, and
 * makes the first groups whole sooner.
 */
final class ImageQueue {
  private static final int MAX_AT_ONCE = 3;

  /** The first few have started. */
  private final List<ImageSender> senders = new ArrayList<>();

  void add(ImageSender sender) {
    senders.add(sender);
    if (senders.size() <= MAX_AT_ONCE) {
      sender.start();
    }
  }

  void remove(ImageSender sender) {
    int place = senders.indexOf(sender);
    senders.remove(place);
    if (place < MAX_AT_ONCE && senders.size() >= MAX_AT_ONCE) {
      senders.get(MAX_AT_ONCE - 1).start();
    }
  }
}
