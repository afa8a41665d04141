package meridian.bench;

import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.function.Consumer;
import meridian.check.TrafficHistory;
import meridian.graph.BadInputException;
import meridian.graph.Origin;
import meridian.graph.TrafficCsv;
import meridian.graph.TrafficRow;
import meridian.service.ServiceClient;
import tools.jackson.databind.JsonNode;

/** Learns what a cluster holds before the load starts, which may include earlier traffic. */
final class StartingState {
  private static final int ROWS_PER_REQUEST = 10_000;
  private static final int WARMING_SECONDS = 300;
  private static final int STARTING_SECONDS = 1800;

  private final Subject subject;
  private final List<ServiceClient> services;
  private final ServiceClient service;
  private final Consumer<String> progress;
  private long run;

  StartingState(Subject subject, List<ServiceClient> services, Consumer<String> progress) {
    this.subject = subject;
    this.services = services;
    this.service = services.getFirst();
    this.progress = progress;
    services.forEach(this::awaitService);
  }

  /**
   * Each edge's weight, in a run that every service has reached. Added edges are closed first. A
   * plan that checks nothing and resets nothing gets the loaded weights.
   */
  TrafficHistory history(LoadPlan plan, boolean untouched) {
    boolean reset = plan.reset();
    long vertices = service.get("/v1/status").path("vertices").asLong();
    if (vertices != subject.vertexCount()) {
      throw new BadInputException(
          "the cluster's graph has %,d vertices and the file %,d; give the file that was loaded"
              .formatted(vertices, subject.vertexCount()));
    }
    awaitWarmCaches();
    TrafficHistory history = subject.histories().get();
    List<TrafficRow> undo = new ArrayList<>();
    int kept = 0;
    boolean asks = reset || (plan.checks() > 0 && !untouched);
    for (String page = asks ? "/v1/traffic" : ""; !page.isEmpty(); ) {
      JsonNode reply = service.get(page);
      for (JsonNode row : reply.path("rows")) {
        long from = row.path(0).asLong();
        long to = row.path(1).asLong();
        long edge = reset ? -1 : history.edge(from, to);
        if (edge < 0) {
          undo.add(new TrafficRow(from, to, TrafficRow.RESET));
        } else {
          history.add(0, edge, row.path(2).isNumber() ? row.path(2).asInt() : TrafficRow.CLOSED);
          kept++;
        }
      }
      page = reply.path("next").asString("");
    }
    if (kept + undo.size() > 0) {
      progress.accept(
          "Earlier traffic: keeping %,d edges and resetting %,d".formatted(kept, undo.size()));
    }
    for (int from = 0; from < undo.size(); from += ROWS_PER_REQUEST) {
      var body = new StringBuilder();
      undo.subList(from, Math.min(undo.size(), from + ROWS_PER_REQUEST))
          .forEach(row -> TrafficCsv.append(body, row));
      service.post("/v1/traffic", body.toString());
    }
    String fresh = "/v1/route?from=%1$d&to=%1$d&wait_ms=60000".formatted(subject.anyId());
    services.forEach(each -> run = each.get(fresh).path("run").asLong());
    return history;
  }

  private void awaitService(ServiceClient awaited) {
    var clock = Clock.startingAt(0);
    for (int attempt = 0; ; attempt++) {
      try {
        awaited.get("/v1/status");
        return;
      } catch (BadInputException e) {
        if (clock.now() > STARTING_SECONDS) {
          throw e;
        } else if (attempt == 0) {
          progress.accept("Waiting for a service: " + e.getMessage());
        }
        clock.sleepUntil(clock.now() + 1);
      }
    }
  }

  private void awaitWarmCaches() {
    var clock = Clock.startingAt(0);
    while (clock.now() < WARMING_SECONDS
        && !services.stream().allMatch(each -> each.get("/v1/status").path("warm").asBoolean())) {
      clock.sleepUntil(clock.now() + 0.2);
    }
  }

  long edges() {
    return service.get("/v1/status").path("edges").asLong();
  }

  long run() {
    return run;
  }

  List<Origin> origins() {
    return service
        .get("/v1/origins")
        .path("origins")
        .valueStream()
        .map(origin ->
            new Origin(
                origin.path("name").asString(),
                origin.path("vertices").valueStream().mapToLong(JsonNode::asLong).toArray(),
                origin.path("limit").isNumber()
                    ? OptionalLong.of(origin.path("limit").asLong())
                    : OptionalLong.empty()))
        .toList();
  }
}
