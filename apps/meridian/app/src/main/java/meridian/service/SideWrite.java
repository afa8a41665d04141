package meridian.service;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import blackboard.client.MirrorView;
import blackboard.web.HttpCall;
import blackboard.web.HttpError;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BiFunction;
import java.util.function.IntPredicate;
import java.util.function.Supplier;
import java.util.stream.Stream;
import meridian.index.RoadIndex;
import meridian.index.profile.Ends;
import meridian.index.profile.MapRoads;
import meridian.index.profile.PlacedRoad;
import meridian.index.profile.SideMover;
import meridian.index.traffic.EdgeCopies;
import meridian.index.traffic.EdgeCopies.Row;
import meridian.index.traffic.Segment;
import meridian.index.traffic.TrafficBatch;
import meridian.index.traffic.TrafficBatch.Remark;
import meridian.index.traffic.TrafficRows;
import meridian.index.traffic.TrafficRows.Taken;
import meridian.index.traffic.TrafficRows.Told;
import meridian.rules.Change;
import meridian.rules.RoadPlace;
import meridian.rules.SideReview;
import meridian.rules.SideRoad;
import meridian.rules.SideRows;
import meridian.rules.SideRows.SideRow;
import meridian.service.Profiles.Member;

/**
 * Saves those of a request's rows whose roads only other profiles have. They too go to the car's
 * space, so each road's rows have one order.
 *
 * @param reader judges the request against a map
 * @param areSpeeds whether the rows are
 * @param mayHideRoads whether even a row that the car takes may name a road that its map lacks
 */
record SideWrite(
    SpaceLink car,
    HttpCall call,
    BiFunction<RoadIndex, TrafficRows, TrafficBatch> reader,
    boolean areSpeeds,
    boolean mayHideRoads) {
  /** The rows that were saved, and their run. */
  private record Side(List<Taken> rows, long run, List<Remark> warnings) {
    static final Side NONE = new Side(List.of(), 0, List.of());
  }

  /** Gives the car's outcome, in which a row is rejected only if no profile has its road. */
  CompletableFuture<Writer.Outcome> after(Writer.Outcome cars) {
    if (cars.rejections().isEmpty() && !mayHideRoads) {
      return completedFuture(cars);
    }
    return completedFuture(cars.run())
        .thenComposeAsync(car.profiles::fedAt, call.executor())
        .thenCompose(members ->
            members.isEmpty()
                ? completedFuture(cars)
                : completedFuture(members)
                    .thenComposeAsync(_ -> saveRest(members, cars), call.executor())
                    .exceptionallyCompose(SideWrite::asUnfinished));
  }

  private CompletableFuture<Writer.Outcome> saveRest(List<Member> members, Writer.Outcome cars) {
    IntPredicate isRejected = row -> cars.runs()[row] < 0;
    return find(members, mayHideRoads ? _ -> true : isRejected, isRejected, cars.map(), cars.run())
        .thenComposeAsync(rows -> save(rows, "\nside"), call.executor())
        .thenApply(side -> joined(cars, side));
  }

  /**
   * For a topic's reader, whose place moves with the car's rows. The others come first, so that no
   * backup has that place without them.
   */
  CompletableFuture<Writer.Outcome> around(
      FeedPlace place, Supplier<CompletableFuture<Writer.Outcome>> carsRows) {
    var hasMoved = new AtomicBoolean();
    Supplier<CompletableFuture<Writer.Outcome>> noted =
        () ->
            carsRows
                .get()
                .thenApply(cars -> {
                  hasMoved.set(cars.runs().length > cars.rejections().size());
                  return cars;
                });
    return car.profiles
        .fed()
        .thenCompose(members ->
            members.isEmpty()
                ? noted.get().thenCompose(this::after)
                : place
                    .wasSaved(car.space())
                    .thenCompose(wasSaved -> around(members, wasSaved, noted)))
        .thenCompose(all ->
            hasMoved.get() || all.runs().length == all.rejections().size()
                ? completedFuture(all)
                : completedFuture(all)
                    .thenComposeAsync(_ -> place.passedBy(all, car.space()), call.executor()));
  }

  private CompletableFuture<Writer.Outcome> around(
      List<Member> members, boolean wasSaved, Supplier<CompletableFuture<Writer.Outcome>> rest) {
    return car.mirror()
        .latest()
        .compute(view -> RoadIndex.of(view).catalog().map())
        .thenComposeAsync(
            map ->
                find(members, _ -> true, _ -> false, map, Long.MAX_VALUE)
                    .thenComposeAsync(
                        rows ->
                            wasSaved
                                ? completedFuture(new Side(rows, 0, List.of()))
                                : save(rows, "\nahead"),
                        call.executor())
                    .thenComposeAsync(
                        side ->
                            rest.get()
                                .thenApply(cars -> joined(cars, side))
                                .thenCompose(all ->
                                    wasSaved || all.map() == map
                                        ? completedFuture(all)
                                        : after(all)),
                        call.executor()),
            call.executor());
  }

  /** The rows of roads that some profile has, and that the car has rejected or its map lacks. */
  private CompletableFuture<List<Taken>> find(
      List<Member> members, IntPredicate wanted, IntPredicate isRejected, long map, long run) {
    return Profiles.all(
            members.stream().map(it -> it.judge(call, index -> told(index, wanted))).toList())
        .thenComposeAsync(
            found ->
                car.mirror().latest().compute(view -> lacking(view, map, run, found, isRejected)),
            Traffic.isLarge(call) ? Thread::startVirtualThread : call.executor());
  }

  private Told told(RoadIndex index, IntPredicate wanted) {
    var told = new Told();
    var _ = reader.apply(index, index.rows(wanted).telling(told));
    return told;
  }

  private List<Taken> lacking(
      MirrorView view, long map, long run, List<Told> found, IntPredicate isRejected) {
    MapRoads cars = MapRoads.of(view, map);
    Map<Ends, RoadPlace> first = new HashMap<>();
    return Stream.concat(
            found.stream().flatMap(it -> it.taken().stream()), betweenMaps(view, run, found))
        .filter(it -> isRejected.test(it.row()) || !hasRoad(cars, it))
        // Two profiles' maps may give the same ids to different roads, while they are released.
        .filter(it ->
            first
                .computeIfAbsent(new Ends(it.road().from(), it.road().to()), _ -> it.place())
                .isSame(it.place()))
        .distinct()
        .sorted(Comparator.comparingInt(Taken::row))
        .toList();
  }

  /**
   * A road that no map has may keep its traffic for a map that is still to come. A feed must be
   * able to change that meanwhile, or the road would return with a closure that has ended.
   *
   * @param run the first attempt's, so that a repeat does not land on top of later rows
   */
  private static Stream<Taken> betweenMaps(MirrorView view, long run, List<Told> found) {
    SideReview.Round round = view.get(SideReview.Round.class, SideRoad.KEY);
    if (round == null || run < round.since()) return Stream.empty();
    var inSomeMap = new BitSet();
    found.forEach(told -> told.taken().forEach(it -> inSomeMap.set(it.row())));
    return found.getFirst().missed().stream()
        .filter(it -> !inSomeMap.get(it.row()))
        .flatMap(it ->
            PlacedRoad.placeWithTraffic(view, it.from(), it.to())
                .filter(last -> last.run() <= run)
                .map(last -> it.takenAt(last.place()))
                .stream());
  }

  /** Ids that a row gives mean the car's road if it has one. Those of a way come from a map. */
  private boolean hasRoad(MapRoads cars, Taken it) {
    return cars.placeOf(it.road().from(), it.road().to())
        .filter(place -> !(areSpeeds && mayHideRoads) || place.isSame(it.place()))
        .isPresent();
  }

  private CompletableFuture<Side> save(List<Taken> rows, String keySuffix) {
    if (rows.isEmpty()) {
      return completedFuture(Side.NONE);
    }
    var last = new AtomicReference<>(new Sorted());
    var translator =
        new Writer.Translator() {
          @Override
          public TrafficBatch translate(RoadIndex index, IntPredicate left) {
            var sorted = new Sorted();
            rows.forEach(it -> sorted.add(it, index));
            last.set(sorted);
            return TrafficBatch.ofTuples(1, left, _ -> sorted.tuple(index));
          }

          @Override
          public boolean mayWrite(MirrorView view) {
            return SideMover.hasTaken(view);
          }
        };
    Writer.Saver saver =
        SentAt.bound(call, (space, tuples) -> car.timedWrites.save(call, space, tuples));
    return withAddedEdges(rows)
        .thenComposeAsync(
            _ -> car.write(call, keySuffix, Traffic.isLarge(call), translator, saver),
            call.executor())
        // Changes reach their cells only in their run, where a later request could pass them.
        .thenCompose(saved ->
            car.mirror()
                .atLeast(last.get().forCells.isEmpty() ? 0 : saved.run(), Writer.PATIENCE)
                .thenApply(_ -> new Side(rows, saved.run(), last.get().warnings)));
  }

  /** Waits until the mirror has any edge that an acknowledged row has added for these roads. */
  private CompletableFuture<?> withAddedEdges(List<Taken> rows) {
    return car.mirror()
        .latest()
        .compute(view -> {
          RoadIndex index = RoadIndex.of(view);
          return rows.stream()
              .anyMatch(it -> index.hasVertex(it.road().from()) && index.hasVertex(it.road().to()));
        })
        .thenCompose(mayHaveAny ->
            mayHaveAny
                ? car.mirror().fresh(Writer.PATIENCE).thenApply(_ -> true)
                : completedFuture(true));
  }

  /** Rows by where they go under one of the car's maps, which may have gained their roads. */
  private final class Sorted {
    final List<SideRow> aside = new ArrayList<>();
    final List<RoadPlace> places = new ArrayList<>();
    final List<Row> forCells = new ArrayList<>();
    final List<Remark> warnings = new ArrayList<>();

    void add(Taken one, RoadIndex index) {
      Row road = one.road();
      TrafficRows cars = index.rows(_ -> true);
      Segment segment =
          Optional.ofNullable(index.segment(road.from(), road.to()))
              .filter(it -> cars.place(it).isSame(one.place()))
              .orElse(null);
      if (segment != null && segment.loaded()) {
        int weight = cars.fitted(road.weight(), one.metres(), segment);
        forCells.add(new Row(road.from(), road.to(), weight, road.stamp()));
        return;
      }
      aside.add(new SideRow(road.from(), road.to(), road.weight(), road.stamp(), one.metres()));
      places.add(one.place());
      // With add=true the car has taken the row itself.
      if (segment != null && (areSpeeds || !mayHideRoads) && cars.isAdded(segment)) {
        if (areSpeeds) {
          warnings.add(
              new Remark(
                  one.row() + 1,
                  "the car's edge from %d to %d was added, so it takes no speeds; send it a weight or closed"
                      .formatted(road.from(), road.to())));
        } else {
          forCells.add(road);
        }
      }
    }

    Record tuple(RoadIndex index) {
      List<Change> changes =
          EdgeCopies.changes(forCells, areSpeeds, index).stream().map(Change.class::cast).toList();
      return PlacedRoad.writing(
          car.space(), new SideRows(index.catalog().map(), areSpeeds, aside, changes), places);
    }
  }

  private static Writer.Outcome joined(Writer.Outcome cars, Side side) {
    long[] runs = cars.runs().clone();
    long run = side.run == 0 ? cars.run() : side.run;
    var saved = new BitSet();
    for (Taken one : side.rows) {
      runs[one.row()] = Math.max(runs[one.row()], run);
      saved.set(one.row() + 1);
    }
    var rejections = cars.rejections().stream().filter(it -> !saved.get(it.row())).toList();
    return new Writer.Outcome(
        runs,
        rejections,
        Stream.concat(cars.warnings().stream(), side.warnings.stream())
            .sorted(Comparator.comparingInt(Remark::row))
            .toList(),
        Math.max(run, cars.run()),
        cars.map());
  }

  /** A refusal would say that nothing was applied, so it becomes a reason to try again. */
  private static CompletableFuture<Writer.Outcome> asUnfinished(Throwable failure) {
    HttpError error =
        failure.getCause() instanceof HttpError own ? own : Service.translate(failure);
    return failedFuture(
        error == null || error.mayPass()
            ? failure
            : HttpError.unavailable(
                "the rows for the car's roads are saved, but not those for other profiles': "
                    + error.getMessage()));
  }
}
