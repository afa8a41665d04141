package meridian.service;

import blackboard.client.Blackboard;
import blackboard.client.BlackboardException;
import blackboard.client.SpaceInfo;
import blackboard.wire.FormatChange;
import blackboard.wire.access.Need;
import java.time.Duration;
import java.util.Arrays;
import java.util.Optional;
import java.util.concurrent.CompletionException;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import meridian.graph.BadInputException;
import meridian.index.MeridianSpace;
import meridian.index.MissingRowException;
import meridian.index.release.Adoption;
import org.jspecify.annotations.Nullable;

/**
 * Gives a space this release's rules once its cluster's upgrade is finalized, so that an operator
 * has no further step. Every service that has the role tries, and those that come second find
 * nothing to do.
 */
final class RulesUpgrade implements AutoCloseable {
  private static final Duration RETRY = Duration.ofSeconds(10);

  private record Seen(int space, byte[] layout) {
    boolean is(SpaceInfo spec) {
      return space == spec.id() && Arrays.equals(layout, spec.layout());
    }
  }

  private final Blackboard cluster;
  private final Consumer<String> log;
  private @Nullable Thread attempt;

  /** The last space for which this service had nothing left to do. */
  private volatile Seen done = new Seen(0, new byte[0]);

  private volatile Optional<String> warning = Optional.empty();

  RulesUpgrade(Blackboard cluster, Consumer<String> log) {
    this.cluster = cluster;
    this.log = log;
  }

  /** One thread calls this again and again. It never waits. */
  synchronized void consider(SpaceInfo spec) {
    if ((attempt == null || !attempt.isAlive()) && isFinalized() && !done.is(spec)) {
      attempt = Thread.startVirtualThread(() -> tryTo(spec));
    }
  }

  /**
   * Refuses to begin serving on rules that nobody may be about to replace. A service that already
   * serves goes on, so that finalizing an upgrade stops no lookups.
   */
  void requireCurrentOrAdmin(SpaceInfo spec) {
    if (isFinalized() && MeridianSpace.isMeridian(spec) && isOutdated(spec) && !isAdmin(spec)) {
      throw new BadInputException(needsAdmin(spec));
    }
  }

  /** What an operator must do before the space gets this release's rules, if anything. */
  Optional<String> warning() {
    return warning;
  }

  private boolean isFinalized() {
    return cluster.client().level().has(FormatChange.BUNDLED_RULES);
  }

  private static boolean isOutdated(SpaceInfo spec) {
    return !MeridianSpace.hasRecentRules(spec) || MeridianSpace.lacksTypes(spec);
  }

  private boolean isAdmin(SpaceInfo spec) {
    try {
      cluster.requireRole(Need.ADMIN, spec.name());
      return true;
    } catch (BlackboardException.Refused refused) {
      if (refused.reason() == BlackboardException.Reason.FORBIDDEN) {
        return false;
      }
      throw refused;
    }
  }

  private static String needsAdmin(SpaceInfo spec) {
    return "the space %s has an earlier release's rules, and replacing them needs the role admin once; start one service with such a token, or run 'meridian load --replace'"
        .formatted(spec.name());
  }

  private void tryTo(SpaceInfo spec) {
    try {
      if (MeridianSpace.hasRecentRules(spec)) {
        upgrade(spec);
      }
      done = new Seen(spec.id(), spec.layout());
    } catch (BlackboardException
        | BadInputException
        | CompletionException
        | MissingRowException e) {
      if (!Thread.currentThread().isInterrupted()) {
        log.accept("The space is not upgraded yet: " + e.getMessage());
        LockSupport.parkNanos(RETRY.toNanos());
      }
    }
  }

  /** A deploy changes the layout, so the next attempt adopts the map. */
  private void upgrade(SpaceInfo spec) {
    boolean isOutdated = isOutdated(spec);
    boolean isAdmin = isAdmin(spec);
    warning = Optional.of(needsAdmin(spec)).filter(_ -> isOutdated && !isAdmin);
    warning.ifPresent(text -> log.accept("Warning: " + text));
    if (isAdmin && isOutdated) {
      MeridianSpace.deploy(cluster, spec, MeridianSpace::blueprint);
      log.accept("The space now runs this release's rules");
    } else if (isAdmin && Adoption.run(MeridianSpace.open(cluster, spec))) {
      log.accept("The map that was loaded under earlier rules is brought up to date");
    }
  }

  @Override
  public synchronized void close() {
    if (attempt != null) {
      attempt.interrupt();
    }
  }
}
