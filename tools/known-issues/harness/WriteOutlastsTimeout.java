import blackboard.client.*;
import java.nio.file.*;
import java.util.*;
import java.util.concurrent.*;

/** Writes come faster than a rule works them off. How long does Space.write take to give up? */
public class WriteOutlastsTimeout extends Lab {
  record Job(long id, int rounds) {}

  public static void main(String[] args) {
    judge(
        150,
        () -> {
          heap = "256m";
          Blackboard cluster = cluster(1);
          Files.writeString(
              Path.of("App.java"),
              """
              import blackboard.api.*;
              public class App implements Program {
                record Job(long id, int rounds) {}
                public void define(Rules r) {
                  r.rule("work", r.bag(Job.class, r.hashed(Long.class), Job::id)).fire((job, out) -> {
                    long x = job.id();
                    for (int i = 0; i < job.rounds(); i++) x = x * 6364136223846793005L + 1;
                    if (x == -1) throw new IllegalStateException();
                  });
                }
              }\
              """);
          say(cli("deploy", "--space", "s", "--partitions", "1", "App.java").strip());
          var job = new Job(0, CONTROL ? 0 : 15_000_000);
          cluster.space("s").write(Collections.nCopies(9000, job));
          Thread.sleep(2000);
          Space space = cluster.space("s").within(seconds(10));
          var times = new ConcurrentSkipListSet<Double>();
          try (var writers = Executors.newVirtualThreadPerTaskExecutor()) {
            for (int i = 0; i < 16; i++) {
              Thread.sleep(500);
              writers.execute(() -> {
                long began = System.nanoTime();
                String outcome = "saved";
                try {
                  space.write(Collections.nCopies(100, job));
                } catch (BlackboardException e) {
                  outcome =
                      e.getClass().getSimpleName()
                          + " "
                          + e.reason()
                          + ", retryAfter "
                          + e.retryAfter()
                          + ": "
                          + e.getMessage();
                }
                double took = (System.nanoTime() - began) / 1e9;
                say(
                    "a write with a timeout of 10 s ended after %.1f s: %s"
                        .formatted(took, outcome));
                times.add(took);
              });
            }
          }
          return times.last() > 12;
        });
  }
}
