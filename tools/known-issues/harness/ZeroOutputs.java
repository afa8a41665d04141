import blackboard.client.*;
import java.nio.file.*;
import java.util.*;
import java.util.stream.*;

/** The case of zero-outputs-too-large.sh. */
public class ZeroOutputs extends Lab {
  record Job(long id) {}

  record Image(long id, byte[] pixels) {}

  static final int JOBS = 10_000;
  static final String PROGRAM =
      """
      import blackboard.api.*;
      public class App implements Program {
        record Job(long id) {}
        record Image(long id, byte[] pixels) {}
        public void define(Rules rules) {
          var ids = rules.hashed(Long.class);
          rules.bag(Job.class, ids, Job::id);
          rules.bag(Image.class, ids, Image::id);
        }
      }
      """;

  static boolean isRefused() throws Exception {
    heap = "200m";
    Blackboard cluster = cluster(1);
    Files.writeString(Path.of("App.java"), PROGRAM);
    say(cli("deploy", "--space", "s", "--partitions", "1", "App.java"));
    Space space = cluster.space("s");
    space.write(LongStream.range(0, JOBS).mapToObj(Job::new).toList());
    byte[] pixels = new byte[4000];
    if (CONTROL) Arrays.fill(pixels, (byte) 1);
    List<Completion> done = new ArrayList<>();
    while (done.size() < JOBS) {
      for (var job : space.lease(Match.of(Job.class), 1000, seconds(300), seconds(5))) {
        done.add(new Completion(job.lease(), List.of(new Image(done.size(), pixels))));
      }
    }
    try {
      if (!space.complete(done).isEmpty()) throw new IllegalStateException("leases expired");
      return false;
    } catch (BlackboardException e) {
      if (!e.reason().name().equals("TOO_LARGE")) throw e;
      say(e);
      return true;
    }
  }

  public static void main(String[] args) {
    judge(240, ZeroOutputs::isRefused);
  }
}
