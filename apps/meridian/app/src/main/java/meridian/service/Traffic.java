package meridian.service;

import blackboard.client.AsyncSpace;
import blackboard.client.Saved;
import blackboard.web.HttpCall;
import blackboard.web.HttpError;
import blackboard.web.JsonBytes;
import blackboard.web.Response;
import java.io.ByteArrayInputStream;
import java.io.InputStream;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.IntPredicate;
import java.util.function.Supplier;
import meridian.graph.Timestamps;
import meridian.graph.TrafficCsv;
import meridian.graph.TrafficRow;
import meridian.index.RoadIndex;
import meridian.index.traffic.ChangePage;
import meridian.index.traffic.TrafficBatch;
import meridian.index.traffic.TrafficBatch.Remark;
import meridian.index.traffic.TrafficRows;
import meridian.osm.Profile;
import meridian.rules.Stamp;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.json.JsonMapper;

/** Takes traffic in, and lists what it has changed. */
final class Traffic {
  private static final String SOURCE = "the request's body";
  private static final int MAX_ROWS = 200_000;
  private static final int LARGE_BODY_BYTES = 32 << 10;
  private static final int CHANGES_PER_PAGE = 100_000;

  /** Reads a body, and makes tuples of its rows. */
  private interface Reader {
    TrafficBatch read(
        InputStream body, Consumer<String> warnings, RoadIndex index, TrafficRows rows);
  }

  private final SpaceLink link;
  private final Writer.Saver saver;
  final LongAdder savedRows = new LongAdder();

  /** Where a request's rows go. */
  private record Target(SpaceLink link, double topSpeed) {}

  Traffic(SpaceLink link) {
    this(link, AsyncSpace::write);
  }

  Traffic(SpaceLink link, Writer.Saver saver) {
    this.link = link;
    this.saver = saver;
  }

  CompletableFuture<Response> postWeights(HttpCall call) {
    return post(call, target -> saveWeights(call, target));
  }

  private CompletableFuture<Writer.Outcome> saveWeights(HttpCall call, Target target) {
    boolean add = call.flag("add");
    Reader reader = (body, warnings, _, rows) -> rows.weights(weights(body, warnings), add);
    Writer.Translator whole = translator(call, target, reader);
    return write(
        call,
        target,
        new Writer.Translator() {
          @Override
          public TrafficBatch translate(RoadIndex index, IntPredicate wanted) {
            return whole.translate(index, wanted);
          }

          // Other regions judge their rows, which takes a round trip to the slowest of them.
          @Override
          public @Nullable TrafficBatch draft(RoadIndex index, IntPredicate wanted) {
            return index.far() == null || index.isMap() || isLarge(call)
                ? null
                : index.rows(wanted).draft(weights(new ByteArrayInputStream(call.body()), _ -> {}));
          }

          @Override
          public TrafficBatch onTrust(RoadIndex index, IntPredicate wanted) {
            Reader trusting =
                (body, warnings, _, rows) -> rows.weightsOnTrust(weights(body, warnings));
            return translator(call, target, trusting).translate(index, wanted);
          }
        },
        saver,
        sideWrite(call, reader, false, add));
  }

  private static List<TrafficRow> weights(InputStream body, Consumer<String> warnings) {
    var rows = new ArrayList<TrafficRow>();
    TrafficCsv.readWeights(body, SOURCE, warnings, (row, _) -> add(rows, row));
    return rows;
  }

  CompletableFuture<Response> postSpeeds(HttpCall call) {
    return post(
        call,
        target -> {
          var speeds = new Speeds(call, target.link);
          return write(
                  call,
                  target,
                  translator(call, target, speeds),
                  speeds,
                  sideWrite(call, speeds, true, speeds.byWay))
              .thenApply(speeds::noteSaved);
        });
  }

  /** One request with speeds. */
  private final class Speeds implements Reader, Writer.Saver {
    private final HttpCall call;
    private final SpaceLink to;
    private final boolean byWay;
    private final OptionalLong ttlSeconds;
    private final long observedMillis;
    private volatile long newestMillis;

    Speeds(HttpCall call, SpaceLink to) {
      this.call = call;
      this.to = to;
      TrafficCsv.refuseJoinedSpeeds(call.body());
      byWay = isByWay(call);
      ttlSeconds = call.number("ttl", 1, TimedWrites.LONGEST_TTL_SECONDS);
      observedMillis = call.query("observed_at").map(Timestamps::observedMillis).orElse(0L);
    }

    @Override
    public TrafficBatch read(
        InputStream body, Consumer<String> warnings, RoadIndex index, TrafficRows rows) {
      var speeds = new ArrayList<TrafficCsv.Speed>();
      TrafficCsv.readSpeeds(body, SOURCE, byWay, warnings, (speed, _) -> add(speeds, speed));
      if (index.bounds().isEmpty()) {
        throw Place.noCoordinates();
      }
      newestMillis =
          speeds.stream()
              .mapToLong(TrafficCsv.Speed::observedMillis)
              .reduce(observedMillis, Math::max);
      long now = Math.ceilDiv(link.clock.epochMillis(), 1000);
      var stamp =
          new Stamp(ttlSeconds.isPresent() ? now + ttlSeconds.getAsLong() : 0, observedMillis);
      TrafficBatch batch =
          byWay
              ? rows.waySpeeds(speeds, stamp, index.ways(), Traffic::requireFewSegments)
              : rows.speeds(speeds, stamp);
      // Any other request may repeat one that 0.4.0 took, and must make the same tuples.
      return isTimed() ? batch.packed() : batch;
    }

    private boolean isTimed() {
      return ttlSeconds.isPresent() || newestMillis != 0;
    }

    @Override
    public CompletableFuture<Saved> save(AsyncSpace space, List<Record> tuples) {
      return isTimed() ? to.timedWrites.saveSpeeds(call, space, tuples) : saver.save(space, tuples);
    }

    Writer.Outcome noteSaved(Writer.Outcome outcome) {
      if (outcome.runs().length > outcome.rejections().size()) {
        to.feedAge.note(newestMillis);
      }
      return outcome;
    }
  }

  static boolean isByWay(HttpCall call) {
    return switch (call.query("by").orElse("nodes")) {
      case "nodes" -> false;
      case "way" -> true;
      default -> throw HttpError.badRequest("by must be nodes or way");
    };
  }

  private static void requireFewSegments(int count) {
    if (count > MAX_ROWS) {
      throw HttpError.tooLarge(
          "the ways of a request have at most " + MAX_ROWS + " segments; send it in parts");
    }
  }

  private static <T> void add(List<T> rows, T row) {
    if (rows.size() == MAX_ROWS) {
      throw HttpError.tooLarge("a request has at most " + MAX_ROWS + " rows; send it in parts");
    }
    rows.add(row);
  }

  private static Writer.Translator translator(HttpCall call, Target target, Reader reader) {
    return (index, wanted) -> {
      var warnings = new ArrayList<String>();
      var body = new ByteArrayInputStream(call.body());
      return reader
          .read(body, warnings::add, index, index.rows(wanted).cappedAt(target.topSpeed))
          .warnedOf(warnings);
    };
  }

  private SideWrite sideWrite(
      HttpCall call, Reader reader, boolean areSpeeds, boolean mayHideRoads) {
    return new SideWrite(
        link,
        call,
        (index, rows) -> reader.read(new ByteArrayInputStream(call.body()), _ -> {}, index, rows),
        areSpeeds,
        mayHideRoads);
  }

  static boolean isLarge(HttpCall call) {
    return call.body().length >= LARGE_BODY_BYTES;
  }

  private CompletableFuture<Response> post(
      HttpCall call, Function<Target, CompletableFuture<Writer.Outcome>> save) {
    String profile = call.query(Profiles.PARAMETER).orElse(Profile.CAR);
    if (!Profiles.isCar(profile)) {
      return link.profiles.named(call, profile, member -> postTo(member, call, save));
    }
    return link.admitChange(
        call,
        () ->
            save.apply(new Target(link, 0))
                // All writes pass the client's one thread, which so has no time for their replies.
                .thenApplyAsync(this::receipt, call.executor()));
  }

  private CompletableFuture<Response> postTo(
      Profiles.Member member,
      HttpCall call,
      Function<Target, CompletableFuture<Writer.Outcome>> save) {
    if (member.row().isFed()) {
      throw HttpError.badRequest(
          "the profile %s shares the car's traffic, so leave out profile; to close a road for it alone, put an incident"
              .formatted(member.row().name()));
    }
    return link.admitChange(
        call,
        () ->
            save.apply(new Target(member.link(), member.row().topSpeed()))
                .thenApplyAsync(this::receipt, call.executor()));
  }

  private CompletableFuture<Writer.Outcome> write(
      HttpCall call,
      Target target,
      Writer.Translator translator,
      Writer.Saver unbound,
      SideWrite side) {
    Writer.Saver how = SentAt.bound(call, unbound);
    Function<Writer.Saver, CompletableFuture<Writer.Outcome>> writer =
        it -> target.link.write(call, isLarge(call), translator, it);
    FeedPlace place = FeedPlace.of(call, link).orElse(null);
    boolean isShared = link.profiles.isCar(target.link);
    if (place == null) {
      return isShared ? writer.apply(how).thenCompose(side::after) : writer.apply(how);
    }
    Supplier<CompletableFuture<Writer.Outcome>> placed =
        () -> place.write(target.link.space(), how, writer);
    return isShared ? side.around(place, placed) : placed.get();
  }

  private Response receipt(Writer.Outcome outcome) {
    long[] runs = outcome.runs();
    savedRows.add(runs.length - outcome.rejections().size());
    JsonBytes json = new JsonBytes(8 * runs.length + 32).raw("{\"runs\":[");
    for (int row = 0; row < runs.length; row++) {
      if (runs[row] < 0) {
        json.beforeItem(row).raw("null");
      } else {
        json.beforeItem(row).number(runs[row]);
      }
    }
    append(json.raw("],\"rejected\":"), outcome.rejections());
    if (!outcome.warnings().isEmpty()) {
      append(json.raw(",\"warnings\":"), outcome.warnings());
    }
    return Response.encodedJson(json.raw('}').take());
  }

  private static void append(JsonBytes json, List<Remark> remarks) {
    if (remarks.isEmpty()) {
      json.raw("[]");
    } else {
      byte[] encoded = JsonMapper.shared().writeValueAsBytes(remarks);
      json.raw(encoded, encoded.length);
    }
  }

  CompletableFuture<Response> changes(HttpCall call) {
    return link.profiles.on(call, own -> changes(call, own));
  }

  private static CompletableFuture<Response> changes(HttpCall call, SpaceLink link) {
    var start = call.number("start", 0, Long.MAX_VALUE);
    OptionalLong madeAt =
        start.isPresent() ? call.number("min_run", 0, Long.MAX_VALUE) : OptionalLong.empty();
    Cursors cursors = link.cursors();
    return link.longJob(
        call,
        view -> {
          cursors.requireSameMap(call, madeAt, view);
          ChangePage page = RoadIndex.of(view).changes(start, CHANGES_PER_PAGE);
          Map<String, Object> reply = new LinkedHashMap<>();
          reply.put("run", view.version());
          reply.put("rows", page.rows().stream().map(Traffic::columns).toList());
          // Later pages are at least as fresh as this one, without each waiting for a run.
          String rest =
              "&stale=ok&min_run="
                  + view.version()
                  + Cursors.parameter(cursors.mapOf(view))
                  + Profiles.parameterOf(call);
          page.next().ifPresent(next -> reply.put("next", "/v1/traffic?start=" + next + rest));
          return Response.json(reply);
        });
  }

  private static List<Object> columns(TrafficRow row) {
    return List.of(row.from(), row.to(), row.weight() < 0 ? "closed" : row.weight());
  }
}
