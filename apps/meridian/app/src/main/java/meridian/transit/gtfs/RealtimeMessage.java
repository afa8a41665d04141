package meridian.transit.gtfs;

import blackboard.web.HttpError;
import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.MessageOrBuilder;
import com.google.protobuf.WireFormat;
import com.google.transit.realtime.GtfsRealtime.FeedEntity;
import com.google.transit.realtime.GtfsRealtime.FeedHeader;
import com.google.transit.realtime.GtfsRealtime.FeedMessage;
import com.google.transit.realtime.GtfsRealtime.TripDescriptor;
import com.google.transit.realtime.GtfsRealtime.TripUpdate;
import com.google.transit.realtime.GtfsRealtime.TripUpdate.StopTimeEvent;
import com.google.transit.realtime.GtfsRealtime.TripUpdate.StopTimeUpdate;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.Set;
import java.util.function.Predicate;
import meridian.graph.BadInputException;
import meridian.rules.transit.Entry;
import meridian.rules.transit.TripReport;
import meridian.rules.transit.TripReport.Basis;
import meridian.rules.transit.TripReport.Kind;
import meridian.rules.transit.TripReport.Moment;
import meridian.transit.CallCodes;
import meridian.transit.ServiceDays;

/**
 * The trip updates of a GTFS-Realtime message. Its alerts and positions are passed over.
 *
 * @param timestamp its header's, or 0
 * @param unreadable the entities that are not among the updates, because they are malformed
 */
public record RealtimeMessage(
    boolean isFull, long timestamp, List<Update> updates, List<Rejection> unreadable) {
  /** The number of a trip's relationship that is newer than the library. */
  private static final long NEW = 8;

  /** The numbers of fields that are newer than the library. */
  private static final int SCHEDULED_TIME = 4;

  private static final int PICKUP_TYPE = 3;
  private static final int DROP_OFF_TYPE = 4;

  /** The one type of pickup or drop-off that forbids it. */
  private static final long NOT_AVAILABLE = 1;

  private static final int MOST_ENTITIES = 100_000;
  private static final int MOST_ENTITY_BYTES = 256 << 10;
  private static final int MOST_CALLS = 500_000;

  /** An entity, which has no report if it is deleted. */
  public record Update(String entity, Optional<TripReport> report) {}

  /** An entity that is not applied. */
  public record Rejection(String entity, String reason) {}

  /**
   * Reads a request's body.
   *
   * @param now in seconds since 1970, for a message without a timestamp
   */
  public static RealtimeMessage parse(byte[] body, long now) {
    try {
      List<ByteString> headers = fields(body, FeedMessage.HEADER_FIELD_NUMBER);
      FeedHeader header = FeedHeader.parseFrom(ByteString.copyFrom(headers));
      long madeAt = header.getTimestamp() > 0 ? header.getTimestamp() : now;
      var message =
          new RealtimeMessage(
              header.getIncrementality() == FeedHeader.Incrementality.FULL_DATASET,
              header.getTimestamp(),
              new ArrayList<>(),
              new ArrayList<>());
      int callCount = 0;
      for (ByteString bytes : fields(body, FeedMessage.ENTITY_FIELD_NUMBER)) {
        FeedEntity entity = FeedEntity.parser().parsePartialFrom(bytes);
        callCount += entity.getTripUpdate().getStopTimeUpdateCount();
        if (callCount > MOST_CALLS) throw tooLarge();
        message.add(entity, madeAt);
      }
      message.dropTwins();
      return message;
    } catch (IOException e) {
      throw new BadInputException(
          "the body must be a whole GTFS-Realtime FeedMessage, in protobuf's binary form: "
              + e.getMessage());
    }
  }

  /** Decoded all at once, a dense body would take fifty times its size. */
  private static List<ByteString> fields(byte[] body, int number) throws IOException {
    List<ByteString> found = new ArrayList<>();
    CodedInputStream in = CodedInputStream.newInstance(body);
    for (int tag = in.readTag(); tag != 0; tag = in.readTag()) {
      if (tag == (number << 3 | WireFormat.WIRETYPE_LENGTH_DELIMITED)) {
        found.add(in.readBytes());
        if (found.size() > MOST_ENTITIES || found.getLast().size() > MOST_ENTITY_BYTES)
          throw tooLarge();
      } else if (!in.skipField(tag)) {
        throw new InvalidProtocolBufferException("a group ends that has not begun");
      }
    }
    return found;
  }

  private static HttpError tooLarge() {
    return HttpError.tooLarge(
        "a message may have %,d entities of %d KiB each, and %,d stop time updates; divide it among several feeds"
            .formatted(MOST_ENTITIES, MOST_ENTITY_BYTES >> 10, MOST_CALLS));
  }

  private void add(FeedEntity entity, long madeAt) {
    try {
      if (!isFull && !entity.hasId() && (entity.getIsDeleted() || entity.hasTripUpdate())) {
        throw new BadInputException("an entity of a differential message needs an id");
      }
      if (entity.getIsDeleted()) {
        updates.add(new Update(entity.getId(), Optional.empty()));
      } else if (entity.hasTripUpdate()) {
        TripReport report = report(entity.getTripUpdate(), madeAt);
        updates.add(new Update(entity.getId(), Optional.of(report)));
      }
    } catch (BadInputException e) {
      unreadable.add(new Rejection(entity.getId(), e.reason()));
    }
  }

  /** For older consumers, a feed may send each new or duplicated trip as an added one too. */
  private void dropTwins() {
    Set<List<?>> newer = new HashSet<>();
    for (Update update : updates) {
      update
          .report()
          .filter(it -> !it.copy().isEmpty())
          .ifPresent(it -> {
            newer.add(List.of(it.copy(), it.day()));
            newer.add(List.of(it.trip(), it.day(), it.start()));
          });
    }
    if (newer.isEmpty()) return;
    Predicate<TripReport> isTwin =
        it ->
            it.kind() == Kind.ADDED
                && it.copy().isEmpty()
                && (newer.contains(List.of(it.trip(), it.day()))
                    || newer.contains(List.of(it.trip(), it.day(), it.start())));
    updates.replaceAll(it -> new Update(it.entity(), it.report().filter(isTwin.negate())));
  }

  private static TripReport report(TripUpdate update, long madeAt) {
    TripDescriptor trip = update.getTrip();
    Kind kind = kind(trip);
    TripUpdate.TripProperties copy = update.getTripProperties();
    String day = kind == Kind.DUPLICATED ? copy.getStartDate() : trip.getStartDate();
    String start = kind == Kind.DUPLICATED ? copy.getStartTime() : trip.getStartTime();
    boolean isNew = kind == Kind.ADDED && !trip.hasScheduleRelationship();
    boolean bringsPlan = kind == Kind.ADDED || kind == Kind.REROUTED;
    return new TripReport(
        Entry.NONE,
        kind,
        id(trip.getTripId()),
        kind == Kind.DUPLICATED ? id(copy.getTripId()) : isNew ? id(trip.getTripId()) : "",
        id(trip.getRouteId()),
        optional(trip.hasDirectionId(), trip.getDirectionId()),
        day.isEmpty()
            ? OptionalInt.empty()
            : OptionalInt.of(ServiceDays.parseDay(day, "start_date")),
        start.isEmpty()
            ? OptionalInt.empty()
            : OptionalInt.of(ServiceDays.parseTime(start, "start_time")),
        madeAt,
        optional(update.hasDelay(), update.getDelay()),
        update.getStopTimeUpdateList().stream().map(it -> call(it, bringsPlan)).toList());
  }

  /** The timetable's ids have lost their spaces too. */
  private static String id(String text) {
    return text.strip();
  }

  private static OptionalInt optional(boolean isGiven, int value) {
    return isGiven ? OptionalInt.of(value) : OptionalInt.empty();
  }

  private static Kind kind(TripDescriptor trip) {
    List<Long> unknown = newer(trip, TripDescriptor.SCHEDULE_RELATIONSHIP_FIELD_NUMBER);
    if (unknown.contains(NEW)) return Kind.ADDED;
    if (!unknown.isEmpty()) {
      throw new BadInputException("unknown schedule_relationship " + unknown.getFirst());
    }
    return switch (trip.getScheduleRelationship()) {
      case SCHEDULED, UNSCHEDULED -> Kind.PLANNED;
      case CANCELED, DELETED -> Kind.CANCELLED;
      case ADDED -> Kind.ADDED;
      case REPLACEMENT -> Kind.REROUTED;
      case DUPLICATED -> Kind.DUPLICATED;
    };
  }

  /** The values of a field that the library does not know. */
  private static List<Long> newer(MessageOrBuilder message, int field) {
    return message.getUnknownFields().getField(field).getVarintList();
  }

  private static TripReport.Call call(StopTimeUpdate update, boolean bringsPlan) {
    TripReport.Call call = predicted(update);
    for (int event = 0; bringsPlan && event < 2; event++) {
      List<Long> times =
          newer(event == 0 ? update.getArrival() : update.getDeparture(), SCHEDULED_TIME);
      if (!times.isEmpty() && times.getLast() != 0) {
        call = CallCodes.withScheduled(call, event, times.getLast());
      }
    }
    if (!update.hasStopTimeProperties()) return call;
    call = withDoor(call, Entry.Pattern.BOARD, newer(update.getStopTimeProperties(), PICKUP_TYPE));
    return withDoor(
        call, Entry.Pattern.ALIGHT, newer(update.getStopTimeProperties(), DROP_OFF_TYPE));
  }

  private static TripReport.Call withDoor(TripReport.Call call, byte door, List<Long> types) {
    if (types.isEmpty()) return call;
    return types.getLast() == NOT_AVAILABLE
        ? CallCodes.withDoors(call, 0, door)
        : CallCodes.withDoors(call, door, 0);
  }

  private static TripReport.Call predicted(StopTimeUpdate update) {
    boolean isSkipped =
        update.getScheduleRelationship() == StopTimeUpdate.ScheduleRelationship.SKIPPED;
    boolean hasTimes =
        !isSkipped
            && update.getScheduleRelationship() != StopTimeUpdate.ScheduleRelationship.NO_DATA;
    return new TripReport.Call(
        update.hasStopSequence() ? Integer.toUnsignedLong(update.getStopSequence()) : Entry.NONE,
        id(update.getStopId()),
        id(update.getStopTimeProperties().getAssignedStopId()),
        isSkipped,
        hasTimes ? moment(update.getArrival()) : Moment.UNKNOWN,
        hasTimes ? moment(update.getDeparture()) : Moment.UNKNOWN);
  }

  /** Some producers write a time of 0 for none. */
  private static Moment moment(StopTimeEvent event) {
    if (event.getTime() != 0) return new Moment(Basis.EPOCH, event.getTime());
    return event.hasDelay() ? new Moment(Basis.PLAN, event.getDelay()) : Moment.UNKNOWN;
  }
}
