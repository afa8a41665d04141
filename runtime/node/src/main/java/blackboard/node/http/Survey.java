package blackboard.node.http;

import static blackboard.node.data.Documents.object;

import blackboard.client.Client;
import blackboard.core.health.BadLinks;
import blackboard.core.health.Health;
import blackboard.core.health.RunWaits;
import blackboard.core.health.Verdict;
import blackboard.web.HttpCall;
import blackboard.web.Response;
import blackboard.wire.FormatLevel;
import blackboard.wire.control.ClusterMap;
import blackboard.wire.control.Member;
import blackboard.wire.control.NodeReply.Diagnosis;
import blackboard.wire.control.NodeStatus;
import blackboard.wire.control.Placement;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The handlers that describe the whole cluster. Neither needs a majority. */
final class Survey {
  /** A survey calls every node, so those who ask within this long share one. */
  private static final long SHARED_NANOS = 500_000_000;

  /** A node must not be taken for down because its call waited behind a thousand handshakes. */
  private static final int MOST_CALLS_AT_ONCE = 50;

  private final Client client;
  private final Executor workers;
  private @Nullable CompletableFuture<Response> latest;
  private long latestNanos;

  Survey(Client client, Executor workers) {
    this.client = client;
    this.workers = workers;
  }

  /** What this node has heard from the control group, which costs no call to another. */
  CompletableFuture<Response> map(HttpCall call) {
    return client.map().thenApplyAsync(Survey::describe, workers);
  }

  /** What every node says now. */
  synchronized CompletableFuture<Response> cluster(HttpCall call) {
    if (latest == null || (latest.isDone() && System.nanoTime() - latestNanos > SHARED_NANOS)) {
      latestNanos = System.nanoTime();
      latest = client.map().thenCompose(this::askEveryNode);
    }
    return latest;
  }

  private CompletableFuture<Response> askEveryNode(ClusterMap map) {
    Queue<Member> unasked = new ConcurrentLinkedQueue<>(map.members());
    Queue<Diagnosis> answers = new ConcurrentLinkedQueue<>();
    return CompletableFuture.allOf(
            Stream.generate(() -> askInTurn(unasked, answers))
                .limit(MOST_CALLS_AT_ONCE)
                .toArray(CompletableFuture<?>[]::new))
        .thenApplyAsync(_ -> describe(Health.diagnosed(map, answers)), workers);
  }

  private CompletableFuture<Boolean> askInTurn(Queue<Member> unasked, Queue<Diagnosis> answers) {
    Member member = unasked.poll();
    if (member == null) return CompletableFuture.completedFuture(true);
    return Monitoring.diagnose(client, member)
        .thenComposeAsync(
            answer -> {
              answer.ifPresent(answers::add);
              return askInTurn(unasked, answers);
            },
            workers);
  }

  private static Response describe(ClusterMap map) {
    return Response.json(
        object(
            "nodes",
            map.members().stream().map(member -> describe(member, member.up())).toList(),
            "spaces",
            map.spaces().stream()
                .map(space -> describe(space, space.partitions().stream().map(Survey::describe)))
                .toList()));
  }

  private static Response describe(Health health) {
    Map<Integer, List<Object>> partitions = new HashMap<>();
    for (Health.GroupHealth group : health.groups()) {
      partitions
          .computeIfAbsent(group.group().space(), _ -> new ArrayList<>())
          .add(
              object(
                  "leader", group.leader(),
                  "replicas", group.voters(),
                  "problem", group.problem()));
    }
    ClusterMap map = health.map();
    Verdict verdict = Verdict.of(health);
    RunWaits waits = health.runWaits();
    return Response.json(
        object(
            "healthy", verdict.healthy(),
            "replicated", health.healthy(),
            "available", health.available(),
            "stalled", waits.anyStalled(),
            "level", map.level().number(),
            "finalized", map.level().isAtLeast(FormatLevel.NEWEST),
            "problems", verdict.problems(),
            "links", health.badLinks().all().stream().map(Survey::describe).toList(),
            "nodes",
                map.members().stream()
                    .map(member -> describe(member, health.nodes().get(member.id())))
                    .toList(),
            "spaces",
                map.spaces().stream()
                    .map(space -> {
                      int id = space.spec().id();
                      var described =
                          describe(space, partitions.getOrDefault(id, List.of()).stream());
                      described.put("run_wait_ms", waits.millis(space.spec().name()));
                      return described;
                    })
                    .toList()));
  }

  private static Map<String, Object> describe(ClusterMap.Space space, Stream<?> partitions) {
    return object("name", space.spec().name(), "partitions", partitions.toList());
  }

  private static Map<String, Object> describe(BadLinks.Seen link) {
    return object(
        "node", link.node(), "peer", link.peer(), "state", link.state(), "why", link.why());
  }

  private static Map<String, Object> describe(Placement placement) {
    return object("leader", placement.leader(), "replicas", placement.replicas());
  }

  private static Map<String, Object> describe(Member member, boolean up) {
    Member.Profile profile = member.profile();
    return object(
        "id", member.id(),
        "state", !up ? "down" : member.draining() ? "draining" : "up",
        "address", profile.address(),
        "http", profile.http(),
        "zone", profile.zone(),
        "cores", profile.cores());
  }

  private static Map<String, Object> describe(Member member, @Nullable NodeStatus status) {
    Map<String, Object> node = describe(member, status != null);
    if (status != null) {
      status.fitness().slowness().ifPresent(how -> node.put("slow", how));
      status
          .fitness()
          .unfit()
          .ifPresent(why -> node.putAll(object("state", "unfit", "unfit", why)));
      node.putAll(
          object(
              "cpu_seconds", status.cpuNanos() / 1e9,
              "backlog", status.load().backlog(),
              "replicas", status.replicas().size(),
              "leading", Monitoring.led(status).count(),
              "size_bytes",
                  status.replicas().stream().mapToLong(NodeStatus.Replica::sizeBytes).sum()));
    }
    return node;
  }
}
