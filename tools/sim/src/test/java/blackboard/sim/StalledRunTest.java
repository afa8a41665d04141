package blackboard.sim;

import static blackboard.sim.Timeline.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import blackboard.api.Program;
import blackboard.api.Rules;
import blackboard.client.Match;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A run whose outputs fill the space holds up takes. Each way out that its errors name works. */
class StalledRunTest {
  private static final long HEAP_BYTES = 8 << 20;
  private static final int JOBS = 600;
  private static final String WAYS_OUT =
      "raise -Xmx, add nodes, or deploy rules that consume more or store less";

  record Job(long id) {}

  record Image(long id, byte[] pixels) {}

  record Thumbnail(long id) {}

  /** With a shift, the outputs mostly go to other partitions. */
  record Render(long shift, boolean shrinks) implements Program {
    @Override
    public void define(Rules rules) {
      rules.inRuns();
      var ids = rules.hashed(Long.class);
      var images = rules.bag(Image.class, ids, image -> image.id + shift);
      var thumbnails = rules.bag(Thumbnail.class, ids, Thumbnail::id);
      rules
          .rule("render", rules.bag(Job.class, ids, Job::id))
          .fire((job, out) -> out.emit(images, new Image(job.id, new byte[10_000])));
      if (shrinks) {
        rules.rule("shrink", images).fire((it, out) -> out.emit(thumbnails, new Thumbnail(it.id)));
      }
    }
  }

  @ParameterizedTest
  @ValueSource(longs = {0, 1})
  void itsErrorsNameTheWaysOut(long shift) {
    Script script = stalled(shift);
    var impatient = script.space.within(Duration.ofSeconds(3));
    assertThatThrownBy(() -> script.await(impatient.take(Match.of(Image.class))))
        .hasMessageContaining(WAYS_OUT)
        .hasMessageNotContaining("take tuples out");
    assertThatThrownBy(() -> script.await(impatient.write(new Image(JOBS, new byte[400_000]))))
        .hasMessageContaining(WAYS_OUT)
        .hasMessageNotContaining("take tuples out");
    assertThat(
            script.cluster.nodes().stream()
                .flatMap(it -> it.status().orElseThrow().problems().stream()))
        .isNotEmpty()
        .allMatch(it -> it.contains(WAYS_OUT));
  }

  @ParameterizedTest
  @ValueSource(longs = {0, 1})
  void largerHeapsLetItEnd(long shift) {
    Script script = stalled(shift);
    for (SimNode node : script.cluster.nodes()) {
      node.kill();
      node.setHeapBytes(2 * HEAP_BYTES);
      node.start();
      script.runFor(5 * SECONDS);
    }
    script.finish();
    assertAllImagesAreTaken(script);
  }

  @Test
  void moreNodesLetItEnd() {
    Script script = stalled(0);
    for (int i = 0; i < 3; i++) {
      script.cluster.add().start();
    }
    script.runFor(60 * SECONDS);
    script.finish();
    assertAllImagesAreTaken(script);
  }

  @ParameterizedTest
  @ValueSource(longs = {0, 1})
  void aRuleThatConsumesTheOutputsLetsItEnd(long shift) {
    Script script = stalled(shift);
    script.await(script.clients.upgradeJudged(script.spec.id(), new Render(shift, true)));
    script.finish();
    assertThat(script.readAll(Thumbnail.class).stream().map(Thumbnail::id).sorted())
        .containsExactlyElementsOf(ids());
  }

  private static Script stalled(long shift) {
    Script script = new Script(3, 6, new Render(shift, false), HEAP_BYTES);
    script.await(script.space.write(ids().stream().map(Job::new).toList()));
    assertThat(script.await(script.space.await(Duration.ofSeconds(10))).reason()).contains("room");
    return script;
  }

  private static void assertAllImagesAreTaken(Script script) {
    var taken = new ArrayList<Long>();
    List<Image> some;
    do {
      some = script.await(script.space.take(Match.of(Image.class), 50, Duration.ZERO));
      some.forEach(image -> taken.add(image.id));
    } while (!some.isEmpty());
    assertThat(taken).containsExactlyInAnyOrderElementsOf(ids());
  }

  private static List<Long> ids() {
    return LongStream.range(0, JOBS).boxed().toList();
  }
}
