package blackboard.core.agent;

import blackboard.core.host.GroupStatus;
import blackboard.core.host.Host;
import blackboard.core.machine.Allowance;
import blackboard.core.partition.Partition;
import blackboard.core.room.Quota;
import blackboard.wire.FormatChange;
import blackboard.wire.Group;
import blackboard.wire.control.ClusterMap;
import blackboard.wire.control.ControlReply;
import blackboard.wire.control.ControlRequest;
import blackboard.wire.control.Member;
import blackboard.wire.control.NodeLoad;
import blackboard.wire.control.Symptoms.AwaitedRun;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalInt;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Measures how busy and how full a node and its partitions are. It reports only a marked change, so
 * neither an idle cluster nor a steady one gives the control group anything to do.
 */
final class LoadMeter {
  /** Less work than this, in thousandths of a core, counts as none. */
  private static final int NOISE = 30;

  private static final int NOISE_TASKS = 1000;
  private static final int NOISE_STOLEN_PERCENT = 3;

  private static final class Gauge {
    final Partition partition;
    final LocalSpace space;
    long busyNanos;

    /** The term in which this node led at the last reading, or 0. */
    long term;

    /** Smoothed over the windows of that term; negative until there has been a whole one. */
    double work = -1;

    Gauge(Partition partition, LocalSpace space) {
      this.space = space;
      this.partition = partition;
    }
  }

  private final int self;
  private final NodeConfig config;
  private final NodeParts parts;
  private final Host host;
  private final AgentCalls calls;
  private final TreeMap<Group, Gauge> gauges = new TreeMap<>();
  final Overload overload;
  private long readAtNanos;
  private long cpuNanos;
  private NodeLoad latest;
  private @Nullable NodeLoad reported;
  private long reportedInTerm;
  private boolean reporting;
  private boolean leaving;

  LoadMeter(int self, NodeConfig config, NodeParts parts, Host host, AgentCalls calls) {
    this.self = self;
    this.config = config;
    this.parts = parts;
    this.host = host;
    this.calls = calls;
    overload = new Overload(parts, host::isOutgrown);
    readAtNanos = parts.network().nanos();
    cpuNanos = parts.cpuNanos().getAsLong();
    latest = new NodeLoad(self, config.cores(), 0, 0, List.of(), holdings());
  }

  void add(Group group, Partition partition, LocalSpace space) {
    overload.add(group, partition, space);
    gauges.put(group, new Gauge(partition, space));
  }

  void remove(Group group) {
    Gauge gauge = gauges.remove(group);
    if (gauge != null) {
      gauge.partition.close();
    }
    overload.remove(group);
  }

  Allowance allowance(Group group) {
    Gauge gauge = gauges.get(group);
    return gauge == null ? Allowance.UNLIMITED : gauge.partition.allowance();
  }

  OptionalInt work(Group group) {
    Gauge gauge = gauges.get(group);
    if (gauge == null) {
      return OptionalInt.of(0);
    }
    return gauge.work < 0 ? OptionalInt.empty() : OptionalInt.of(aboveNoise(gauge.work));
  }

  long sizeBytes(Group group) {
    Gauge gauge = gauges.get(group);
    return gauge == null ? 0 : gauge.partition.load().sizeBytes();
  }

  long storedBytes(Group group) {
    Gauge gauge = gauges.get(group);
    return gauge == null ? 0 : gauge.partition.storedBytes();
  }

  Readings readings(ClusterMap map, boolean missesControl) {
    var replicas = new LinkedHashMap<LocalSpace, List<Partition>>();
    for (Gauge gauge : gauges.values()) {
      replicas.computeIfAbsent(gauge.space, _ -> new ArrayList<>()).add(gauge.partition);
    }
    // If a dropped space still has replicas here, its successor comes later and takes the name.
    var byName = new TreeMap<String, Readings.Space>();
    replicas.forEach((space, own) -> byName.put(space.name(), space.readings(own)));
    int groups = 1 + map.spaces().stream().mapToInt(it -> it.spec().partitions()).sum();
    return new Readings(
        groups,
        countGroupsDown(map, missesControl),
        parts.storage().sizeBytes(),
        parts.storage().freeBytes(),
        List.copyOf(byName.values()));
  }

  /** The control group cannot put its own end on the map, so only those who call it can tell. */
  private static int countGroupsDown(ClusterMap map, boolean missesControl) {
    long partitions =
        map.spaces().stream()
            .flatMap(space -> space.partitions().stream())
            .filter(it ->
                it.holders().stream()
                    .flatMap(node -> map.member(node).stream())
                    .noneMatch(Member::up))
            .count();
    return (int) partitions + (missesControl ? 1 : 0);
  }

  List<AwaitedRun> awaitedRuns() {
    long now = parts.network().nanos();
    List<AwaitedRun> runs = new ArrayList<>();
    gauges.forEach((group, gauge) ->
        gauge
            .partition
            .load()
            .runWait()
            .ifPresent(it ->
                runs.add(
                    new AwaitedRun(
                        gauge.space.name(),
                        group.partition(),
                        it.run(),
                        it.millis(now),
                        it.why()))));
    return runs;
  }

  /** The last window's load, with the holdings of this moment. */
  NodeLoad current() {
    return new NodeLoad(
        self,
        latest.cores(),
        latest.work(),
        latest.backlog(),
        latest.leading(),
        holdings(),
        latest.stolenPercent());
  }

  /** Notes a map that is on disk. */
  void saved(ClusterMap map) {
    leaving = isDraining(map);
    noteUrgentChange();
  }

  private boolean isDraining(ClusterMap map) {
    return map.member(self).map(Member::draining).orElse(false);
  }

  /** What the control group acts on at once does not wait for the end of a window. */
  private void noteUrgentChange() {
    if (leaving != latest.holdings().leaving() || overload.isFull() != latest.holdings().full()) {
      latest = current();
    }
  }

  /** The control group may have forgotten this node. */
  void reportAgain() {
    reported = null;
  }

  /** A new term of the control group has heard nothing, and repairs nothing until it has. */
  void mapChanged(ClusterMap map) {
    if (reportedInTerm != map.term()) {
      reportIfDue(map);
    }
  }

  /** Takes a reading if a window has passed. */
  void beat(ClusterMap map) {
    overload.beat();
    parts
        .storage()
        .expectImageOf(gauges.keySet().stream().mapToLong(this::sizeBytes).max().orElse(0));
    gauges.keySet().forEach(group -> parts.storage().noteStateBytes(group, sizeBytes(group)));
    long elapsedNanos = parts.network().nanos() - readAtNanos;
    if (elapsedNanos >= config.tuning().loadWindowMillis() * 1_000_000) {
      readAtNanos += elapsedNanos;
      latest = read(elapsedNanos, map);
    }
    if (parts.storage().hasNoRoomForBlob()) {
      // A disk that is full is a reason to leave, so that cannot wait for a saved map.
      leaving = isDraining(map);
    }
    noteUrgentChange();
    reportIfDue(map);
  }

  private void reportIfDue(ClusterMap map) {
    long controlTerm = map.term();
    NodeLoad load = latest;
    // A late copy of an older report can undo the one that a drain waits for.
    boolean due =
        leaving || reported == null || reportedInTerm != controlTerm || differs(reported, load);
    if (due && !reporting) {
      reporting = true;
      calls.report(
          new ControlRequest.ReportLoad(load),
          reply -> {
            reporting = false;
            // A leader that is behind this node's map has been deposed, and tells its heir nothing.
            boolean heard =
                reply instanceof ControlReply.Done(long version) && version >= map.version();
            reported = heard ? load : null;
            reportedInTerm = controlTerm;
          });
    }
  }

  private NodeLoad.Holdings holdings() {
    return new NodeLoad.Holdings(
        Math.min(Quota.ofLoneSpace(parts.memory()), parts.storage().capacityBytes()),
        overload.isFull(),
        leaving,
        false,
        gauges.keySet().stream()
            .map(group -> new NodeLoad.GroupSize(group, sizeBytes(group)))
            .toList(),
        overload.spare());
  }

  private NodeLoad read(long elapsedNanos, ClusterMap map) {
    List<NodeLoad.GroupLoad> leading = new ArrayList<>();
    long backlog = 0;
    for (var entry : gauges.entrySet()) {
      Gauge gauge = entry.getValue();
      var load = gauge.partition.load();
      long term =
          host.status(entry.getKey())
              .filter(GroupStatus::serving)
              .map(GroupStatus::term)
              .orElse(0L);
      double work = 1000.0 * (load.busyNanos() - gauge.busyNanos) / elapsedNanos;
      if (term != 0 && term == gauge.term) {
        gauge.work = gauge.work < 0 ? work : (gauge.work + work) / 2;
        leading.add(new NodeLoad.GroupLoad(entry.getKey(), aboveNoise(gauge.work)));
      } else {
        gauge.work = -1;
      }
      backlog += term != 0 ? load.backlog() : 0;
      gauge.busyNanos = load.busyNanos();
      gauge.term = term;
    }
    long usedNanos = parts.cpuNanos().getAsLong() - cpuNanos;
    cpuNanos += usedNanos;
    int work = aboveNoise(1000.0 * usedNanos / elapsedNanos);
    int stolen = map.level().has(FormatChange.REPORTED_THEFT) ? host.lastingStolenPercent() : 0;
    return new NodeLoad(self, config.cores(), work, backlog, leading, holdings(), stolen);
  }

  private static int aboveNoise(double work) {
    return work < NOISE ? 0 : (int) work;
  }

  private static boolean differs(NodeLoad old, NodeLoad now) {
    if (differs(old.work(), now.work(), NOISE)
        || differs(old.backlog(), now.backlog(), NOISE_TASKS)
        || differs(old.stolenPercent(), now.stolenPercent(), NOISE_STOLEN_PERCENT)
        || differs(old.holdings(), now.holdings())
        || old.leading().size() != now.leading().size()) {
      return true;
    }
    for (int i = 0; i < now.leading().size(); i++) {
      NodeLoad.GroupLoad before = old.leading().get(i);
      NodeLoad.GroupLoad after = now.leading().get(i);
      if (!before.group().equals(after.group()) || differs(before.work(), after.work(), NOISE)) {
        return true;
      }
    }
    return false;
  }

  private static boolean differs(NodeLoad.Holdings old, NodeLoad.Holdings now) {
    Map<Group, Long> growth = new TreeMap<>();
    now.replicas().forEach(each -> growth.put(each.group(), each.sizeBytes()));
    old.replicas().forEach(each -> growth.merge(each.group(), -each.sizeBytes(), Long::sum));
    long changedBytes = growth.values().stream().mapToLong(Math::abs).sum();
    return old.full() != now.full()
        || old.leaving() != now.leaving()
        || !old.spare().fullSpaces().equals(now.spare().fullSpaces())
        || differs(old.spare().bytes(), now.spare().bytes(), 1)
        || differs(old.capacityBytes(), now.capacityBytes(), 1)
        || changedBytes > now.noiseBytes();
  }

  private static boolean differs(long old, long now, long noise) {
    return Math.abs(old - now) >= Math.max(noise, Math.max(old, now) / 8);
  }

  long parked(Group group) {
    Gauge gauge = gauges.get(group);
    return gauge == null ? 0 : gauge.partition.load().parked();
  }

  long inDoubt(Group group) {
    Gauge gauge = gauges.get(group);
    return gauge == null ? 0 : gauge.partition.load().inDoubt();
  }
}
