package blackboard.sim;

import static blackboard.sim.Timeline.MILLIS;
import static blackboard.sim.Timeline.SECONDS;

import blackboard.api.Program;
import blackboard.api.Rules;
import blackboard.client.AsyncSpace;
import blackboard.sim.LastingFault.Injury;
import blackboard.wire.control.Placement;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.stream.LongStream;

/**
 * Holds a cluster to one rule: while every group has a sound, connected majority, a run finishes
 * within 5 s, with the faults still in place. It draws two {@link LastingFault}s that leave such
 * majorities, and makes run after run in a small space of its own.
 */
final class Endurance {
  static final String MET = "lasting faults: runs went on beside two";

  private static final long LIMIT_NANOS = 5 * SECONDS;
  private static final int DRAWS = 20;
  private static final int PINGS = 8;
  private static final String SPACE = "pulse";

  record Ping(long id) {}

  record Echo(long id) {}

  /** Each run crosses partitions. */
  private record Pulse() implements Program {
    @Override
    public void define(Rules rules) {
      rules.inRuns();
      var ids = rules.hashed(Long.class);
      var echoes = rules.bag(Echo.class, ids, Echo::id);
      rules
          .rule("echo", rules.bag(Ping.class, ids, Ping::id))
          .fire((ping, out) -> out.emit(echoes, new Echo(ping.id + 1)));
      rules.rule("fade", echoes).fire((_, _) -> {});
    }
  }

  private final World world;
  private final Dice dice;
  private final SimCluster cluster;
  private final SimClients clients;
  private final List<Injury> injuries = new ArrayList<>();
  private final List<String> story = new ArrayList<>();

  Endurance(World world, SimCluster cluster, SimClients clients) {
    this.world = world;
    this.dice = world.dice();
    this.cluster = cluster;
    this.clients = clients;
  }

  /** Ends with the faults mended. The argument brings the cluster to rest. */
  void run(Runnable rest) {
    rest.run();
    if (cluster.staying().size() < 3) {
      return;
    }
    clients.await(clients.create(SPACE, new Pulse(), dice.nextInt(1, 5), false));
    AsyncSpace space = clients.await(clients.insist(() -> clients.any().space(SPACE)));
    finishARun(space, SimClients.PROGRESS_NANOS);
    rest.run();
    List<Runnable> mends = new ArrayList<>();
    for (int fault = 0; fault < 2; fault++) {
      strikeOne(mends);
      // The second fault comes at once, or while the cluster copes with the first, or after that.
      long nanos = fault == 0 && dice.nextBoolean() ? 0 : dice.spread(100 * MILLIS, 12 * SECONDS);
      for (long end = now() + nanos; now() < end; ) {
        finishARun(space, LIMIT_NANOS);
        world.timeline().runFor(dice.nextLong(500 * MILLIS));
      }
    }
    world.coverage().add(MET, injuries.size() == 2 ? 1 : 0);
    world.note("mending " + story);
    mends.forEach(Runnable::run);
  }

  private void strikeOne(List<Runnable> mends) {
    for (int draw = 0; draw < DRAWS; draw++) {
      List<SimNode> nodes = new ArrayList<>(cluster.staying());
      nodes.removeIf(node -> !isSound(node));
      Collections.shuffle(nodes, dice);
      LastingFault fault = dice.pick(List.of(LastingFault.values()));
      Injury injury = fault.at(world, nodes.get(0), nodes.get(1));
      injuries.add(injury);
      if (isPromised(fault, injury) && leavesMajorities()) {
        String name = fault.name().toLowerCase(Locale.ROOT).replace('_', ' ');
        story.add(name + " at " + nodes.subList(0, injury.spoilt().size()));
        world.note("LASTING FAULT " + story.getLast());
        world.coverage().count("lasting faults: " + name);
        mends.add(injury.cause().strike());
        return;
      }
      injuries.removeLast();
    }
  }

  /**
   * In a large cluster, small nodes are never judged to be slow, and a way round a cut link may
   * take 20 s to find.
   */
  private boolean isPromised(LastingFault fault, Injury injury) {
    return (fault != LastingFault.SLOW_DISK && injury.spoilt().size() == 1)
        || !cluster.sizes().tuning().isLarge(cluster.map().orElseThrow());
  }

  private void finishARun(AsyncSpace space, long limitNanos) {
    Duration limit = Duration.ofNanos(limitNanos);
    var run =
        space
            .within(limit)
            .write(LongStream.range(0, PINGS).mapToObj(Ping::new).toList())
            .thenCompose(_ -> space.within(limit).await(limit));
    String failure;
    if (!world.timeline().runUntil(run::isDone, limitNanos)) {
      failure = "took over " + limit.toSeconds() + " s";
    } else if (run.isCompletedExceptionally()) {
      failure = "failed with " + run.exceptionNow();
    } else if (!run.resultNow().finished()) {
      failure = "did not finish";
    } else {
      return;
    }
    throw new SimulationFailure("beside " + story + ", a run " + failure + cluster.describe());
  }

  /** Messages between groups pass through one other node at most. */
  private boolean leavesMajorities() {
    List<SimNode> sound = cluster.staying().stream().filter(this::isSound).toList();
    List<Placement> placements = new ArrayList<>();
    cluster.map().orElseThrow().forEachGroup((_, placement) -> placements.add(placement));
    return placements.stream().allMatch(this::hasMajority)
        && sound.stream()
            .allMatch(one ->
                sound.stream()
                    .allMatch(other ->
                        sound.stream()
                            .anyMatch(via -> isLinked(one, via) && isLinked(via, other))));
  }

  /** A move passes through several sets of voters, so all of its holders count. */
  private boolean hasMajority(Placement placement) {
    List<SimNode> holders = placement.holders().stream().map(cluster::node).toList();
    List<SimNode> sound = holders.stream().filter(this::isSound).toList();
    int mostLost = (placement.replicas().size() - 1) / 2;
    return sound.stream()
        .anyMatch(leader ->
            holders.size() - sound.stream().filter(it -> isLinked(leader, it)).count() <= mostLost);
  }

  private boolean isSound(SimNode node) {
    return injuries.stream().noneMatch(it -> it.spoilt().equals(Set.of(node)));
  }

  private boolean isLinked(SimNode one, SimNode other) {
    return one.equals(other)
        || injuries.stream().noneMatch(it -> it.spoilt().equals(Set.of(one, other)));
  }

  private long now() {
    return world.timeline().nanos();
  }
}
