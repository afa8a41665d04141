package meridian.transit.network;

import static meridian.rules.transit.Entry.NONE;

import java.time.ZoneId;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalInt;
import meridian.graph.BadInputException;
import meridian.graph.Earth;
import meridian.graph.Numbers;
import meridian.index.position.Box;
import meridian.rules.transit.Entry;
import org.locationtech.jts.geom.Envelope;
import org.locationtech.jts.index.ItemVisitor;
import org.locationtech.jts.index.strtree.STRtree;

/** The stops and stations of all timetables, under one numbering. */
public final class Stops {
  private final List<Part> parts;
  private final List<Entry.Stop> all = new ArrayList<>();
  private final List<Part> owners = new ArrayList<>();
  private final Map<Integer, List<Integer>> platforms = new HashMap<>();
  private final STRtree positions = new STRtree();

  Stops(List<Part> parts) {
    this.parts = parts;
    for (Part part : parts) {
      for (Entry.Stop stop : part.timetable.stops()) {
        int number = all.size();
        all.add(stop);
        owners.add(part);
        if (stop.station() != NONE) {
          platforms.computeIfAbsent(station(number), _ -> new ArrayList<>()).add(number);
        }
        positions.insert(
            new Envelope(stop.longitude(), stop.longitude(), stop.latitude(), stop.latitude()),
            number);
      }
    }
    positions.build();
  }

  public int count() {
    return all.size();
  }

  public Optional<Box> bounds() {
    return Optional.ofNullable((Envelope) positions.getRoot().getBounds())
        .map(it ->
            new Box(
                (int) it.getMinX(), (int) it.getMinY(), (int) it.getMaxX(), (int) it.getMaxY()));
  }

  public Entry.Stop get(int stop) {
    return all.get(stop);
  }

  public Part part(int stop) {
    return owners.get(stop);
  }

  public Position position(int stop) {
    return new Position(get(stop).longitude(), get(stop).latitude());
  }

  public ZoneId zone(int stop) {
    String own = get(stop).zone();
    return own.isEmpty() ? part(stop).timetable.zone() : ZoneId.of(own);
  }

  /** That of the stops nearby, which are sought ever farther away. */
  public ZoneId zoneAt(Position position) {
    for (int metres = 1000; ; metres *= 4) {
      List<Integer> near = near(position, metres);
      if (!near.isEmpty()) {
        return zone(
            Collections.min(near, Comparator.comparingInt(it -> position.metresTo(position(it)))));
      }
    }
  }

  /** The stop itself, if it belongs to no station. */
  int station(int stop) {
    int station = get(stop).station();
    return station == NONE ? stop : part(stop).firstStop + station;
  }

  /** The stop, and its platforms if it is a station. */
  public List<Integer> withPlatforms(int stop) {
    List<Integer> found = new ArrayList<>(platforms.getOrDefault(stop, List.of()));
    found.add(stop);
    return found;
  }

  /** By its feed's id, or by {@code TIMETABLE:ID} where several feeds use that. */
  public OptionalInt find(String id) {
    List<Part> having = parts.stream().filter(part -> part.stop(id) != NONE).toList();
    if (having.size() == 1) return OptionalInt.of(having.getFirst().stop(id));
    if (having.isEmpty()) {
      return parts.stream()
          .filter(part -> id.startsWith(part.name() + ":"))
          .mapToInt(part -> part.stop(id.substring(part.name().length() + 1)))
          .filter(stop -> stop != NONE)
          .findFirst();
    }
    throw new BadInputException(
        "several timetables have a stop %s; give one of %s"
            .formatted(
                Numbers.shown(id),
                having.stream().map(part -> part.name() + ":" + Numbers.shown(id)).toList()));
  }

  /** Those within so many metres, in a straight line. */
  public List<Integer> near(Position centre, int metres) {
    double north = 1e6 * metres / Earth.METRES_PER_DEGREE + 1;
    double east = north / Earth.eastScale(Math.min(89e6, Math.abs(centre.latitude()) + north));
    var box =
        new Envelope(centre.longitude(), centre.longitude(), centre.latitude(), centre.latitude());
    box.expandBy(east, north);
    List<Integer> found = new ArrayList<>();
    ItemVisitor visitor =
        item -> {
          if (centre.metresTo(position((Integer) item)) <= metres) found.add((Integer) item);
        };
    positions.query(box, visitor);
    // The rest of a box that reaches across longitude 180.
    if (box.getMaxX() >= 180e6 || box.getMinX() <= -180e6) {
      box.translate(box.getMaxX() >= 180e6 ? -360e6 : 360e6, 0);
      positions.query(box, visitor);
      return new ArrayList<>(new LinkedHashSet<>(found));
    }
    return found;
  }
}
