package blackboard.core.engine;

import static org.assertj.core.api.Assertions.assertThat;

import blackboard.core.engine.tuples.IndexCensus;
import blackboard.core.engine.tuples.Indexes;
import blackboard.core.engine.tuples.StoredIndex;
import blackboard.core.engine.tuples.StoredIndex.State;
import blackboard.core.engine.tuples.Trees;
import blackboard.core.store.Store;
import blackboard.program.Schema;
import blackboard.wire.space.Patch;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Changes a store in every way while its indexes are built, dropped and taken over. */
class IndexUpkeepTest {
  record Tile(long id, long[] cells, int colour, String owner) {}

  private static Schema schema(int indexes) {
    return Schema.of(
        rules -> {
          var tiles = rules.table(Tile.class, rules.hashed(Long.class), Tile::id);
          if (indexes % 2 == 1) tiles.index().on(Tile::colour);
          if (indexes >= 2) tiles.index().on(Tile::owner).on(Tile::colour);
        },
        null);
  }

  @Test
  void entriesFollowPutsPatchesAndRemovals() {
    var random = new SplittableRandom(1);
    List<Schema> programs = IntStream.range(0, 4).mapToObj(IndexUpkeepTest::schema).toList();
    var store = new Store();
    Indexes indexes = Indexes.keptIn(store);
    int readyRounds = 0;
    for (int round = 0; round < 3000; round++) {
      if (round % 150 == 0) {
        Schema next = programs.get(random.nextInt(programs.size()));
        indexes.keepOnly(next);
        indexes.addMissing(next);
      }
      if (random.nextInt(20) == 0) {
        store = store.fork();
        indexes = Indexes.keptIn(store);
      }
      change(store, programs.getFirst(), random);
      StoredIndex building = indexes.firstIn(State.BUILDING);
      if (building != null) indexes.build(building, 0, random::nextBoolean);
      StoredIndex dropping = indexes.firstIn(State.DROPPING);
      if (dropping != null) indexes.clear(dropping, random::nextBoolean);
      IndexCensus.check(store);
      readyRounds += indexes.firstIn(State.READY) == null ? 0 : 1;
    }
    assertThat(readyRounds).isGreaterThan(1000);
  }

  /** Keys that differ only in their second half share their entries. */
  private static void change(Store store, Schema schema, SplittableRandom random) {
    int tree = Trees.tuples(0);
    long high = random.nextInt(-5, 5);
    long low = random.nextInt(3);
    long row = random.nextInt(2);
    var tile =
        new Tile(
            high, new long[high % 2 == 0 ? 1 : 200], random.nextInt(3), "o" + random.nextInt(3));
    byte[] next = schema.types().getFirst().codec().encode(tile);
    byte[] present = store.get(tree, high, low, row);
    if (random.nextInt(4) == 0) {
      store.remove(tree, high, low, row);
    } else if (present != null && random.nextBoolean()) {
      store.patch(tree, high, low, row, Patch.between(present, next));
    } else {
      store.put(tree, high, low, row, next);
    }
  }
}
