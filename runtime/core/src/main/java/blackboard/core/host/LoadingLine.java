package blackboard.core.host;

import blackboard.wire.memory.Account;
import blackboard.wire.memory.Use;
import java.util.LinkedHashSet;
import java.util.Set;

/**
 * Lets a starting node's replicas load their checkpoints together only as far as those fit. A
 * checkpoint may hold rows that its log then removes, so states that fit now need not fit as they
 * were saved. A replica without room waits until those before it have replayed their logs. Any
 * thread may use it.
 */
final class LoadingLine {
  private final Account memory;

  /** The replicas that have yet to load or to replay, in the order of their coming. */
  private final Set<Place> places = new LinkedHashSet<>();

  /** What all of those are still expected to load. */
  private long comingBytes;

  LoadingLine(Account memory) {
    this.memory = memory;
  }

  /** One without a file has nothing to give up, so it waits for nobody and nobody for it. */
  synchronized Place join(long fileBytes) {
    var place = new Place(fileBytes);
    if (fileBytes > 0) {
      places.add(place);
      place.expect(fileBytes);
    }
    return place;
  }

  final class Place {
    private final long fileBytes;
    private long readBytes;
    private long expectedBytes;
    private volatile boolean waits;

    private Place(long fileBytes) {
      this.fileBytes = fileBytes;
    }

    /** Whether it may load its next piece. The first in the line always may. */
    boolean mayLoad() {
      synchronized (LoadingLine.this) {
        long freeBytes = memory.lastLineBytes() - memory.heldBytes(Use.TUPLES);
        waits = comingBytes > freeBytes && places.contains(this) && !fitsAfterOthers(freeBytes);
        return !waits;
      }
    }

    private boolean fitsAfterOthers(long freeBytes) {
      boolean isFirst = true;
      long aheadBytes = 0;
      for (Place other : places) {
        if (other == this) {
          break;
        }
        isFirst = false;
        aheadBytes += other.expectedBytes;
      }
      // A replay may wait long for a leader, so only a certain lack of room is a reason to await
      // it.
      long ownBytes = aheadBytes > 0 ? expectedBytes : fileBytes - readBytes;
      return isFirst || aheadBytes + ownBytes <= freeBytes;
    }

    boolean waits() {
      return waits;
    }

    /** Small rows take many times their bytes, so it judges the rest by what it has read. */
    void noteLoaded(int pieceBytes, long heapBytes) {
      synchronized (LoadingLine.this) {
        readBytes += pieceBytes;
        double timesFiled = Math.max(1, (double) heapBytes / Math.max(1, readBytes));
        expect((long) (timesFiled * (fileBytes - readBytes)));
      }
    }

    void noteAllLoaded() {
      synchronized (LoadingLine.this) {
        expect(0);
      }
    }

    /** It has replayed its log, or closed. */
    void leave() {
      synchronized (LoadingLine.this) {
        expect(0);
        places.remove(this);
      }
    }

    private void expect(long bytes) {
      if (places.contains(this)) {
        comingBytes += bytes - expectedBytes;
        expectedBytes = bytes;
      }
    }
  }
}
