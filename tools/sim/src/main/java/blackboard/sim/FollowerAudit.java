package blackboard.sim;

import static java.util.concurrent.CompletableFuture.completedFuture;

import blackboard.backup.Follower;
import blackboard.backup.Point;
import blackboard.check.Session;
import blackboard.client.transport.Futures;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Follows the busy space through a storm, with a target that fails and a follower that is killed
 * now and then. Once all has healed the follower must catch up, and each point that it was to keep
 * must equal a full backup of its version.
 */
final class FollowerAudit {
  private static final long LOOK_MILLIS = 100;

  private final World world;
  private final SimClients clients;
  private final String space;
  private final BooleanSupplier isStopping;
  private final SimTarget target = new SimTarget();
  private final FollowedPoints saved;
  private final Follower.Options options;
  private final double failureChance;
  private final double killChance;
  private final boolean wantsStandby;
  private @Nullable StandbyAudit standby;

  FollowerAudit(
      World world,
      SimCluster cluster,
      SimClients clients,
      String space,
      BooleanSupplier isStopping) {
    this.world = world;
    this.clients = clients;
    this.space = space;
    this.isStopping = isStopping;
    saved = new FollowedPoints(world, cluster);
    Dice dice = world.dice();
    options =
        new Follower.Options(
            Duration.ofMillis(dice.spread(50, 1000)),
            Duration.ofMillis(dice.spread(1000, 100_000)),
            (int) dice.spread(100, 100_000),
            dice.spread(100_000, 2_000_000));
    failureChance = dice.nextBoolean() ? 0 : 0.03;
    killChance = dice.nextBoolean() ? 0 : 0.05;
    wantsStandby = dice.nextBoolean();
  }

  CompletableFuture<Boolean> run() {
    return follow()
        .thenCompose(_ -> standby == null ? completedFuture(true) : standby.promoteAndJudge());
  }

  private CompletableFuture<Boolean> follow() {

    boolean[] isKilled = {false};
    SimTarget seen =
        target.failing(() ->
            isKilled[0] || (!isStopping.getAsBoolean() && world.dice().chance(failureChance)));
    return Futures.either(
        Follower.start(clients.operator(), space, seen, options, clients.process, saved),
        follower ->
            watch(follower)
                .thenCompose(hasCaughtUp -> {
                  isKilled[0] = true;
                  follower.ended().complete(true);
                  return hasCaughtUp ? completedFuture(judge()) : again();
                }),
        failure ->
            Session.isPassing(failure) || Futures.cause(failure) instanceof UncheckedIOException
                ? again()
                : CompletableFuture.failedFuture(failure));
  }

  private CompletableFuture<Boolean> again() {
    return clients.sleep(LOOK_MILLIS).thenCompose(_ -> follow());
  }

  /** Gives false when the follower is to be killed. */
  private CompletableFuture<Boolean> watch(Follower follower) {
    if (follower.ended().isDone()) return follower.ended();
    if (wantsStandby && standby == null && saved.turns > 0) {
      standby = new StandbyAudit(world, clients, target);
    }
    if (isStopping.getAsBoolean()) return catchUp(follower, saved.turns + 2);
    return world.dice().chance(killChance)
        ? completedFuture(false)
        : clients.sleep(LOOK_MILLIS).thenCompose(_ -> watch(follower));
  }

  private CompletableFuture<Boolean> catchUp(Follower follower, int turns) {
    if (follower.ended().isDone()) return follower.ended();
    return saved.turns >= turns
        ? completedFuture(true)
        : clients.sleep(LOOK_MILLIS).thenCompose(_ -> catchUp(follower, turns));
  }

  private boolean judge() {
    // A killed follower may have saved a later point than any that was heard of.
    long nowMillis =
        saved.points.stream()
            .mapToLong(Point::epochMillis)
            .reduce(clients.process.epochMillis(), Math::max);
    Coverage coverage = world.coverage();
    coverage.add(
        "backups: followed points compared",
        saved.check(target, nowMillis - options.keep().toMillis()));
    coverage.add(
        "backups: followed points saved whole",
        saved.points.stream().filter(it -> it.since().isEmpty()).count());
    coverage.add("backups: bases saved", saved.bases.size());
    return true;
  }
}
