package blackboard.backup;

import static java.util.concurrent.CompletableFuture.completedFuture;

import blackboard.wire.Network;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.Predicate;

/**
 * A follower's duties beside saving: to find out whether its target still leads to the newest
 * point, and to prune it. A full target needs both most when nothing can be saved. On the loop
 * thread.
 */
final class Upkeep {
  private static final long LONGEST_GAP_MILLIS = 60_000;
  private static final long SHORTEST_GAP_MILLIS = 100;

  /** A target, and the threads that may wait for it. */
  record Files(Archive archive, Attempts attempts, Executor threads) {}

  /** A base that leads to a point, or else what is wrong. */
  private record Finding(Optional<Point> base, String damage) {}

  /** The time between two rounds of a duty. */
  final long gapMillis;

  private final Network network;
  private final Files files;
  private final NodesClock clock;
  private final long keepMillis;
  private final Follower.Listener listener;
  private final Chains chains;
  private final Pruner pruner;
  private final Duty inspecting;
  private final Duty pruning;

  private Optional<Point> newest = Optional.empty();
  private long nextNumber;

  /** The base from which the steps lead to the newest point, as far as is known. */
  private Optional<Point> base = Optional.empty();

  private boolean knowsBase;
  private long addedBases;

  Upkeep(
      Network network,
      Files files,
      NodesClock clock,
      long keepMillis,
      Follower.Listener listener,
      Consumer<Throwable> failures,
      CompletableFuture<?> end) {
    this.network = network;
    this.files = files;
    this.clock = clock;
    this.keepMillis = keepMillis;
    this.listener = listener;
    chains = new Chains(files.archive);
    pruner = new Pruner(files.archive, keepMillis);
    gapMillis = Math.clamp(keepMillis / 4, SHORTEST_GAP_MILLIS, LONGEST_GAP_MILLIS);
    inspecting = new Duty(network, gapMillis, this::inspect, failures, end);
    pruning = new Duty(network, gapMillis, this::prune, failures, end);
  }

  void begin(Tip tip) {
    newest = tip.newest();
    nextNumber = tip.nextNumber();
    inspecting.hurry();
    pruning.hurry();
  }

  /** A whole point comes after its base. */
  void saved(Point point) {
    newest = Optional.of(point);
    nextNumber = point.number() + 1;
    if (!knowsBase) inspecting.hurry();
    else if (point.isWhole()) pruning.hurry();
  }

  void addedBase(Point added) {
    if (base.filter(it -> it.number() > added.number()).isEmpty()) base = Optional.of(added);
    knowsBase = true;
    addedBases++;
    listener.foundRestorable(true);
    pruning.hurry();
  }

  boolean lacksBase(Predicate<Point> isGoodEnough) {
    return knowsBase && base.filter(isGoodEnough).isEmpty();
  }

  private CompletableFuture<Boolean> inspect() {
    if (newest.isEmpty()) return completedFuture(true);
    Point point = newest.get();
    long basesBefore = addedBases;
    FileJob<Finding> job =
        () -> {
          try {
            return new Finding(Optional.of(chains.baseOf(point)), "");
          } catch (DamageException e) {
            return new Finding(Optional.empty(), String.valueOf(e.getMessage()));
          }
        };
    return FileJob.on(files.threads, job)
        .thenApplyAsync(
            found -> {
              if (addedBases > basesBefore) return true;
              base = found.base;
              knowsBase = true;
              listener.foundRestorable(base.isPresent());
              if (base.isEmpty()) listener.setback(found.damage + ", so a new base is saved");
              return true;
            },
            network);
  }

  private CompletableFuture<Boolean> prune() {
    Optional<Point> point = newest;
    long committedBelow = nextNumber;
    long steadyMillis = clock.steadyMillis();
    long nowMillis = clock.epochMillis();
    long earliestMillis = clock.earliestMillis(keepMillis / 2);
    return FileJob.on(
        files.threads,
        () -> {
          if (point.isPresent()) pruner.prune(point.get(), earliestMillis, nowMillis);
          files.attempts.sweep(committedBelow, steadyMillis);
          return true;
        });
  }
}
