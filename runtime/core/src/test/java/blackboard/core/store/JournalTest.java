package blackboard.core.store;

import static org.assertj.core.api.Assertions.assertThat;

import blackboard.api.Part;
import blackboard.wire.codec.Input;
import blackboard.wire.codec.Output;
import blackboard.wire.space.Patch;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Forks that patch the same rows in turns must each behave as a plain map of their own. */
@SuppressWarnings("ByteBufferBackingArray") // Each buffer wraps a whole array.
class JournalTest {
  private static final int TREES = 2;
  private static final int[] LENGTHS = {8, 128, 129, 255, 256, 1001, 1001, 1001, 6000};

  private record Fork(Store store, TreeMap<RowKey, ByteBuffer> model) {
    Fork() {
      this(new Store(), new TreeMap<>());
    }

    Fork fork() {
      return new Fork(store.fork(), new TreeMap<>(model));
    }

    void change(Random random, int keys) {
      int number = random.nextInt(1 + random.nextInt(keys));
      var key = new RowKey(random.nextInt(TREES), number / 4 - 1, number % 2, number / 2 % 2);
      ByteBuffer old = model.get(key);
      int choice = random.nextInt(40);
      if (choice == 0) {
        store.remove(key.tree(), key.high(), key.low(), key.row());
        model.remove(key);
        return;
      }
      boolean isNew = old == null || choice == 1;
      byte[] row = isNew ? new byte[LENGTHS[random.nextInt(LENGTHS.length)]] : old.array().clone();
      // Small changes of one bit often undo each other.
      int changes = random.nextInt(6) == 0 ? random.nextInt(row.length) : random.nextInt(3);
      for (int i = 0; i < changes; i++) {
        row[row.length - 1 - random.nextInt(changes < 3 ? 6 : row.length)] ^= (byte) 0x80;
      }
      if (isNew || choice < 10) {
        store.put(key.tree(), key.high(), key.low(), key.row(), row);
      } else {
        store.patch(key.tree(), key.high(), key.low(), key.row(), Patch.between(old.array(), row));
      }
      model.put(key, ByteBuffer.wrap(row));
    }

    void check() {
      assertThat(contentOf(store)).isEqualTo(model);
      var copy = new Store();
      new Pieces(store, 5000, _ -> {}).forEachRemaining(it -> Delta.apply(new Input(it), copy));
      assertThat(contentOf(copy)).isEqualTo(model);
    }

    void checkInPlace() {
      var in = new Input(new byte[0]);
      model.forEach((key, row) -> {
        assertThat(store.read(key.tree(), key.high(), key.low(), key.row(), in)).isTrue();
        assertThat(ByteBuffer.wrap(in.array(), in.position(), in.remaining())).isEqualTo(row);
      });
    }

    /** These are what a push to a mirror is made of. */
    void checkChangesSince(Fork older) {
      for (int each = 0; each < TREES; each++) {
        int tree = each;
        var keys = new ArrayList<List<Long>>();
        store.differingKeys(tree, older.store, (high, low) -> keys.add(List.of(high, low)));
        assertThat(keys)
            .isEqualTo(
                Stream.concat(model.keySet().stream(), older.model.keySet().stream())
                    .filter(it -> it.tree() == tree)
                    .filter(it -> !Objects.equals(model.get(it), older.model.get(it)))
                    .sorted()
                    .distinct()
                    .map(it -> List.of(it.high(), it.low()))
                    .toList());
      }
      model.forEach((key, row) -> {
        var made = new ArrayList<byte[]>();
        store.scanPatchesAt(
            key.tree(),
            key.high(),
            key.low(),
            key.row(),
            older.store,
            (_, isPatch, bytes) ->
                !made.add(isPatch ? Patch.apply(older.model.get(key).array(), bytes) : bytes));
        assertThat(ByteBuffer.wrap(made.getFirst())).isEqualTo(row);
      });
    }

    /** Gives a fork of an older state that has followed this one by a delta. */
    Fork followedFrom(Fork older) {
      var delta = new Output();
      new Delta(delta).addDifferences(older.store, store);
      Store follower = older.store.fork();
      Delta.apply(new Input(delta.toArray()), follower);
      return new Fork(follower, new TreeMap<>(model));
    }
  }

  private static Map<RowKey, ByteBuffer> contentOf(Store store) {
    var content = new TreeMap<RowKey, ByteBuffer>();
    for (int each = 0; each < TREES; each++) {
      int tree = each;
      store.scan(
          tree,
          it ->
              content.put(
                      new RowKey(tree, it.high(), it.low(), it.row()), ByteBuffer.wrap(it.bytes()))
                  == null);
    }
    return content;
  }

  @Test
  void rowsThatArePatchedAtOnceAreAsIfPatchedInTurn() {
    var random = new Random(1);
    var newest = new Fork();
    for (int row = 0; row < LENGTHS.length; row++) {
      newest.store.put(0, 0, 0, row, new byte[LENGTHS[row]]);
      newest.model.put(new RowKey(0, 0, 0, row), ByteBuffer.allocate(LENGTHS[row]));
    }
    for (int round = 0; round < 500; round++) {
      Fork older = newest.fork();
      List<Store.RowPatch> patches = new ArrayList<>();
      for (var entry : newest.model.entrySet()) {
        byte[] row = entry.getValue().array().clone();
        random.ints(random.nextInt(200), 0, row.length).forEach(at -> row[at]++);
        byte[] patch = Patch.between(entry.getValue().array(), row);
        patches.add(new Store.RowPatch(entry.getKey().row(), patch));
        entry.setValue(ByteBuffer.wrap(row));
      }
      newest.store.patchAtOnce(0, 0, 0, patches, all -> all.parallelStream().forEach(Part::run));
      newest.check();
      older.check();
      newest.checkChangesSince(older);
      newest.followedFrom(older).check();
      newest = random.nextInt(10) == 0 ? older : newest;
    }
  }

  @Test
  void everyForkEqualsItsModelAndDiffersFromAnyOtherAsTheirModelsDo() {
    for (int seed = 0; seed < Integer.getInteger("seeds", 40); seed++) {
      try {
        changeForks(new Random(seed), 1 << seed % 8);
      } catch (AssertionError | RuntimeException e) {
        throw new AssertionError("seed " + seed, e);
      }
    }
  }

  private static void changeForks(Random random, int keys) {
    var frozen = new ArrayList<>(List.of(new Fork()));
    Fork[] bases = {frozen.getFirst(), frozen.getFirst()};
    Fork[] live = {bases[0].fork(), bases[1].fork()};
    for (int step = 0; step < 150; step++) {
      int turn = random.nextInt(8) == 0 ? 1 : 0;
      Fork recent = frozen.get(Math.max(0, frozen.size() - 1 - random.nextInt(5)));
      if (random.nextInt(turn == 0 ? 20 : 2) == 0) {
        bases[turn] = recent;
        live[turn] = recent.fork();
      }
      for (int i = random.nextInt(2 * keys + 1); i > 0; i--) {
        live[turn].change(random, keys);
      }
      if (live[turn].store.isUntouchedSince(bases[turn].store)) {
        assertThat(live[turn].model).isEqualTo(bases[turn].model);
      }
      if (random.nextInt(4) == 0) {
        frozen.add(live[turn].followedFrom(bases[turn]).fork());
      } else {
        new Delta(new Output()).addDifferences(bases[turn].store, live[turn].store);
      }
      bases[turn] = live[turn].fork();
      frozen.add(bases[turn]);
      live[1 - turn].checkInPlace();
      bases[turn].checkChangesSince(recent);
      if (step % 10 == 0) {
        Fork any = frozen.get(random.nextInt(frozen.size()));
        any.checkChangesSince(recent);
        recent.checkChangesSince(any);
        any.followedFrom(recent).check();
      }
    }
    frozen.forEach(Fork::check);
  }

  @Test
  void anotherThreadComparesAndCopiesStatesWhileTheirRowsArePatched() {
    var random = new Random(1);
    var live = new Fork();
    var pair = new AtomicReference<>(List.of(live.fork(), live.fork()));
    var reader =
        CompletableFuture.runAsync(() -> {
          for (int i = 0; i < 1000; i++) {
            List<Fork> states = pair.get();
            states.getLast().checkChangesSince(states.getFirst());
            states.getFirst().check();
          }
        });
    while (!reader.isDone()) {
      for (int i = 0; i < 10; i++) live.change(random, 16);
      pair.set(List.of(pair.get().getLast(), live.fork()));
    }
    reader.join();
  }

  @Test
  void aPatchCopiesNoPage() {
    var live = new Store();
    var patch = Patch.Writer.inColumns();
    patch.add(0, 1);
    live.put(0, 0, 0, 0, new byte[1000]);
    live.patch(0, 0, 0, 0, patch.finish());
    Store old = live.fork();
    live.patch(0, 0, 0, 0, patch.finish());
    assertThat(live.root(0)).isSameAs(old.root(0));
    assertThat(live.isUntouchedSince(old)).isFalse();
  }
}
