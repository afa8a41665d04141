package blackboard.client.mirror;

import static java.util.concurrent.CompletableFuture.completedFuture;

import blackboard.wire.space.Push;
import java.util.ArrayList;
import java.util.List;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * The pushes of one partition that a mirror has not shown yet. A partition may leave a version well
 * before it is announced, so they wait here in order, and their rows are made as they arrive.
 */
public final class Inflow {
  /**
   * Rows are far larger than their patches, so they are made for only so many versions. An early
   * tier may be further ahead, and its rows are made as the mirror comes within that many.
   */
  private static final int MOST_PREPARED = 4;

  private static final int MOST_STRIDES = 1024;

  /** A push this small costs less to take in than to hand to another thread. */
  private static final int TINY_BYTES = 64;

  /** Makes the rows at the end of a path that starts at a version. */
  public interface Preparer {
    void prepare(long since, List<Stride> path);
  }

  private final Executor background;
  private final Preparer preparer;

  /** What all of the mirror's inflows may still take, past which a push leaves a gap. */
  private final AtomicLong roomBytes;

  /** On the loop thread. */
  private CompletableFuture<?> intake = completedFuture(null);

  private final TreeMap<Long, Stride> strides = new TreeMap<>();
  private long shown;
  private long heard;

  private long skipped = -1;

  /** For how many looks the mirror has waited with nothing arriving. On the loop thread. */
  private int emptyLooks;

  /** Whether it has not been heard from since the mirror last gave up waiting for it. */
  private boolean silent;

  private long awaited;
  private @Nullable CompletableFuture<Boolean> waiter;

  public Inflow(long shown, Executor background, Preparer preparer, AtomicLong roomBytes) {
    this.shown = shown;
    this.heard = shown;
    this.background = background;
    this.preparer = preparer;
    this.roomBytes = roomBytes;
  }

  /** On the loop thread. One that cannot be taken in, for whatever reason, leaves a gap. */
  public void add(byte[] body) {
    if (roomBytes.addAndGet(-body.length) < 0 && !intake.isDone() && isCrowded()) {
      roomBytes.addAndGet(body.length);
      return;
    }
    emptyLooks = 0;
    Executor where = body.length <= TINY_BYTES ? Runnable::run : background;
    intake = intake.whenCompleteAsync((_, _) -> takeIn(body), where).exceptionally(_ -> null);
  }

  private synchronized boolean isCrowded() {
    return strides.size() >= MOST_PREPARED;
  }

  private void takeIn(byte[] body) {
    roomBytes.addAndGet(body.length);
    Push push = Push.decode(body);
    var stride = new Stride(push, body.length);
    long since;
    List<Stride> path = List.of();
    synchronized (this) {
      since = shown;
      boolean fits = !isCrowded() || (roomBytes.get() > 0 && strides.size() < MOST_STRIDES);
      if (fits
          && !push.tables().isEmpty()
          && push.version() > shown
          && strides.putIfAbsent(push.version(), stride) == null) {
        roomBytes.addAndGet(-stride.sizeBytes);
        if (push.version() - since <= MOST_PREPARED) path = path(push.version());
      }
    }
    if (!path.isEmpty() && path.getLast().equals(stride)) prepare(since, path);
    CompletableFuture<Boolean> reached = null;
    synchronized (this) {
      heard = Math.max(heard, push.version());
      if (push.tables().isEmpty()) skipped = Math.max(skipped, push.version());
      silent = false;
      if (heard >= awaited) {
        reached = waiter;
        waiter = null;
      }
    }
    if (reached != null) reached.complete(true);
  }

  /** Starts to make the rows of pushes that were too far ahead when they arrived. */
  public void prepareAhead() {
    long since;
    List<Stride> path;
    synchronized (this) {
      since = shown;
      path = path(Math.min(heard, shown + MOST_PREPARED));
    }
    if (path.stream().allMatch(stride -> stride.prepared)) return;
    background.execute(() -> {
      for (int end = 1; end <= path.size(); end++) prepare(since, path.subList(0, end));
    });
  }

  private void prepare(long since, List<Stride> path) {
    if (path.getLast().prepared) return;
    preparer.prepare(since, path);
    path.getLast().prepared = true;
  }

  /** The version after which pushes are wanted. */
  public synchronized long heard() {
    return heard;
  }

  /** Completes once it is no use to wait longer for a version's push. */
  public synchronized CompletableFuture<Boolean> await(long version) {
    if (heard >= version || silent) return completedFuture(true);
    awaited = version;
    waiter = new CompletableFuture<>();
    return waiter;
  }

  /** The last version that its leader has said it would not push, or -1. */
  public synchronized long lastSkipped() {
    return skipped;
  }

  public boolean hasRoom() {
    return roomBytes.get() > 0;
  }

  /**
   * Gives up a wait if no push is on its way. One that is only late comes sooner than its rows
   * could be fetched, and all the partition's mirrors would fetch them at once. On the loop thread.
   *
   * @param mostLooks how often it may find that nothing has arrived
   */
  public void look(BooleanSupplier hearsLeader, int mostLooks) {
    if (!isAwaited()) {
      emptyLooks = 0;
    } else if (++emptyLooks > mostLooks || !hasRoom() || !hearsLeader.getAsBoolean()) {
      giveUp();
    }
  }

  private synchronized boolean isAwaited() {
    return waiter != null;
  }

  /** Ends the wait, if there is one, and all later ones until a push arrives. */
  private void giveUp() {
    CompletableFuture<Boolean> abandoned;
    synchronized (this) {
      abandoned = waiter;
      waiter = null;
      silent |= abandoned != null;
    }
    if (abandoned != null) abandoned.complete(false);
  }

  /** The strides from the version that is shown towards another, as far as there is no gap. */
  public synchronized List<Stride> path(long version) {
    List<Stride> path = new ArrayList<>();
    for (Stride stride : strides.headMap(version, true).values()) {
      if (stride.version != shown + path.size() + 1) break;
      path.add(stride);
    }
    return path;
  }

  /** Notes that all of the mirror's tables have advanced to a version. */
  public synchronized void passed(long version) {
    shown = version;
    heard = Math.max(heard, version);
    var old = strides.headMap(version, true);
    old.values().forEach(stride -> roomBytes.addAndGet(stride.sizeBytes));
    old.clear();
  }
}
