package blackboard.sim;

import blackboard.program.Layout;
import blackboard.program.Ordering;
import blackboard.program.Schema;
import blackboard.program.TupleType;
import blackboard.sim.RandomProgram.Cell;
import blackboard.wire.space.Filter;
import blackboard.wire.space.Found;
import blackboard.wire.space.Position;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.ToLongFunction;

/** Holds what each index finds in a snapshot to what a plain scan of that snapshot has found. */
record IndexAudit(World world, ReplicaSnapshots snapshots, int partition, long version) {
  /** Pages are small, so that cursors matter. */
  private static final int PAGE_TUPLES = 3;

  void check(Schema program, TupleType type, List<Found> all) {
    if (all.isEmpty() || !Cell.class.isAssignableFrom(type.recordClass())) {
      return;
    }
    Function<Found, Cell> cell = found -> (Cell) type.codec().decode(found.bytes());
    Cell sample = cell.apply(all.get(Math.floorMod(version, all.size())));
    Filter.Equal fuel = type.equal(1, sample.fuel());
    List<Found> fuelled =
        all.stream().filter(it -> cell.apply(it).fuel() == sample.fuel()).toList();
    require(new Filter(type.id(), Optional.empty(), List.of(fuel)), fuelled);
    require(
        new Filter(type.id(), Optional.empty(), List.of(fuel, type.equal(2, sample.value()))),
        fuelled.stream().filter(it -> cell.apply(it).value() == sample.value()).toList());
    Layout.Type stored = program.layout().types().get(type.id());
    var any = new Filter(type.id(), Optional.empty(), List.of());
    Filter.Equal value = type.equal(2, sample.value());
    ToLongFunction<Found> byValue = it -> cell.apply(it).value() - sample.value();
    checkRanges(stored, any, value, byValue, all);
    checkRanges(stored, any, fuel, it -> (long) cell.apply(it).fuel() - sample.fuel(), all);
    checkRanges(
        stored, new Filter(type.id(), Optional.empty(), List.of(fuel)), value, byValue, fuelled);
    world.coverage().count("indexes: searches were compared with a scan");
  }

  /** {@code excess} says by how much a tuple's field is above the bound. */
  private void checkRanges(
      Layout.Type type,
      Filter filter,
      Filter.Equal bound,
      ToLongFunction<Found> excess,
      List<Found> matches) {
    Optional<byte[]> value = Optional.of(bound.value());
    for (boolean isLower : List.of(false, true)) {
      for (boolean descending : List.of(false, true)) {
        var order =
            Ordering.of(
                type,
                bound.field(),
                value.filter(_ -> isLower),
                value.filter(_ -> !isLower),
                descending);
        List<Found> rising =
            matches.stream()
                .filter(it -> isLower == (excess.applyAsLong(it) >= 0))
                .sorted(
                    Comparator.comparingLong(excess)
                        .thenComparing(
                            it -> order.markOf(it.position(), it.bytes()), Position.ORDER))
                .toList();
        require(filter.within(order.range), descending ? rising.reversed() : rising);
      }
    }
  }

  private void require(Filter filter, List<Found> expected) {
    List<Found> found = snapshots.scan(partition, version, filter, false, PAGE_TUPLES);
    if (!positions(found).equals(positions(expected))) {
      throw new SimulationFailure(
          "in version %d of partition %d, %s finds %s and not %s"
              .formatted(version, partition, filter, positions(found), positions(expected)));
    }
  }

  private static List<Position> positions(List<Found> found) {
    return found.stream().map(Found::position).toList();
  }
}
