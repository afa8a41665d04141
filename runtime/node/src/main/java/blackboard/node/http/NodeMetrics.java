package blackboard.node.http;

import blackboard.core.agent.Readings;
import blackboard.node.data.SpaceFigures;
import blackboard.web.Metrics;
import blackboard.web.Response;
import blackboard.wire.control.NodeReply.Diagnosis;
import blackboard.wire.control.NodeStatus;
import blackboard.wire.control.Symptoms;
import blackboard.wire.space.SpaceSpec;
import io.prometheus.metrics.model.snapshots.Labels;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** What one node reports at {@code /metrics}. */
final class NodeMetrics {
  private static final String PREFIX = "blackboard_";

  private final Metrics metrics = new Metrics();

  private NodeMetrics() {}

  static Response of(Diagnosis diagnosis, List<Map.Entry<SpaceSpec, SpaceFigures>> spaces) {
    var node = new NodeMetrics();
    node.addNode(diagnosis.status());
    node.addMemory(diagnosis.status().memory());
    node.addSymptoms(diagnosis.symptoms());
    spaces.forEach(space -> node.addSpace(space.getKey(), space.getValue()));
    return node.metrics.response();
  }

  static Metrics of(Readings readings, Map<BagAges.Bag, Long> agesMillis) {
    var node = new NodeMetrics();
    node.gauge(
        "disk_used_bytes", "The log and the checkpoints.", Labels.EMPTY, readings.diskUsedBytes());
    node.gauge(
        "disk_free_bytes", "What is left on their disk.", Labels.EMPTY, readings.diskFreeBytes());
    node.gauge(
        "groups",
        "The whole cluster's partitions, and its control group.",
        Labels.EMPTY,
        readings.groups());
    node.gauge(
        "groups_down",
        "Those of which no node is up, as far as this one knows.",
        Labels.EMPTY,
        readings.groupsDown());
    readings.spaces().forEach(node::addReadings);
    agesMillis.forEach((bag, millis) ->
        node.gauge(
            "oldest_tuple_seconds",
            "The age of a bag's oldest tuple in the partitions led here.",
            Labels.of("space", bag.space(), "type", bag.type()),
            millis / 1e3));
    return node.metrics;
  }

  private void addReadings(Readings.Space readings) {
    Labels space = Labels.of("space", readings.name());
    gauge("space_held_bytes", "What the space's replicas here hold.", space, readings.heldBytes());
    gauge(
        "space_quota_bytes",
        "What they may hold before writes are refused.",
        space,
        readings.quotaBytes());
    metrics.histogram(
        PREFIX + "commit_seconds",
        "How long a majority took to save each entry of the leaders here.",
        space,
        readings.delays().commits);
    metrics.histogram(
        PREFIX + "run_seconds",
        "How long each leader here waited for each run to end.",
        space,
        readings.delays().runs);
    readings
        .delays()
        .stages
        .forEach((stage, delays) ->
            metrics.histogram(
                PREFIX + "stage_seconds",
                "How long each stage of each tier took, while the coordinator was here.",
                space
                    .add("tier", String.valueOf(stage.tier()))
                    .add("stage", String.valueOf(stage.stage())),
                delays));
  }

  private void addNode(NodeStatus status) {
    Labels none = Labels.EMPTY;
    List<NodeStatus.Replica> replicas = status.replicas();
    Runtime runtime = Runtime.getRuntime();
    counter("cpu_seconds", "Processor time that the node has used.", none, status.cpuNanos() / 1e9);
    gauge(
        "heap_bytes",
        "Heap in use, garbage included.",
        none,
        runtime.totalMemory() - runtime.freeMemory());
    gauge("heap_limit_bytes", "The most heap that the node may use.", none, runtime.maxMemory());
    gauge(
        "problems",
        "Things that are wrong at this node; 'cluster status' names them.",
        none,
        status.problems().size());
    counter(
        "elections",
        "Times that a replica here has replaced a lost leader.",
        none,
        status.fitness().elections());
    counter(
        "handovers",
        "Times that a replica here has been handed the lead.",
        none,
        status.fitness().handovers());
    gauge(
        "slow",
        "1 while the node is too slow to lead; 'cluster status' says how.",
        none,
        status.fitness().slowness().isPresent() ? 1 : 0);
    gauge(
        "unfit",
        "1 while the node has withdrawn and counts as dead; 'cluster status' says why.",
        none,
        status.fitness().unfit().isPresent() ? 1 : 0);
    gauge("replicas", "Replicas on this node.", none, replicas.size());
    gauge(
        "replicas_leading",
        "Replicas that lead their group.",
        none,
        Monitoring.led(status).count());
    gauge(
        "replicas_leaderless",
        "Replicas that know of no leader.",
        none,
        replicas.stream().filter(each -> each.leader() == 0).count());
    gauge(
        "replicas_unsure",
        "Replicas that must catch up before they count.",
        none,
        replicas.stream().filter(each -> !each.sure()).count());
    gauge(
        "replicas_short",
        "Groups led here that have a voter missing or behind.",
        none,
        replicas.stream()
            .filter(each ->
                each.leader() == status.node() && each.current().size() < each.voters().size())
            .count());
    gauge(
        "stored_bytes",
        "The size of all replicas here.",
        none,
        replicas.stream().mapToLong(NodeStatus.Replica::sizeBytes).sum());
  }

  private void addSymptoms(Symptoms symptoms) {
    for (Symptoms.BadLink link : symptoms.links()) {
      Labels labels = Labels.of("peer", String.valueOf(link.peer()), "state", link.state());
      gauge("bad_link", "1 while the link to another node is cut or lossy.", labels, 1);
    }
    Map<String, Long> waits = new TreeMap<>();
    symptoms.runs().forEach(run -> waits.merge(run.space(), run.millis(), Math::max));
    waits.forEach((space, millis) ->
        gauge(
            "run_wait_seconds",
            "How long a leader here has waited for the oldest run to end.",
            Labels.of("space", space),
            millis / 1e3));
  }

  private void addMemory(NodeStatus.Memory memory) {
    Labels none = Labels.EMPTY;
    gauge(
        "memory_limit_bytes",
        "The most that the node's account allows.",
        none,
        memory.limitBytes());
    for (NodeStatus.Held held : memory.held()) {
      Labels use = Labels.of("use", held.use());
      gauge("memory_bytes", "What is charged to the node's account.", use, held.bytes());
    }
    counter("memory_refusals", "Times that a reader was refused memory.", none, memory.refusals());
    gauge(
        "space_overloads",
        "Spaces that take no writes, and spaces that make no progress, for lack of room.",
        none,
        memory.ofSpaces().size());
  }

  private void addSpace(SpaceSpec spec, SpaceFigures figures) {
    Labels space = Labels.of("space", spec.name());
    gauge("version", "The space's version, or run.", space, figures.version());
    gauge("space_bytes", "The size of the partitions led here.", space, figures.sizeBytes());
    gauge("failed_tasks", "Tasks that failed and wait for an operator.", space, figures.parked());
    gauge(
        "tuples_in_doubt",
        "Taken tuples whose delivery was not confirmed.",
        space,
        figures.inDoubt());
    gauge(
        "oldest_wait_seconds",
        "How long the oldest enabled task has waited.",
        space,
        figures.oldestWaitMs() / 1e3);
    figures
        .tuples()
        .forEach((type, count) ->
            gauge("tuples", "Tuples in the partitions led here.", space.add("type", type), count));
    for (SpaceFigures.RuleFigures rule : figures.rules()) {
      Labels labels = space.add("rule", rule.name());
      gauge(
          "rule_paused",
          "1 while an operator has paused the rule.",
          labels,
          spec.pauses().rules().contains(rule.name()) ? 1 : 0);
      gauge("backlog_tasks", "Tasks that can fire.", labels, rule.backlog());
      gauge(
          "blocked_triggers",
          "Triggers that wait for an input or a guard.",
          labels,
          rule.blocked());
    }
    // A partition's counts move with its leader, so a node's sum of them would be no counter.
    for (SpaceFigures.PartitionFigures partition : figures.partitions()) {
      if (!partition.answered()) continue;
      Labels labels = space.add("partition", String.valueOf(partition.partition()));
      counter("tasks", "Tasks that the partition has committed.", labels, partition.fired());
      counter(
          "busy_seconds", "Time that this leader has worked.", labels, partition.busyNanos() / 1e9);
      for (SpaceFigures.RuleFigures rule : figures.rules()) {
        counter(
            "rule_tasks",
            "Tasks of one rule that the partition has committed.",
            labels.add("rule", rule.name()),
            partition.firedByRule().getOrDefault(rule.name(), 0L));
      }
    }
  }

  private void gauge(String name, String help, Labels labels, Number value) {
    metrics.gauge(PREFIX + name, help, labels, value);
  }

  private void counter(String name, String help, Labels labels, Number value) {
    metrics.counter(PREFIX + name, help, labels, value);
  }
}
