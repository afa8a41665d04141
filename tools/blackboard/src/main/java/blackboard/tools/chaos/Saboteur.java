package blackboard.tools.chaos;

import static blackboard.tools.chaos.Switchboard.CLIENT;

import blackboard.check.History.Span;
import blackboard.core.health.Health;
import blackboard.node.cluster.LocalCluster;
import blackboard.node.command.CommandException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/**
 * Injects faults on a thread of its own, and undoes each before the next. It deals the kinds like a
 * shuffled pack, so that even a short run meets many. It wipes a disk only in a healthy cluster,
 * since the promises assume that most disks of each partition are good.
 */
final class Saboteur {
  private static final Duration REPAIR_PATIENCE = Duration.ofMinutes(3);

  private final LocalCluster cluster;
  private final Optional<Switchboard> switchboard;
  private final List<ChaosFault> kinds;
  private final long periodMillis;
  private final Random random;
  private final Consumer<String> progress;
  private final Thread thread = Thread.ofPlatform().name("saboteur").daemon().unstarted(this::run);
  private final CountDownLatch stopped = new CountDownLatch(1);
  private final Map<ChaosFault, Integer> counts = new EnumMap<>(ChaosFault.class);
  private final List<Span> outages = new CopyOnWriteArrayList<>();
  private final CompletableFuture<Map<ChaosFault, Integer>> ended = new CompletableFuture<>();

  /** Without a switchboard there are no cuts. */
  Saboteur(
      LocalCluster cluster,
      Optional<Switchboard> switchboard,
      List<ChaosFault> kinds,
      long periodMillis,
      long seed,
      Consumer<String> progress) {
    this.cluster = cluster;
    this.switchboard = switchboard;
    this.kinds =
        kinds.stream().filter(it -> it != ChaosFault.CUT || switchboard.isPresent()).toList();
    this.periodMillis = periodMillis;
    this.random = new Random(seed);
    this.progress = progress;
    if (this.kinds.isEmpty()) {
      throw new CommandException(
          "links can be cut only in a cluster that chaos has started itself");
    }
  }

  void start() {
    thread.start();
  }

  /** Undoes the present fault, if there is one, and injects no more. */
  void halt() {
    stopped.countDown();
    if (thread.isAlive()) {
      ended.exceptionally(_ -> counts).join();
    }
  }

  /** Halts, and tells how many faults there were of each kind. */
  Map<ChaosFault, Integer> stop() {
    halt();
    return ended.join();
  }

  /** Fails if a node stopped by itself, or would not start or recover. */
  CompletableFuture<Map<ChaosFault, Integer>> ended() {
    return ended;
  }

  /** The outages that are over, on the clock of {@link System#nanoTime}. */
  List<Span> outages() {
    return List.copyOf(outages);
  }

  private void run() {
    try {
      ArrayDeque<ChaosFault> pack = new ArrayDeque<>();
      for (long restMillis = periodMillis / 2; !isStoppedAfter(restMillis); ) {
        if (pack.isEmpty()) {
          pack.addAll(shuffled(kinds));
        }
        checkNoNodeHasDied();
        long began = System.nanoTime();
        strike(pack.remove(), shuffled(cluster.nodes()));
        long spentMillis = (System.nanoTime() - began) / 1_000_000;
        restMillis = Math.max(periodMillis / 3, periodMillis - spentMillis);
      }
      checkNoNodeHasDied();
      ended.complete(counts);
    } catch (RuntimeException e) {
      ended.completeExceptionally(e);
    }
  }

  private void checkNoNodeHasDied() {
    for (int node : cluster.nodes()) {
      if (cluster.pid(node).isEmpty()) {
        throw new CommandException("node " + node + " stopped by itself; see " + cluster.log(node));
      }
    }
  }

  private void strike(ChaosFault fault, List<Integer> nodes) {
    int node = nodes.getFirst();
    counts.merge(fault, 1, Integer::sum);
    switch (fault) {
      case KILL -> whileKilled(List.of(node), this::hold);
      case PAUSE -> whilePaused(node, this::hold);
      case CUT -> whileCutOff(node, this::hold);
      case WIPE -> {
        cluster.awaitHealthy(REPAIR_PATIENCE);
        progress.accept("wiping node " + node);
        cluster.wipe(node);
        hold();
        cluster.start(node);
      }
      case DOUBLE -> {
        Runnable kill = () -> whileKilled(List.of(nodes.getLast()), this::hold);
        if (switchboard.isPresent() && random.nextBoolean()) {
          whileCutOff(node, kill);
        } else {
          whilePaused(node, kill);
        }
      }
      case OUTAGE -> {
        if (switchboard.isPresent() && random.nextBoolean()) {
          progress.accept("cutting every link between nodes");
          whileCut((from, to) -> from != CLIENT && to != CLIENT, this::holdOutage);
        } else {
          whileKilled(nodes.subList(1, nodes.size()), this::holdOutage);
        }
      }
      case CRASH -> whileKilled(nodes, this::hold);
    }
  }

  private void whileKilled(List<Integer> nodes, Runnable meanwhile) {
    progress.accept("killing " + Health.name(nodes.stream().sorted().toList()));
    cluster.kill(nodes);
    meanwhile.run();
    // Each start waits for its node's first answer, so they go side by side.
    nodes.stream()
        .map(node ->
            CompletableFuture.runAsync(() -> cluster.start(node), Thread::startVirtualThread))
        .toList()
        .forEach(CompletableFuture::join);
  }

  private void whilePaused(int node, Runnable meanwhile) {
    progress.accept("pausing node " + node);
    cluster.pause(node);
    try {
      meanwhile.run();
    } finally {
      cluster.resume(node);
    }
  }

  private void whileCutOff(int node, Runnable meanwhile) {
    int way = random.nextInt(3);
    progress.accept(
        "cutting off "
            + List.of("what node %d sends", "what node %d hears", "node %d")
                .get(way)
                .formatted(node));
    whileCut(
        (from, to) ->
            (way != 1 && from == node && to != CLIENT)
                || (way != 0 && to == node && from != CLIENT),
        meanwhile);
  }

  private void whileCut(Switchboard.Cut cut, Runnable meanwhile) {
    switchboard.orElseThrow().set(cut);
    meanwhile.run();
    switchboard.orElseThrow().set(Switchboard.Cut.NONE);
  }

  private void holdOutage() {
    long began = System.nanoTime();
    hold();
    outages.add(new Span(began, System.nanoTime()));
  }

  private void hold() {
    isStoppedAfter(random.nextLong(periodMillis / 10, periodMillis / 2));
  }

  private boolean isStoppedAfter(long millis) {
    try {
      return stopped.await(millis, TimeUnit.MILLISECONDS);
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
      return true;
    }
  }

  private <T> List<T> shuffled(List<T> values) {
    List<T> copy = new ArrayList<>(values);
    Collections.shuffle(copy, random);
    return copy;
  }
}
