package blackboard.sim;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import blackboard.api.Program;
import blackboard.client.Match;
import blackboard.wire.memory.Use;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Watches of one template share its stored events. */
class ManyWatchesTest {
  record News(long topic, long id, byte[] text) {}

  private static final Program STORE =
      rules -> rules.bag(News.class, rules.hashed(Long.class), News::topic);

  private final Script script = new Script(3, 1, STORE, 16 << 20);

  private final class Watcher {
    String cursor = script.await(script.space.watch(Match.of(News.class)));

    void requireNext(long first, long end) {
      var ids = new ArrayList<Long>();
      while (ids.size() < end - first) {
        var events = script.await(script.space.poll(cursor, News.class, Duration.ofSeconds(5)));
        assertThat(events.tuples()).isNotEmpty();
        events.tuples().forEach(it -> ids.add(it.id));
        cursor = events.cursor();
      }
      assertThat(ids).isEqualTo(LongStream.range(first, end).boxed().toList());
    }
  }

  @Test
  void eachGetsAllThatCameAfterItsStartAcrossAFailover() {
    List<Watcher> early = Stream.generate(Watcher::new).limit(50).toList();
    write(0, 100);
    var late = new Watcher();
    write(100, 110);
    script.await(script.space.unwatch(early.getFirst().cursor));
    script.leader(script.partition(0)).kill();
    write(110, 120);
    late.requireNext(100, 120);
    for (Watcher watcher : early.subList(1, early.size())) {
      watcher.requireNext(0, 120);
      script.await(script.space.unwatch(watcher.cursor));
    }
    script.await(script.space.unwatch(late.cursor));
    assertThat(script.leader(script.partition(0)).memory().heldBytes(Use.WATCHES)).isZero();
  }

  @Test
  void oneThatFallsBehindEndsAlone() {
    var idle = new Watcher();
    var eager = new Watcher();
    for (long first = 0; first < 5000; first += 100) {
      write(first, first + 100);
      eager.requireNext(first, first + 100);
    }
    assertThatThrownBy(() -> idle.requireNext(0, 1)).hasMessageContaining("too far behind");
  }

  private void write(long first, long end) {
    script.await(
        script.space.write(
            LongStream.range(first, end).mapToObj(id -> new News(1, id, new byte[1000])).toList()));
  }
}
