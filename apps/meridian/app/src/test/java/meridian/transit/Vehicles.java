package meridian.transit;

import static meridian.transit.RandomTimetable.ANY;

import com.google.transit.realtime.GtfsRealtime.FeedEntity;
import com.google.transit.realtime.GtfsRealtime.FeedHeader;
import com.google.transit.realtime.GtfsRealtime.FeedMessage;
import com.google.transit.realtime.GtfsRealtime.TripDescriptor;
import com.google.transit.realtime.GtfsRealtime.TripUpdate;
import com.google.transit.realtime.GtfsRealtime.TripUpdate.StopTimeEvent;
import com.google.transit.realtime.GtfsRealtime.TripUpdate.StopTimeUpdate;
import java.time.LocalDate;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.stream.Collectors;
import meridian.graph.Earth;
import meridian.transit.RandomTimetable.Trip;

/** What really runs in a random timetable. It makes things happen, and reports them as feeds do. */
public final class Vehicles {
  record Halt(int stop, long arrival, long departure, boolean boards, boolean alights) {}

  /** A cancelled one has no halts. */
  record Vehicle(String key, String id, int route, int trip, List<Halt> halts) {}

  private record Planned(Trip trip, LocalDate day, int start, Vehicle vehicle) {}

  private final RandomTimetable timetable;
  private final Random random;
  private final List<Planned> planned = new ArrayList<>();

  /** By feed and entity, the newest last. */
  private final Map<String, Vehicle> reported = new LinkedHashMap<>();

  private final ReportForms forms;
  private int addedCount;

  public Vehicles(RandomTimetable timetable, Random random) {
    this.timetable = timetable;
    this.random = random;
    forms = new ReportForms(new Random(timetable.trips.size()));
    for (Trip trip : timetable.trips) {
      for (LocalDate day : timetable.services.get(trip.service()).stream().sorted().toList()) {
        for (int start : trip.starts()) {
          long zero = timetable.dayStart(day) + start;
          List<Halt> halts =
              trip.calls().stream()
                  .map(it ->
                      new Halt(
                          it.stop(),
                          zero + it.arrival(),
                          zero + it.departure(),
                          it.boards(),
                          it.alights()))
                  .toList();
          var vehicle =
              new Vehicle(
                  "p" + planned.size(), "t" + trip.number(), trip.route(), trip.number(), halts);
          planned.add(new Planned(trip, day, start, vehicle));
        }
      }
    }
  }

  /** Whether one vehicle makes both, as the feed says, and neither has been sent elsewhere. */
  boolean goesOnAs(Vehicle first, Vehicle second) {
    return timetable.sequels.stream()
        .anyMatch(it ->
            it.first() == first.trip()
                && it.second() == second.trip()
                && plan(first).day().plusDays(it.days()).equals(plan(second).day())
                && isOnePlace(first.halts().getLast(), plan(first).vehicle().halts().getLast())
                && isOnePlace(
                    second.halts().getFirst(), plan(second).vehicle().halts().getFirst()));
  }

  private Planned plan(Vehicle vehicle) {
    return planned.get(Integer.parseInt(vehicle.key().substring(1)));
  }

  private boolean isOnePlace(Halt halt, Halt otherHalt) {
    var one = timetable.stops.get(halt.stop());
    var other = timetable.stops.get(otherHalt.stop());
    return (one.station() != ANY && one.station() == other.station())
        || Earth.metres(one.longitude(), one.latitude(), other.longitude(), other.latitude())
            < 200.5;
  }

  List<Vehicle> now() {
    Map<String, Vehicle> all = new LinkedHashMap<>();
    planned.forEach(it -> all.put(it.vehicle().key(), it.vehicle()));
    reported.values().forEach(it -> all.put(it.key(), it));
    Set<String> known = reported.values().stream().map(Vehicle::key).collect(Collectors.toSet());
    Map<Integer, List<Planned>> byTrip =
        planned.stream().collect(Collectors.groupingBy(it -> it.trip().number()));
    var late = new ArrayDeque<>(known);
    while (!late.isEmpty()) {
      Vehicle first = all.get(late.remove());
      if (first.halts().isEmpty()) continue;
      timetable.sequels.stream()
          .filter(it -> it.first() == first.trip())
          .flatMap(it -> byTrip.getOrDefault(it.second(), List.of()).stream())
          .map(it -> all.get(it.vehicle().key()))
          .filter(it -> !known.contains(it.key()) && goesOnAs(first, it))
          .forEach(next -> {
            long wait = first.halts().getLast().arrival() - next.halts().getFirst().departure();
            if (wait > 0) {
              all.put(next.key(), heldUp(next, (int) wait));
              late.add(next.key());
            }
          });
    }
    return List.copyOf(all.values());
  }

  private static Vehicle heldUp(Vehicle it, int seconds) {
    List<Halt> halts =
        it.halts().stream().map(one -> late(one, one.stop(), seconds, true)).toList();
    return new Vehicle(it.key(), it.id(), it.route(), it.trip(), halts);
  }

  /** The next message of a feed. */
  public byte[] message(String feed) {
    boolean isFull = random.nextInt(3) == 0;
    if (isFull) reported.keySet().removeIf(name -> name.startsWith(feed + "/"));
    var message =
        FeedMessage.newBuilder()
            .setHeader(
                FeedHeader.newBuilder()
                    .setGtfsRealtimeVersion("2.0")
                    .setIncrementality(
                        isFull
                            ? FeedHeader.Incrementality.FULL_DATASET
                            : FeedHeader.Incrementality.DIFFERENTIAL));
    for (int id = 0; id < 150; id += random.nextInt(1, 4)) {
      FeedEntity.Builder entity = message.addEntityBuilder().setId("e" + id);
      reported.remove(feed + "/" + id);
      if (!isFull && random.nextInt(5) == 0) entity.setIsDeleted(true);
      else reported.put(feed + "/" + id, happen(entity.getTripUpdateBuilder()));
    }
    return message.build().toByteArray();
  }

  @SuppressWarnings("deprecation") // The specification has since brought REPLACEMENT back.
  private Vehicle happen(TripUpdate.Builder update) {
    Planned plan = planned.get(random.nextInt(planned.size()));
    Vehicle old = plan.vehicle();
    TripDescriptor.Builder trip =
        update
            .getTripBuilder()
            .setTripId(old.id())
            .setStartDate(RandomTimetable.date(plan.day()))
            .setStartTime(RandomTimetable.clock(plan.start()));
    String name = "x" + addedCount++;
    return switch (random.nextInt(12)) {
      case 0 -> {
        trip.setScheduleRelationship(TripDescriptor.ScheduleRelationship.CANCELED);
        yield new Vehicle(old.key(), old.id(), old.route(), old.trip(), List.of());
      }
      case 1 -> {
        trip.setScheduleRelationship(TripDescriptor.ScheduleRelationship.ADDED)
            .setTripId(name)
            .setRouteId("r" + old.route());
        yield new Vehicle(name, name, old.route(), ANY, ownHalts(old, update));
      }
      case 2 -> {
        trip.setScheduleRelationship(TripDescriptor.ScheduleRelationship.REPLACEMENT);
        yield new Vehicle(old.key(), old.id(), old.route(), old.trip(), ownHalts(old, update));
      }
      case 3 -> {
        trip.setScheduleRelationship(TripDescriptor.ScheduleRelationship.DUPLICATED);
        update
            .getTripPropertiesBuilder()
            .setTripId(name)
            .setStartDate(trip.getStartDate())
            .setStartTime(RandomTimetable.clock(plan.start() + 420));
        yield new Vehicle(
            name,
            name,
            old.route(),
            ANY,
            old.halts().stream().map(it -> late(it, it.stop(), 420, true)).toList());
      }
      default -> {
        List<Halt> halts = forms.restateDelays(update, old.halts(), delayed(old, update));
        yield new Vehicle(old.key(), old.id(), old.route(), old.trip(), halts);
      }
    };
  }

  private List<Halt> ownHalts(Vehicle near, TripUpdate.Builder update) {
    List<Halt> halts = new ArrayList<>();
    long time = near.halts().getFirst().departure();
    for (int count = random.nextInt(2, 5); count > 0; count--) {
      time += random.nextInt(600);
      halts.add(new Halt(timetable.anyStop(random), time, time + 20, true, true));
      update
          .addStopTimeUpdateBuilder()
          .setStopId("s" + halts.getLast().stop())
          .setArrival(StopTimeEvent.newBuilder().setTime(time))
          .setDeparture(StopTimeEvent.newBuilder().setTime(time + 20));
      time += 20;
    }
    forms.restateOwnCalls(update);
    return halts;
  }

  private List<Halt> delayed(Vehicle plan, TripUpdate.Builder update) {
    int delay = random.nextInt(4) == 0 ? random.nextInt(-600, 3000) : 0;
    if (delay != 0) update.setDelay(delay);
    List<Halt> halts = new ArrayList<>();
    for (Halt halt : plan.halts()) {
      int stop = halt.stop();
      int choice = random.nextInt(8);
      var call =
          StopTimeUpdate.newBuilder().setStopSequence(RandomTimetable.sequence(halts.size()));
      if (choice == 0) {
        call.setScheduleRelationship(StopTimeUpdate.ScheduleRelationship.SKIPPED);
      } else if (choice < 4) {
        long least = halts.isEmpty() ? -300 : halts.getLast().departure() - halt.arrival();
        delay = (int) least + random.nextInt(choice == 1 ? 4000 : 900);
        if (random.nextBoolean()) call.getDepartureBuilder().setDelay(delay);
        else call.getArrivalBuilder().setTime(halt.arrival() + delay);
        int station = timetable.stops.get(stop).station();
        if (station != ANY && random.nextInt(3) == 0) {
          stop = station + 3 * random.nextInt(1, 3);
          call.getStopTimePropertiesBuilder().setAssignedStopId("s" + stop);
        }
      }
      if (choice < 4) update.addStopTimeUpdate(call);
      halts.add(late(halt, stop, delay, choice != 0));
    }
    return halts;
  }

  private static Halt late(Halt halt, int stop, int seconds, boolean stops) {
    return new Halt(
        stop,
        halt.arrival() + seconds,
        halt.departure() + seconds,
        stops && halt.boards(),
        stops && halt.alights());
  }
}
