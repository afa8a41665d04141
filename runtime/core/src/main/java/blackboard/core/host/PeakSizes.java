package blackboard.core.host;

import java.util.ArrayDeque;

/** The largest that one replica's state has been since each entry, to within a few percent. */
final class PeakSizes {
  /** A size that is within this part of an earlier peak only prolongs that peak. */
  private static final int ALIKE_PARTS = 32;

  private record Peak(long lastIndex, long bytes) {}

  /** Each is later and smaller than the one before, so there are at most a few hundred. */
  private final ArrayDeque<Peak> peaks = new ArrayDeque<>();

  /** Notes a size that the state had at an entry, or shortly before it. */
  void note(long index, long bytes) {
    long peakBytes = bytes;
    while (!peaks.isEmpty() && peaks.getLast().bytes <= bytes + bytes / ALIKE_PARTS) {
      peakBytes = Math.max(peakBytes, peaks.removeLast().bytes);
    }
    peaks.add(new Peak(index, peakBytes));
  }

  long bytesAfter(long index) {
    return peaks.stream()
        .filter(peak -> peak.lastIndex > index)
        .mapToLong(Peak::bytes)
        .findFirst()
        .orElse(0);
  }
}
