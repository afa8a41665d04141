package blackboard.sim;

import static blackboard.sim.Timeline.SECONDS;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import blackboard.check.workload.RelayProgram;
import blackboard.client.BlackboardException.Reason;
import blackboard.client.BlackboardException.Refused;
import blackboard.client.Client;
import blackboard.core.health.Health;
import blackboard.core.health.Removal;
import blackboard.wire.FormatLevel;
import blackboard.wire.Group;
import blackboard.wire.control.ClusterMap;
import blackboard.wire.control.ControlReply;
import blackboard.wire.control.ControlRequest;
import blackboard.wire.control.Member;
import blackboard.wire.control.NodeRequest;
import blackboard.wire.control.NodeStatus;
import blackboard.wire.space.SpaceSpec;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;

/** Does what an operator does to a cluster, through a real client, as the commands would. */
final class Operator {
  private final World world;
  private final SimCluster cluster;
  private final SimClients clients;
  private final List<CompletableFuture<?>> requests = new ArrayList<>();

  /** For each id that was asked to leave, since when it had been a member. */
  private final Map<Integer, Long> dismissed = new HashMap<>();

  /** Those of them that were given up as lost. */
  private final Map<Integer, Long> removed = new TreeMap<>();

  private boolean hasAcceptedLoss;

  Operator(World world, SimCluster cluster, SimClients clients) {
    this.world = world;
    this.cluster = cluster;
    this.clients = clients;
  }

  /** Completes once the control group has granted every request so far. */
  CompletableFuture<?> granted() {
    return CompletableFuture.allOf(requests.toArray(CompletableFuture<?>[]::new));
  }

  /** Whether so many members would stay without this one. */
  boolean canSpare(SimNode node, int staying) {
    ClusterMap map = cluster.map().orElse(null);
    List<SimNode> members =
        cluster.staying().stream()
            .filter(it -> map != null && map.member(it.id()).isPresent())
            .toList();
    return members.size() > staying && members.contains(node);
  }

  void drain(SimNode node) {
    dismiss(node.id());
    requests.add(askToLeave(node.id(), false));
  }

  private long dismiss(int id) {
    cluster.markDrained(id);
    long since = cluster.map().orElseThrow().roll().since(id);
    dismissed.put(id, since);
    return since;
  }

  private CompletableFuture<Boolean> askToLeave(int id, boolean forGood) {
    long token = world.dice().nextLong();
    return clients
        .change(
            forGood
                ? new ControlRequest.Remove(token, List.of(id), false)
                : new ControlRequest.Drain(token, List.of(id), true))
        .thenApply(_ -> true)
        .exceptionallyCompose(failure -> {
          if (!(failure.getCause() instanceof Refused refused)) {
            return failedFuture(failure);
          }
          // It is not found if it stayed down until it was forgotten, and it is kept while every
          // other node seems to be down.
          return refused.reason() == Reason.NOT_FOUND
              ? completedFuture(true)
              : clients.sleep(1000).thenCompose(_ -> askToLeave(id, forGood));
        });
  }

  /**
   * A drained node that starts again before it has learnt of leaving joins anew, as it may. One
   * that never left is not asked twice.
   */
  void drainReturners() {
    ClusterMap map = cluster.map().orElseThrow();
    for (Member member : map.members()) {
      long since = map.roll().since(member.id());
      if (dismissed.getOrDefault(member.id(), since) != since
          && !member.draining()
          && granted().isDone()) {
        world.coverage().count("control: a drained node came back");
        SimNode node = cluster.node(member.id());
        // With its new self's disk gone, it can never come back to hand anything over.
        if (node.hasLeft() && node.hasDiskOfItsRemovedSelf()) {
          remove(node);
        } else {
          drain(node);
        }
      }
    }
  }

  /** Gives today's addresses to a new node whose {@code --join} names only nodes that have left. */
  void restartStranded() {
    for (SimNode node : cluster.nodes()) {
      if (node.isStranded()) {
        world.coverage().count("control: a new node's seeds had all left");
        node.kill();
        node.start();
      }
    }
  }

  /**
   * A machine that had joined anew and then got back the disk of its removed self leaves. Its new
   * self is lost with that disk, like any other machine's. So is the member that a destroyed
   * machine's late request to join has made.
   */
  void removeOverwritten() {
    for (SimNode node : cluster.nodes()) {
      if (node.hasLeft()
          && !cluster.wasDrained(node.id())
          && (node.hasDiskOfItsRemovedSelf() || node.hasJoinedSinceDestroyed())) {
        world.coverage().count("control: a machine was lost under a new id");
        remove(node);
      }
    }
  }

  /** Removes a node that is gone for good, trying again until it is no member. */
  void remove(SimNode lost) {
    int id = lost.id();
    long since = dismiss(id);
    removed.put(id, since);
    // Two silent nodes that are only drained might still serve a space, so its drop would wait.
    boolean mayLoseTwo = cluster.replicas > ClusterMap.USUAL_REPLICAS;
    requests.add(askToLeave(id, world.dice().nextBoolean() || mayLoseTwo));
    world
        .timeline()
        .after(
            world.dice().spread(SECONDS / 4, 2 * SECONDS),
            () -> abandon(id, new TreeMap<>(Map.of(id, since)), new HashSet<>()));
  }

  /** Runs a job once the node's present id has left the map. */
  void onceGone(SimNode node, Runnable job) {
    requests.add(gone(node.id()).thenRun(job));
  }

  private CompletableFuture<Boolean> gone(int id) {
    return cluster.map().orElseThrow().member(id).isEmpty()
        ? completedFuture(true)
        : clients.sleep(100).thenCompose(_ -> gone(id));
  }

  /**
   * @param named the ids in the command, and since when each was a member. Between two looks one
   *     may leave, and another join under its id.
   */
  private void abandon(int lost, Map<Integer, Long> named, Set<Group> told) {
    ClusterMap now = cluster.map().orElseThrow();
    named.keySet().removeIf(id -> now.member(id).isPresent() && !isMember(now, id, named));
    if (!named.containsKey(lost)) {
      return;
    }
    List<NodeStatus> statuses =
        cluster.nodes().stream().flatMap(node -> node.status().stream()).toList();
    cluster.liveMap().ifPresent(map -> free(Health.of(map, statuses), named, told));
    if (now.member(lost).isPresent()) {
      world.timeline().after(SECONDS, () -> abandon(lost, named, told));
    }
  }

  private static boolean isMember(ClusterMap map, int id, Map<Integer, Long> since) {
    return map.member(id).isPresent() && Objects.equals(since.get(id), map.roll().since(id));
  }

  private void free(Health health, Map<Integer, Long> named, Set<Group> told) {
    if (!Removal.plan(health, silent(health, named)).obstacles().isEmpty()) {
      // The command says to start what can be started, and to name the rest.
      for (int id : silent(health, removed)) {
        if (isMember(cluster.map().orElseThrow(), id, removed)) {
          named.put(id, removed.get(id));
        }
      }
    }
    List<Integer> all = List.copyOf(named.keySet());
    List<Integer> silent = silent(health, named);
    if (!silent.isEmpty()) {
      tell(silent, Removal.plan(health, silent), told);
    }
    if (!silent.equals(all)) {
      tell(all, Removal.resume(health, all, told), told);
    }
  }

  private static List<Integer> silent(Health health, Map<Integer, Long> nodes) {
    return nodes.keySet().stream().filter(id -> !health.nodes().containsKey(id)).toList();
  }

  /**
   * Always accepts the risk to saved data. The bad disks are a minority, so nothing may in fact be
   * lost.
   */
  private void tell(List<Integer> lost, Removal removal, Set<Group> told) {
    world.coverage().add("control: a group gave up a lost node", removal.waiting().size());
    told.addAll(removal.waitingGroups());
    hasAcceptedLoss |= !removal.risky().isEmpty();
    for (int node : removal.survivors()) {
      world.note(
          "node "
              + node
              + " is told to give up "
              + Health.name(lost)
              + " in "
              + removal.waitingGroups());
      var abandon = new NodeRequest.Abandon(lost, removal.waiting(), removal.risky(), List.of());
      var _ = clients.operator().node(cluster.node(node).address(), abandon);
    }
  }

  boolean hasAcceptedLoss() {
    return hasAcceptedLoss;
  }

  /** Raises the level. Every simulated process reads the newest, so there is nothing to check. */
  CompletableFuture<ControlReply> finalizeUpgrade() {
    cluster.levels().allowNewForms();
    Client client = clients.operator();
    CompletableFuture<ControlReply> raised =
        clients.insist(() ->
            client
                .map()
                .thenCompose(map ->
                    client.change(
                        token -> new ControlRequest.RaiseLevel(token, FormatLevel.NEWEST, map))));
    requests.add(raised);
    return raised;
  }

  /** Creates another space, and soon drops it. */
  void passThroughASpace() {
    Dice dice = world.dice();
    requests.add(
        clients
            .create("passing-" + requests.size(), new RelayProgram(), dice.nextInt(1, 4), false)
            .thenCompose(spec ->
                clients
                    .sleep(dice.spread(1, 2000))
                    .thenCompose(_ ->
                        clients.change(new ControlRequest.DropSpace(dice.nextLong(), spec.id())))));
  }

  /**
   * Asks once for every space to have so many replicas. Nodes or spaces may have gone meanwhile.
   */
  void replicate(int replicas) {
    for (SpaceSpec spec : cluster.liveMap().map(ClusterMap::specs).orElse(List.of())) {
      var change = new ControlRequest.Replicate(world.dice().nextLong(), spec.id(), replicas);
      var _ =
          clients
              .operator()
              .control(change)
              .thenRun(() ->
                  world.coverage().count("control: a space asked for " + replicas + " replicas"));
    }
  }
}
