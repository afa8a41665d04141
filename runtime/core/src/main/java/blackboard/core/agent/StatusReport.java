package blackboard.core.agent;

import blackboard.core.host.Host;
import blackboard.core.limits.HostTimings;
import blackboard.wire.control.ClusterMap;
import blackboard.wire.control.Incarnation;
import blackboard.wire.control.NodeStatus;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/** Gathers what a node says of itself. */
record StatusReport(NodeParts parts, Host host, Replicas replicas, LoadMeter meter, MapFeed feed) {
  NodeStatus make(ClusterMap map, Incarnation incarnation, String joinProblem) {
    List<String> problems = new ArrayList<>(replicas.problems());
    problems.addAll(meter.overload.problems());
    Optional<String> unfit = host.withdrawal().map(why -> host.diskHang().orElse(why));
    if (unfit.isPresent()) {
      problems.remove(unfit.get());
      problems.addFirst("it is unfit, and counts as dead: " + unfit.get());
    } else if (host.diskHang().filter(why -> !problems.contains(why)).isPresent()) {
      problems.add(host.diskHang().orElseThrow());
    } else if (map.version() == 0) {
      problems.add("it has lost its map, and waits for another from a node that --join names");
    } else if (!joinProblem.isEmpty()) {
      problems.add(joinProblem);
    } else {
      feed.problem().ifPresent(problems::add);
    }
    return new NodeStatus(
        map.cluster(),
        incarnation,
        map.version(),
        parts.cpuNanos().getAsLong(),
        meter.current(),
        problems,
        replicas.statuses(),
        meter.overload.memory(),
        fitness(unfit),
        replicas.unloaded());
  }

  private NodeStatus.Fitness fitness(Optional<String> unfit) {
    boolean stalled =
        unfit.isPresent() || parts.storage().hasSavedNothingFor(HostTimings.HUNG_DISK_MILLIS);
    return new NodeStatus.Fitness(
        host.successions().elections(),
        host.successions().handovers(),
        stalled ? unfit : host.ailment(),
        stalled);
  }
}
