package meridian.bench;

import blackboard.client.Blackboard;
import blackboard.client.Client;
import blackboard.client.Stats;
import blackboard.wire.control.Member;
import blackboard.wire.control.NodeReply;
import blackboard.wire.control.NodeRequest;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import meridian.service.ServiceClient;

/**
 * Adds up the servers' processor time and the committed tasks. Counters start again when a process
 * restarts or a partition changes leader, so each is read often and only its gains are added.
 */
public final class Meter {
  private static final int PATIENCE_SECONDS = 2;

  /** The sum of counters that come and go. Those in the first reading start from there. */
  private final class Total {
    private final Map<String, Double> last = new HashMap<>();
    private double sum;

    synchronized void read(String counter, double value, boolean first) {
      double before = last.getOrDefault(counter, first ? value : 0);
      sum += value >= before ? value - before : value;
      last.put(counter, value);
    }

    synchronized double perSecond() {
      return sum / Math.max(1e-9, (double) (lastNanos - firstNanos) / 1e9);
    }
  }

  record Usage(double nodeCores, double serviceCores, double driverCores, double tasksPerSecond) {}

  private final List<ServiceClient> services;
  private final Optional<Client> cluster;
  private final String space;
  private final Total nodeSeconds = new Total();
  private final Total serviceSeconds = new Total();
  private final Total driverSeconds = new Total();
  private final Total tasks = new Total();
  private long firstNanos;
  private long lastNanos;
  private int readings;

  /** Without the cluster it sees only the services. */
  public Meter(List<ServiceClient> services, Optional<Blackboard> cluster, String space) {
    this.services = services;
    this.cluster = cluster.map(Blackboard::client);
    this.space = space;
    cluster.ifPresent(connected -> connected.space(space));
  }

  private Meter(Meter like) {
    services = like.services;
    cluster = like.cluster;
    space = like.space;
  }

  boolean seesCluster() {
    return cluster.isPresent();
  }

  /** Takes a reading that does not count, so that the first real one loads no code. */
  void practise() {
    new Meter(this).read();
  }

  /** A server that does not answer in time is skipped, and the next reading makes up for it. */
  void read() {
    boolean first = readings++ == 0;
    lastNanos = System.nanoTime();
    firstNanos = first ? lastNanos : firstNanos;
    Duration used = ProcessHandle.current().info().totalCpuDuration().orElse(Duration.ZERO);
    driverSeconds.read("", (double) used.toMillis() / 1000, first);
    List<CompletableFuture<?>> calls = new ArrayList<>();
    for (ServiceClient service : services) {
      calls.add(
          CompletableFuture.supplyAsync(() -> service.get("/v1/status"), Thread::startVirtualThread)
              .thenAccept(status ->
                  serviceSeconds.read(
                      service.url().toString(), status.path("cpu_seconds").asDouble(), first)));
    }
    if (cluster.isPresent()) {
      Client client = cluster.get();
      calls.add(
          client
              .map()
              .thenCompose(map ->
                  all(map.members().stream().map(node -> readNode(client, node, first)).toList())));
      calls.add(
          client
              .space(space)
              .thenCompose(opened -> opened.within(Duration.ofSeconds(PATIENCE_SECONDS)).stats())
              .thenAccept(partitions -> readTasks(partitions, first)));
    }
    all(calls).orTimeout(PATIENCE_SECONDS, TimeUnit.SECONDS).exceptionally(_ -> null).join();
  }

  private static CompletableFuture<Void> all(List<? extends CompletableFuture<?>> calls) {
    return CompletableFuture.allOf(calls.toArray(CompletableFuture<?>[]::new));
  }

  private CompletableFuture<Void> readNode(Client client, Member node, boolean first) {
    return client
        .node(node, new NodeRequest.GetStatus())
        .thenAccept(reply -> {
          if (reply instanceof NodeReply.Status(var status)) {
            nodeSeconds.read(node.address(), (double) status.cpuNanos() / 1e9, first);
          }
        });
  }

  private void readTasks(List<Stats> partitions, boolean first) {
    for (int i = 0; i < partitions.size(); i++) {
      Stats stats = partitions.get(i);
      long fired = stats.rules().stream().mapToLong(Stats.RuleStats::fired).sum();
      tasks.read(i + " in term " + stats.term(), (double) fired, first);
    }
  }

  Usage usage() {
    return new Usage(
        nodeSeconds.perSecond(),
        serviceSeconds.perSecond(),
        driverSeconds.perSecond(),
        tasks.perSecond());
  }
}
