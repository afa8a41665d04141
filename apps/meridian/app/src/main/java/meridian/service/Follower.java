package meridian.service;

import static java.util.concurrent.CompletableFuture.failedFuture;

import blackboard.client.BlackboardException;
import blackboard.client.MirrorView;
import blackboard.web.HttpError;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import meridian.index.profile.FeedCopier;
import meridian.rules.FeedCopy.Copied;
import org.jspecify.annotations.Nullable;

/**
 * Keeps one profile up with the car's traffic, and lets lookups wait for that. To save work, a
 * service leaves the copying to whichever did it last, until that one is late.
 */
final class Follower implements AutoCloseable {
  private static final Duration LATE = Duration.ofMillis(300);

  /** A regional service must fetch most cells, and a large copy sends a part each second. */
  private static final Duration VERY_LATE = Duration.ofSeconds(3);

  private static final Duration LOOK_INTERVAL = Duration.ofMillis(100);

  /** A copier lasts for as long as both spaces stay open. */
  private record Pairing(SpaceLink.Open cars, SpaceLink.Open owns, FeedCopier copier) {}

  private final String profile;
  private final SpaceLink car;
  private final SpaceLink own;
  private final Thread thread = Thread.ofPlatform().daemon().name("follower").unstarted(this::keep);
  private volatile boolean closed;
  private volatile String trouble = "";
  private @Nullable Pairing pairing;

  /** That of the state which has been seen to be behind since {@link #behindNanos}, or -1. */
  private long behindToken = -1;

  private long behindNanos;

  Follower(String profile, SpaceLink car, SpaceLink own) {
    this.profile = profile;
    this.car = car;
    this.own = own;
    thread.start();
  }

  /** A view, this or a later one, that has all the traffic acknowledged before this call. */
  CompletableFuture<MirrorView> fresh(CompletableFuture<MirrorView> least, Duration patience) {
    long endNanos = System.nanoTime() + patience.toNanos();
    SpaceLink.Open cars = car.opened();
    return cars.mirror()
        .fresh(patience)
        .thenCompose(due ->
            least.thenCompose(view ->
                own.once(view, it -> FeedCopier.covers(it, cars.name(), due.version()), endNanos)))
        .exceptionallyCompose(failure -> failedFuture(explained(failure)));
  }

  private Throwable explained(Throwable failure) {
    String why = trouble;
    return why.isEmpty() || !(failure.getCause() instanceof BlackboardException)
        ? failure
        : HttpError.unavailable("the profile " + profile + " cannot get the car's traffic: " + why);
  }

  private void keep() {
    try {
      while (!closed) {
        try {
          step();
        } catch (RuntimeException | ExecutionException e) {
          // A space is out of reach or damaged. Lookups that wait in vain are told why.
          trouble = String.valueOf((e.getCause() == null ? e : e.getCause()).getMessage());
          Thread.sleep(LOOK_INTERVAL);
        }
      }
    } catch (InterruptedException _) {
      // Closed.
    }
  }

  private void step() throws InterruptedException, ExecutionException {
    Pairing now = pairing();
    MirrorView cars = now.cars.mirror().latest();
    MirrorView owns = now.owns.mirror().latest();
    if (FeedCopier.covers(owns, now.cars.name(), cars.version())
        && !now.copier.isAhead(FeedCopier.copied(owns), cars)) {
      behindToken = -1;
      trouble = "";
    } else if (isItsTurn(FeedCopier.copied(owns), now.copier) && now.copier.copy()) {
      now.owns.mirror().fresh(Writer.PATIENCE).get();
      trouble = "";
      return;
    }
    CompletableFuture.anyOf(
            now.cars.mirror().atLeast(cars.version() + 1, LOOK_INTERVAL),
            now.owns.mirror().atLeast(owns.version() + 1, LOOK_INTERVAL))
        .handle((_, _) -> true)
        .get();
  }

  private boolean isItsTurn(Copied copied, FeedCopier copier) {
    if (copied.token() != behindToken) {
      behindToken = copied.token();
      behindNanos = System.nanoTime();
    }
    Duration late = copied.isWhole() && car.regions() == null ? LATE : VERY_LATE;
    return copier.hasMade(copied) || System.nanoTime() - behindNanos > late.toNanos();
  }

  @SuppressWarnings("ReferenceEquality")
  private Pairing pairing() {
    SpaceLink.Open cars = car.opened();
    SpaceLink.Open owns = own.opened();
    Pairing known = pairing;
    if (known == null || known.cars != cars || known.owns != owns) {
      var copier =
          new FeedCopier(
              profile, cars.name(), cars.mirror(), owns.mirror(), it -> owns.space().write(it));
      known = new Pairing(cars, owns, copier);
      pairing = known;
    }
    return known;
  }

  @Override
  public void close() {
    closed = true;
    thread.interrupt();
  }
}
