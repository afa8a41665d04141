package blackboard.sim;

import static org.assertj.core.api.Assertions.assertThat;

import blackboard.api.Program;
import blackboard.client.BlackboardException;
import blackboard.client.BlackboardException.Reason;
import blackboard.client.Match;
import blackboard.wire.memory.Use;
import java.time.Duration;
import java.util.List;
import java.util.Random;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A space that its runs fill bit by bit refuses writes before a run stalls, so takes go on. */
class GrowingRunsTest {
  private static final long HEAP_BYTES = 16 << 20;
  private static final int IMAGE_BYTES = 20_000;

  record Job(long id) {}

  record Image(long id, byte[] pixels) {}

  private static final Program RENDER =
      rules -> {
        rules.inRuns();
        var ids = rules.hashed(Long.class);
        var images = rules.bag(Image.class, ids, Image::id);
        rules
            .rule("render", rules.bag(Job.class, ids, Job::id))
            .fire((job, out) -> out.emit(images, new Image(job.id(), new byte[IMAGE_BYTES])));
      };

  private long nextId;

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4, 5, 6})
  void everyRunEndsAndTakesMakeRoomForMore(int seed) {
    var random = new Random(seed);
    var script = new Script(3, 1 + random.nextInt(4), RENDER, HEAP_BYTES);
    int jobs = 40 + random.nextInt(40);
    while (writes(script, jobs)) {
      script.finish();
    }
    script.finish();
    long heldBytes = script.cluster.node(1).memory().heldBytes(Use.TUPLES);
    assertThat(heldBytes).isGreaterThan(HEAP_BYTES * 55 / 100 - 2L * jobs * IMAGE_BYTES);

    for (int taken = 0; taken < 4 * jobs; ) {
      taken += script.await(script.space.take(Match.of(Image.class), 5, Duration.ZERO)).size();
    }
    assertThat(writes(script, jobs)).isTrue();
    script.finish();
  }

  @Test
  void oneLargeRunIsNoReasonToRefuseTheNextAndSmallOnesFillTheRest() {
    var script = new Script(3, 1, RENDER, HEAP_BYTES);
    for (int jobs : List.of(250, 100, 5, 5, 5, 5, 5, 5)) {
      assertThat(writes(script, jobs)).isTrue();
      script.finish();
    }
  }

  private boolean writes(Script script, int jobs) {
    var write =
        script.space.write(LongStream.range(nextId, nextId + jobs).mapToObj(Job::new).toList());
    nextId += jobs;
    if (script.await(write.handle((_, failure) -> failure == null))) {
      return true;
    }
    assertThat(((BlackboardException) write.exceptionNow()).reason()).isEqualTo(Reason.FULL);
    return false;
  }
}
