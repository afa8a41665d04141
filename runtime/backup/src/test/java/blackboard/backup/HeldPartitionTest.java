package blackboard.backup;

import static org.assertj.core.api.Assertions.assertThat;

import blackboard.core.engine.tuples.Trees;
import blackboard.core.snapshot.Differences;
import blackboard.core.store.Store;
import blackboard.wire.codec.Output;
import blackboard.wire.space.Key;
import blackboard.wire.space.Position;
import blackboard.wire.space.SpaceSpec;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A whole state changes a standby's store in place, and just the rows that differ are sent. */
class HeldPartitionTest {
  private static final int TREES = 4;

  private record Place(int tree, long high, long row) {
    static final Comparator<Place> ORDER =
        Comparator.comparingInt(Place::tree)
            .thenComparingLong(Place::high)
            .thenComparingLong(Place::row);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12})
  void anyStateCanFollowAnyOther(int seed) throws IOException {
    var random = new Random(seed);
    var held = new HeldPartition(0);
    Map<Place, Byte> before = someRows(random);
    moveTo(held, before, random);
    Store store = held.rows();
    for (int round = 0; round < 4; round++) {
      held.noteSent();
      Map<Place, Byte> old = before;
      Map<Place, Byte> next = someRows(random);
      moveTo(held, next, random);

      assertThat(held.rows()).isSameAs(store);
      assertThat(rowsOf(store).equals(next)).isTrue();
      Set<Place> differing = new HashSet<>(old.keySet());
      differing.addAll(next.keySet());
      differing.removeIf(it -> Objects.equals(old.get(it), next.get(it)));
      assertThat(rowsOf(held.changed()).keySet().equals(differing)).isTrue();
      assertThat(differing)
          .allMatch(it ->
              held.had(it.tree, new Position(new Key(it.high, 0), it.row)) == old.containsKey(it));
      before = next;
    }
  }

  /** A tree may be empty, or have more rows than are removed at once. */
  private static Map<Place, Byte> someRows(Random random) {
    Map<Place, Byte> rows = new TreeMap<>(Place.ORDER);
    for (int tree = 0; tree < TREES; tree++) {
      int count = List.of(0, 0, 1, 50, 2000, 14_000).get(random.nextInt(6));
      for (int i = 0; i < count; i++) {
        long high = random.nextInt(-count, count + 1);
        rows.put(
            new Place(Trees.tuples(0) + tree, high, random.nextInt(2)),
            (byte) (high % 2 + random.nextInt(2)));
      }
    }
    return rows;
  }

  private static Map<Place, Byte> rowsOf(Store store) {
    Map<Place, Byte> rows = new TreeMap<>(Place.ORDER);
    for (int each = 0; each < store.treeCount(); each++) {
      int tree = each;
      store.scan(
          tree,
          row -> {
            byte value = row.bytes().length == 0 ? 0 : row.bytes()[0];
            rows.put(new Place(tree, row.high(), row.row()), value);
            return true;
          });
    }
    return rows;
  }

  private static void moveTo(HeldPartition held, Map<Place, Byte> rows, Random random)
      throws IOException {
    List<Point.Page> pages = pagesOf(rows, random.nextInt(1, 3000));
    var whole = new Store();
    pages.forEach(it -> Differences.apply(it.rows(), whole));
    try (var spool = new Spool()) {
      spool.add(pages);
      spool.endPoint(true);
      held.moveTo(pointOf(whole), spool);
    }
  }

  private static List<Point.Page> pagesOf(Map<Place, Byte> rows, int rowsPerPage) {
    List<Point.Page> pages = new ArrayList<>();
    List<Place> places = List.copyOf(rows.keySet());
    for (int from = 0; from < places.size(); from += rowsPerPage) {
      var page = new Output();
      long high = 0;
      for (Place at : places.subList(from, Math.min(places.size(), from + rowsPerPage))) {
        page.unsigned(3L * at.tree);
        page.varLong(at.high - high);
        page.varLong(0);
        page.varLong(at.row);
        page.bytes(new byte[] {rows.get(at)});
        high = at.high;
      }
      pages.add(new Point.Page(0, page.toArray()));
    }
    return pages;
  }

  private static Point pointOf(Store whole) {
    return new Point(
        0,
        0,
        0,
        new SpaceSpec(1, "test", 1, false, 0, 1, "", new byte[0], List.of()),
        3,
        0,
        List.of(Differences.stampOf(whole)),
        OptionalLong.empty(),
        Optional.empty(),
        0,
        0,
        -1,
        new Point.Rows(List.of(), List.of(), 0),
        0,
        Optional.empty(),
        false,
        0,
        0);
  }
}
