package blackboard.client.mirror;

import blackboard.wire.space.Key;
import java.lang.ref.WeakReference;
import java.util.ArrayDeque;
import java.util.Map;

/**
 * Bounds the rows that were fetched for old views, and had changed by the time they came. They are
 * outside the cache, and each slow reader's view would gather a copy of its own.
 */
public final class LateRows {
  /** Weak, so that the rows still go with their view. */
  private record Late(WeakReference<Map<Key, ?>> holder, Key key, long bytes) {}

  private final ArrayDeque<Late> rows = new ArrayDeque<>();
  private long mostBytes;
  private long bytes;

  /** Until this is called there is no bound. */
  public synchronized void limitTo(long newMostBytes) {
    mostBytes = newMostBytes;
  }

  /** Notes rows that a view has been given, and takes the oldest others from theirs. */
  public synchronized void added(Map<Key, ?> holder, Key key, long weightBytes) {
    if (mostBytes == 0) return;
    while (!rows.isEmpty() && bytes + weightBytes > mostBytes) {
      Late oldest = rows.remove();
      bytes -= oldest.bytes;
      Map<Key, ?> held = oldest.holder.get();
      if (held != null) held.remove(oldest.key);
    }
    rows.add(new Late(new WeakReference<>(holder), key, weightBytes));
    bytes += weightBytes;
  }
}
