package blackboard.node.process;

import static org.assertj.core.api.Assertions.assertThat;

import blackboard.api.Program;
import blackboard.api.Rules;
import blackboard.client.Deployment;
import blackboard.client.Match;
import blackboard.client.Space;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.OptionalInt;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(180)
class GreedyTaskTest {
  private static final Duration PATIENCE = Duration.ofSeconds(60);
  private static final int LARGE_BYTES = 30 << 20;

  @TempDir Path folder;

  record Job(long id, String mood, byte[] ballast) {}

  record Done(long id, byte[] ballast) {}

  static final class Greedy implements Program {
    @Override
    public void define(Rules rules) {
      var ids = rules.hashed(Long.class);
      var done = rules.bag(Done.class, ids, Done::id);
      rules
          .rule("work", rules.bag(Job.class, ids, Job::id))
          .fire((job, out) -> {
            var arrays = new ArrayList<long[]>();
            while (job.mood().equals("arrays")) {
              arrays.add(new long[1000]);
            }
            var boxes = new HashMap<Long, Long>();
            while (job.mood().equals("boxes")) {
              boxes.put((long) boxes.size(), job.id() + arrays.size());
            }
            for (int i = 0; job.mood().equals("litters") && i < 50_000; i++) {
              arrays.clear();
              arrays.add(new long[1000]);
            }
            while (job.mood().equals("emits")) {
              out.emit(done, new Done(job.id(), job.ballast()));
            }
            out.emit(done, new Done(job.id(), job.ballast()));
            out.emit(done, new Done(job.id(), job.ballast()));
          });
    }
  }

  @Test
  void theSmallestNodeParksTasksThatHoardButNotThoseThatLitter() throws Exception {
    onCluster(
        1,
        110,
        Deployment.withPartitions(1),
        space -> {
          List<String> moods = List.of("arrays", "boxes", "litters", "emits");
          for (int id = 0; id < 16; id++) {
            space.write(new Job(id, moods.get(id % 4), new byte[0]));
            assertThat(space.await(PATIENCE).finished()).isTrue();
          }
          assertThat(space.parked(20).tasks())
              .hasSize(12)
              .allMatch(task -> task.error().contains("a sixth"));
          assertThat(space.count(Match.of(Done.class))).isEqualTo(8);
        });
  }

  /** The outputs and their trace come to 150 MiB in one entry. */
  @Test
  void anEntryLargerThanAnyClientsFrameIsReplicated() throws Exception {
    onCluster(
        3,
        1500,
        new Deployment(OptionalInt.of(1), true),
        space -> {
          space.write(new Job(1, "large", new byte[LARGE_BYTES]));
          assertThat(space.await(PATIENCE).finished()).isTrue();
          assertThat(space.count(Match.of(Done.class))).isEqualTo(2);
        });
  }

  private void onCluster(int nodes, long megabytes, Deployment deployment, Consumer<Space> test)
      throws Exception {
    new SmallCluster(nodes, megabytes, 1)
        .run(
            folder,
            client -> {
              client.deploy("greedy", Greedy.class, deployment);
              test.accept(client.space("greedy", new Greedy()));
            });
  }
}
