package blackboard.backup;

import blackboard.backup.Download.Reached;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.Executor;
import java.util.function.Consumer;

/**
 * Fetches what leads from a standby's point to a later one of its target. Its methods block, and
 * change nothing of the standby's, which therefore need not wait for them.
 */
final class Tail {
  /**
   * The pages up to a point. Its taker closes the spool.
   *
   * @param isNewest whether the target is known to have had no later point when the fetch began
   */
  record Stretch(Reached end, Spool spool, boolean isNewest) {}

  private interface Fetch {
    /** Says whether it has reached the newest point. */
    boolean run(Download download) throws IOException;
  }

  private final Archive archive;
  private final Executor threads;
  private final Consumer<String> caveats;

  Tail(Archive archive, Executor threads, Consumer<String> caveats) {
    this.archive = archive;
    this.threads = threads;
    this.caveats = caveats;
  }

  /** The newest point, from nothing. */
  Stretch all() throws IOException {
    return fetch(download -> {
      var _ = download.until(Optional.empty(), caveats);
      return true;
    });
  }

  /** The next step, if it is there. That usually takes no listing. */
  Stretch next(Reached held) throws IOException {
    try {
      Optional<Point> step = archive.stepIfAny(held.point().number() + 1);
      if (step.isEmpty()) return new Stretch(held, new Spool(), false);
      // A whole step does not say which state it follows.
      if (step.get().isWhole()) return catchUp(held);
      return fetch(download -> {
        download.startAt(held);
        download.follow(step.get());
        return false;
      });
    } catch (DamageException _) {
      return catchUp(held);
    }
  }

  /** Goes towards the newest point, also past damage. It fails if it cannot move. */
  Stretch catchUp(Reached held) throws IOException {
    Point own = held.point();
    List<Archive.Base> bases = archive.bases();
    // A follower may have been stopped between its first step and that step's base.
    if (bases.isEmpty() && archive.stepIfAny(0).isEmpty()) {
      throw new DamageException(archive + " has no base");
    }
    long newest = archive.lastNumber(own.number(), bases);
    // This comes after the listings, so that it vouches for them.
    if (!continues(own)) return reload(held, archive + " no longer has the standby's state");
    try {
      return fetch(download -> follow(download, held, newest));
    } catch (DamageException e) {
      if (bases.isEmpty() || bases.getLast().number() <= own.number()) throw e;
      return reload(held, String.valueOf(e.getMessage()));
    }
  }

  /** A target that was lost or put back uses the same numbers for other states. */
  private boolean continues(Point own) throws IOException {
    return archive.stepIfSound(own.number()).filter(it -> it.id() == own.id()).isPresent()
        || archive
            .stepIfSound(own.number() + 1)
            .filter(it -> it.since().equals(OptionalLong.of(own.id())))
            .isPresent();
  }

  private static boolean follow(Download download, Reached held, long newest) throws IOException {
    download.startAt(held);
    try {
      download.followUpTo(newest);
      return true;
    } catch (IOException e) {
      // What it has is worth keeping, and the next fetch meets the failure again.
      if (download.reached().point().number() == held.point().number()) throw e;
      return false;
    }
  }

  private Stretch reload(Reached held, String why) throws IOException {
    List<String> damage = new ArrayList<>(List.of(why));
    Point newest =
        Tip.of(archive, damage::add)
            .last()
            .orElseThrow(() -> new DamageException(damage.getLast()));
    requireNoEarlier(newest, held.point());
    if (newest.id() == held.point().id()) {
      return new Stretch(new Reached(newest, held.jar()), new Spool(), true);
    }
    Stretch all =
        fetch(download -> {
          requireNoEarlier(download.until(Optional.empty(), caveats).point(), held.point());
          return true;
        });
    caveats.accept(why + ", so a later base is read");
    return all;
  }

  private void requireNoEarlier(Point found, Point own) throws DamageException {
    if (!found.isOfSameSpace(own)) {
      throw new DamageException(archive + " now holds the backup of another space");
    }
    if (found.version() < own.version()) {
      throw new DamageException(archive + " has gone back to an earlier state, of " + found.at());
    }
  }

  private Stretch fetch(Fetch fetch) throws IOException {
    var spool = new Spool();
    try {
      var download = new Download(archive, spool, threads);
      boolean isNewest = fetch.run(download);
      return new Stretch(download.reached(), spool, isNewest);
    } catch (IOException | RuntimeException e) {
      spool.close();
      throw e;
    }
  }
}
