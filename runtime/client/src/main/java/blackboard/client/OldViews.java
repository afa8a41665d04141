package blackboard.client;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Lets go of the rows that only a mirror's old views need. Left to the collector they would outlive
 * their use by far: each view leads to the next, so one dead view in the old generation keeps all
 * later ones, and every row that they replaced, until the next old collection.
 */
final class OldViews {
  private record Old(MirrorView view, long sinceNanos, long bytes) {}

  private final ArrayDeque<Old> views = new ArrayDeque<>();
  private final LongSupplier mostBytes;
  private long bytes;
  private @Nullable Duration grace;

  /** Past {@code mostBytes} of replaced rows, not even a view that is held keeps its own. */
  OldViews(LongSupplier mostBytes) {
    this.mostBytes = mostBytes;
  }

  synchronized void releaseAfter(Duration newGrace) {
    grace = newGrace;
  }

  /** Notes that a view is no longer the latest. A held view needs the later ones too. */
  synchronized void superseded(MirrorView view, long nanos) {
    if (grace == null) return;
    views.add(new Old(view, nanos, view.replacedBytes()));
    bytes += views.getLast().bytes;
    while (!views.isEmpty()
        && nanos - views.getFirst().sinceNanos >= grace.toNanos()
        && (bytes > mostBytes.getAsLong() || !views.getFirst().view.isHeld())) {
      bytes -= views.getFirst().bytes;
      views.remove().view.release();
    }
  }
}
