package blackboard.core.host;

import blackboard.core.limits.Limits;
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

  /** A copy at full speed would fill the disk's queue, and every commit would wait behind it. */
  private static final int BYTES_PER_MILLI = 40 << 10;

  private final Loop loop;
  private final Threads threads;
  private final Limits limits;
  private final Replica replica;
  private final Feed feed;
  private final int node;
  final long stream;
  private long index;
  private @Nullable Iterator<byte[]> pieces;
  private final ArrayDeque<Integer> unwrittenSizes = new ArrayDeque<>();
  private long unwrittenBytes;
  private int sentCount;
  private int writtenCount;
  private boolean cutting;
  private boolean stopped;

  ImageSender(Facilities shared, Replica replica, Feed feed, int node) {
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
      if (!stopped) {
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
      pieces = last ? null : pieces;
      loop.schedule(
          bytes.length / BYTES_PER_MILLI,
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
