package meridian.transit.gtfs;

import com.google.protobuf.InvalidProtocolBufferException;
import com.google.transit.realtime.GtfsRealtime.FeedEntity;
import com.google.transit.realtime.GtfsRealtime.FeedHeader;
import com.google.transit.realtime.GtfsRealtime.FeedMessage;
import com.google.transit.realtime.GtfsRealtime.TripDescriptor;
import com.google.transit.realtime.GtfsRealtime.TripUpdate;
import com.google.transit.realtime.GtfsRealtime.TripUpdate.StopTimeEvent;
import com.google.transit.realtime.GtfsRealtime.TripUpdate.StopTimeUpdate;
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

  /** An entity, which has no report if it is deleted. */
  public record Update(String entity, Optional<TripReport> report) {}

  /** An entity that is not applied. */
  public record Rejection(String entity, String reason) {}

  /**
   * Reads a request's body.
   *
   * @param timetable where to look for its ids first
   * @param now in seconds since 1970, for a message without a timestamp
   */
  public static RealtimeMessage parse(byte[] body, String timetable, long now) {
    FeedMessage message;
    try {
      message = FeedMessage.parseFrom(body);
    } catch (InvalidProtocolBufferException e) {
      throw new BadInputException(
          "the body must be a whole GTFS-Realtime FeedMessage, in protobuf's binary form: "
              + e.getMessage());
    }
    FeedHeader header = message.getHeader();
    long madeAt = header.getTimestamp() > 0 ? header.getTimestamp() : now;
    List<Update> updates = new ArrayList<>();
    List<Rejection> unreadable = new ArrayList<>();
    for (FeedEntity entity : message.getEntityList()) {
      try {
        if (entity.getIsDeleted()) {
          updates.add(new Update(entity.getId(), Optional.empty()));
        } else if (entity.hasTripUpdate()) {
          TripReport report = report(entity.getTripUpdate(), timetable, madeAt);
          updates.add(new Update(entity.getId(), Optional.of(report)));
        }
      } catch (BadInputException e) {
        unreadable.add(new Rejection(entity.getId(), e.reason()));
      }
    }
    return new RealtimeMessage(
        header.getIncrementality() == FeedHeader.Incrementality.FULL_DATASET, updates, unreadable);
  }

  private static TripReport report(TripUpdate update, String timetable, long madeAt) {
    TripDescriptor trip = update.getTrip();
    Kind kind = kind(trip);
    TripUpdate.TripProperties copy = update.getTripProperties();
    String day = kind == Kind.DUPLICATED ? copy.getStartDate() : trip.getStartDate();
    String start = kind == Kind.DUPLICATED ? copy.getStartTime() : trip.getStartTime();
    return new TripReport(
        timetable,
        kind,
        trip.getTripId().strip(),
        kind == Kind.DUPLICATED ? copy.getTripId() : "",
        trip.getRouteId().strip(),
        optional(trip.hasDirectionId(), trip.getDirectionId()),
        day.isEmpty() ? OptionalInt.empty() : OptionalInt.of(ServiceDays.parseDay(day, "start_date")),
        start.isEmpty()
            ? OptionalInt.empty()
            : OptionalInt.of(ServiceDays.parseTime(start, "start_time")),
        madeAt,
        optional(update.hasDelay(), update.getDelay()),
        update.getStopTimeUpdateList().stream().map(RealtimeMessage::call).toList());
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
        !isSkipped && update.getScheduleRelationship() != StopTimeUpdate.ScheduleRelationship.NO_DATA;
    return new TripReport.Call(
        update.hasStopSequence() ? Integer.toUnsignedLong(update.getStopSequence()) : Entry.NONE,
        update.getStopId().strip(),
        update.getStopTimeProperties().getAssignedStopId().strip(),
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
