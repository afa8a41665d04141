package blackboard.sim;

import static blackboard.sim.Timeline.MILLIS;
import static java.util.function.Predicate.not;
import static org.assertj.core.api.Assertions.assertThat;

import blackboard.core.host.GroupStatus;
import blackboard.core.host.Outcome.Answered;
import blackboard.sim.HostCluster.Member;
import blackboard.wire.Group;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.LongStream;

/** One seed's worth of faults and moves against bare hosts, under load, ending in a heal. */
final class HostStorm {
  private record Saved(Group group, long place, long number) {}

  /** The hazards that cannot be combined without going beyond what is promised. */
  private enum Hazard {
    BAD_DISKS,
    SMALL_GROUPS,
    NODE_GONE
  }

  private final Hazard hazard;
  private final HostCluster cluster;
  private final World world;
  private final Dice dice;
  private final List<Group> groups = new ArrayList<>();
  private final List<Saved> saved = new ArrayList<>();
  private final Map<Integer, Map<String, byte[]>> oldDisks = new TreeMap<>();
  private final List<Runnable> mends = new ArrayList<>();
  private long lastNumber;
  private Member spoiled;
  private boolean loading = true;

  HostStorm(long seed, Consumer<String> log) {
    cluster = new HostCluster(seed, 6, log);
    world = cluster.world;
    dice = world.dice();
    hazard = dice.pick(List.of(Hazard.values()));
  }

  /** Runs the seeds from the first argument up to the second, or tells the story of just one. */
  public static void main(String[] args) {
    if (args.length == 1) {
      new HostStorm(Long.parseLong(args[0]), System.out::println).run();
      return;
    }
    LongStream.range(Long.parseLong(args[0]), Long.parseLong(args[1]))
        .parallel()
        .forEach(seed -> {
          try {
            new HostStorm(seed, _ -> {}).run();
          } catch (RuntimeException | AssertionError failure) {
            System.out.println(seed + ": " + failure);
          }
        });
  }

  void run() {
    for (int i = 0; i < 3; i++) {
      groups.add(cluster.found(someVoters()));
    }
    world.weather().setStormy(true);
    load();
    for (int i = 0; i < 40; i++) {
      world.timeline().runFor(dice.spread(5 * MILLIS, 3000 * MILLIS));
      disturb(dice.pick(cluster.nodes));
    }
    if (hazard == Hazard.NODE_GONE && groups.stream().allMatch(this::hasFormed)) {
      loseLastNodeInAPowerCut();
    }
    heal();
    loading = false;
    world.timeline().runFor(3000 * MILLIS);
    cluster.await(() -> groups.stream().allMatch(cluster::isWhole), 20_000);
    groups.forEach(this::verify);
  }

  private void loseLastNodeInAPowerCut() {
    cluster.nodes.forEach(Member::losePower);
    cluster.gone = cluster.nodes.size();
    groups.forEach(group -> cluster.move(group, someVoters()));
  }

  private void verify(Group group) {
    assertThat(cluster.call(1, group, ++lastNumber, 10_000))
        .as("%s", cluster.statuses(group))
        .isInstanceOf(Answered.class);
    List<Long> history = cluster.history(group);
    assertThat(cluster.await(() -> history.contains(lastNumber) && cluster.isWhole(group), 5_000))
        .as("%s", cluster.statuses(group))
        .isTrue();
    for (Saved write : saved) {
      if (write.group().equals(group)) {
        assertThat(history.get((int) write.place() - 1)).isEqualTo(write.number());
      }
    }
    assertThat(cluster.posted(group)).filteredOn(not(new HashSet<>(history)::contains)).isEmpty();
  }

  private void load() {
    if (!loading) {
      return;
    }
    world.timeline().after(dice.spread(MILLIS, 50 * MILLIS), this::load);
    Group group = dice.pick(groups);
    long number = dice.chance(0.2) ? 0 : ++lastNumber;
    int knownLength = cluster.history(group).size();
    dice.pick(cluster.nodes)
        .call(
            group,
            number,
            500,
            outcome -> {
              if (outcome instanceof Answered(byte[] body)) {
                assertThat(ListMachine.decode(body)).isGreaterThanOrEqualTo(knownLength);
                if (number != 0) {
                  saved.add(new Saved(group, ListMachine.decode(body), number));
                }
              }
            });
  }

  private void disturb(Member node) {
    int kind = dice.nextInt(14);
    world.note("fault " + kind + " at node " + node.id);
    switch (kind) {
      case 0 -> node.kill();
      case 1 -> node.losePower();
      case 2 -> node.process.pause();
      case 3 -> cut(node, dice.pick(cluster.nodes));
      case 4 -> cluster.nodes.forEach(other -> cut(node, other));
      case 5, 6 -> {
        Group group = dice.pick(groups);
        if (hasFormed(group)) {
          cluster.move(group, someVoters());
        }
      }
      case 7 -> {
        int to = dice.pick(cluster.nodes).id;
        node.process.execute(() -> groups.forEach(group -> node.host.transfer(group, to)));
      }
      case 8 -> cluster.nodes.forEach(each -> oldDisks.put(each.id, each.disk.copy()));
      case 9, 10 -> spoil(node);
      case 11 -> {
        if (dice.chance(0.3)) {
          cluster.nodes.forEach(Member::losePower);
        }
        heal();
        world.weather().setStormy(true);
      }
      default -> cluster.nodes.forEach(this::revive);
    }
  }

  /** Only one disk is bad at a time. */
  private void spoil(Member node) {
    if (hazard != Hazard.BAD_DISKS) {
      return;
    }
    if (spoiled != null && !groups.stream().allMatch(this::hasRecovered)) {
      return;
    }
    spoiled = node;
    node.kill();
    switch (dice.nextInt(3)) {
      case 0 -> node.disk.restore(Map.of());
      case 1 -> node.disk.restore(oldDisks.getOrDefault(node.id, Map.of()));
      default -> world.note(node.disk.damage());
    }
    node.start();
  }

  private boolean hasRecovered(Group group) {
    return !cluster.map.get(group).holders.contains(spoiled.id)
        || spoiled.status(group).filter(GroupStatus::sure).isPresent();
  }

  private boolean hasFormed(Group group) {
    return !cluster.history(group).isEmpty();
  }

  private void revive(Member node) {
    node.process.resume();
    if (!node.process.alive() && node.id != cluster.gone) {
      node.start();
    }
  }

  private void heal() {
    world.weather().setStormy(false);
    cluster.nodes.forEach(this::revive);
    mends.forEach(Runnable::run);
    mends.clear();
  }

  private void cut(Member from, Member to) {
    mends.add(world.network().cut(List.of(from.address()), List.of(to.address())));
  }

  private List<Integer> someVoters() {
    List<Integer> ids = new ArrayList<>(List.of(1, 2, 3, 4, 5, 6));
    ids.removeIf(id -> id == cluster.gone);
    Collections.shuffle(ids, dice);
    return List.copyOf(ids.subList(0, dice.nextInt(hazard == Hazard.SMALL_GROUPS ? 1 : 3, 6)));
  }
}
