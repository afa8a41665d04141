import static org.assertj.core.api.Assertions.assertThat;

import blackboard.api.Program;
import blackboard.api.Rules;
import blackboard.client.Deployment;
import blackboard.client.Match;
import blackboard.client.Parked;
import blackboard.client.Space;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class PoisonTest {
  record Job(long id, String mood) {}

  record Touched(long id) {}

  record Done(long id) {}

  record Noise(long id, long[] padding) {}

  static class Moody implements Program {
    @Override
    public void define(Rules rules) {
      var ids = rules.hashed(Long.class);
      var touched = rules.table(Touched.class, ids, Touched::id);
      var done = rules.bag(Done.class, ids, Done::id);
      var noise = rules.bag(Noise.class, ids, Noise::id);
      rules
          .rule("work", rules.bag(Job.class, ids, Job::id))
          .with(touched.slot())
          .fire((job, mark, out) -> {
            mark.set(new Touched(job.id()));
            out.emit(done, new Done(job.id()));
            long turns = 0;
            while (job.mood().equals("loops") && turns >= 0) {
              turns = (turns + 1) & 0xffff;
            }
            while (job.mood().equals("floods")) {
              out.emit(noise, new Noise(turns++, new long[100]));
            }
            var hoard = new ArrayList<long[]>();
            while (job.mood().equals("hoards")) {
              hoard.add(new long[1000 + hoard.size() % 2]);
            }
            if (job.mood().equals("recurses")) {
              out.emit(done, new Done(depth(1)));
            } else if (job.mood().equals("throws") && !isMended()) {
              throw new IllegalStateException("bad mood");
            }
          });
    }

    private static long depth(long n) {
      return n == 0 ? 0 : 1 + depth(n + 1);
    }

    boolean isMended() {
      return false;
    }
  }

  static final class Mended extends Moody {
    @Override
    boolean isMended() {
      return true;
    }
  }

  @Test
  void failingTasksChangeNothingAndCanBeListedRetriedAndDiscarded() {
    Cluster cluster = Cluster.shared();
    cluster.client.deploy("moody", Moody.class, Deployment.withPartitions(3));
    Space space = cluster.client.space("moody");
    space.write(
        new Job(-1, "throws"),
        new Job(-2, "loops"),
        new Job(-3, "floods"),
        new Job(-4, "recurses"),
        new Job(-5, "hoards"));
    space.write(LongStream.range(0, 100).mapToObj(id -> new Job(id, "fine")).toList());
    assertThat(space.await(Cluster.PATIENCE)).matches(end -> end.finished() && end.parked() == 5);
    assertThat(space.count(Match.of(Done.class))).isEqualTo(100);
    assertThat(space.count(Match.of(Touched.class))).isEqualTo(100);
    assertThat(space.count(Match.of(Noise.class))).isZero();

    cluster.kill(0, 1, 2);
    cluster.restart();
    List<Parked.Task> parked = space.parked(10).tasks();
    assertThat(parked).hasSize(5).allMatch(task -> task.rule().equals("work"));
    assertThat(task(parked, "throws").error()).contains("bad mood", "PoisonTest.java:");
    assertThat(task(parked, "loops").error()).contains("processor time");
    assertThat(task(parked, "hoards").error()).containsIgnoringCase("memory");
    assertThat(task(parked, "recurses").error()).containsIgnoringCase("stack");

    assertThat(space.retry(task(parked, "throws").id())).isTrue();
    assertThat(space.await(Cluster.PATIENCE).parked()).isEqualTo(5);
    for (String mood : List.of("loops", "floods", "recurses", "hoards")) {
      assertThat(space.discard(task(parked, mood).id())).isTrue();
    }
    cluster.client.deploy("moody", Mended.class, Deployment.DEFAULT);
    space.retryAll();
    Cluster.finish(space);
    assertThat(space.count(Match.of(Done.class))).isEqualTo(101);
    assertThat(space.count(Match.of(Job.class))).isZero();
  }

  private static Parked.Task task(List<Parked.Task> parked, String mood) {
    return parked.stream()
        .filter(task -> task.trigger().toString().contains(mood))
        .findFirst()
        .orElseThrow();
  }
}
