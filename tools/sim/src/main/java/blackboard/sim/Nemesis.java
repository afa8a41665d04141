package blackboard.sim;

import static blackboard.sim.Timeline.MILLIS;
import static blackboard.sim.Timeline.SECONDS;

import blackboard.check.History.Span;
import blackboard.wire.control.ClusterMap;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;

/**
 * Injects overlapping faults, each of which ends by itself or at {@link #heal}. Its one restraint
 * is the design's assumption: the disks that are spoilt or lost, and not yet repaired, are a
 * minority of any group.
 */
final class Nemesis {
  static final int MAX_NODES = 8;
  static final String RETURNED = "control: a node came back after it had left the map";
  static final String WENT_BACK = "disk: a node went back to an earlier folder";
  static final String TWO_SPOILT = "disk: two were spoilt or lost at once";
  static final String TWO_LOST = "control: two members were lost for good at once";
  static final String SHORT_START = "node: a start was to be cut short";
  private static final long THICK_NANOS = 200 * MILLIS;

  private static final List<Fault> NEED_THREE_REPLICAS =
      List.of(
          Fault.OLD_DISK,
          Fault.OTHER_FOLDER,
          Fault.EMPTY_DISK,
          Fault.DAMAGED_DISK,
          Fault.LOSE_NODE,
          Fault.RETURN);

  private final World world;
  private final Dice dice;
  private final SimCluster cluster;
  private final SimClients clients;
  private final Operator operator;
  private final List<Remedy> remedies = new ArrayList<>();
  private final List<Span> outages = new ArrayList<>();

  private final Map<Integer, Map<String, byte[]>> backups = new HashMap<>();
  private final Map<Integer, SimDisk.Folder> otherFolders = new HashMap<>();
  private final Set<Integer> mayClaimWrongly = new HashSet<>();
  private final Set<SimNode> spoilt = new HashSet<>();

  /**
   * The ids under which machines were removed. A group may count on one after its machine has
   * another.
   */
  private final Set<Integer> removedIds = new HashSet<>();

  private long longestFaultNanos;
  private boolean cutsStartsShort;
  private int leastNodes = 3;
  private boolean raging;
  private boolean replicated;

  private final class Remedy {
    final Runnable undo;

    Remedy(Runnable undo) {
      this.undo = undo;
    }

    void apply() {
      if (remedies.remove(this)) {
        undo.run();
      }
    }
  }

  Nemesis(World world, SimCluster cluster, SimClients clients, Operator operator) {
    this.operator = operator;
    this.world = world;
    this.dice = world.dice();
    this.cluster = cluster;
    this.clients = clients;
    longestFaultNanos = dice.spread(SECONDS / 2, 6 * SECONDS);
  }

  /** Injects faults of these kinds until healed. */
  void rage(List<Fault> kinds, long meanGapNanos) {
    raging = true;
    if (meanGapNanos < THICK_NANOS) {
      // Or else every node would be down all the time, and nothing would be under way to spoil.
      longestFaultNanos = longestFaultNanos / 2 / (THICK_NANOS / meanGapNanos);
    }
    leastNodes = Collections.disjoint(kinds, NEED_THREE_REPLICAS) ? 2 : cluster.replicas;
    cutsStartsShort = kinds.contains(Fault.CRASH_MID_STEP);
    world.weather().setStormy(true);
    strikeLater(kinds, meanGapNanos);
  }

  private void strikeLater(List<Fault> kinds, long meanGapNanos) {
    // Faults come in bursts, since a second one during a recovery is what finds bugs.
    long gap =
        dice.chance(0.25) ? dice.spread(MILLIS, 100 * MILLIS) : dice.nextLong(2 * meanGapNanos);
    world
        .timeline()
        .after(
            gap,
            () -> {
              if (raging && !kinds.isEmpty()) {
                SimNode node = dice.pick(cluster.nodes());
                if (kinds.contains(Fault.OLD_DISK) && dice.chance(0.5)) {
                  backUp(node);
                }
                strike(dice.pick(kinds), dice.pick(cluster.nodes()));
                strikeLater(kinds, meanGapNanos);
              }
            });
  }

  /** Keeps a copy of a node's disk, for {@link Fault#OLD_DISK} to put back. */
  void backUp(SimNode node) {
    backups.put(node.id(), node.disk.copy());
  }

  /** Ends every fault. */
  void heal() {
    world.note("healing");
    raging = false;
    world.weather().setStormy(false);
    List.copyOf(remedies).forEach(Remedy::apply);
    for (SimNode node : cluster.nodes()) {
      node.crashAfter(0, () -> {});
      node.disk.failNextSync(false);
      node.start();
    }
  }

  List<Span> outages() {
    return outages;
  }

  /** Injects one fault, at that node if it needs one and is possible now. */
  void strike(Fault fault, SimNode node) {
    if (node.hasLeft() || !isPossible(fault, node)) {
      return;
    }
    String name = fault.name().toLowerCase(Locale.ROOT).replace('_', ' ');
    world.note("FAULT " + name + " (" + node + ")");
    world.coverage().count("fault: " + name);
    switch (fault) {
      case KILL -> crash(node, dice.nextBoolean() ? SimNode::kill : SimNode::dropCache);
      case PLANNED_STOP -> restartAsPlanned(node);
      case POWER_CUT -> crash(node, SimNode::cutPower);
      case CRASH_MID_STEP -> crashMidStep(node, (int) dice.spread(1, 60));
      case KILL_ALL -> crashAll(dice.nextBoolean() ? SimNode::kill : SimNode::dropCache);
      case POWER_CUT_ALL -> crashAll(SimNode::cutPower);
      case PAUSE -> pause(node.process());
      case ISOLATE -> split(List.of(node));
      case SPLIT -> split(cluster.nodes().stream().filter(_ -> dice.nextBoolean()).toList());
      case CUT_ONE_LINK ->
          cut(List.of(node.address()), List.of(dice.pick(cluster.nodes()).address()));
      case PARTIAL_CUT -> cutAround(node);
      case NARROW_LINK -> {
        String other =
            dice.chance(0.3) ? clients.process.address() : dice.pick(cluster.nodes()).address();
        later(
            dice.nextBoolean()
                ? world.network().narrow(node.address(), other)
                : world.network().narrow(other, node.address()));
      }
      case CUT_CLIENTS -> cut(List.of(node.address()), List.of(clients.process.address()));
      case HOLD_CONNECTIONS ->
          later(world.network().hold(clients.process.address(), node.address()));
      case OUTAGE -> outage();
      case CLOCK_JUMP ->
          (dice.chance(0.2) ? clients.process : node.process())
              .jumpClock(dice.spread(10 * MILLIS, 20 * SECONDS));
      case OLD_DISK -> {
        spoil(node, disk -> disk.restore(backups.getOrDefault(node.id(), Map.of())));
        node.noteEarlierFolder();
      }
      case OTHER_FOLDER -> changeFolder(node);
      case EMPTY_DISK -> spoil(node, disk -> disk.restore(Map.of()));
      case DAMAGED_DISK -> spoil(node, disk -> world.note(disk.damage()));
      case FULL_DISK -> {
        node.disk.fill(dice.spread(1, 8L * cluster.sizes().storage().segmentBytes()));
        later(node.disk::makeRoom);
      }
      case SLOW_DISK -> {
        node.slowDownDisk((int) dice.spread(5, 100));
        later(node::mendDisk);
      }
      case HUNG_DISK -> {
        node.hangDisk();
        later(node::mendDisk);
      }
      case SLOW_LINK ->
          later(world.network().delay(node.address(), dice.spread(20 * MILLIS, 400 * MILLIS)));
      case SLOW_PROCESSOR -> slowDownProcessor(node, (int) dice.spread(2, 50));
      case FAILED_SYNC -> node.disk.failNextSync(true);
      case FULL_HEAP -> {
        if (dice.chance(0.3)) {
          node.setHeapFull(true);
          later(() -> node.setHeapFull(false));
        } else {
          later(node.crowd(dice.spread(16, 32 << 10)));
        }
      }
      case JOIN -> cluster.add();
      case DRAIN -> operator.drain(node);
      case LOSE_NODE -> lose(node);
      case RETURN -> replaceAndReturn(node);
      case REPLICATE -> operator.replicate(dice.chance(0.7) ? 5 : 3);
      case PASSING_SPACE -> operator.passThroughASpace();
    }
  }

  private boolean isPossible(Fault fault, SimNode node) {
    return switch (fault) {
      case OLD_DISK -> backups.containsKey(node.id()) && maySpoil(node);
      case OTHER_FOLDER, EMPTY_DISK, DAMAGED_DISK -> maySpoil(node);
      case OUTAGE -> isReplicated();
      case PARTIAL_CUT -> cluster.staying().size() >= 3 && cluster.staying().contains(node);

      case JOIN -> mayJoin();
      case DRAIN -> isReplicated() && !node.isAskingForId() && operator.canSpare(node, leastNodes);
      case LOSE_NODE, RETURN -> maySpoil(node) && operator.canSpare(node, cluster.replicas);
      case REPLICATE -> cluster.staying().size() >= 5 && cluster.replicas < 5;
      case PASSING_SPACE -> isReplicated();
      default -> true;
    };
  }

  /** A node that joined during an outage would be outside it. */
  private boolean mayJoin() {
    return cluster.nodes().size() < MAX_NODES && outages.stream().allMatch(this::isOver);
  }

  private boolean isOver(Span outage) {
    return outage.ended() <= world.timeline().nanos();
  }

  private boolean maySpoil(SimNode node) {
    return isReplicated() && unrepairedBeside(node) < cluster.replicas / 2;
  }

  private long unrepairedBeside(SimNode node) {
    return spoilt.stream().filter(it -> !it.equals(node) && !isRepaired(it)).count();
  }

  private void noteSpoilt(SimNode node) {
    spoilt.removeIf(this::isRepaired);
    spoilt.add(node);
    world.coverage().add(TWO_SPOILT, spoilt.size() - 1);
  }

  private void remove(SimNode node) {
    removedIds.add(node.id());
    operator.remove(node);
  }

  private boolean hasFormerSelfInMap(SimNode node) {
    ClusterMap map = cluster.map().orElseThrow();
    return removedIds.stream()
        .anyMatch(
            id -> id != node.id() && cluster.node(id).equals(node) && map.member(id).isPresent());
  }

  private void destroy(SimNode node) {
    world.coverage().add(TWO_LOST, spoilt.stream().filter(SimNode::hasLeft).count());
    node.destroy();
  }

  /**
   * A folder that was left intact, or with a token, takes itself for sure until it has heard
   * otherwise.
   */
  private boolean isRepaired(SimNode node) {
    return cluster.isSound(node)
        && !node.hasUnsyncedLog()
        && !hasFormerSelfInMap(node)
        && (!mayClaimWrongly.contains(node.id()) || cluster.isCurrentEverywhere(node));
  }

  /** Whether every group has had all its voters. Only {@link #leastNodes} lets one fall below. */
  private boolean isReplicated() {
    if (!replicated && cluster.map().isPresent()) {
      replicated = true;
      cluster
          .map()
          .orElseThrow()
          .forEachGroup(
              (_, at) -> replicated &= at.settled() && at.replicas().size() >= cluster.replicas);
      replicated &= !cluster.map().orElseThrow().spaces().isEmpty();
    }
    return replicated;
  }

  /** The one draw also chooses the kind, so that a seed's other faults stay as they are. */
  private void slowDownProcessor(SimNode node, int factor) {
    if (factor % 3 == 0) {
      List<SimNode> all = List.copyOf(cluster.nodes());
      all.forEach(it -> it.shareCoreAmong(factor));
      later(() -> all.forEach(it -> it.shareCoreAmong(1)));
      return;
    }
    node.starveOfProcessor(factor);
    node.stealTime(factor % 3 == 1 ? 0 : 15 + factor);
    later(() -> {
      node.starveOfProcessor(1);
      node.stealTime(0);
    });
  }

  private void lose(SimNode node) {
    noteSpoilt(node);
    if (dice.chance(0.3)) {
      world.coverage().count("control: a node was removed that was to come back");
      crash(node, dice.nextBoolean() ? SimNode::kill : SimNode::cutPower);
    } else {
      destroy(node);
    }
    remove(node);
  }

  private void replaceAndReturn(SimNode node) {
    noteSpoilt(node);
    destroy(node);
    remove(node);
    operator.onceGone(
        node,
        () -> {
          if (mayJoin()) {
            cluster.add();
          }
          later(() -> {
            world.coverage().count(RETURNED);
            node.comeBack();
          });
        });
  }

  private void restartAsPlanned(SimNode node) {
    world.coverage().count("node: was asked to stop");
    Runnable end = node.terminate(dice.nextBoolean());
    later(() -> {
      end.run();
      if (!node.isRunning()) {
        // The most dangerous copy is one that holds a token.
        backUp(node);
        mayClaimWrongly.add(node.id());
        dice.pick(List.<Runnable>of(node::kill, node::dropCache, node::cutPower)).run();
      }
      node.start();
    });
  }

  private void crash(SimNode node, Consumer<SimNode> how) {
    how.accept(node);
    later(() -> restart(node));
  }

  /** A node reads and repairs its folder in its first steps, and notes what it found only later. */
  private void restart(SimNode node) {
    boolean wasDown = !node.isRunning();
    node.start();
    if (raging && cutsStartsShort && wasDown && dice.chance(0.3)) {
      world.coverage().count(SHORT_START);
      crashMidStep(node, dice.nextInt(1, dice.nextBoolean() ? 60 : 300));
    }
  }

  private void crashAll(Consumer<SimNode> how) {
    cluster.nodes().stream().filter(node -> !node.hasLeft()).forEach(node -> crash(node, how));
  }

  private void crashMidStep(SimNode node, int steps) {
    Consumer<SimNode> how =
        dice.pick(List.<Consumer<SimNode>>of(SimNode::kill, SimNode::dropCache, SimNode::cutPower));
    boolean all = dice.chance(0.15);
    node.crashAfter(
        steps,
        () -> {
          if (all) {
            crashAll(how);
          } else {
            crash(node, how);
          }
        });
  }

  private void spoil(SimNode node, Consumer<SimDisk> how) {
    noteSpoilt(node);
    crash(node, dice.nextBoolean() ? SimNode::kill : SimNode::cutPower);
    how.accept(node.disk);
  }

  private void changeFolder(SimNode node) {
    noteSpoilt(node);
    crash(node, SimNode::kill);
    SimDisk.Folder next = otherFolders.get(node.id());
    if (next == null) {
      next = new SimDisk.Folder(dice.chance(0.7) ? node.disk.copy() : Map.of(), new byte[0]);
    } else {
      world.coverage().count(WENT_BACK);
      node.noteEarlierFolder();
    }
    mayClaimWrongly.add(node.id());
    otherFolders.put(node.id(), node.disk.exchange(next));
  }

  private void pause(SimProcess process) {
    process.pause();
    later(process::resume);
  }

  private void split(List<SimNode> side) {
    List<String> inside = side.stream().map(SimNode::address).toList();
    cut(inside, addresses().stream().filter(address -> !inside.contains(address)).toList());
  }

  private void cutAround(SimNode bridge) {
    List<List<String>> sides = sidesAround(bridge);
    cut(sides.getFirst(), sides.getLast());
  }

  /** The other members' addresses, in two halves. */
  List<List<String>> sidesAround(SimNode bridge) {
    List<String> others =
        new ArrayList<>(cluster.staying().stream().map(SimNode::address).toList());
    others.remove(bridge.address());
    Collections.shuffle(others, dice);
    int half = others.size() / 2;
    return List.of(others.subList(0, half), others.subList(half, others.size()));
  }

  /** Cuts both directions, or only one. */
  private void cut(List<String> these, List<String> those) {
    int directions = dice.nextInt(4);
    List<Runnable> mends = new ArrayList<>();
    if (directions != 0) {
      mends.add(world.network().cut(these, those));
    }
    if (directions != 1) {
      mends.add(world.network().cut(those, these));
    }
    world.note("cut " + these + List.of(" <- ", " -> ", " <-> ", " <-> ").get(directions) + those);
    later(() -> mends.forEach(Runnable::run));
  }

  private void outage() {
    Runnable mend = world.network().cut(addresses(), addresses());
    long began = world.timeline().nanos();
    int index = outages.size();
    outages.add(new Span(began, Long.MAX_VALUE));
    later(() -> {
      outages.set(index, new Span(began, world.timeline().nanos()));
      mend.run();
    });
  }

  private List<String> addresses() {
    return cluster.nodes().stream().map(SimNode::address).toList();
  }

  private void later(Runnable undo) {
    Remedy remedy = new Remedy(undo);
    remedies.add(remedy);
    world.timeline().after(dice.spread(20 * MILLIS, longestFaultNanos), remedy::apply);
  }
}
