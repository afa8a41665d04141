package blackboard.core.store;

import blackboard.wire.space.Patch;
import java.util.ArrayDeque;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * One version of a large row that has been patched. Successive versions share one array, which
 * holds the newest; each older one has only the patch that led on from it, and is rebuilt when it
 * is read. So a change leaves a patch behind, not a copy for the collector to move. These are
 * Baker's persistent arrays ("Shallow binding makes functional arrays fast"), without rerooting.
 *
 * <p>A version's content never changes, and any thread may read it. The array's lock guards it and
 * the links.
 */
final class RowVersion {
  /** Roughly what a version and its patch cost besides the patch's bytes. */
  private static final int OVERHEAD_BYTES = 64;

  private record Link(byte[] patch, RowVersion next) {}

  private final byte[] shared;

  /** What the array's first version holds, through the links, to reach this one. */
  private final int chainBytes;

  private @Nullable Link link;

  private RowVersion(byte[] shared, int chainBytes) {
    this.shared = shared;
    this.chainBytes = chainBytes;
  }

  /** What a patch makes of a row's bytes, which stay as they are. */
  static RowVersion of(byte[] before, byte[] patch) {
    return new RowVersion(Patch.apply(before, patch), 0);
  }

  /**
   * What a checked patch makes of this version. A fork that parts from another starts a new array.
   * So does a chain as large as the row, which bounds what an old version holds and costs to read.
   */
  RowVersion patched(byte[] patch) {
    synchronized (shared) {
      if (takes(patch)) {
        link = new Link(patch, new RowVersion(shared, chainBytes + patch.length + OVERHEAD_BYTES));
        Patch.applyInPlace(shared, patch);
        return link.next;
      }
    }
    return look(bytes -> of(bytes, patch));
  }

  /** Whether {@link #patched} would change the array in place. */
  boolean takes(byte[] patch) {
    synchronized (shared) {
      return link == null && (long) chainBytes + patch.length + OVERHEAD_BYTES <= shared.length;
    }
  }

  int length() {
    return shared.length;
  }

  /** Roughly the heap that was saved by not copying the row to make this version from another. */
  int bytesSharedWith(RowVersion before) {
    return shared == before.shared ? shared.length - (chainBytes - before.chainBytes) : 0;
  }

  /** The patch that made another version from this one, if one did. */
  byte @Nullable [] patchTo(RowVersion after) {
    synchronized (shared) {
      return link != null && link.next == after ? link.patch : null;
    }
  }

  /** A copy of the content. */
  byte[] bytes() {
    var patches = new ArrayDeque<byte[]>();
    byte[] bytes;
    synchronized (shared) {
      bytes = shared.clone();
      for (Link each = link; each != null; each = each.next.link) {
        patches.push(each.patch);
      }
    }
    patches.forEach(patch -> Patch.undoInPlace(bytes, patch));
    return bytes;
  }

  /** The content, good until any version is next patched. It must not be changed. */
  byte[] lend() {
    return look(bytes -> bytes);
  }

  /** Shows the content, without a copy if it can. The reader must neither keep nor change it. */
  <T> T look(Function<byte[], T> reader) {
    synchronized (shared) {
      if (link == null) {
        return reader.apply(shared);
      }
    }
    return reader.apply(bytes());
  }
}
