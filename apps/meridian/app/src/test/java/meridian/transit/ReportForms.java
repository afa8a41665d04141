package meridian.transit;

import com.google.protobuf.Message;
import com.google.protobuf.UnknownFieldSet;
import com.google.transit.realtime.GtfsRealtime.TripDescriptor;
import com.google.transit.realtime.GtfsRealtime.TripUpdate;
import com.google.transit.realtime.GtfsRealtime.TripUpdate.StopTimeEvent;
import com.google.transit.realtime.GtfsRealtime.TripUpdate.StopTimeUpdate;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.stream.IntStream;
import meridian.transit.Vehicles.Halt;

/** Says what a report says in another of the forms that GTFS-Realtime allows, chosen at random. */
public final class ReportForms {
  private final Random random;

  ReportForms(Random random) {
    this.random = random;
  }

  public static void setNew(TripDescriptor.Builder trip) {
    setNewer(trip.clearScheduleRelationship(), 4, 8);
  }

  public static void setScheduled(StopTimeEvent.Builder event, long time) {
    setNewer(event, 4, time);
  }

  public static void setDoors(StopTimeUpdate.Builder call, boolean boards, boolean alights) {
    setNewer(call.getStopTimePropertiesBuilder(), 3, boards ? 0 : 1);
    setNewer(call.getStopTimePropertiesBuilder(), 4, alights ? 0 : 1);
  }

  private static void setNewer(Message.Builder message, int field, long value) {
    message.mergeUnknownFields(
        UnknownFieldSet.newBuilder()
            .addField(field, UnknownFieldSet.Field.newBuilder().addVarint(value).build())
            .build());
  }

  /** Takes a report with a time for each arrival and departure. */
  void restateOwnCalls(TripUpdate.Builder update) {
    if (update.getTrip().getTripId().startsWith("x") && random.nextBoolean()) {
      setNew(update.getTripBuilder());
    }
    int form = random.nextInt(4);
    int delay = random.nextInt(600);
    int predicted = random.nextInt(update.getStopTimeUpdateCount() + 1);
    for (int i = 0; form > 0 && i < update.getStopTimeUpdateCount(); i++) {
      StopTimeUpdate.Builder call = update.getStopTimeUpdateBuilder(i);
      if (i >= predicted) call.setScheduleRelationship(StopTimeUpdate.ScheduleRelationship.NO_DATA);
      if (form == 3) setDoors(call, true, true);
      for (var event : List.of(call.getArrivalBuilder(), call.getDepartureBuilder())) {
        setScheduled(event, event.getTime() - (predicted == 0 ? 0 : delay));
        if (i >= predicted) event.clearTime();
        else if (form == 2) event.clearTime().setDelay(delay);
      }
    }
  }

  /**
   * Takes a report on a few calls, which implies the rest unless the vehicle is very fast. Returns
   * the halts that the report means in the end.
   */
  List<Halt> restateDelays(TripUpdate.Builder update, List<Halt> plan, List<Halt> real) {
    boolean isImplied =
        IntStream.range(1, plan.size()).allMatch(i -> hop(real, i) >= hop(plan, i) / 2);
    Optional<List<Halt>> sparse = withPossibleHops(update, plan, real);
    if (sparse.isPresent() && random.nextBoolean()) return sparse.get();
    boolean byStop = random.nextBoolean();
    boolean byTime = random.nextBoolean();
    boolean omitsSteady = isImplied && random.nextBoolean();
    if (byTime && random.nextBoolean()) update.getTripBuilder().clearStartDate();
    update.clearDelay().clearStopTimeUpdate();
    for (int i = 0; i < plan.size(); i++) {
      Halt halt = real.get(i);
      StopTimeUpdate.Builder call = update.addStopTimeUpdateBuilder();
      if (byStop) call.setStopId("s" + plan.get(i).stop());
      else call.setStopSequence(RandomTimetable.sequence(i));
      if (halt.stop() != plan.get(i).stop()) {
        call.getStopTimePropertiesBuilder().setAssignedStopId("s" + halt.stop());
      }
      if (halt.boards() != plan.get(i).boards() || halt.alights() != plan.get(i).alights()) {
        setDoors(call, halt.boards(), halt.alights());
      }
      if (omitsSteady && i > 0 && hop(real, i) == hop(plan, i)) {
        call.setScheduleRelationship(StopTimeUpdate.ScheduleRelationship.NO_DATA);
      } else if (byTime) {
        call.getArrivalBuilder().setTime(halt.arrival());
        call.getDepartureBuilder().setTime(halt.departure());
      } else {
        int delay = (int) (halt.arrival() - plan.get(i).arrival());
        call.getArrivalBuilder().setDelay(delay);
        call.getDepartureBuilder().setDelay(delay);
      }
    }
    return real;
  }

  /**
   * Moves the times that are not stated, until each hop takes half of its planned time. Empty if
   * the stated ones leave no room for that, since the manual then promises no times.
   */
  private static Optional<List<Halt>> withPossibleHops(
      TripUpdate.Builder update, List<Halt> plan, List<Halt> real) {
    var halts = new ArrayList<>(real);
    long latest = Long.MAX_VALUE;
    boolean isNextStated = false;
    var isOnlyLeaving = new boolean[plan.size()];
    for (int i = plan.size() - 1; i >= 0; i--) {
      int sequence = RandomTimetable.sequence(i);
      StopTimeUpdate call =
          update.getStopTimeUpdateList().stream()
              .filter(it -> it.getStopSequence() == sequence)
              .findAny()
              .orElse(StopTimeUpdate.getDefaultInstance());
      Halt halt = real.get(i);
      long departure = call.hasDeparture() ? halt.departure() : Math.min(halt.departure(), latest);
      long arrival = Math.min(halt.arrival(), departure);
      if ((departure > latest && !isNextStated)
          || (call.hasArrival() && arrival < halt.arrival())) {
        return Optional.empty();
      }
      halts.set(i, new Halt(halt.stop(), arrival, departure, halt.boards(), halt.alights()));
      if (i > 0) latest = (call.hasDeparture() ? departure : arrival) - hop(plan, i) / 2;
      isNextStated = call.hasArrival();
      isOnlyLeaving[i] = call.hasDeparture();
    }
    for (int i = 1; i < plan.size(); i++) {
      if (!isOnlyLeaving[i]) continue;
      Halt it = halts.get(i);
      long arrival = Math.max(it.arrival(), halts.get(i - 1).departure() + hop(plan, i) / 2);
      halts.set(i, new Halt(it.stop(), arrival, it.departure(), it.boards(), it.alights()));
    }
    return Optional.of(halts);
  }

  private static long hop(List<Halt> halts, int to) {
    return halts.get(to).arrival() - halts.get(to - 1).departure();
  }
}
