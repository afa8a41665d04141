package blackboard.core.snapshot;

import blackboard.core.ledger.EntryHeader;
import blackboard.core.store.Delta;
import blackboard.core.store.PiecesBetween;
import blackboard.core.store.Store;
import blackboard.wire.codec.Input;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.function.LongSupplier;

/**
 * The pinned versions that follow a partition's state in an image, so that a scan outlives the
 * replicas at which it began. They go from the newest to the oldest, each as its difference from
 * the one before, and so take about as much as they hold in memory.
 */
public final class PinnedPieces {
  /** Follows the format, where a delta would have a tag. */
  private static final byte MARK = 8;

  /**
   * A version's whole state.
   *
   * @param ownBytes roughly what it holds beyond the state that it was rebuilt from
   */
  public record Version(long number, Store state, long ownBytes) {}

  private final LongSupplier roomBytes;
  private final List<Version> read = new ArrayList<>();
  private long heldBytes;
  private boolean isOutOfRoom;

  /** Begins to read. The versions for which there is no room are left out. */
  public PinnedPieces(LongSupplier roomBytes) {
    this.roomBytes = roomBytes;
  }

  public static boolean isOne(byte[] piece) {
    return piece.length > 1 && piece[1] == MARK;
  }

  /** A state's own pieces, and then those of some versions, newest first. */
  public static Iterator<byte[]> after(
      Iterator<byte[]> own, Store state, List<Version> versions, int pieceBytes) {
    var left = new ArrayDeque<>(versions);
    return new Iterator<>() {
      private Iterator<byte[]> pieces = own;
      private Store base = state;

      @Override
      public boolean hasNext() {
        return pieces.hasNext() || !left.isEmpty();
      }

      @Override
      public byte[] next() {
        if (!pieces.hasNext()) {
          Version version = left.remove();
          pieces =
              new PiecesBetween(
                  base,
                  version.state,
                  pieceBytes,
                  out -> {
                    EntryHeader.writeFormat(out);
                    out.fixedByte(MARK);
                    out.varLong(version.number);
                  });
          base = version.state;
        }
        return pieces.next();
      }
    };
  }

  /** Reads one, given the image's own state. */
  public void add(byte[] piece, Store state) {
    if (isOutOfRoom) {
      return;
    }
    var in = new Input(piece);
    EntryHeader.readFormat(in);
    var _ = in.fixedByte();
    long number = in.varLong();
    Version version =
        !read.isEmpty() && read.getLast().number == number
            ? read.removeLast()
            : new Version(number, (read.isEmpty() ? state : read.getLast().state).fork(), 0);
    Delta.apply(in, version.state);
    Store base = read.isEmpty() ? state : read.getLast().state;
    long bytes =
        Math.max(
            0,
            version.state.bytesReplacedSince(base) + version.state.sizeBytes() - base.sizeBytes());
    heldBytes -= version.ownBytes;
    isOutOfRoom = heldBytes + bytes > roomBytes.getAsLong();
    if (!isOutOfRoom) {
      heldBytes += bytes;
      read.add(new Version(number, version.state, bytes));
    }
  }

  public long heldBytes() {
    return heldBytes;
  }

  /** Newest first. */
  public List<Version> versions() {
    return read.stream().map(it -> new Version(it.number, it.state.fork(), it.ownBytes)).toList();
  }
}
