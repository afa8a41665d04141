package blackboard.node.process;

import static org.assertj.core.api.Assertions.assertThat;

import blackboard.api.Program;
import blackboard.api.Rules;
import blackboard.client.Blackboard;
import blackboard.client.Deployment;
import blackboard.client.Match;
import blackboard.client.Space;
import java.math.BigDecimal;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** What one rule does wrong falls on its own task, and at worst on its own space. */
@Timeout(180)
class BadRuleTest {
  private static final Duration PATIENCE = Duration.ofSeconds(90);

  @TempDir Path folder;

  record Job(long id, String mood) {}

  record Chain(Optional<Chain> next) {}

  record Done(long id, byte[] bytes, BigDecimal number, Chain chain) {}

  static final class Moody implements Program {
    @Override
    public void define(Rules rules) {
      var ids = rules.hashed(Long.class);
      var done = rules.bag(Done.class, ids, Done::id);
      rules
          .rule("work", rules.bag(Job.class, ids, Job::id))
          .fire((job, out) -> {
            long id = job.id() + work(job.mood());
            var chain = new Chain(Optional.empty());
            for (int i = 0; job.mood().equals("deep") && i < 200; i++) {
              chain = new Chain(Optional.of(chain));
            }
            byte[] bytes = new byte[job.mood().equals("large") ? 33 << 20 : 0];
            var number = BigDecimal.TEN.pow(job.mood().equals("precise") ? 600 : 1);
            try {
              out.emit(done, new Done(id, bytes, number, chain));
            } catch (RuntimeException _) {
              // It would commit without its tuple, if a limit could be caught.
            }
          });
    }

    private static long work(String mood) {
      var held = new ArrayList<long[]>();
      while (mood.equals("hoards") || (mood.equals("holds") && held.size() < 4000)) {
        held.add(new long[1000]);
      }
      long sum = 0;
      for (int i = 0; mood.equals("holds") && i < 50; i++) {
        for (long[] array : held) sum += array.clone().length;
      }
      return switch (mood) {
        case "boxes" -> IntStream.range(0, 1 << 30).boxed().map(List::of).distinct().count();
        // One call that takes hours, and that no stand-in covers.
        case "sticks" ->
            Collections.disjoint(Arrays.asList(new Long[1 << 22]), Collections.nCopies(1 << 21, 1L))
                ? 0
                : 1;
        default -> sum;
      };
    }
  }

  @Test
  void aTaskThatCatchesALimitIsParkedAllTheSame() throws Exception {
    onNode(
        1500,
        1,
        client -> {
          Space space = deploy(client, "s", 1);
          space.write(jobs("large", "deep", "precise", "calm"));
          assertThat(space.await(PATIENCE).finished()).isTrue();
          assertThat(space.parked(20).tasks()).hasSize(3);
          assertThat(space.count(Match.of(Done.class))).isEqualTo(1);
        });
  }

  @Test
  void tasksThatHoardAreParkedAndThoseBesideThemAreNot() throws Exception {
    onNode(
        520,
        4,
        client -> {
          Space bad = deploy(client, "bad", 2);
          Space good = deploy(client, "good", 2);
          var written = good.async().write(jobs("holds", "holds", "holds", "holds"));
          bad.write(jobs("hoards", "boxes", "hoards", "hoards"));
          written.join();
          assertThat(bad.await(PATIENCE).finished()).isTrue();
          assertThat(good.await(PATIENCE).finished()).isTrue();
          assertThat(bad.parked(20).tasks()).hasSize(4);
          assertThat(good.parked(20).tasks()).isEmpty();
          assertThat(good.count(Match.of(Done.class))).isEqualTo(4);
        });
  }

  @Test
  void aCallThatCannotBeStoppedStopsNeitherAnotherSpaceNorADrop() throws Exception {
    onNode(
        300,
        1,
        client -> {
          Space bad = deploy(client, "bad", 1);
          Space good = deploy(client, "good", 1);
          var _ = bad.async().write(jobs("sticks"));
          for (int i = 0; i < 20; i++) {
            good.write(jobs("calm"));
            assertThat(good.await(PATIENCE).finished()).isTrue();
          }
          client.drop("bad");
          Space again = deploy(client, "bad", 1);
          again.write(jobs("calm"));
          assertThat(again.await(PATIENCE).finished()).isTrue();
        });
  }

  private static List<Job> jobs(String... moods) {
    return IntStream.range(0, moods.length).mapToObj(i -> new Job(i, moods[i])).toList();
  }

  private static Space deploy(Blackboard client, String name, int partitions) {
    client.deploy(name, Moody.class, Deployment.withPartitions(partitions));
    return client.space(name, new Moody());
  }

  private void onNode(long megabytes, int cores, Consumer<Blackboard> test) throws Exception {
    new SmallCluster(1, megabytes, cores).run(folder, test);
  }
}
