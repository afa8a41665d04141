package blackboard.node.cluster;

import blackboard.core.control.ReplicaSpread;
import blackboard.core.health.BadLinks;
import blackboard.core.health.Health;
import blackboard.core.health.RunWaits;
import blackboard.core.health.Verdict;
import blackboard.wire.control.ClusterMap;
import blackboard.wire.control.Member;
import blackboard.wire.control.NodeStatus;
import java.io.PrintWriter;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What {@code cluster status} prints, as JSON or as text.
 *
 * @param replicated whether all replicas are current
 * @param available whether every group has a leader, even if some replicas are behind
 * @param stalled whether some space has waited too long for a run to end
 * @param full whether some node has no room for some space
 * @param moves the groups whose replicas are moving
 * @param level of the cluster's formats, or null if no node answers
 * @param upgrade what a rolling upgrade waits for, or null once it is finalized
 * @param links the cut and lossy links, from each end that sees one
 * @param warnings what needs seeing to, though it does no harm yet
 */
record StatusReport(
    boolean healthy,
    boolean replicated,
    boolean available,
    boolean stalled,
    boolean full,
    long moves,
    @Nullable Integer level,
    @Nullable String upgrade,
    List<NodeLine> nodes,
    List<BadLinks.Seen> links,
    List<SpaceLine> spaces,
    List<String> problems,
    List<String> warnings) {
  private static final int PROBLEMS_SHOWN = 20;

  /**
   * One node. Its figures are null unless it has answered.
   *
   * @param state "up"; "unfit" if it has withdrawn; "unreachable" if its process is seen to run and
   *     does not answer; else "down"
   * @param busyCores what its process has lately used
   * @param sizeBytes the tuples that it holds
   * @param capacityBytes the most that its heap and its disk could take
   * @param elections how often it has replaced a lost leader since it started
   * @param slow how it is slow, while it is too slow to lead
   * @param unfit why it has withdrawn, if it has
   */
  record NodeLine(
      int id,
      @Nullable Long pid,
      String state,
      @Nullable String data,
      @Nullable String http,
      String address,
      @Nullable String host,
      @Nullable String zone,
      boolean draining,
      @Nullable Long replicas,
      @Nullable Long leaders,
      @Nullable Double busyCores,
      @Nullable Long backlog,
      @Nullable Long sizeBytes,
      @Nullable Long capacityBytes,
      @Nullable Long elections,
      @Nullable String slow,
      @Nullable String unfit) {}

  /**
   * One space.
   *
   * @param failedTasks null unless every partition has a leader to count them
   * @param tuplesInDoubt likewise
   * @param runWaitMs how long its oldest run has waited, or 0
   */
  record SpaceLine(
      String name,
      int revision,
      int partitions,
      int replicas,
      long healthyPartitions,
      @Nullable Long failedTasks,
      @Nullable Long tuplesInDoubt,
      long runWaitMs) {
    String failures() {
      if (failedTasks == null) {
        return "; failed tasks: unknown";
      }
      return counted("failed tasks", failedTasks, "parked")
          + counted("tuples in doubt", tuplesInDoubt, "in-doubt");
    }

    private static String counted(String what, @Nullable Long count, String command) {
      return count == null || count == 0
          ? ""
          : "; %s: %d, which 'blackboard %s' lists".formatted(what, count, command);
    }
  }

  /** The lines about nodes that cannot be talked to go first, since they explain the others. */
  static StatusReport of(
      Optional<Health> health,
      Optional<LocalCluster> local,
      List<Probe.Mismatch> mute,
      Optional<String> upgrade,
      List<String> warnings) {
    List<String> mismatches = mute.stream().map(Probe.Mismatch::line).toList();
    List<String> running = mute.stream().map(Probe.Mismatch::address).toList();
    TreeSet<Integer> localIds = new TreeSet<>(local.map(LocalCluster::nodes).orElse(List.of()));
    TreeSet<Integer> ids = new TreeSet<>(localIds);
    health.ifPresent(each -> each.map().members().forEach(member -> ids.add(member.id())));
    List<NodeLine> nodes =
        ids.stream()
            .map(id -> line(id, health, local.filter(_ -> localIds.contains(id)), running))
            .toList();
    if (health.isEmpty()) {
      return new StatusReport(
          false,
          false,
          false,
          false,
          false,
          0,
          null,
          null,
          nodes,
          List.of(),
          List.of(),
          mismatches.isEmpty() ? List.of("no node answers; run 'cluster up'") : mismatches,
          warnings);
    }
    Health found = health.get();
    Verdict verdict = Verdict.of(found);
    RunWaits waits = found.runWaits();
    List<SpaceLine> spaces = new ArrayList<>();
    for (ClusterMap.Space space : found.map().spaces()) {
      long healthy =
          found.groups().stream()
              .filter(g -> g.group().space() == space.spec().id() && g.problem().isEmpty())
              .count();
      spaces.add(
          new SpaceLine(
              space.spec().name(),
              space.spec().revision(),
              space.partitions().size(),
              found.map().replicasOf(space.spec().id()),
              healthy,
              total(found, space.spec().id(), NodeStatus.Replica::parked),
              total(found, space.spec().id(), NodeStatus.Replica::inDoubt),
              waits.millis(space.spec().name())));
    }
    long moves = found.groups().stream().filter(group -> !group.placement().settled()).count();
    return new StatusReport(
        verdict.healthy(),
        found.healthy(),
        found.available(),
        waits.anyStalled(),
        found.nodes().values().stream().anyMatch(StatusReport::isFull),
        moves,
        found.map().storedLevel().number(),
        upgrade.orElse(null),
        nodes,
        found.badLinks().all(),
        spaces,
        Stream.concat(mismatches.stream(), verdict.problems().stream()).toList(),
        Stream.concat(warnings.stream(), tooFewNodes(found.map()).stream()).toList());
  }

  /** A group counts as healthy with as many replicas as the cluster can hold, even just one. */
  private static List<String> tooFewNodes(ClusterMap map) {
    List<String> lines = new ArrayList<>();
    for (ClusterMap.Space space : map.spaces()) {
      int asked = map.replicasOf(space.spec().id());
      int kept = ReplicaSpread.replicasWanted(map, space.spec().id());
      if (kept < asked) {
        lines.add(
            "space %s keeps only %d of its %d replicas until the cluster has %d nodes"
                .formatted(space.spec().name(), kept, asked, asked));
      }
    }
    return lines;
  }

  /** A deposed leader may not know it yet, so each partition is counted once. */
  private static @Nullable Long total(
      Health health, int space, Function<NodeStatus.Replica, Long> figure) {
    if (health.groups().stream().anyMatch(g -> g.group().space() == space && g.leader() == 0)) {
      return null;
    }
    return health.nodes().values().stream()
        .flatMap(node -> node.replicas().stream())
        .filter(replica -> replica.group().space() == space)
        .collect(Collectors.toMap(NodeStatus.Replica::group, figure, Math::max))
        .values()
        .stream()
        .reduce(0L, Long::sum);
  }

  private static NodeLine line(
      int id, Optional<Health> health, Optional<LocalCluster> local, List<String> running) {
    Optional<Member> member = health.flatMap(each -> each.map().member(id));
    Optional<Member.Profile> profile = member.map(Member::profile);
    Optional<NodeStatus> status = health.map(each -> each.nodes().get(id));
    Optional<Long> pid = local.flatMap(each -> each.pid(id).stream().boxed().findFirst());
    Optional<List<NodeStatus.Replica>> partitions =
        status.map(each -> each.replicas().stream().filter(it -> it.group().space() != 0).toList());
    Optional<String> unfit = status.flatMap(each -> each.fitness().unfit());
    boolean runs =
        pid.isPresent() || member.filter(it -> running.contains(it.address())).isPresent();
    String answering = unfit.isPresent() ? "unfit" : "up";
    return new NodeLine(
        id,
        pid.orElse(null),
        status.isPresent() ? answering : runs ? "unreachable" : "down",
        local.map(each -> each.data(id).toString()).orElse(null),
        profile
            .map(Member.Profile::http)
            .or(() -> local.flatMap(each -> each.http(id)))
            .filter(url -> !url.isEmpty())
            .orElse(null),
        member.map(Member::address).orElseGet(() -> local.orElseThrow().address(id)),
        profile.map(Member.Profile::host).orElse(null),
        profile.map(Member.Profile::zone).filter(zone -> !zone.isEmpty()).orElse(null),
        member.map(Member::draining).orElse(false),
        partitions.map(all -> (long) all.size()).orElse(null),
        partitions
            .map(all -> all.stream().filter(it -> !it.current().isEmpty()).count())
            .orElse(null),
        status.map(each -> each.load().work() / 1000.0).orElse(null),
        status.map(each -> each.load().backlog()).orElse(null),
        partitions
            .map(all -> all.stream().mapToLong(NodeStatus.Replica::sizeBytes).sum())
            .orElse(null),
        status.map(each -> each.load().holdings().capacityBytes()).orElse(null),
        status.map(each -> each.fitness().elections()).orElse(null),
        status.flatMap(each -> each.fitness().slowness()).orElse(null),
        unfit.orElse(null));
  }

  private static boolean isFull(NodeStatus node) {
    return node.load().holdings().full() || !node.memory().ofSpaces().isEmpty();
  }

  private static String megabytes(@Nullable Long bytes) {
    return bytes == null ? "-" : Long.toString(bytes >> 20);
  }

  /** As in "; nodes 4, 9 are slow", or empty if there are none. */
  private String nameThose(String word, Predicate<NodeLine> which) {
    List<Integer> ids = nodes.stream().filter(which).map(NodeLine::id).toList();
    return ids.isEmpty()
        ? ""
        : "; " + Health.name(ids) + (ids.size() == 1 ? " is " : " are ") + word;
  }

  private String verdict() {
    if (!available) return "not serving in full";
    if (stalled) return "serving, but a run is stalled";
    return healthy ? "healthy" : "serving, but not healthy";
  }

  private String countBadLinks() {
    long count = new BadLinks(links).count();
    return count == 0
        ? ""
        : "; " + count + (count == 1 ? " link is" : " links are") + " cut or lossy";
  }

  void print(PrintWriter out) {
    String format = "%4s  %-11s  %-21s  %7s  %8s  %7s  %5s  %8s  %8s  %s%n";
    out.printf(
        format,
        "node",
        "state",
        "address",
        "pid",
        "replicas",
        "leaders",
        "cores",
        "MB",
        "of",
        "http");
    for (NodeLine node : nodes) {
      out.printf(
          format,
          node.id(),
          node.draining() && node.state().equals("up")
              ? "draining"
              : node.slow() != null ? "slow" : node.state(),
          node.address(),
          Objects.toString(node.pid(), "-"),
          Objects.toString(node.replicas(), "-"),
          Objects.toString(node.leaders(), "-"),
          node.busyCores() == null ? "-" : "%.1f".formatted(node.busyCores()),
          megabytes(node.sizeBytes()),
          megabytes(node.capacityBytes()),
          Objects.toString(node.http(), "-"));
    }
    out.println();
    for (SpaceLine space : spaces) {
      out.printf(
          "space %s: revision %d, %d of %d partitions healthy%s%s%n",
          space.name(),
          space.revision(),
          space.healthyPartitions(),
          space.partitions(),
          space.replicas() == ClusterMap.USUAL_REPLICAS
              ? ""
              : "; asks for " + space.replicas() + " replicas",
          space.failures());
    }
    problems.stream().limit(PROBLEMS_SHOWN).forEach(out::println);
    if (problems.size() > PROBLEMS_SHOWN) {
      out.printf("and %d more, which --json lists%n", problems.size() - PROBLEMS_SHOWN);
    }
    warnings.stream().limit(PROBLEMS_SHOWN).forEach(line -> out.println("Warning: " + line));
    if (upgrade != null) {
      out.printf("The upgrade from format level %d is not finalized: %s.%n", level, upgrade);
    }
    out.printf(
        "The cluster is %s%s%s%s%s%s.%n",
        verdict(),
        countBadLinks(),
        full ? "; it is short of room" : "",
        nameThose("unfit", node -> node.unfit() != null),
        nameThose("slow", node -> node.slow() != null),
        moves == 0 ? "" : "; " + moves + " groups are moving");
  }
}
