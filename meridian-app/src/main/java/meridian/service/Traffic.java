package meridian.service;

import blackboard.client.MirrorView;
import blackboard.client.Saved;
import blackboard.web.Call;
import blackboard.web.HttpError;
import blackboard.web.Response;
import java.io.ByteArrayInputStream;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.BiFunction;
import java.util.function.Function;
import meridian.graph.Earth;
import meridian.graph.TrafficCsv;
import meridian.graph.TrafficRow;
import meridian.index.ChangePage;
import meridian.index.NotFoundException;
import meridian.index.Road;
import meridian.index.RoadIndex;
import meridian.index.TrafficBatch;
import meridian.index.TrafficBatch.Rejection;
import org.jspecify.annotations.Nullable;

/** Takes traffic in, and lists what it has changed. */
final class Traffic {
  private static final String SOURCE = "the request's body";
  private static final int MAX_ROWS = 200_000;
  private static final int LARGE_BODY_BYTES = 32 << 10;
  private static final int CHANGES_PER_PAGE = 100_000;

  private record Receipt(List<@Nullable Long> runs, List<Rejection> rejected) {}

  /** Writes a request's tuples. */
  interface Saver {
    CompletableFuture<Saved> save(Call call, TrafficBatch batch);
  }

  private final Link link;
  private final Saver saver;
  final LongAdder savedRows = new LongAdder();

  Traffic(Link link) {
    this(link, link::save);
  }

  Traffic(Link link, Saver saver) {
    this.link = link;
    this.saver = saver;
  }

  CompletableFuture<Response> postWeights(Call call) {
    return post(
        call,
        (body, index) -> {
          var rows = new ArrayList<TrafficRow>();
          TrafficCsv.readWeights(body, SOURCE, (row, _) -> add(rows, row));
          return index.traffic(rows);
        });
  }

  CompletableFuture<Response> postSpeeds(Call call) {
    return post(
        call,
        (body, index) -> {
          var speeds = new ArrayList<TrafficCsv.Speed>();
          TrafficCsv.readSpeeds(body, SOURCE, (speed, _) -> add(speeds, speed));
          return weigh(speeds, index);
        });
  }

  private static <T> void add(List<T> rows, T row) {
    if (rows.size() == MAX_ROWS) {
      throw HttpError.tooLarge("a request has at most " + MAX_ROWS + " rows; send it in parts");
    }
    rows.add(row);
  }

  /** Unlike a weight, a speed adds no edge: feeds list both directions of one-way streets. */
  private static TrafficBatch weigh(List<TrafficCsv.Speed> speeds, RoadIndex index) {
    if (index.bounds().isEmpty()) {
      throw Place.noCoordinates();
    }
    var rows = new ArrayList<TrafficRow>();
    var rejections = new ArrayList<Rejection>();
    int[] places = new int[speeds.size()];
    for (int i = 0; i < speeds.size(); i++) {
      TrafficCsv.Speed speed = speeds.get(i);
      Optional<Road> road = loadedRoad(speed, index);
      places[i] = road.isPresent() ? rows.size() : -1;
      if (road.isEmpty()) {
        rejections.add(new Rejection(i, "unknown segment " + speed.from() + " to " + speed.to()));
        continue;
      }
      double metres =
          road.get().from().metresTo(road.get().to().longitude(), road.get().to().latitude());
      double rate = speed.kilometresPerHour();
      rows.add(
          new TrafficRow(
              speed.from(),
              speed.to(),
              rate == 0 ? TrafficRow.CLOSED : Earth.millis(metres, rate)));
    }
    TrafficBatch batch = index.traffic(rows);
    int[] tuples = Arrays.stream(places).map(at -> at < 0 ? -1 : batch.tupleOfRow()[at]).toArray();
    return new TrafficBatch(batch.tuples(), tuples, rejections);
  }

  private static Optional<Road> loadedRoad(TrafficCsv.Speed speed, RoadIndex index) {
    try {
      return index.road(speed.from(), speed.to()).filter(road -> road.loaded() >= 0);
    } catch (NotFoundException _) {
      return Optional.empty();
    }
  }

  private CompletableFuture<Response> post(
      Call call, BiFunction<ByteArrayInputStream, RoadIndex, TrafficBatch> reader) {
    MirrorView latest = link.latest();
    Function<MirrorView, TrafficBatch> prepare =
        view -> reader.apply(new ByteArrayInputStream(call.body()), RoadIndex.of(view));
    return link.admit(
        call,
        () ->
            (call.body().length < LARGE_BODY_BYTES
                    ? latest.compute(prepare)
                    : link.longJob(CompletableFuture.completedFuture(latest), prepare))
                .thenCompose(
                    batch -> saver.save(call, batch).thenApply(saved -> receipt(batch, saved))));
  }

  private Response receipt(TrafficBatch batch, Saved saved) {
    savedRows.add(batch.tupleOfRow().length - batch.rejections().size());
    return Response.json(
        new Receipt(
            Arrays.stream(batch.tupleOfRow())
                .<@Nullable Long>mapToObj(tuple -> tuple < 0 ? null : saved.versions()[tuple])
                .toList(),
            batch.rejections().stream().map(r -> new Rejection(r.row() + 1, r.reason())).toList()));
  }

  CompletableFuture<Response> changes(Call call) {
    var start = call.number("start", 0, Long.MAX_VALUE);
    return link.longJob(
        link.view(call),
        view -> {
          ChangePage page = RoadIndex.of(view).changes(start, CHANGES_PER_PAGE);
          Map<String, Object> reply = new LinkedHashMap<>();
          reply.put("run", view.version());
          reply.put("rows", page.rows().stream().map(Traffic::columns).toList());
          page.next().ifPresent(next -> reply.put("next", "/v1/traffic?start=" + next));
          return Response.json(reply);
        });
  }

  private static List<Object> columns(TrafficRow row) {
    return List.of(row.from(), row.to(), row.weight() < 0 ? "closed" : row.weight());
  }
}
