package blackboard.sim;

import blackboard.program.TupleType;
import blackboard.sim.RandomProgram.Cell;
import blackboard.wire.space.Filter;
import blackboard.wire.space.Found;
import blackboard.wire.space.Position;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;

/** Holds what each index finds in a snapshot to what a plain scan of that snapshot has found. */
record IndexAudit(World world, ReplicaSnapshots snapshots, int partition, long version) {
  /** Pages are small, so that cursors matter. */
  private static final int PAGE_TUPLES = 3;

  void check(TupleType type, List<Found> all) {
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
    world.coverage().count("indexes: searches were compared with a scan");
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
