package meridian.index;

import blackboard.client.Match;
import blackboard.client.Space;
import java.time.Duration;
import java.util.Arrays;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.locks.LockSupport;
import meridian.graph.BadInputException;
import meridian.rules.Catalog;
import meridian.rules.IdPage;

/**
 * A loader's right to write into an unfinished load. Loaders write the same cells, so they may
 * overlap until weights begin to change. After that a late cell would undo a repair. So the latest
 * first share takes over from any earlier one, and it closes the load to the other shares before it
 * changes a weight.
 */
final class Tenure {
  /** A page of no map, which says what is being loaded for as long as that takes. */
  private static final long LABEL_KEY = -1;

  private static final Duration CHECK_INTERVAL = Duration.ofSeconds(2);

  /** The label's row holds the fingerprint in place of ids, and the rest in place of vertices. */
  private record Label(long[] fingerprint, long owner, boolean closed) {
    static Optional<Label> of(Space space) {
      return space
          .read(Match.of(IdPage.class).at(LABEL_KEY))
          .map(page -> new Label(page.ids(), page.vertices()[0], page.vertices()[1] != 0));
    }

    void save(Space space) {
      space.write(new IdPage(LABEL_KEY, fingerprint, new long[] {owner, closed ? 1 : 0}));
    }
  }

  private final Space space;
  private final Share share;
  private final long loader = UUID.randomUUID().getLeastSignificantBits();
  private final boolean alone;
  private long checkedNanos = System.nanoTime();

  Tenure(Space space, Share share) {
    this.space = space;
    this.share = share;
    Label label = Label.of(space).orElseThrow(Tenure::lost);
    alone = share.count() == 1 && label.owner == 0;
    if (share.isFirst()) {
      new Label(label.fingerprint, loader, label.closed).save(space);
    }
  }

  /** Marks a new space as being for loads with this fingerprint. */
  static void label(Space space, long[] fingerprint) {
    new Label(fingerprint, 0, false).save(space);
    space.freshVersion();
  }

  static boolean isLabelled(Space space, long[] fingerprint) {
    return Label.of(space).filter(it -> Arrays.equals(it.fingerprint, fingerprint)).isPresent();
  }

  /** Throws unless this loader may still write. */
  void check() {
    var _ = ownLabel();
  }

  /** The same, for a loader that may have been held up since it last looked. */
  synchronized void checkIfDue() {
    if (System.nanoTime() - checkedNanos > CHECK_INTERVAL.toNanos()) {
      check();
    }
  }

  /** Returns once the other loaders have had time to notice that they must stop. */
  void close() {
    new Label(ownLabel().fingerprint, loader, true).save(space);
    long endNanos = System.nanoTime() + (alone ? 0 : 2 * CHECK_INTERVAL.toNanos());
    while (endNanos - System.nanoTime() > 0) {
      LockSupport.parkNanos(endNanos - System.nanoTime());
    }
    space.freshVersion();
  }

  void finish(Catalog catalog) {
    check();
    space.write(catalog);
    space.remove(Match.of(IdPage.class).at(LABEL_KEY));
    space.freshVersion();
  }

  private Label ownLabel() {
    long startNanos = System.nanoTime();
    Label label =
        Label.of(space)
            .filter(it -> share.isFirst() ? it.owner == loader : !it.closed)
            .filter(_ -> space.read(Match.of(Catalog.class).at(Catalog.KEY)).isEmpty())
            .orElseThrow(Tenure::lost);
    synchronized (this) {
      checkedNanos = startNanos;
    }
    return label;
  }

  private static BadInputException lost() {
    return new BadInputException("this loader stops, because another has taken its work over");
  }
}
