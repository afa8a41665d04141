package blackboard.node.http;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;

class BagAgesTest {
  private static final BagAges.Bag JOBS = new BagAges.Bag("shop", "Job");

  private final AtomicLong clock = new AtomicLong();

  @Test
  void searchesTakeAFiftiethOfTheTimeHoweverOftenTheyAreAskedFor() {
    var ages = new BagAges(Runnable::run, clock::get);
    var searches = new AtomicLong();
    while (clock.incrementAndGet() < 51_000) {
      var found =
          ages.millis(() -> {
            clock.addAndGet(100);
            return Map.of(JOBS, searches.incrementAndGet());
          });
      assertThat(found.join()).containsEntry(JOBS, searches.get());
    }
    assertThat(searches).hasValue(10);
  }

  @Test
  void aScrapeNeitherOutwaitsALongSearchNorStartsASecond() {
    List<Runnable> started = new ArrayList<>();
    var ages = new BagAges(started::add, clock::get);
    var _ = ages.millis(() -> Map.of(JOBS, 1L));
    started.removeFirst().run();

    var first = ages.millis(Map::of);
    var second = ages.millis(Map::of);

    assertThat(List.of(first.join(), second.join())).containsOnly(Map.of(JOBS, 1L));
    assertThat(started).hasSize(1);
  }
}
