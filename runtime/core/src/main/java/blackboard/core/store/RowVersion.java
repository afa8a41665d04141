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
  private static final int OVERHEAD_BYTES = 48;

  /**
   * A chain may hold this many times its row's bytes. Each new array leaves the last as old
   * garbage, which costs the collector far more than the copy costs here.
   */
  static final int ROWS_PER_CHAIN = 4;

  private static final byte[] NO_PATCH = {};

  private final byte[] shared;

  /** What the array's first version holds, through the links, to reach this one. */
  private final int chainBytes;

  /** The patch that leads on from this version, if any does, and where it leads. */
  private byte[] patch = NO_PATCH;

  private @Nullable RowVersion next;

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
   * So does a long chain, which bounds what an old version holds and costs to read.
   */
  RowVersion patched(byte[] patch) {
    synchronized (shared) {
      if (takes(patch)) {
        var after = new RowVersion(shared, chainBytes + linkBytes(patch));
        this.patch = patch;
        next = after;
        Patch.applyInPlace(shared, patch);
        return after;
      }
    }
    return look(bytes -> of(bytes, patch));
  }

  static int linkBytes(byte[] patch) {
    return patch.length + OVERHEAD_BYTES;
  }

  /** Whether {@link #patched} would change the array in place. */
  boolean takes(byte[] patch) {
    synchronized (shared) {
      return next == null
          && (long) chainBytes + linkBytes(patch) <= (long) ROWS_PER_CHAIN * shared.length;
    }
  }

  int length() {
    return shared.length;
  }

  boolean sharesArrayWith(RowVersion other) {
    return shared == other.shared;
  }

  /** Shows the array, and the links that lead on from this version. */
  void visitParts(Parts parts, long birth, long arrayBytes) {
    synchronized (shared) {
      parts.visit(shared, birth, arrayBytes);
      for (RowVersion each = this; each.next != null; each = each.next) {
        parts.visit(each, birth, linkBytes(each.patch));
      }
    }
  }

  /** The patch that made another version from this one, if one did. */
  byte @Nullable [] patchTo(RowVersion after) {
    synchronized (shared) {
      return next == after ? patch : null;
    }
  }

  /** A copy of the content. */
  byte[] bytes() {
    var patches = new ArrayDeque<byte[]>();
    byte[] bytes;
    synchronized (shared) {
      bytes = shared.clone();
      for (RowVersion each = this; each.next != null; each = each.next) {
        patches.push(each.patch);
      }
    }
    patches.forEach(each -> Patch.undoInPlace(bytes, each));
    return bytes;
  }

  /** The content, good until any version is next patched. It must not be changed. */
  byte[] lend() {
    return look(bytes -> bytes);
  }

  /** Shows the content, without a copy if it can. The reader must neither keep nor change it. */
  <T> T look(Function<byte[], T> reader) {
    synchronized (shared) {
      if (next == null) {
        return reader.apply(shared);
      }
    }
    return reader.apply(bytes());
  }
}
