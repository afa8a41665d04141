package meridian.service;

import blackboard.client.Blackboard;
import blackboard.client.BlackboardException;
import blackboard.client.Space;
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
import meridian.index.Family;
import meridian.index.MeridianSpace;
import meridian.index.MissingRowException;
import meridian.index.release.Adoption;
import meridian.rules.ProfileRow;
import meridian.transit.store.TransitSpace;
import org.jspecify.annotations.Nullable;

/**
 * Gives a map's or timetables' space this release's rules once its cluster's upgrade is finalized,
 * so that an operator has no further step. Every service that has the role tries, and those that
 * come second find nothing to do.
 */
final class RulesUpgrade implements AutoCloseable {
  private static final Duration RETRY = Duration.ofSeconds(10);

  private record Seen(int space, byte[] layout, String program) {
    boolean hasLayoutOf(SpaceInfo spec) {
      return space == spec.id() && Arrays.equals(layout, spec.layout());
    }
  }

  private final Blackboard cluster;
  private final Consumer<String> log;
  private @Nullable Thread attempt;

  /** The last space for which this service had nothing left to do. */
  private volatile Seen done = new Seen(0, new byte[0], "");

  private volatile Optional<String> warning = Optional.empty();
  private volatile Optional<String> advice = Optional.empty();

  RulesUpgrade(Blackboard cluster, Consumer<String> log) {
    this.cluster = cluster;
    this.log = log;
  }

  /** One thread calls this again and again. It never waits. */
  synchronized void consider(SpaceInfo spec) {
    if ((attempt != null && attempt.isAlive()) || !isFinalized()) return;
    if (!isDone(spec)) {
      advice = Optional.empty();
      attempt = Thread.startVirtualThread(() -> tryTo(spec));
    } else if (advice.isPresent()) {
      attempt = Thread.startVirtualThread(() -> renewAdvice(spec));
    }
  }

  /** Rules are replaced once for each layout, or two builds would undo each other's for ever. */
  private boolean isDone(SpaceInfo spec) {
    return done.hasLayoutOf(spec) && (warning.isEmpty() || done.program.equals(spec.program()));
  }

  /**
   * Refuses to begin serving on rules from before 0.7.0, which trust a {@code write} token too far,
   * if nobody may be about to replace them. A service that already serves goes on, so that
   * finalizing an upgrade stops no lookups.
   */
  void requireCurrentOrAdmin(SpaceInfo spec) {
    if (isFinalized()
        && MeridianSpace.isMeridian(spec)
        && !MeridianSpace.has(spec, ProfileRow.class)
        && !isAdmin(spec)) {
      throw new BadInputException(needsAdmin(spec));
    }
  }

  /** What an operator must do before the space is up to date, if anything. */
  Optional<String> warning() {
    return warning.or(() -> advice);
  }

  private boolean isFinalized() {
    return cluster.client().level().has(FormatChange.BUNDLED_RULES);
  }

  private boolean isAdmin(SpaceInfo spec) {
    return Family.allows(cluster, Need.ADMIN, spec.name());
  }

  private static String needsAdmin(SpaceInfo spec) {
    return "the space %s has an earlier release's rules, and replacing them needs the role admin once; start one service with such a token, or run 'meridian load --replace FILE'"
        .formatted(spec.name());
  }

  private void tryTo(SpaceInfo spec) {
    try {
      if (TransitSpace.isTransit(spec)) {
        replace(
            spec, TransitSpace.hasCurrentRules(spec), () -> TransitSpace.upgrade(cluster, spec));
      } else if (MeridianSpace.hasRecentRules(spec)) {
        replace(
            spec, MeridianSpace.hasCurrentRules(spec), () -> MeridianSpace.upgrade(cluster, spec));
        adopt(spec);
      }
      done = new Seen(spec.id(), spec.layout(), spec.program());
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

  private void replace(SpaceInfo spec, boolean areCurrent, Runnable deploy) {
    boolean mayNot = !areCurrent && !isAdmin(spec);
    warning = Optional.of(needsAdmin(spec)).filter(_ -> mayNot);
    warning.ifPresent(text -> log.accept("Warning: " + text));
    if (!areCurrent && !mayNot) {
      deploy.run();
      log.accept("The space " + spec.name() + " now runs this release's rules");
    }
  }

  private void adopt(SpaceInfo spec) {
    if (warning.isPresent()) return;
    Space space = MeridianSpace.open(cluster, spec);
    if (isAdmin(spec) && Adoption.run(space)) {
      log.accept("The map that was loaded under earlier rules is brought up to date");
    }
    advice = Adoption.advice(space);
  }

  /** Another service or a loader may have followed it. */
  private void renewAdvice(SpaceInfo spec) {
    LockSupport.parkNanos(RETRY.toNanos());
    try {
      advice = Adoption.advice(MeridianSpace.open(cluster, spec));
    } catch (BlackboardException | BadInputException | CompletionException _) {
      // It stands until the next look.
    }
  }

  @Override
  public synchronized void close() {
    if (attempt != null) {
      attempt.interrupt();
    }
  }
}
