package blackboard.core.log;

import blackboard.core.machine.Image;
import blackboard.wire.Network;
import java.util.Iterator;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Writes a node's own checkpoints, at a rate that follows the log's. They share its disk, so a
 * burst of them would hold up every commit (journal/checkpoints-in-step.md).
 */
final class ImageWriter {
  private static final long NANOS_PER_MILLI = 1_000_000;

  /** Small checkpoints cost a sync each, however few their bytes. */
  private static final long MIN_COST_BYTES = 1 << 20;

  private static final long MAX_AT_ONCE_BYTES = 64 << 20;

  /** Of the full rate. At this a light load keeps its log short. */
  private static final double LEAST_SHARE = 1.0 / 32;

  /** An image holds memory while it is written. A lower share comes from rests between them. */
  private static final double LEAST_SHARE_OF_ONE = 0.25;

  private static final int STEEPNESS = 8;

  /** So much of its budget is logged while all groups are written once. */
  private static final double BUDGET_PER_ROUND = 0.75;

  /** Those that are written together end together, and the log grows until they have. */
  private static final int LEAST_TURNS_PER_BUDGET = 16;

  private static final double SMOOTHING_SECONDS = 2;

  private static final double FULL_RATE_URGENCY = 1.25;

  /** Past this, the log grows faster than checkpoints at any set rate let it be trimmed. */
  private static final double UNLIMITED_URGENCY = 1.5;

  /** A machine waits for a hurried image, so small pieces share one trip through the loop. */
  private static final int MOST_HURRIED_PIECES = 16;

  private static final int HURRIED_STEP_BYTES = 1 << 20;

  private final Network loop;
  private final Chores chores;
  private final long bytesPerSecond;
  private long nextWriteNanos;
  private long underWayBytes;
  private long atOnceBytes = MAX_AT_ONCE_BYTES;

  /** How much of its budget the log has used. */
  private double urgency;

  /** Of the full rate. */
  private double share = 1;

  private double logBytesPerSecond;
  private long pacedLogBytes;
  private long pacedNanos;

  /** What has been written beyond the share. No checkpoint begins until that is made up for. */
  private double aheadBytes;

  ImageWriter(Network loop, Chores chores, long bytesPerSecond) {
    this.loop = loop;
    this.chores = chores;
    this.bytesPerSecond = bytesPerSecond;
    this.nextWriteNanos = loop.nanos();
    this.pacedNanos = loop.nanos();
  }

  /** How many more bytes of checkpoints to start now. A frozen image holds memory as it waits. */
  long roomBytes(long diskBytes) {
    return aheadBytes > 0 ? 0 : Math.clamp(diskBytes, 1, atOnceBytes) - underWayBytes;
  }

  /** The same for checkpoints that cannot wait for the log to grow. */
  long roomOutOfTurnBytes(long diskBytes) {
    return Math.clamp(diskBytes, 1, MAX_AT_ONCE_BYTES) - underWayBytes;
  }

  static long costBytes(long sizeBytes) {
    return Math.max(sizeBytes, MIN_COST_BYTES);
  }

  /**
   * Sets the rate by how fast the log grows. Its length counts only once that has failed to keep it
   * within its budget: a rate that followed the length would repeat each round's bursts in the
   * next.
   *
   * @param appendedBytes all that has been logged
   * @param roundBytes the size of all groups' checkpoints
   */
  void pace(long appendedBytes, long logBytes, long budgetBytes, long roundBytes) {
    long now = loop.nanos();
    double seconds = (now - pacedNanos) / 1e9;
    logBytesPerSecond =
        (logBytesPerSecond * SMOOTHING_SECONDS + (appendedBytes - pacedLogBytes))
            / (SMOOTHING_SECONDS + seconds);
    pacedNanos = now;
    pacedLogBytes = appendedBytes;

    urgency = (double) logBytes / budgetBytes;
    double inStep = logBytesPerSecond * roundBytes / (BUDGET_PER_ROUND * budgetBytes);
    double overdue = StrictMath.pow(urgency / FULL_RATE_URGENCY, STEEPNESS);
    share = Math.clamp(Math.max(inStep / bytesPerSecond, overdue), LEAST_SHARE, 1);
    atOnceBytes =
        urgency > 1
            ? MAX_AT_ONCE_BYTES
            : Math.clamp(budgetBytes / LEAST_TURNS_PER_BUDGET, 1, MAX_AT_ONCE_BYTES);
    double allowedBytes = share * bytesPerSecond * seconds;
    aheadBytes = share < LEAST_SHARE_OF_ONE ? Math.max(0, aheadBytes - allowedBytes) : 0;
  }

  Copy write(Image image, CheckpointWriter target, Consumer<Boolean> done) {
    long costBytes = costBytes(image.sizeBytes());
    underWayBytes += costBytes;
    Consumer<Boolean> release =
        adopted -> {
          underWayBytes -= costBytes;
          done.accept(adopted);
        };
    var copy = new Copy(image, target, release);
    copy.step();
    return copy;
  }

  /** One checkpoint on its way to the disk. */
  final class Copy {
    /** This is null once it is given up, or all are written. */
    private volatile @Nullable Iterator<byte[]> pieces;

    private @Nullable Image image;
    private final CheckpointWriter target;
    private final Consumer<Boolean> done;
    private int stepBytes;
    private boolean more;
    private boolean hurried;

    Copy(Image image, CheckpointWriter target, Consumer<Boolean> done) {
      this.image = image;
      pieces = image.pieces();
      this.target = target;
      this.done = done;
    }

    /** Lets go of the frozen state at once, though the next piece may be long in coming. */
    void abandon() {
      closeImage();
      target.abandon();
    }

    private void closeImage() {
      pieces = null;
      if (image != null) {
        image.close();
        image = null;
      }
    }

    void hurry() {
      hurried = true;
    }

    private void step() {
      boolean isAwaited = hurried;
      chores.run(() -> writePieces(isAwaited), this::written);
    }

    /** Runs in the background, where making the piece holds up nothing else. */
    private void writePieces(boolean isAwaited) {
      int count = isAwaited ? MOST_HURRIED_PIECES : 1;
      Iterator<byte[]> source = pieces;
      stepBytes = 0;
      for (int i = 0;
          i < count && stepBytes < HURRIED_STEP_BYTES && source != null && source.hasNext();
          i++) {
        byte[] piece = source.next();
        stepBytes += piece.length;
        target.write(piece, isAwaited);
      }
      more = source != null && source.hasNext();
    }

    private void written(boolean hadRoom) {
      if (pieces == null) {
        done.accept(false);
        return;
      }
      if (!hadRoom || !more) {
        closeImage();
        target.finish(done);
        return;
      }
      if (hurried) {
        step();
        return;
      }
      long now = loop.nanos();
      double rate = bytesPerSecond * Math.max(share, LEAST_SHARE_OF_ONE);
      aheadBytes += stepBytes;
      long costNanos = urgency > UNLIMITED_URGENCY ? 0 : (long) (stepBytes * 1e9 / rate);
      // The piece's own time counts towards its share.
      nextWriteNanos = now + Math.max(nextWriteNanos - now + costNanos, 0);
      long waitMillis = (nextWriteNanos - now) / NANOS_PER_MILLI;
      if (waitMillis > 0) {
        loop.schedule(waitMillis, this::step);
      } else {
        step();
      }
    }
  }
}
