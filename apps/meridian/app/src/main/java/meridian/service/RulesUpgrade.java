package meridian.service;

import blackboard.client.Blackboard;
import blackboard.client.BlackboardException;
import blackboard.client.SpaceInfo;
import blackboard.wire.FormatChange;
import java.time.Duration;
import java.util.Arrays;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import meridian.graph.BadInputException;
import meridian.index.MeridianSpace;

/**
 * Gives a space this release's rules once its cluster's upgrade is finalized, so that an operator
 * has no further step. Every service tries, and those that come second find nothing to do.
 */
final class RulesUpgrade {
  private static final Duration RETRY = Duration.ofSeconds(10);

  private final Blackboard cluster;
  private final Consumer<String> log;
  private CompletableFuture<Void> attempt = CompletableFuture.completedFuture(null);

  /** The last layout that was found to lack nothing. */
  private byte[] complete = {};

  RulesUpgrade(Blackboard cluster, Consumer<String> log) {
    this.cluster = cluster;
    this.log = log;
  }

  /** One thread calls this again and again. It never waits. */
  void consider(SpaceInfo spec) {
    if (!attempt.isDone()
        || !cluster.client().level().has(FormatChange.BUNDLED_RULES)
        || Arrays.equals(complete, spec.layout())) {
      return;
    }
    if (MeridianSpace.hasRecentRules(spec) && MeridianSpace.lacksTypes(spec)) {
      attempt = CompletableFuture.runAsync(() -> deploy(spec), Thread::startVirtualThread);
    } else {
      complete = spec.layout();
    }
  }

  private void deploy(SpaceInfo spec) {
    try {
      MeridianSpace.deploy(cluster, spec, MeridianSpace::rules);
      log.accept("The space now runs this release's rules");
    } catch (BlackboardException | BadInputException | CompletionException e) {
      log.accept("The space keeps an earlier release's rules for now: " + e.getMessage());
      LockSupport.parkNanos(RETRY.toNanos());
    }
  }
}
