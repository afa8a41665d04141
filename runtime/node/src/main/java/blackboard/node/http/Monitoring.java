package blackboard.node.http;

import static blackboard.node.data.Documents.object;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.stream.Collectors.toSet;

import blackboard.client.AsyncSpace;
import blackboard.client.Client;
import blackboard.client.Stats;
import blackboard.core.agent.Readings;
import blackboard.node.data.SpaceFigures;
import blackboard.web.HttpCall;
import blackboard.web.HttpError;
import blackboard.web.Metrics;
import blackboard.web.Response;
import blackboard.wire.Group;
import blackboard.wire.control.Incarnation;
import blackboard.wire.control.Member;
import blackboard.wire.control.NodeLoad;
import blackboard.wire.control.NodeReply.Diagnosis;
import blackboard.wire.control.NodeStatus;
import blackboard.wire.control.Symptoms;
import blackboard.wire.space.SpaceSpec;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import java.util.stream.Stream;
import tools.jackson.databind.PropertyNamingStrategies;
import tools.jackson.databind.json.JsonMapper;

/** The handlers that say how this node and the spaces are. None of them needs a majority. */
final class Monitoring {
  /** How long a silent node or partition may hold up a report. */
  private static final Duration PATIENCE = Duration.ofMillis(1500);

  /**
   * A node takes no calls until it has read its data folder and knows its id, which may be long.
   */
  static final NodeStatus STARTING =
      new NodeStatus(
          0,
          new Incarnation(0, 0, "", List.of(), 0),
          0,
          0,
          new NodeLoad(
              0,
              0,
              0,
              0,
              List.of(),
              new NodeLoad.Holdings(0, false, false, false, List.of(), NodeLoad.Spare.NONE)),
          List.of(
              "it is reading its data folder, asking whether it is still a member, or waiting to join"),
          List.of(),
          NodeStatus.Memory.UNKNOWN,
          NodeStatus.Fitness.UNKNOWN,
          List.of());

  private final Client client;
  private final Supplier<CompletableFuture<Optional<Diagnosis>>> own;
  private final Supplier<CompletableFuture<Optional<Readings>>> readings;
  private final Executor workers;
  private final BagAges bagAges =
      new BagAges(
          job -> Thread.ofPlatform().name("bag-ages").daemon().start(job), System::nanoTime);

  /** The node's own status comes from within the process, so no connection's state colours it. */
  Monitoring(
      Client client,
      Supplier<CompletableFuture<Optional<Diagnosis>>> own,
      Supplier<CompletableFuture<Optional<Readings>>> readings,
      Executor workers) {
    this.readings = readings;
    this.client = client;
    this.own = own;
    this.workers = workers;
  }

  /** Whether the node's own thread answers. */
  CompletableFuture<Response> health(HttpCall call) {
    return ownStatus().thenApply(status -> Response.json(object("node", status.node())));
  }

  /** Whether the node has caught up, so that the next one can be restarted. */
  CompletableFuture<Response> readiness(HttpCall call) {
    // The reasons name spaces, files and other nodes.
    return call.grant().isPresent()
        ? readiness()
        : readiness()
            .exceptionally(_ -> {
              throw new HttpError(503, "not_ready", "it is not ready; ask with a token to see why");
            });
  }

  CompletableFuture<Response> readiness() {
    return ownStatus()
        .thenCompose(status -> {
          // A full space is full on all its nodes, and must not take the others out of service.
          requireReady(
              status.ownProblems(),
              status.replicas().stream()
                  .filter(replica -> !replica.sure() || !replica.ready() || replica.leader() == 0)
                  .count());
          return countBehind(status)
              .thenApply(behind -> {
                requireReady(List.of(), behind);
                return Response.json(object("node", status.node()));
              });
        });
  }

  private static void requireReady(List<String> known, long behind) {
    List<String> problems = new ArrayList<>(known);
    if (behind > 0) problems.add(behind + " of its replicas are catching up or have no leader");
    if (!problems.isEmpty()) throw new HttpError(503, "not_ready", String.join("; ", problems));
  }

  /** A follower cannot tell how much it has missed, so its leaders are asked. */
  private CompletableFuture<Long> countBehind(NodeStatus status) {
    if (status.fitness().stalled()) return completedFuture((long) status.replicas().size());
    return client
        .map()
        .thenCompose(map ->
            all(
                status.replicas().stream()
                    .map(NodeStatus.Replica::leader)
                    .distinct()
                    .flatMap(leader -> map.member(leader).stream())
                    .map(leader -> diagnose(client, leader))
                    .toList()))
        .thenApply(leaders -> {
          Set<Group> current =
              leaders.stream()
                  .flatMap(Optional::stream)
                  .flatMap(leader -> leader.status().replicas().stream())
                  .filter(replica -> isContent(replica, status.node()))
                  .map(NodeStatus.Replica::group)
                  .collect(toSet());
          return status.replicas().stream().filter(it -> !current.contains(it.group())).count();
        });
  }

  /** Whether a leader finds a node current, or has moved its group off that node. */
  private static boolean isContent(NodeStatus.Replica led, int node) {
    boolean isMember = led.voters().contains(node) || led.learners().contains(node);
    return isMember ? led.current().contains(node) : !led.current().isEmpty();
  }

  private CompletableFuture<NodeStatus> ownStatus() {
    return ownDiagnosis().thenApply(Diagnosis::status);
  }

  private CompletableFuture<Diagnosis> ownDiagnosis() {
    return fromNode(own).thenApply(it -> it.orElse(new Diagnosis(STARTING, Symptoms.UNKNOWN)));
  }

  private <T> CompletableFuture<T> fromNode(Supplier<CompletableFuture<T>> question) {
    return question
        .get()
        .orTimeout(PATIENCE.toMillis(), TimeUnit.MILLISECONDS)
        .handleAsync(
            (answer, failure) -> {
              if (failure != null) throw HttpError.unavailable("the node does not answer");
              return answer;
            },
            workers);
  }

  static CompletableFuture<Optional<Diagnosis>> diagnose(Client client, Member member) {
    return Diagnosis.ask(request ->
        client
            .node(member, request)
            .orTimeout(PATIENCE.toMillis(), TimeUnit.MILLISECONDS)
            .handle((reply, _) -> Optional.ofNullable(reply)));
  }

  static Stream<Group> led(NodeStatus status) {
    return status.replicas().stream()
        .filter(replica -> replica.leader() == status.node())
        .map(NodeStatus.Replica::group);
  }

  static CompletableFuture<Response> stats(SpaceCall to) {
    return SpaceFigures.gather(to.space().within(PATIENCE))
        .thenApplyAsync(SnakeCase::reply, to.workers());
  }

  /** Each node reports only the partitions that it leads, so sums over nodes count each once. */
  CompletableFuture<Response> metrics(HttpCall call) {
    CompletableFuture<Optional<Readings>> read = fromNode(readings);
    return ownDiagnosis()
        .thenCompose(node ->
            read.thenCompose(
                    it -> ledFigures(node.status(), it.map(Readings::spaces).orElse(List.of())))
                .thenApplyAsync(spaces -> NodeMetrics.of(node, spaces), workers))
        .thenCombineAsync(
            read.thenCompose(
                it -> it.map(this::measured).orElseGet(() -> completedFuture(new Metrics()))),
            (reported, measured) -> measured.after(reported),
            workers);
  }

  private CompletableFuture<Metrics> measured(Readings node) {
    return bagAges.millis(() -> BagAges.search(node)).thenApply(ages -> NodeMetrics.of(node, ages));
  }

  private CompletableFuture<List<Map.Entry<SpaceSpec, SpaceFigures>>> ledFigures(
      NodeStatus status, List<Readings.Space> here) {
    // Such a node may have no map to give.
    if (led(status).findAny().isEmpty()) return completedFuture(List.of());
    return client
        .map()
        .thenCompose(map ->
            all(
                map.spaces().stream()
                    .map(space -> ledFigures(status, space.spec(), here))
                    .toList()))
        .thenApply(spaces -> spaces.stream().flatMap(Optional::stream).toList());
  }

  private CompletableFuture<Optional<Map.Entry<SpaceSpec, SpaceFigures>>> ledFigures(
      NodeStatus status, SpaceSpec spec, List<Readings.Space> here) {
    List<Integer> partitions =
        led(status).filter(group -> group.space() == spec.id()).map(Group::partition).toList();
    if (partitions.isEmpty()) return completedFuture(Optional.empty());
    return client
        .space(spec.name())
        .thenCompose(space -> SpaceFigures.gather(partitions, it -> freshOrLast(space, it, here)))
        .handle((figures, _) -> Optional.ofNullable(figures).map(known -> Map.entry(spec, known)));
  }

  /** A leader answers only between tasks, and its figures matter most when those are slow. */
  private static CompletableFuture<Stats> freshOrLast(
      AsyncSpace space, int partition, List<Readings.Space> here) {
    var group = new Group(space.spec().id(), partition);
    return space
        .within(PATIENCE)
        .stats(partition)
        .exceptionallyCompose(failure ->
            here.stream()
                .flatMap(it -> it.lastFigures(group).stream())
                .findAny()
                .map(last -> completedFuture(Stats.of(last)))
                .orElseGet(() -> CompletableFuture.failedFuture(failure)));
  }

  private static <T> CompletableFuture<List<T>> all(List<CompletableFuture<T>> calls) {
    return CompletableFuture.allOf(calls.toArray(CompletableFuture<?>[]::new))
        .thenApply(_ -> calls.stream().map(CompletableFuture::join).toList());
  }

  /** Loaded when first needed, since a node that nobody watches should not pay for a mapper. */
  private static final class SnakeCase {
    private static final JsonMapper MAPPER =
        JsonMapper.builder().propertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE).build();

    static Response reply(Object document) {
      return Response.encodedJson(MAPPER.writeValueAsBytes(document));
    }
  }
}
