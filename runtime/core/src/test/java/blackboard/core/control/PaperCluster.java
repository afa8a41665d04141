package blackboard.core.control;

import blackboard.core.limits.Tuning;
import blackboard.core.log.MemoryDisk;
import blackboard.core.log.Shelf;
import blackboard.core.machine.Caller;
import blackboard.core.machine.Leadership;
import blackboard.wire.Group;
import blackboard.wire.codec.Codec;
import blackboard.wire.control.ClusterMap;
import blackboard.wire.control.ControlReply;
import blackboard.wire.control.ControlRequest;
import blackboard.wire.control.Incarnation;
import blackboard.wire.control.Member;
import blackboard.wire.control.NodeLoad;
import blackboard.wire.control.NodeRequest;
import blackboard.wire.control.Placement;
import blackboard.wire.control.Roll;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.function.IntPredicate;
import java.util.function.IntUnaryOperator;

/** The control machine among nodes that exist only on paper: they report, and moves just finish. */
public final class PaperCluster implements Leadership {
  static final Tuning TUNING = Tuning.DEFAULT;
  static final ControlMachine.NodesJars NO_JARS = (_, then) -> then.accept(Optional.empty());
  private static final long CLUSTER = 77;

  final MemoryDisk disk = new MemoryDisk();
  final List<byte[]> log = new ArrayList<>();
  final List<String> audit = new ArrayList<>();
  public final TreeSet<Integer> dead = new TreeSet<>();
  final ControlMachine machine;
  boolean movesFinish = true;
  int finishedMoves;

  // What the nodes report, by partition or by node.
  IntUnaryOperator work = _ -> 0;

  /** By node, how many times as long its work takes. */
  IntUnaryOperator slowness = _ -> 1;

  IntUnaryOperator megabytes = _ -> 0;
  IntUnaryOperator capacityMegabytes = _ -> 1000;
  IntPredicate isFull = _ -> false;
  IntPredicate takesCopies = _ -> true;
  IntPredicate reports = _ -> true;
  IntUnaryOperator stolenPercent = _ -> 0;
  IntUnaryOperator cores = _ -> 4;

  private final Function<Integer, String> hostOf;
  private final Function<Integer, String> zoneOf;
  private int committed;
  private long nanos;
  private long lastToken;

  public PaperCluster(int nodes) {
    this(nodes, _ -> "here", _ -> "");
  }

  PaperCluster(int nodes, Function<Integer, String> hostOf, Function<Integer, String> zoneOf) {
    this.hostOf = hostOf;
    this.zoneOf = zoneOf;
    var first = new Member(1, profile(1), 1, true, false);
    var control = new Placement(1, List.of(1), List.of(), 0, List.of(new Placement.Founder(1, 1)));
    var genesis =
        new ClusterMap(CLUSTER, 1, 0, List.of(first), control, List.of(), 0, Roll.EMPTY, List.of());
    machine =
        new ControlMachine(
            TUNING, () -> nanos, () -> genesis, NO_JARS, new Shelf(disk), audit::add);
    machine.lead(this);
    grow(nodes);
  }

  Member.Profile profile(int node) {
    return new Member.Profile(
        "n" + node + ":1", "", hostOf.apply(node), zoneOf.apply(node), cores.applyAsInt(node), 1);
  }

  Incarnation incarnation(int node, ClusterMap map) {
    return new Incarnation(
        node, map.roll().since(node), profile(node).address(), List.of(1L), map.version());
  }

  void grow(int nodes) {
    for (int node = map().members().getLast().id() + 1; node <= nodes; node++) {
      send(new ControlRequest.Join(0, node, 0, profile(node), map().version()));
    }
    pass(20);
  }

  /** The replies so far; one that has to wait is added later. */
  List<ControlReply> send(ControlRequest request) {
    List<ControlReply> replies = new ArrayList<>();
    machine.call(
        body -> replies.add(Codec.of(ControlReply.class).decode(body)),
        Codec.of(ControlRequest.class).encode(request));
    commit();
    return replies;
  }

  ControlReply ask(ControlRequest request) {
    return send(request).getFirst();
  }

  long token() {
    return ++lastToken;
  }

  public ClusterMap map() {
    return ((ControlReply.Current) ask(new ControlRequest.GetMap())).map();
  }

  ControlRequest.CreateSpace creation(String name, int partitions) {
    return new ControlRequest.CreateSpace(
        token(), name, partitions, false, 0, new byte[] {1}, new byte[0], List.of());
  }

  void create(String name, int partitions) {
    ask(creation(name, partitions));
    pass(2);
    finishedMoves = 0;
  }

  List<Placement> partitions() {
    return map().spaces().stream().flatMap(space -> space.partitions().stream()).toList();
  }

  public void pass(int seconds) {
    for (int second = 0; second < seconds; second++) {
      ClusterMap map = map();
      for (int node : new Tree(map).children(Tree.ROOT)) {
        if (!dead.contains(node)) {
          var follow = new NodeRequest.Follow(CLUSTER, incarnation(node, map), map.version());
          send(new ControlRequest.Follow(follow));
        }
      }
      send(new ControlRequest.Suspect(List.copyOf(dead)));
      if (nanos % (TUNING.loadWindowMillis() * 1_000_000) == 0) {
        reportLoads(map);
      }
      if (movesFinish) {
        finishMoves(map);
      }
      nanos += 1_000_000_000;
      machine.step();
      commit();
    }
  }

  private void reportLoads(ClusterMap map) {
    Map<Integer, List<NodeLoad.GroupLoad>> leading = new TreeMap<>();
    Map<Integer, List<NodeLoad.GroupSize>> held = new TreeMap<>();
    map.forEachGroup((group, placement) -> {
      if (!group.equals(Group.CONTROL)) {
        int time = work.applyAsInt(group.partition()) * slowness.applyAsInt(placement.leader());
        var load = new NodeLoad.GroupLoad(group, time);
        leading.computeIfAbsent(placement.leader(), _ -> new ArrayList<>()).add(load);
        var size =
            new NodeLoad.GroupSize(group, (long) megabytes.applyAsInt(group.partition()) << 20);
        placement.holders().stream()
            .filter(takesCopies::test)
            .forEach(n -> held.computeIfAbsent(n, _ -> new ArrayList<>()).add(size));
      }
    });
    for (Member member : map.members()) {
      int node = member.id();
      if (!dead.contains(node) && reports.test(node)) {
        var holdings =
            new NodeLoad.Holdings(
                (long) capacityMegabytes.applyAsInt(node) << 20,
                isFull.test(node),
                member.draining(),
                false,
                held.getOrDefault(node, List.of()),
                NodeLoad.Spare.NONE);
        List<NodeLoad.GroupLoad> led = leading.getOrDefault(node, List.of());
        send(
            new ControlRequest.ReportLoad(
                new NodeLoad(
                    node,
                    member.profile().cores(),
                    0,
                    0,
                    led,
                    holdings,
                    stolenPercent.applyAsInt(node))));
      }
    }
  }

  /** A figure of each partition, summed over the nodes that its placement names in some role. */
  Map<Integer, Integer> sumByNode(
      IntUnaryOperator figure, Function<Placement, List<Integer>> role) {
    Map<Integer, Integer> sums = new TreeMap<>();
    map().members().stream().filter(Member::up).forEach(member -> sums.put(member.id(), 0));
    List<Placement> partitions = partitions();
    for (int i = 0; i < partitions.size(); i++) {
      for (int node : role.apply(partitions.get(i))) {
        sums.merge(node, figure.applyAsInt(i), Integer::sum);
      }
    }
    return sums;
  }

  /** Lets time pass, and says whether the map stayed as it was. */
  boolean staysStill(int seconds) {
    int entries = log.size();
    pass(seconds);
    return log.size() == entries;
  }

  private void finishMoves(ClusterMap map) {
    List<ControlRequest.GroupEpoch> done = new ArrayList<>();
    map.forEachGroup((group, placement) -> {
      boolean targetsLive = placement.replicas().stream().noneMatch(dead::contains);
      long alive = placement.replicas().stream().filter(n -> !dead.contains(n)).count();
      if (!placement.settled()
          && placement.replicas().stream().allMatch(takesCopies::test)
          && (targetsLive
              || (placement.leaving().stream().anyMatch(dead::contains) && alive > 1))) {
        done.add(new ControlRequest.GroupEpoch(group, placement.epoch()));
        finishedMoves += group.equals(Group.CONTROL) ? 0 : 1;
      }
    });
    send(new ControlRequest.Settled(done));
  }

  private void commit() {
    for (; committed < log.size(); committed++) {
      machine.committed();
    }
  }

  @Override
  public long term() {
    return 1;
  }

  @Override
  public void propose(byte[] entry) {
    log.add(entry);
  }

  @Override
  public void sendAfterCommit(Group to, byte[] body, int lingerMillis) {
    throw new AssertionError("the control group has nothing to tell " + to);
  }

  @Override
  public void answerAfterCommit(Caller caller, byte[] body) {
    caller.answer(body);
  }

  @Override
  public void whenConfirmed(Runnable job) {
    job.run();
  }

  @Override
  public void answerConfirmed(Caller caller, byte[] body) {
    caller.answer(body);
  }

  @Override
  public Optional<String> followerFull() {
    return Optional.empty();
  }
}
