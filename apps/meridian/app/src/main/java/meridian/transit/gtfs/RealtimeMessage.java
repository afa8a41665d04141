package meridian.transit.gtfs;

import blackboard.web.HttpError;
import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.InvalidProtocolBufferException;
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
import java.util.List;
import java.util.Optional;
import java.util.OptionalInt;
import meridian.graph.BadInputException;
import meridian.rules.transit.Entry;
import meridian.rules.transit.TripReport;
import meridian.rules.transit.TripReport.Basis;
import meridian.rules.transit.TripReport.Kind;
import meridian.rules.transit.TripReport.Moment;
import meridian.transit.ServiceDays;

/**
 * The trip updates of a GTFS-Realtime message. Its alerts and positions are passed over.
 *
 * @param unreadable the entities that are not among the updates, because they are malformed
 */
public record RealtimeMessage(boolean isFull, List<Update> updates, List<Rejection> unreadable) {
  /** The number of a trip's relationship that is newer than the library. */
  private static final long NEW = 8;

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
              new ArrayList<>(),
              new ArrayList<>());
      int callCount = 0;
      for (ByteString bytes : fields(body, FeedMessage.ENTITY_FIELD_NUMBER)) {
        FeedEntity entity = FeedEntity.parseFrom(bytes);
        callCount += entity.getTripUpdate().getStopTimeUpdateCount();
        if (callCount > MOST_CALLS) throw tooLarge();
        message.add(entity, madeAt);
      }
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

  private static TripReport report(TripUpdate update, long madeAt) {
    TripDescriptor trip = update.getTrip();
    Kind kind = kind(trip);
    TripUpdate.TripProperties copy = update.getTripProperties();
    String day = kind == Kind.DUPLICATED ? copy.getStartDate() : trip.getStartDate();
    String start = kind == Kind.DUPLICATED ? copy.getStartTime() : trip.getStartTime();
    return new TripReport(
        Entry.NONE,
        kind,
        id(trip.getTripId()),
        kind == Kind.DUPLICATED ? copy.getTripId() : "",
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
        update.getStopTimeUpdateList().stream().map(RealtimeMessage::call).toList());
  }

  /** The timetable's ids have lost their spaces too. */
  private static String id(String text) {
    return text.strip();
  }

  private static OptionalInt optional(boolean isGiven, int value) {
    return isGiven ? OptionalInt.of(value) : OptionalInt.empty();
  }

  private static Kind kind(TripDescriptor trip) {
    List<Long> unknown =
        trip.getUnknownFields()
            .getField(TripDescriptor.SCHEDULE_RELATIONSHIP_FIELD_NUMBER)
            .getVarintList();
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

  private static TripReport.Call call(StopTimeUpdate update) {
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
