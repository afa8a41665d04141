package blackboard.core.snapshot;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import blackboard.core.engine.tuples.Trees;
import blackboard.core.store.Store;
import blackboard.core.verbs.Refusal;
import blackboard.wire.space.Content;
import blackboard.wire.space.Patch;
import blackboard.wire.space.Reply;
import blackboard.wire.space.Request.ExportDifference;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class DifferencesTest {
  private static final int SMALL = Trees.tuples(0);
  private static final int LARGE = Trees.tuples(1);

  private final SplittableRandom random = new SplittableRandom(1);
  private final Store live = new Store();
  private final Store copy = new Store();

  /** Brings the copy up to a state, and returns the pages. */
  private List<byte[]> follow(Store older, Store state) {
    List<byte[]> pages = new ArrayList<>();
    Optional<Content.Cursor> from = Optional.empty();
    do {
      var request = new ExportDifference(0, OptionalLong.empty(), Optional.empty(), from);
      var page = (Reply.Difference) Differences.page(state, older, request);
      Differences.apply(page.rows(), copy);
      pages.add(page.rows());
      from = page.next();
    } while (from.isPresent());
    assertThat(rowsOf(copy).equals(rowsOf(state))).isTrue();
    assertThat(Differences.stampOf(copy)).isEqualTo(Differences.stampOf(state));
    return pages;
  }

  private static List<Object> rowsOf(Store store) {
    List<Object> rows = new ArrayList<>();
    for (int tree : List.of(SMALL, LARGE)) {
      store.scan(
          tree,
          it ->
              rows.add(List.of(tree, it.high(), it.low(), it.row(), ByteBuffer.wrap(it.bytes()))));
    }
    return rows;
  }

  private byte[] bytes(int length) {
    var bytes = new byte[length];
    random.nextBytes(bytes);
    return bytes;
  }

  private void patch(long key, int words) {
    byte[] before = live.get(LARGE, key, 0, 0);
    byte[] after = before.clone();
    for (int i = 0; i < words; i++) after[4 * random.nextInt(after.length / 4)]++;
    live.patch(LARGE, key, 0, 0, Patch.between(before, after));
  }

  @Test
  void pagesOfPutsPatchesAndRemovalsRebuildEachStateWhileTheStoreGoesOn() {
    for (long key = 0; key < 400; key++) live.put(LARGE, key, 0, 0, bytes(16 << 10));
    Store older = new Store();
    for (int changes : List.of(60_000, 3, 0, 60_000, 500)) {
      for (int i = 0; i < changes; i++) {
        long key = random.nextLong(-20_000, 20_000);
        if (random.nextInt(3) == 0) live.remove(SMALL, key, 0, i % 2);
        else live.put(SMALL, key, 0, i % 2, bytes(random.nextInt(100)));
        if (i % 40 == 0) patch(random.nextLong(400), 300);
        if (i % 999 == 0) live.put(LARGE, random.nextLong(400), 0, 0, bytes(16 << 10));
      }
      Store state = live.fork();
      patch(7, 1);
      assertThat(follow(older, state).size() > 1).isEqualTo(changes > 500);
      older = state;
    }
  }

  @Test
  void aSmallChangeToALargeRowTakesFewBytes() {
    live.put(LARGE, 1, 0, 0, bytes(1 << 20));
    Store older = live.fork();
    var _ = follow(new Store(), older);
    patch(1, 1);
    patch(1, 1);
    assertThat(follow(older, live.fork()).getFirst().length).isLessThan(100);
  }

  /** Its difference from there would leave out a reply that the other replica had yet to get. */
  @Test
  void aReplicaThatFrozeEitherVersionLaterRefuses() {
    Store early = live.fork();
    live.put(Trees.SESSIONS, 1, 2, 3, bytes(10));
    Store late = live.fork();
    long stamp = Differences.stampOf(early);
    var since = Optional.of(new ExportDifference.Older(0, stamp));

    assertThatThrownBy(() ->
            Differences.page(
                late, late, new ExportDifference(1, OptionalLong.empty(), since, Optional.empty())))
        .isInstanceOf(Refusal.class);
    assertThatThrownBy(() ->
            Differences.page(
                late,
                early,
                new ExportDifference(1, OptionalLong.of(stamp), since, Optional.empty())))
        .isInstanceOf(Refusal.class);
  }
}
