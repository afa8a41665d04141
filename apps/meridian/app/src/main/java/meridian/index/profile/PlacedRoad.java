package meridian.index.profile;

import blackboard.client.MirrorView;
import blackboard.client.Space;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.ToIntFunction;
import java.util.stream.Gatherers;
import meridian.graph.TrafficRow;
import meridian.index.MeridianSpace;
import meridian.rules.PlacedRows;
import meridian.rules.RoadPlace;
import meridian.rules.SidePlace;
import meridian.rules.SideRoad;
import meridian.rules.SideRows;
import meridian.rules.SideRows.SideRow;

/** A road's traffic, and where that road lies. */
public record PlacedRoad(SideRoad road, RoadPlace place) {
  /** So many go in one tuple. */
  static final int IN_A_PART = 10_000;

  /** All the side roads of the car's space. */
  public static List<PlacedRoad> allIn(MirrorView car) {
    List<PlacedRoad> all = new ArrayList<>();
    for (SideRoad road : car.at(SideRoad.class, SideRoad.KEY)) {
      all.add(new PlacedRoad(road, placeIn(car, road).place()));
    }
    return all;
  }

  /** Empty unless a side road with these ids has traffic, and is known to lie somewhere. */
  public static Optional<SidePlace> placeWithTraffic(MirrorView car, long from, long to) {
    return Optional.ofNullable(car.get(SideRoad.class, SideRoad.KEY, SideRoad.idOf(from, to)))
        .filter(road -> !road.isUntouched())
        .map(road -> placeIn(car, road))
        .filter(it -> !it.place().equals(RoadPlace.UNKNOWN));
  }

  static SidePlace placeIn(MirrorView car, SideRoad road) {
    return car.at(SidePlace.class, SideRoad.KEY).get(road.id(), SidePlace.unknown(road.id()));
  }

  /** The rules of 0.7.0 know side roads by their ids alone. */
  public static boolean areKeptIn(Space car) {
    return MeridianSpace.has(car, PlacedRows.class);
  }

  /** The tuple that writes rows, each of a road at its place, under a space's rules. */
  public static Record writing(Space car, SideRows rows, List<RoadPlace> places) {
    return areKeptIn(car) ? new PlacedRows(rows, places) : rows;
  }

  /** The tuples that make side roads just so, whatever they were. They must apply in order. */
  public static List<Record> restating(Space car, long map, List<PlacedRoad> roads) {
    List<Record> tuples = new ArrayList<>();
    for (List<PlacedRoad> some : roads.stream().gather(Gatherers.windowFixed(IN_A_PART)).toList()) {
      List<PlacedRoad> closed = some.stream().filter(it -> it.road.closed()).toList();
      tuples.add(setting(car, map, false, some, _ -> TrafficRow.RESET));
      tuples.add(setting(car, map, true, some, SideRoad::live));
      tuples.add(setting(car, map, false, closed, _ -> TrafficRow.CLOSED));
    }
    return tuples;
  }

  private static Record setting(
      Space car, long map, boolean feed, List<PlacedRoad> roads, ToIntFunction<SideRoad> weight) {
    List<SideRow> rows =
        roads.stream()
            .map(PlacedRoad::road)
            .map(it ->
                new SideRow(it.from(), it.to(), weight.applyAsInt(it), it.stamp(), it.metres()))
            .toList();
    return writing(car, new SideRows(map, feed, rows, List.of()), placesOf(roads));
  }

  static List<RoadPlace> placesOf(List<PlacedRoad> roads) {
    return roads.stream().map(PlacedRoad::place).toList();
  }

  Ends ends() {
    return new Ends(road.from(), road.to());
  }

  /** The same without any traffic. */
  public PlacedRoad reset() {
    return new PlacedRoad(SideRoad.untouched(road.from(), road.to()), place);
  }
}
