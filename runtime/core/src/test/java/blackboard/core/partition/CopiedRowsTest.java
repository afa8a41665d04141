package blackboard.core.partition;

import static org.assertj.core.api.Assertions.assertThat;

import blackboard.core.store.Delta;
import blackboard.core.store.HeldState;
import blackboard.core.store.HeldStates;
import blackboard.core.store.Purpose;
import blackboard.core.store.Store;
import blackboard.wire.codec.Input;
import blackboard.wire.codec.Output;
import blackboard.wire.space.Patch;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A small entry that patches every row never makes a replica hold its whole state twice. */
class CopiedRowsTest {
  private static final int ROWS = 200;
  private static final int ROW_BYTES = 100_000;
  private static final long LITTLE_BYTES = ROWS * ROW_BYTES / 8;

  private final HeldStates held = new HeldStates((_, _) -> {});
  private final List<Long> seenBytes = new ArrayList<>();
  private final Committed committed =
      new Committed(0, Integer.MAX_VALUE, held, _ -> seenBytes.add(held.countedBytes()));

  /** Another node's state. */
  private final Store leaders = new Store();

  CopiedRowsTest() {
    Store empty = leaders.fork();
    for (int row = 0; row < ROWS; row++) {
      leaders.put(0, row, 0, 0, new byte[ROW_BYTES]);
    }
    follow(empty);
  }

  @Test
  void oldStatesCanGiveWayWhileTheFirstPatchesAfterAStartCopyTheirRows() {
    HeldState version = committed.hold(Purpose.LAST_VERSION);
    followPatches(new Random(1));

    assertThat(version.bytes()).isGreaterThan(ROWS * ROW_BYTES);
    long before = 0;
    for (long bytes : seenBytes) {
      assertThat(bytes - before).isLessThan(LITTLE_BYTES);
      before = bytes;
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3})
  void aDeposedLeaderCopiesNoRowThatItsLostEntriesHadPatched(int seed) {
    var random = new Random(seed);
    followPatches(random);
    Store atVersion = leaders.fork();
    HeldState version = committed.hold(Purpose.LAST_VERSION);
    for (int term = 0; term < 3; term++) {
      Store lost = committed.store().fork();
      for (int batch = random.nextInt(3); batch >= 0; batch--) {
        patchAll(lost, random);
      }
      byte[] lostRow = lost.get(0, 0, 0, 0);
      committed.thaw();
      followPatches(random);
      assertThat(lost.get(0, 0, 0, 0)).isEqualTo(lostRow);
    }

    assertThat(held.walkedBytes(committed.store()))
        .isEqualTo(held.countedBytes())
        .isLessThan(LITTLE_BYTES);
    for (int row = 0; row < ROWS; row++) {
      assertThat(committed.store().get(0, row, 0, 0)).isEqualTo(leaders.get(0, row, 0, 0));
      assertThat(version.store().get(0, row, 0, 0)).isEqualTo(atVersion.get(0, row, 0, 0));
    }
  }

  private void followPatches(Random random) {
    Store before = leaders.fork();
    patchAll(leaders, random);
    follow(before);
  }

  private void follow(Store before) {
    var entry = new Output();
    new Delta(entry).addDifferences(before, leaders);
    committed.add(new Input(entry.toArray()));
  }

  private static void patchAll(Store store, Random random) {
    for (int row = 0; row < ROWS; row++) {
      byte[] before = store.get(0, row, 0, 0);
      byte[] after = before.clone();
      after[random.nextInt(ROW_BYTES)]++;
      store.patch(0, row, 0, 0, Patch.between(before, after));
    }
  }
}
