package blackboard.core.host;

import blackboard.core.limits.Limits;
import blackboard.core.machine.Image;
import blackboard.core.mesh.Loop;
import blackboard.core.raft.Message.ImageOffer;
import blackboard.core.raft.Message.ImagePiece;
import java.util.ArrayDeque;
import java.util.Iterator;
import org.jspecify.annotations.Nullable;

/**
 * Streams a frozen image of the leader's state to one follower. Pieces are cut in the background,
 * and only a window ahead of what the follower has written.
 */
final class ImageSender {
  private static final int MAX_BYTES_AHEAD = 4 << 20;
  private static final int PATIENCE_MILLIS = 30_000;

  /** A machine that waits for this image waits no longer than this for the follower's next word. */
  private static final long AWAITED_PATIENCE_NANOS = 2_000_000_000L;

  /** A copy at full speed would fill the disk's queue, and every commit would wait behind it. */
  private static final int BYTES_PER_MILLI = 40 << 10;

  private final Loop loop;
  private final Threads threads;
  private final Limits limits;
  private final Replica replica;
  private final Feed feed;
  final int node;
  private final boolean isRetry;
  final long stream;
  private long index;
  private @Nullable Image image;
  private @Nullable Iterator<byte[]> pieces;
  private final ArrayDeque<Integer> unwrittenSizes = new ArrayDeque<>();
  private long unwrittenBytes;
  private int sentCount;
  private int writtenCount;
  private long progressNanos;
  private boolean hurried;
  private boolean cutting;
  private boolean stopped;

  /** {@code isRetry} says that the follower's last image gave way for lack of room. */
  ImageSender(Facilities shared, Replica replica, Feed feed, int node, boolean isRetry) {
    this.isRetry = isRetry;
    this.feed = feed;
    loop = shared.loop();
    threads = shared.threads();
    limits = shared.limits();
    this.replica = replica;
    this.node = node;
    stream = shared.random().nextLong();
  }

  /** Where the follower will go on from, once that is known. */
  long firstIndexNeeded() {
    return index == 0 ? Long.MAX_VALUE : index + 1;
  }

  void start() {
    feed.freeze(frozen -> {
      if (stopped) {
        frozen.image().close();
      } else {
        image = frozen.image();
        progressNanos = loop.nanos();
        long term = replica.raft.term();
        replica.send(node, new ImageOffer(term, stream, index, frozen.term(), frozen.members()));
        pieces = frozen.image().pieces();
        cutNext();
        watch();
      }
    });
    index = feed.index();
  }

  void written(int count) {
    for (; writtenCount < Math.min(count, sentCount); writtenCount++) {
      unwrittenBytes -= unwrittenSizes.removeFirst();
      progressNanos = loop.nanos();
    }
    cutNext();
  }

  void end(boolean installed) {
    if (!stopped) {
      replica.raft.imageEnded(node, index, installed);
    }
  }

  void stop() {
    stopped = true;
    closeImage();
  }

  /**
   * The machine has no room to go on beside its images. A first attempt is given up, and then this
   * is true. A second is hurried instead, or a busy group's follower might never get its copy.
   */
  boolean giveWay() {
    if (image == null) {
      return false;
    }
    hurried = true;
    if (!isRetry || loop.nanos() - progressNanos > AWAITED_PATIENCE_NANOS) {
      end(false);
    }
    return !isRetry;
  }

  private void closeImage() {
    if (image != null) {
      image.close();
    }
    image = null;
    pieces = null;
  }

  private void cutNext() {
    Iterator<byte[]> source = pieces;
    int aheadBytes = Math.min(limits.windowBytes(), MAX_BYTES_AHEAD);
    if (source == null || cutting || unwrittenBytes >= aheadBytes) {
      return;
    }
    cutting = true;
    Runnable cut =
        () -> {
          boolean last = !source.hasNext();
          byte[] bytes = last ? new byte[0] : source.next();
          loop.execute(() -> send(last, bytes));
        };
    threads.background().execute(loop.stopOnFailure(cut));
  }

  private void send(boolean last, byte[] bytes) {
    if (!stopped) {
      replica.send(node, new ImagePiece(stream, sentCount++, last, bytes));
      unwrittenSizes.add(bytes.length);
      unwrittenBytes += bytes.length;
      if (last) {
        closeImage();
      }
      loop.schedule(
          hurried ? 0 : bytes.length / BYTES_PER_MILLI,
          () -> {
            cutting = false;
            cutNext();
          });
    }
  }

  private void watch() {
    int before = writtenCount;
    loop.schedule(
        PATIENCE_MILLIS,
        () -> {
          if (writtenCount == before) {
            end(false);
          } else if (!stopped) {
            watch();
          }
        });
  }
}
