package blackboard.sim;

import static org.assertj.core.api.Assertions.assertThat;

import blackboard.api.Program;
import blackboard.api.Rules;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** What a space of many partitions must not pay for each of them. */
class ManyPartitionsTest {
  private static final int PARTITIONS = 100;

  /** Each walker visits a new key at each step, and in runs each step is a stage. */
  private record Walk(boolean inRuns, int steps) implements Program {
    record Walker(long key, int step) {}

    record Arrived(long key) {}

    @Override
    public void define(Rules rules) {
      var keys = rules.hashed(Long.class);
      var walkers = rules.bag(Walker.class, keys, Walker::key);
      var arrived = rules.bag(Arrived.class, keys, Arrived::key);
      var rule = rules.rule("step", walkers);
      if (inRuns) {
        rules.inRuns();
        rule = rule.stage(Walker::step);
      }
      rule.fire((walker, out) -> {
        if (walker.step < steps) {
          out.emit(walkers, new Walker(walker.key * 31 + 7, walker.step + 1));
        } else {
          out.emit(arrived, new Arrived(walker.key));
        }
      });
    }
  }

  @Test
  void idlePartitionsAreNotToldOfStages() {
    int stages = 30;
    Script script = new Script(3, PARTITIONS, new Walk(true, stages));
    script.finish();

    long posts = postsToWalk(script, 1, Auditor.TREE_POSTS);

    assertThat(posts).isBetween(2L * stages, stages * (PARTITIONS / 2L));
  }

  @Test
  void chunksToAllPartitionsAreSharedAndAcknowledgedInPassing() {
    int walkers = 50_000;
    int steps = 5;
    Script script = new Script(3, PARTITIONS, new Walk(false, steps));

    long posts = postsToWalk(script, walkers, Auditor.CHANNEL_POSTS);

    assertThat(posts).isBetween((long) PARTITIONS, (long) walkers * steps);
  }

  @Test
  void aSpaceThatTakesSecondsToCloseAVersionCanStillBeRead() {
    Script script = new Script(3, 3, new Walk(false, 0));
    script.finish();
    long before = script.await(script.space.freshVersion()).version();
    script.cluster.nodes().forEach(node -> node.slowDownDisk(200));
    long began = script.world.timeline().nanos();

    assertThat(script.await(script.space.freshVersion()).version()).isGreaterThan(before);
    assertThat(script.world.timeline().nanos() - began).isGreaterThan(2 * Timeline.SECONDS);
  }

  private static long postsToWalk(Script script, int count, String kind) {
    List<Walk.Walker> walkers =
        LongStream.range(0, count).mapToObj(key -> new Walk.Walker(key, 0)).toList();
    long before = script.world.coverage().of(kind);
    script.await(script.space.write(walkers));
    script.finish();
    long posts = script.world.coverage().of(kind) - before;
    assertThat(script.readAll(Walk.Arrived.class)).hasSize(count);
    return posts;
  }
}
