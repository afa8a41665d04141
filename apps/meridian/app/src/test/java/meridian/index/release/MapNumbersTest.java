package meridian.index.release;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import blackboard.wire.control.SkippedVersions;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.SplittableRandom;
import meridian.rules.Catalog;
import meridian.rules.Names;
import meridian.rules.Releases;
import org.junit.jupiter.api.Test;

class MapNumbersTest {
  /** About a map of 50 million edges. */
  private static final int CELLS = 200_000;

  /** What a space holds of its maps, all of which a loss can take back. */
  private record Saved(Releases releases, Catalog served) {
    static Saved loaded(int cells) {
      return new Saved(Releases.NONE, catalog(0, 0, cells));
    }

    Saved release(long run, long firstRun, int cells) {
      var numbers = MapNumbers.at(run, releases, firstRun);
      int first = numbers.firstCell(cells, List.of(served));
      return new Saved(
          new Releases(0, numbers.map(0), first + cells, Optional.empty(), List.of(), 0, run),
          catalog(numbers.map(0), first, cells));
    }

    boolean sharesCellsWith(Saved other) {
      return served.firstCell() < other.releases.nextCell()
          && other.served.firstCell() < releases.nextCell();
    }

    private static Catalog catalog(long map, int first, int cells) {
      return new Catalog(0, 0, 0, Names.cell(first + cells - 1, 0), new long[0], map, first);
    }
  }

  @Test
  void noMapGetsTheNumberOfAnyEarlierOneNorTheCellsOfOneThatWasJustLost() {
    for (int seed = 0; seed < 200; seed++) {
      var random = new SplittableRandom(seed);
      long firstRun = seed % 3 * 1_000_000_000_000L;
      long run = firstRun;
      Set<Long> used = new HashSet<>(Set.of(0L));
      var history = new ArrayList<>(List.of(Saved.loaded(CELLS)));
      List<Saved> lost = List.of();
      for (int losses = 0; losses < 3; losses++) {
        int before = history.size();
        for (int releases = 1 + random.nextInt(4); releases > 0; releases--) {
          run += random.nextLong(40, 50_000_000);
          Saved next = history.getLast().release(run, firstRun, CELLS);
          assertThat(used.add(next.served.map())).as("seed %d", seed).isTrue();
          assertThat(lost).as("seed %d", seed).noneMatch(next::sharesCellsWith);
          history.add(next);
        }
        List<Saved> tail = history.subList(random.nextInt(before, history.size()), history.size());
        lost = List.copyOf(tail);
        tail.clear();
        run = SkippedVersions.after(run, firstRun, 1);
      }
    }
  }

  @Test
  void withoutALossNumbersFollowOneAnotherAlsoInARestoredSpace() {
    Saved first = Saved.loaded(CELLS).release(5000, 0, CELLS);
    Saved restored = first.release(3_000_000_000_900L, 3_000_000_000_000L, CELLS);
    assertThat(List.of(first.served.map(), restored.served.map())).containsExactly(1L, 2L);
    assertThat(restored.served.firstCell()).isEqualTo(2 * CELLS);
  }

  @Test
  void aLostMoveToDoorsLeavesItsNumberUnusedToo() {
    long least = Catalog.FIRST_MAP_BEHIND_NEW_DOORS;
    assertThat(MapNumbers.at(SkippedVersions.after(5000, 0, 1), Releases.NONE, 0).map(least))
        .isGreaterThan(MapNumbers.at(5000, Releases.NONE, 0).map(least));
  }

  @Test
  void theLargestMapsStillFitAfterALoss() {
    int half = Names.MAX_CELLS / 2;
    long run = SkippedVersions.after(5000, 0, 1);
    Saved next = Saved.loaded(half).release(run, 0, half);
    assertThat(next.release(run + 100, 0, half).served.firstCell()).isZero();
    assertThatThrownBy(() -> next.release(run + 100, 0, half + 1)).hasMessageContaining("--space");
  }
}
