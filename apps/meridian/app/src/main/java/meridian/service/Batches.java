package meridian.service;

import blackboard.web.HttpCall;
import blackboard.web.HttpError;
import blackboard.web.Response;
import blackboard.wire.memory.Charge;
import java.io.ByteArrayOutputStream;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.LongAdder;
import meridian.graph.BadInputException;
import meridian.index.NotFoundException;
import meridian.index.RoadIndex;
import meridian.index.region.Far;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;
import tools.jackson.core.StreamReadFeature;
import tools.jackson.databind.DeserializationFeature;
import tools.jackson.databind.ObjectReader;
import tools.jackson.databind.json.JsonMapper;

/** Many route lookups in one request, all answered at one run. */
final class Batches {
  private static final int MAX_LOOKUPS = 1000;
  private static final int MAX_BODY_BYTES = 512 << 10;
  private static final int MAX_REPLY_BYTES = 16 << 20;

  /** A reply is charged in such steps while it grows, twice over for its copies. */
  private static final int CHARGE_STEP_BYTES = 256 << 10;

  /** Bounds the replies that are held before they can be charged. */
  private static final int FORWARDED_AT_ONCE = 128;

  private static final CompletableFuture<Optional<Response>> HERE =
      CompletableFuture.completedFuture(Optional.empty());

  private static final String FORM =
      "the body must be a JSON array of objects with to and either from or origin, and perhaps path and geometry";

  private static final ObjectReader READER =
      JsonMapper.shared()
          .readerFor(Asked[].class)
          .with(DeserializationFeature.FAIL_ON_UNKNOWN_PROPERTIES)
          .with(StreamReadFeature.STRICT_DUPLICATE_DETECTION);

  private record Asked(
      @Nullable String origin,
      @Nullable String from,
      @Nullable String to,
      @Nullable Boolean path,
      @Nullable Boolean geometry) {}

  private record Failure(String error, @Nullable String message) {}

  private final SpaceLink link;
  private final LongAdder count;

  Batches(SpaceLink link, LongAdder count) {
    this.link = link;
    this.count = count;
  }

  CompletableFuture<Response> routes(HttpCall call) {
    List<Lookups.Trip> trips = trips(call.body(), Place.radius(call));
    count.add(trips.size());
    return link.profiles.on(
        call,
        own -> own.lookUpAside(call, (index, run) -> answer(trips, index, run, call.charge())));
  }

  private static List<Lookups.Trip> trips(byte[] body, int radius) {
    List<Lookups.Trip> trips = new ArrayList<>();
    for (Asked one : read(body)) {
      try {
        if (one == null) {
          throw HttpError.badRequest(FORM);
        }
        boolean path = Boolean.TRUE.equals(one.path());
        boolean geometry = Boolean.TRUE.equals(one.geometry());
        trips.add(Lookups.Trip.of(one.origin(), one.from(), one.to(), radius, path, geometry));
      } catch (HttpError | BadInputException e) {
        throw HttpError.badRequest("lookup " + (trips.size() + 1) + ": " + e.getMessage());
      }
    }
    return trips;
  }

  private static Asked[] read(byte[] body) {
    if (body.length > MAX_BODY_BYTES) {
      throw tooMany();
    }
    Asked[] asked;
    try {
      asked = READER.readValue(body);
    } catch (JacksonException e) {
      throw malformed(FORM, e);
    }
    if (asked == null) {
      throw HttpError.badRequest(FORM);
    }
    if (asked.length > MAX_LOOKUPS) {
      throw tooMany();
    }
    return asked;
  }

  /** Says which form a body must have, and where this one leaves it. */
  static HttpError malformed(String form, JacksonException e) {
    String where = e.getLocation() == null ? "" : "; see " + e.getLocation().offsetDescription();
    return HttpError.badRequest(form + where);
  }

  private static HttpError tooMany() {
    return HttpError.tooLarge(
        "a request has at most %d lookups and %d bytes; send it in parts"
            .formatted(MAX_LOOKUPS, MAX_BODY_BYTES));
  }

  private Response answer(List<Lookups.Trip> trips, RoadIndex index, long run, Charge charge) {
    var json = new ByteArrayOutputStream(64 * trips.size());
    json.writeBytes(("{\"run\":" + run + ",\"routes\":[").getBytes(StandardCharsets.UTF_8));
    List<CompletableFuture<Optional<Response>>> elsewhere = List.of();
    Far far = index.far();
    for (int i = 0; i < trips.size(); i++) {
      if (i % FORWARDED_AT_ONCE == 0) {
        int end = Math.min(trips.size(), i + FORWARDED_AT_ONCE);
        elsewhere = forward(trips.subList(i, end), index, run);
      }
      if (i > 0) {
        json.write(',');
      }
      Lookups.Trip trip = trips.get(i);
      Optional<Response> forwarded =
          far == null ? Optional.empty() : far.await(elsewhere.get(i % FORWARDED_AT_ONCE));
      json.writeBytes(forwarded.orElseGet(() -> answer(trip, index, run)).body());
      if (json.size() > MAX_REPLY_BYTES) {
        throw HttpError.tooLarge(
            "the paths take more than " + MAX_REPLY_BYTES + " bytes; ask for them in parts");
      }
      long owed = 2L * json.size() - charge.bytes();
      if (owed > CHARGE_STEP_BYTES && !charge.tryAdd(owed)) {
        throw HttpError.busy("too many large replies are in progress; retry soon");
      }
    }
    json.write(']');
    json.write('}');
    return Response.encodedJson(json.toByteArray());
  }

  /** For each trip, the reply of another region's service, if one gives it. */
  private List<CompletableFuture<Optional<Response>>> forward(
      List<Lookups.Trip> trips, RoadIndex index, long run) {
    Regions regions = link.regions();
    Far far = index.far();
    if (regions == null || far == null) {
      return Collections.nCopies(trips.size(), HERE);
    }
    far.beforeWaiting();
    return trips.stream()
        .map(trip -> Objects.requireNonNullElse(regions.forward(trip, index, run, true), HERE))
        .toList();
  }

  /** A place that the graph lacks fails only its own lookup. */
  private static Response answer(Lookups.Trip trip, RoadIndex index, long run) {
    try {
      return Lookups.answer(trip, index, run);
    } catch (NotFoundException e) {
      return Response.json(new Failure(e.code(), e.getMessage()));
    } catch (HttpError e) {
      return Response.json(new Failure(e.code(), e.getMessage()));
    }
  }
}
