package blackboard.core.store;

import static org.assertj.core.api.Assertions.assertThat;

import blackboard.wire.codec.Input;
import blackboard.wire.codec.MalformedException;
import blackboard.wire.codec.Output;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.SplittableRandom;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

class StoreTest {
  private record Place(int tree, long high, long low, long row) {}

  private static final Comparator<Place> ORDER =
      Comparator.comparingInt(Place::tree)
          .thenComparingLong(Place::high)
          .thenComparingLong(Place::low)
          .thenComparingLong(Place::row);

  @Test
  void forksDeltasAndPiecesAgreeWithASortedMap() {
    for (int seed = 0; seed < 40; seed++) {
      var random = new SplittableRandom(seed);
      int spread = 1 + random.nextInt(seed % 2 == 0 ? 20 : 600);
      var model = new TreeMap<Place, byte[]>(ORDER);
      var leader = new Store();
      var follower = new Store();
      for (int batch = 0; batch < 25; batch++) {
        Store before = leader.fork();
        List<String> modelBefore = rows(model);
        double removals = random.nextDouble();
        for (int n = random.nextInt(random.nextBoolean() ? 5 : 1500); n > 0; n--) {
          change(random, spread, removals, model, leader);
        }
        Delta.apply(new Input(delta(before, leader)), follower);
        assertThat(rows(before)).isEqualTo(modelBefore);
        assertThat(rows(leader)).isEqualTo(rows(model)).isEqualTo(rows(follower));
        assertThat(leader.rowCount(0) + leader.rowCount(1)).isEqualTo(model.size());
        assertThat(follower.sizeBytes()).isEqualTo(leader.sizeBytes());
      }
      var restored = new Store();
      new Pieces(leader, 500, _ -> {})
          .forEachRemaining(piece -> Delta.apply(new Input(piece), restored));
      assertThat(rows(restored)).isEqualTo(rows(model));
    }
  }

  /**
   * Such searches start from a {@link Finger}, whose page may have split, joined or been shared.
   */
  @Test
  void searchesNearTheLastOneAgreeWithASortedMap() {
    for (int seed = 0; seed < 20; seed++) {
      var random = new SplittableRandom(seed);
      var model = new TreeMap<Place, byte[]>(ORDER);
      var store = new Store();
      long high = 0;
      for (int batch = 0; batch < 40; batch++) {
        Store before = store.fork();
        List<String> modelBefore = rows(model);
        double removals = random.nextDouble();
        int drift = random.nextInt(-1, 2);
        for (int n = random.nextInt(1000); n > 0; n--) {
          high = Math.clamp(high + drift + random.nextInt(-2, 3), -400, 400);
          var place = new Place(0, high, random.nextInt(2), random.nextInt(1 + seed));
          change(random, place, removals, model, store);
          var atKey = new ArrayList<Long>();
          store.scanAt(0, high, place.low, 0, row -> atKey.add(row.row()));
          assertThat(atKey)
              .isEqualTo(
                  model
                      .subMap(new Place(0, high, place.low, 0), new Place(0, high, place.low, 99))
                      .keySet()
                      .stream()
                      .map(Place::row)
                      .toList());
        }
        assertThat(rows(before)).isEqualTo(modelBefore);
        assertThat(rows(store)).isEqualTo(rows(model));
        assertThat(store.rowCount(0)).isEqualTo(model.size());
        if (random.nextInt(20) == 0) {
          store.clear(0);
          model.clear();
        }
      }
    }
  }

  @Test
  void aDeltaHoldsOnlyTheNetEffect() {
    var store = new Store();
    for (int i = 0; i < 10_000; i++) {
      store.put(0, i, 0, 0, new byte[1000]);
    }
    Store before = store.fork();
    store.put(0, -1, 0, 0, new byte[50]);
    store.remove(0, -1, 0, 0);
    store.put(0, 7, 0, 0, new byte[1000]);
    assertThat(delta(before, store)).isEmpty();

    byte[] changed = new byte[1000];
    changed[500] = 1;
    store.put(0, 7, 0, 0, changed);
    assertThat(delta(before, store).length).isBetween(1, 24);
  }

  @Test
  void aDamagedDeltaIsReadOrRefusedButNeverCrashes() {
    var random = new SplittableRandom(1);
    var model = new TreeMap<Place, byte[]>(ORDER);
    var store = new Store();
    for (int i = 0; i < 50; i++) {
      change(random, 2, 0, model, store);
    }
    Store before = store.fork();
    for (int i = 0; i < 50; i++) {
      change(random, 2, 0.2, model, store);
    }
    byte[] sound = delta(before, store);
    int refused = 0;
    for (int i = 0; i < 5000; i++) {
      byte[] damaged = sound.clone();
      damaged[random.nextInt(damaged.length)] = (byte) random.nextInt();
      try {
        Delta.apply(new Input(damaged), before.fork());
      } catch (MalformedException e) {
        refused++;
      }
    }
    assertThat(refused).isPositive();
  }

  private static void change(
      SplittableRandom random,
      int spread,
      double removals,
      NavigableMap<Place, byte[]> model,
      Store store) {
    var place =
        new Place(
            random.nextInt(2),
            random.nextLong(-spread, spread),
            random.nextInt(2),
            random.nextInt(3));
    change(random, place, removals, model, store);
  }

  private static void change(
      SplittableRandom random,
      Place place,
      double removals,
      NavigableMap<Place, byte[]> model,
      Store store) {
    byte[] old = model.get(place);
    assertThat(store.get(place.tree, place.high, place.low, place.row)).isEqualTo(old);
    var input = new Input(new byte[0]);
    boolean found = store.read(place.tree, place.high, place.low, place.row, input);
    assertThat(found ? input.raw(input.remaining()) : null).isEqualTo(old);
    if (random.nextDouble() < removals) {
      Place victim = model.ceilingKey(place);
      if (victim != null) {
        model.remove(victim);
        assertThat(store.remove(victim.tree, victim.high, victim.low, victim.row)).isTrue();
      }
      return;
    }
    byte[] bytes;
    if (old != null && old.length > 0 && random.nextBoolean()) {
      bytes = old.clone();
      bytes[random.nextInt(bytes.length)]++;
    } else {
      bytes = new byte[random.nextInt(random.nextInt(20) == 0 ? 600 : 6)];
      random.nextBytes(bytes);
    }
    model.put(place, bytes);
    if (random.nextBoolean()) {
      store.put(place.tree, place.high, place.low, place.row, bytes);
    } else {
      int offset = random.nextInt(2);
      byte[] buffer = new byte[offset + bytes.length];
      System.arraycopy(bytes, 0, buffer, offset, bytes.length);
      store.putCopy(place.tree, place.high, place.low, place.row, buffer, offset, bytes.length);
      Arrays.fill(buffer, (byte) -1);
    }
  }

  private static byte[] delta(Store older, Store newer) {
    var out = new Output();
    new Delta(out).addDifferences(older, newer);
    return out.toArray();
  }

  private static List<String> rows(Map<Place, byte[]> model) {
    return model.entrySet().stream().map(e -> text(e.getKey(), e.getValue())).toList();
  }

  private static List<String> rows(Store store) {
    var rows = new ArrayList<String>();
    for (int tree : new int[] {0, 1}) {
      store.scan(tree, r -> rows.add(text(new Place(tree, r.high(), r.low(), r.row()), r.bytes())));
    }
    return rows;
  }

  private static String text(Place place, byte[] bytes) {
    return place + HexFormat.of().formatHex(bytes);
  }
}
