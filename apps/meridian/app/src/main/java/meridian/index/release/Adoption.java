package meridian.index.release;

import blackboard.client.Match;
import blackboard.client.Mirror;
import blackboard.client.Space;
import com.carrotsearch.hppc.LongArrayList;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.stream.LongStream;
import meridian.graph.Copy;
import meridian.index.DataLoss;
import meridian.index.RoadIndex;
import meridian.index.Tables;
import meridian.rules.Catalog;
import meridian.rules.Change;
import meridian.rules.Edit;
import meridian.rules.Geography;
import meridian.rules.LacksTurnarounds;
import meridian.rules.Names;
import meridian.rules.Places;
import meridian.rules.Releases;
import meridian.rules.Stranding;
import meridian.rules.Turnarounds;
import meridian.rules.Unloading;
import meridian.rules.Unreported;

/**
 * Gives a map that was loaded under an earlier release's rules what this one's loader would have
 * given it. The map's {@link Geography} is written last, so this may stop at any point, and several
 * may do it at once.
 */
public final class Adoption {
  private static final long CACHE_BYTES = 32 << 20;
  private static final int CELLS_AT_ONCE = 20;
  private static final int TUPLES_PER_RUN = 500;

  private final Space space;
  private final Mirror mirror;
  private final Catalog map;

  private Adoption(Space space, Mirror mirror, Catalog map) {
    this.space = space;
    this.mirror = mirror;
    this.map = map;
  }

  /** It needs the role {@code admin}, and this release's rules. Returns whether it did anything. */
  public static boolean run(Space space) {
    Optional<Catalog> served = servedMap(space).filter(it -> !isAdopted(space, it));
    if (served.isEmpty()) {
      return false;
    }
    try (Mirror mirror = space.mirror(CACHE_BYTES, RoadIndex.TABLES)) {
      return new Adoption(space, mirror, served.get()).run();
    }
  }

  /** What an operator still has to do for a map of an earlier release, if anything. */
  public static Optional<String> advice(Space space) {
    Optional<Catalog> served = servedMap(space);
    if (served.isPresent() && !isAdopted(space, served.get())) {
      return Optional.of(
          "an earlier release loaded this map, and bringing it up to date needs the role admin once; start one service with such a token, or run 'meridian load --replace FILE'");
    }
    return served
        .filter(it -> lackedTurnarounds(space, it))
        .map(_ ->
            "0.5.0 or an earlier release loaded this map, so a car may turn round at a closure where a sign forbids it; run 'meridian load --replace FILE'");
  }

  private static Optional<Catalog> servedMap(Space space) {
    return space.read(Match.of(Catalog.class).at(Catalog.KEY));
  }

  private static boolean isAdopted(Space space, Catalog map) {
    return space.readAll(Match.of(Geography.class).at(Catalog.KEY)).stream()
        .anyMatch(it -> it.map() == map.map());
  }

  private static boolean lackedTurnarounds(Space space, Catalog map) {
    return space
        .readAll(Match.of(LacksTurnarounds.class).at(Catalog.KEY))
        .contains(new LacksTurnarounds(map.map()));
  }

  private boolean run() {
    noteUnsettledMaps();
    if (Release.read(mirror, DataLoss::affects)) {
      return false;
    }
    var cellsWithCopies = new LongArrayList();
    long digest =
        space
            .scan(Match.of(Places.class))
            .filter(cell -> map.has(cell.cell()))
            .mapToLong(cell -> {
              if (OldTurnarounds.mayBeAmong(cell.ids())) {
                cellsWithCopies.add(cell.cell());
              }
              return digestOf(cell);
            })
            .sum();
    mendTurnarounds(cellsWithCopies.toArray());
    if (!isServedWhole()) {
      return false;
    }
    space.write(new Geography(map.map(), digest));
    return true;
  }

  private void noteUnsettledMaps() {
    Releases releases = Release.state(mirror).releases();
    for (Unreported owed : space.readAll(Match.of(Unreported.class))) {
      long lastRun = releases.retirement(owed.map()).map(Releases.Retired::lastRun).orElse(0L);
      space
          .read(Match.of(Catalog.class).at(Catalog.spareKey(owed.map())))
          .ifPresent(old -> space.write(Stranding.Unsettled.of(old, lastRun)));
    }
  }

  private static long digestOf(Places cell) {
    long digest = 0;
    for (int i = 0; i < cell.longitudes().length; i++) {
      if (!Copy.isCopy(cell.ids()[i])) {
        digest += Geography.digestOf(cell.ids()[i], cell.longitudes()[i], cell.latitudes()[i]);
      }
    }
    return digest;
  }

  private void mendTurnarounds(long[] cells) {
    List<OldTurnarounds.Spot> spots = spots(cells);
    // A map that has any has them all. At its other spots a sign forbids turning round.
    if (!spots.isEmpty()
        && (spots.stream().noneMatch(OldTurnarounds.Spot::isReserved)
            || lackedTurnarounds(space, map))) {
      space.write(new LacksTurnarounds(map.map()));
      write(spots.stream().filter(it -> !it.isReserved()).map(Adoption::reservation).toList());
      spots = spots(cells);
    }
    // Traffic may reopen a road between a look and its tuple.
    Predicate<OldTurnarounds.Spot> isWrong =
        it -> it.isReserved() && (it.isStranded() || it.isLoose());
    for (List<OldTurnarounds.Spot> wrong = spots.stream().filter(isWrong).toList();
        !wrong.isEmpty() && isServedWhole(); ) {
      write(
          wrong.stream()
              .<Record>map(it -> new Turnarounds.DeadEnd(it.copy(), it.isStranded()))
              .toList());
      long[] homes = wrong.stream().mapToLong(it -> Names.home(it.copy())).distinct().toArray();
      wrong = spots(homes).stream().filter(isWrong).toList();
    }
  }

  private static Record reservation(OldTurnarounds.Spot spot) {
    var row =
        new Edit.Traffic(
            new long[] {spot.copy()}, new long[] {spot.way()}, new int[] {Edit.Traffic.UNLOAD});
    return new Unloading(new Change(Names.home(spot.copy()), row));
  }

  /** Each tuple may have its cell built anew, so a run gets only a few. */
  private void write(List<Record> tuples) {
    for (int first = 0; first < tuples.size(); first += TUPLES_PER_RUN) {
      List<Record> some = tuples.subList(first, Math.min(tuples.size(), first + TUPLES_PER_RUN));
      mirror.atLeast(space.write(some).version(), Release.WAIT).join();
    }
  }

  private boolean isServedWhole() {
    return Release.read(
        mirror, view -> RoadIndex.of(view).catalog().map() == map.map() && !DataLoss.affects(view));
  }

  private List<OldTurnarounds.Spot> spots(long[] cells) {
    List<OldTurnarounds.Spot> spots = new ArrayList<>();
    for (long[] some : CellBatches.of(cells, CELLS_AT_ONCE)) {
      spots.addAll(
          Release.readLatest(
              mirror,
              view -> {
                var tables = new Tables.Mirrored(view);
                tables.prefetchCells(some);
                var reader = new OldTurnarounds(tables);
                return LongStream.of(some).boxed().flatMap(it -> reader.in(it).stream()).toList();
              }));
    }
    return spots;
  }
}
