package blackboard.core.health;

import blackboard.core.control.LostMoves;
import blackboard.core.control.ReplicaSpread;
import blackboard.core.host.GroupStatus;
import blackboard.core.host.Reasons;
import blackboard.core.raft.Amnesia;
import blackboard.wire.Group;
import blackboard.wire.control.ClusterMap;
import blackboard.wire.control.MemberStanding;
import blackboard.wire.control.NodeReply.Diagnosis;
import blackboard.wire.control.NodeRequest;
import blackboard.wire.control.NodeStatus;
import blackboard.wire.control.Placement;
import blackboard.wire.control.Roll;
import blackboard.wire.control.Symptoms;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.IntPredicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * The state of a whole cluster, put together from what single nodes say, so it needs no majority.
 *
 * @param nodes the nodes that answered, by id
 * @param symptoms those of the fit nodes, if they were asked for
 */
public record Health(
    ClusterMap map,
    Map<Integer, NodeStatus> nodes,
    List<GroupHealth> groups,
    Map<Integer, Symptoms> symptoms) {
  /** A node that still lacks its leads this long after its start is no longer waited for. */
  private static final int WARMING_MILLIS = 60_000;

  /**
   * The state of one group.
   *
   * @param leader the node that serves it, or 0
   * @param blank whether none of the nodes that answered has a log that the group could go on from
   * @param consulted the learners that an election needs, as it does if one of two voters is unsure
   * @param answering the nodes that answered and have a replica
   * @param sure those of them whose disks count towards a majority
   * @param current the voters that the leader finds caught up, and whose disks are saving
   * @param needsLossAccepted whether all that it waits for is an operator's word to go on
   * @param problem what it waits for and what to do, in words for a user; empty if it is healthy
   */
  public record GroupHealth(
      Group group,
      Placement placement,
      int leader,
      NodeRequest.BestLog bestLog,
      boolean blank,
      List<Integer> voters,
      List<Integer> learners,
      List<Integer> consulted,
      List<Integer> answering,
      List<Integer> sure,
      List<Integer> current,
      boolean needsLossAccepted,
      String problem) {

    /** Whether it would still have a leader's majority without these nodes. */
    public boolean survives(Collection<Integer> stopped) {
      return 2 * current.stream().filter(node -> !stopped.contains(node)).count() > voters.size();
    }

    /** Whether it has no leader, and its election counts on one of these nodes. */
    boolean mayWaitFor(Collection<Integer> gone) {
      return leader == 0
          && (Stream.concat(voters.stream(), consulted.stream()).anyMatch(gone::contains)
              || (isBeyondItsLogs() && placement.holders().stream().anyMatch(gone::contains)));
    }

    /** Whether only the map can say who holds its latest state. */
    boolean isBeyondItsLogs() {
      return blank || bestLog.heir().isPresent();
    }

    /** Whether nothing is left of it but what these nodes hold. */
    boolean isLostWithout(Collection<Integer> gone) {
      return leader == 0
          && bestLog.heir().isEmpty()
          && isLost(blank, placement, voters, answering, gone);
    }

    boolean hasSureMajorityWithout(Collection<Integer> gone) {
      return 2 * sureVoters(gone) > voters.size();
    }

    /** Whether some saved data may be only on these nodes. */
    boolean couldLoseDataWithout(Collection<Integer> gone) {
      return GroupStatus.removalCouldLoseData(voters.size(), sureVoters(gone));
    }

    /**
     * Whether a majority without any sure survivor may have formed unseen. It takes one more voter,
     * whose promotion counts as soon as it is written, and who cannot now say so.
     */
    boolean mayHaveGrownWithout(Collection<Integer> gone) {
      return !hasSureMajorityWithout(gone)
          && Stream.concat(learners.stream(), placement.holders().stream())
              .filter(node -> !voters.contains(node))
              .anyMatch(node -> gone.contains(node) || !sure.contains(node));
    }

    /** The same, as if these of its replicas were sure too. */
    GroupHealth trusting(IntPredicate intact) {
      List<Integer> trusted =
          answering.stream().filter(node -> sure.contains(node) || intact.test(node)).toList();
      return new GroupHealth(
          group,
          placement,
          leader,
          bestLog,
          blank,
          voters,
          learners,
          consulted,
          answering,
          trusted,
          current,
          needsLossAccepted,
          problem);
    }

    private int sureVoters(Collection<Integer> gone) {
      return (int) sure.stream().filter(n -> voters.contains(n) && !gone.contains(n)).count();
    }
  }

  public static Health of(ClusterMap map, Collection<NodeStatus> statuses) {
    Map<Integer, NodeStatus> nodes = new TreeMap<>();
    Map<Group, TreeMap<Integer, NodeStatus.Replica>> replicas = new TreeMap<>();
    for (NodeStatus status : statuses) {
      if (status.cluster() == map.cluster()
          && status.self().standingIn(map) == MemberStanding.MEMBER) {
        nodes.put(status.node(), status);
        if (status.fitness().unfit().isPresent()) {
          // To its groups it is dead.
          continue;
        }
        for (NodeStatus.Replica replica : status.replicas()) {
          replicas
              .computeIfAbsent(replica.group(), _ -> new TreeMap<>())
              .put(status.node(), replica);
        }
      }
    }
    Map<Integer, Integer> wanted = new TreeMap<>();
    wanted.put(
        Group.CONTROL.space(),
        Math.min(
            ClusterMap.USUAL_REPLICAS, ReplicaSpread.replicasWanted(map, Group.CONTROL.space())));
    // An idle group shows no lag, so its leader cannot know of these.
    List<Integer> stalled =
        nodes.values().stream()
            .filter(node -> node.fitness().stalled())
            .map(NodeStatus::node)
            .toList();
    List<GroupHealth> groups = new ArrayList<>();
    map.forEachGroup((group, placement) ->
        groups.add(
            judge(
                map,
                group,
                placement,
                replicas.getOrDefault(group, new TreeMap<>()),
                stalled,
                nodes.keySet(),
                wanted.computeIfAbsent(
                    group.space(), space -> ReplicaSpread.replicasWanted(map, space)))));
    return new Health(map, nodes, groups, Map.of());
  }

  /** The same, with what the nodes see of their links and runs. */
  public static Health diagnosed(ClusterMap map, Collection<Diagnosis> diagnoses) {
    Health plain = of(map, diagnoses.stream().map(Diagnosis::status).toList());
    Map<Integer, Symptoms> symptoms = new TreeMap<>();
    for (Diagnosis each : diagnoses) {
      NodeStatus status = each.status();
      if (status.equals(plain.nodes.get(status.node())) && status.fitness().unfit().isEmpty()) {
        symptoms.put(status.node(), each.symptoms());
      }
    }
    return new Health(map, plain.nodes, plain.groups, symptoms);
  }

  public BadLinks badLinks() {
    return BadLinks.of(symptoms);
  }

  public RunWaits runWaits() {
    return new RunWaits(map, symptoms.values());
  }

  /** Whether every group has a leader, and all its replicas are current. */
  public boolean healthy() {
    return groups.stream().allMatch(group -> group.problem().isEmpty());
  }

  /**
   * Whether it is healthy, and each group is led by the node that should lead it, unless that is
   * slow.
   */
  public boolean isAtRest() {
    return healthy()
        && groups.stream()
            .allMatch(each ->
                each.leader() == each.placement().leader()
                    || slowNodes().contains(each.placement().leader()));
  }

  /**
   * The partners of these nodes that have only just started, and have yet to take their own leads
   * back. Their code is still too cold to stand in for anyone.
   */
  public List<Integer> coldPartnersOf(Collection<Integer> stopped) {
    return groups.stream()
        .filter(it -> it.leader() != it.placement().leader())
        .map(it -> it.placement().leader())
        .distinct()
        .filter(node -> !stopped.contains(node) && hasJustStarted(node))
        .filter(node ->
            groups.stream()
                .map(GroupHealth::voters)
                .anyMatch(it -> it.contains(node) && !Collections.disjoint(it, stopped)))
        .sorted()
        .toList();
  }

  private boolean hasJustStarted(int node) {
    Symptoms told = symptoms.get(node);
    return told != null && told.presentMillis() < WARMING_MILLIS;
  }

  /** The groups that would lose their majority of current replicas if these nodes stopped. */
  public List<Group> strandedWithout(Collection<Integer> stopped) {
    return groups.stream()
        .filter(it -> it.voters().stream().anyMatch(stopped::contains) && !survives(it, stopped))
        .map(GroupHealth::group)
        .toList();
  }

  /** Whether, without these nodes, some current voter would have working links to a majority. */
  public boolean survives(GroupHealth group, Collection<Integer> stopped) {
    BadLinks links = badLinks();
    return group.current().stream()
        .filter(node -> !stopped.contains(node))
        .anyMatch(
            node -> group.survives(Stream.concat(stopped.stream(), links.cutFrom(node)).toList()));
  }

  /** The nodes that are too slow to lead. */
  public List<Integer> slowNodes() {
    return nodes.values().stream()
        .filter(node -> node.fitness().slowness().isPresent())
        .map(NodeStatus::node)
        .toList();
  }

  /** The partitions that no node can bring back, so that their spaces must be dropped. */
  public List<Group> lost() {
    return lostWithout(List.of());
  }

  List<Group> lostWithout(Collection<Integer> gone) {
    List<Integer> all = withShutOut(gone);
    return groups.stream()
        .filter(group -> group.isLostWithout(all))
        .map(GroupHealth::group)
        .filter(group -> !group.equals(Group.CONTROL))
        .toList();
  }

  List<Integer> withShutOut(Collection<Integer> gone) {
    return Stream.concat(gone.stream(), shutOut(map).stream()).toList();
  }

  /** The members that were removed with whatever they had saved. */
  private static List<Integer> shutOut(ClusterMap map) {
    return map.roll().removals().stream()
        .filter(it -> it.atOnce() && it.since() == map.roll().since(it.node()))
        .map(Roll.Removal::node)
        .toList();
  }

  private static boolean isLost(
      boolean blank,
      Placement placement,
      List<Integer> voters,
      List<Integer> answering,
      Collection<Integer> gone) {
    return blank
        ? placement.holders().stream().allMatch(n -> gone.contains(n) || answering.contains(n))
        : gone.containsAll(voters);
  }

  public List<Group> leaderless() {
    return groups.stream().filter(it -> it.leader() == 0).map(GroupHealth::group).toList();
  }

  /** Whether every group has a leader. */
  public boolean available() {
    return groups.stream().allMatch(group -> group.leader() != 0);
  }

  /** One line for each distinct problem, naming the groups that have it. */
  public List<String> problems() {
    Map<String, List<Group>> byProblem = new TreeMap<>();
    for (GroupHealth group : groups) {
      if (!group.problem().isEmpty()) {
        byProblem.computeIfAbsent(group.problem(), _ -> new ArrayList<>()).add(group.group());
      }
    }
    List<String> lines = new ArrayList<>(badLinks().problems());
    lines.addAll(runWaits().problems());
    byProblem.forEach((problem, which) -> lines.add(describe(which) + ": " + problem));
    map.roll()
        .remains()
        .forEach(it -> lines.add("the drop of " + it.name() + " is unfinished; drop it again"));
    // An unfit node explains its groups' problems, and a long list is cut short.
    nodes.forEach((id, status) ->
        lines.addAll(
            status.fitness().unfit().isPresent() ? 0 : lines.size(),
            status.problems().stream().map(each -> "node " + id + ": " + each).toList()));
    nodes.forEach((id, status) ->
        status
            .fitness()
            .slowness()
            .ifPresent(how ->
                lines.add(
                    "node %d at %s is slow: %s".formatted(id, status.self().address(), how))));
    return lines;
  }

  /** Names some groups briefly, as in "the control group; partitions 0-3, 7 of bank". */
  public String describe(List<Group> which) {
    Map<Integer, List<Integer>> bySpace = new TreeMap<>();
    which.forEach(
        g -> bySpace.computeIfAbsent(g.space(), _ -> new ArrayList<>()).add(g.partition()));
    List<String> parts = new ArrayList<>();
    bySpace.forEach((space, partitions) ->
        parts.add(
            partitions.size() == 1
                ? map.describe(new Group(space, partitions.getFirst()))
                : "partitions %s of %s"
                    .formatted(ranges(partitions), map.space(space).orElseThrow().spec().name())));
    return String.join("; ", parts);
  }

  private static String ranges(List<Integer> sorted) {
    List<String> ranges = new ArrayList<>();
    int start = 0;
    for (int i = 0; i < sorted.size(); i++) {
      if (i + 1 == sorted.size() || sorted.get(i + 1) != sorted.get(i) + 1) {
        ranges.add(start == i ? "" + sorted.get(i) : sorted.get(start) + "-" + sorted.get(i));
        start = i + 1;
      }
    }
    return String.join(", ", ranges);
  }

  private static GroupHealth judge(
      ClusterMap map,
      Group group,
      Placement placement,
      TreeMap<Integer, NodeStatus.Replica> replicas,
      List<Integer> stalled,
      Set<Integer> running,
      int wanted) {
    // The leader of the latest term knows best; without one, the log that would win an election.
    int bestNode =
        replicas.entrySet().stream()
            // A newcomer that is still short of the entry that adds it can never stand.
            .filter(e ->
                e.getValue().voters().contains(e.getKey())
                    || e.getValue().learners().contains(e.getKey()))
            .max(
                Map.Entry.comparingByValue(
                    Comparator.comparingLong(NodeStatus.Replica::lastTerm)
                        .thenComparing(r -> !r.current().isEmpty())
                        .thenComparingLong(NodeStatus.Replica::lastIndex)))
            .map(Map.Entry::getKey)
            .orElse(0);
    NodeStatus.Replica best = replicas.get(bestNode);
    List<Integer> voters = best == null ? placement.replicas() : best.voters();
    List<Integer> answering = List.copyOf(replicas.keySet());
    List<Integer> sure =
        replicas.entrySet().stream()
            .filter(e -> e.getValue().sure())
            .map(Map.Entry::getKey)
            .toList();
    int leader = best == null || best.current().isEmpty() ? 0 : best.leader();
    List<Integer> current =
        best == null
            ? List.of()
            : best.current().stream()
                .filter(n -> sure.contains(n) && !stalled.contains(n))
                .toList();
    List<Integer> missing = voters.stream().filter(n -> !answering.contains(n)).sorted().toList();
    List<Integer> behind = voters.stream().filter(n -> !current.contains(n)).sorted().toList();
    List<Integer> learners = best == null ? List.of() : best.learners();
    // An only voter's log may be older than its group, so it also hears those that the map names.
    List<Integer> consulted =
        voters.size() > 2 || sure.containsAll(voters)
            ? List.of()
            : Stream.concat(learners.stream(), placement.holders().stream())
                .filter(n -> learners.contains(n) || (voters.size() == 1 && !voters.contains(n)))
                .distinct()
                .toList();
    Optional<NodeRequest.Heir> heir = Optional.empty();
    boolean needsLossAccepted = false;
    String problem = "";
    if (leader == 0 || 2 * missing.size() >= voters.size()) {
      leader = 0;
      // A node opens no replica that only a lost move has given it.
      IntPredicate neverVotes =
          node ->
              map.member(node).isEmpty()
                  || (running.contains(node)
                      && !stalled.contains(node)
                      && !answering.contains(node)
                      && !placement.holds(node)
                      && LostMoves.mayHaveMoved(placement, map));
      if (best != null && isOutdated(best, placement, sure, neverVotes)) {
        heir = Optional.of(new NodeRequest.Heir(bestNode, placement));
      }
      List<Integer> awaited =
          (best == null || heir.isPresent()
                  ? placement.holders().stream().sorted()
                  : Stream.concat(missing.stream(), consulted.stream()))
              .filter(n -> !answering.contains(n))
              .toList();
      List<Integer> amnesic =
          replicas.entrySet().stream()
              .filter(e -> e.getValue().reason().equals(Reasons.AMNESIC))
              .map(Map.Entry::getKey)
              .filter(n -> voters.contains(n) || learners.contains(n))
              .toList();
      if (heir.isEmpty() && isLost(best == null, placement, voters, answering, shutOut(map))) {
        problem =
            group.equals(Group.CONTROL)
                ? "lost with every replica; start its nodes on their own data folders, or run 'cluster accept-data-loss' to go on from the nodes' maps"
                : "lost with every replica; drop the space and restore it from a backup";
      } else if (awaited.isEmpty()
          && (heir.isPresent()
              || Amnesia.mayHideCommits(amnesic, voters)
              || amnesic.containsAll(voters))) {
        needsLossAccepted = true;
        problem = heir.isPresent() ? outdated(bestNode) : forgotten(amnesic, bestNode);
      } else if (heir.isEmpty()) {
        problem = whyLeaderless(voters, awaited, sure);
      } else {
        problem = waitingFor(awaited, List.of());
      }
    } else if (!missing.isEmpty()) {
      problem = "working without " + name(missing);
    } else if (!behind.isEmpty()) {
      problem = "catching up on " + name(behind);
    } else if (voters.size() < wanted) {
      problem = "growing from %d replicas to %d".formatted(voters.size(), wanted);
    } else if (!replicas.values().stream().allMatch(NodeStatus.Replica::ready)) {
      problem = "loading the program";
    }
    return new GroupHealth(
        group,
        placement,
        leader,
        new NodeRequest.BestLog(
            group, best == null ? 0 : best.lastTerm(), best == null ? 0 : best.lastIndex(), heir),
        best == null,
        voters,
        learners,
        consulted,
        answering,
        sure,
        current,
        needsLossAccepted,
        problem);
  }

  /**
   * Whether a log's voters can elect nobody, however many of them start: it has missed a move that
   * the map has seen finished, or it needs a voter that will never have a replica.
   */
  private static boolean isOutdated(
      NodeStatus.Replica log, Placement placement, List<Integer> sure, IntPredicate neverVotes) {
    List<Integer> voters = log.voters();
    return log.targetEpoch() < placement.settledEpoch()
        || log.reason().equals(Reasons.MISSED_MOVE)
        || (log.targetEpoch() == placement.settledEpoch()
            && !(placement.holders().containsAll(voters) && log.learners().isEmpty()))
        || (voters.stream().anyMatch(neverVotes::test)
            && 2 * voters.stream().filter(sure::contains).count() <= voters.size());
  }

  private static String outdated(int node) {
    return ("no leader: the best copy, on node %d, is out of date; to go on from it, run"
            + " 'cluster accept-data-loss'")
        .formatted(node);
  }

  private static String forgotten(List<Integer> amnesic, int bestNode) {
    return ("no leader: %s restarted on empty or damaged disks, or on old copies, so saved data may be lost; start"
            + " them on their own data folders, or run 'cluster accept-data-loss' to go on from"
            + " the copy on node %d")
        .formatted(name(amnesic), bestNode);
  }

  private static String whyLeaderless(
      List<Integer> voters, List<Integer> missing, List<Integer> sure) {
    if (missing.isEmpty() || 2 * voters.stream().filter(sure::contains).count() > voters.size()) {
      return "electing a leader";
    }
    List<Integer> unsure =
        voters.stream().filter(n -> !sure.contains(n) && !missing.contains(n)).sorted().toList();
    return waitingFor(missing, unsure);
  }

  private static String waitingFor(List<Integer> missing, List<Integer> unsure) {
    return "no leader: waiting for %s%s; start %s, or run 'cluster remove' for one that is gone for good%s"
        .formatted(
            name(missing),
            unsure.isEmpty()
                ? ""
                : ", because " + name(unsure) + " restarted on a disk that may be out of date",
            missing.size() == 1 ? "it" : "them",
            unsure.isEmpty() ? "" : ", with --no-disk-restored unless a disk was restored");
  }

  /** As in "node 4" or "nodes 4, 9". */
  public static String name(Collection<Integer> nodes) {
    return (nodes.size() == 1 ? "node " : "nodes ")
        + nodes.stream().map(String::valueOf).collect(Collectors.joining(", "));
  }
}
