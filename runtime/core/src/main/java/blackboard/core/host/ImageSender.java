package blackboard.core.host;

import blackboard.core.limits.Limits;
import blackboard.core.log.Checkpoint;
import blackboard.core.log.Storage;
import blackboard.core.machine.Image;
import blackboard.core.mesh.Loop;
import blackboard.core.raft.Message.ImageOffer;
import blackboard.core.raft.Message.ImagePiece;
import java.util.ArrayDeque;
import java.util.Iterator;
import org.jspecify.annotations.Nullable;

/**
 * Streams a frozen image of the leader's state to one follower. Pieces are cut in the background,
 * and only a window ahead of what the follower has written. The image is taken from memory, unless
 * the last one found no room there. Then it is read from a fresh checkpoint, so that the machine
 * waits at most for its own disk, and never for a follower or its link.
 */
final class ImageSender {
  private static final int MAX_BYTES_AHEAD = 4 << 20;
  private static final int PATIENCE_MILLIS = 30_000;
  private static final int CHECKPOINT_RECHECK_MILLIS = 20;

  /** A copy at full speed would fill the disk's queue, and every commit would wait behind it. */
  private static final int BYTES_PER_MILLI = 40 << 10;

  private final Loop loop;
  private final Threads threads;
  private final Limits limits;
  private final Storage storage;
  private final StoredLog log;
  private final Replica replica;
  private final Feed feed;
  final int node;
  private final boolean isFromDisk;
  final long stream;
  private long index;
  private @Nullable Image image;
  private @Nullable Iterator<byte[]> pieces;
  private final ArrayDeque<Integer> unwrittenSizes = new ArrayDeque<>();
  private long unwrittenBytes;
  private int sentCount;
  private int writtenCount;
  private boolean cutting;
  private boolean stopped;

  ImageSender(
      Facilities shared, Replica replica, Feed feed, StoredLog log, int node, boolean isFromDisk) {
    this.isFromDisk = isFromDisk;
    this.log = log;
    storage = shared.storage();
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
    if (isFromDisk) {
      // Consensus is calling, and must not be called back before it returns.
      loop.execute(this::awaitCheckpoint);
    } else {
      feed.freeze(this::offer);
    }
    index = feed.index();
  }

  /** An older checkpoint might be larger than the size that the follower has agreed to take. */
  private void awaitCheckpoint() {
    if (stopped) {
      return;
    }
    Checkpoint saved = log.log().checkpoint().filter(it -> it.index() >= index).orElse(null);
    if (saved != null) {
      index = saved.index();
      var file =
          new SavedImage(
              log.log().readCheckpoint(), log.log().checkpointBytes(), this::inBackground);
      offer(new Feed.Frozen(index, saved.term(), Replica.membersOf(saved), file));
    } else if (storage.full().isPresent()) {
      end(false);
    } else {
      replica.checkpoint();
      loop.schedule(CHECKPOINT_RECHECK_MILLIS, this::awaitCheckpoint);
    }
  }

  private void offer(Feed.Frozen frozen) {
    if (stopped) {
      frozen.image().close();
      return;
    }
    image = frozen.image();
    long term = replica.raft.term();
    replica.send(node, new ImageOffer(term, stream, index, frozen.term(), frozen.members()));
    pieces = frozen.image().pieces();
    cutNext();
    watch();
  }

  void written(int count) {
    for (; writtenCount < Math.min(count, sentCount); writtenCount++) {
      unwrittenBytes -= unwrittenSizes.removeFirst();
    }
    // A replaced checkpoint keeps its blocks while it is open, and writes must not wait for those.
    if (isFromDisk
        && image != null
        && log.checkpointIndex() > index
        && storage.full().isPresent()) {
      end(false);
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

  /** Ends the copy if it holds memory, which the machine needs, and says whether it did. */
  boolean giveWay() {
    if (image == null || isFromDisk) {
      return false;
    }
    end(false);
    return true;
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
    inBackground(cut);
  }

  private void inBackground(Runnable job) {
    threads.background().execute(loop.stopOnFailure(job));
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
