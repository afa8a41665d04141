import blackboard.client.*;
import java.io.*;
import java.nio.file.*;
import java.util.*;
import java.util.concurrent.*;
import java.util.stream.*;

/** A client that dies in the middle of a take. */
public class Outages extends Lab {
  record Job(long lane, long id) {}

  static final int LANES = 16;

  static String deploy(String records, String body) throws Exception {
    Files.writeString(
        Path.of("P.java"),
        "import blackboard.api.*; public class P implements Program { %s public void define(Rules r) { var ids = r.hashed(Long.class); %s } }"
            .formatted(records, body));
    String said =
        cli(
            "deploy",
            "--space",
            "s",
            "--partitions",
            "" + (body.contains("ranged") ? LANES : 1),
            "P.java");
    say(said.strip());
    return said;
  }

  static Space jobs(int nodes) throws Exception {
    Blackboard cluster = cluster(nodes);
    deploy("record Job(long lane, long id) {}", "r.bag(Job.class, r.ranged(16), Job::lane);");
    healthy();
    return cluster.space("s");
  }

  public static class Taker {
    public static void main(String[] args) throws Exception {
      Space space = Blackboard.connect(args[0]).space("s");
      for (int i = 0; i < 30; i++) space.take(Match.of(Job.class).where(Job::lane, 0L));
      say("ready");
      System.in.read();
      var taken = space.async().take(Match.of(Job.class).where(Job::lane, 0L));
      say("sent");
      say("got " + taken.join());
    }
  }

  static boolean deadTaker() throws Exception {
    Space space = jobs(1);
    for (int round = 0; round < 3; round++) {
      Process taker = spawn(jvm("128m", Taker.class, everyone));
      BufferedReader lines = taker.inputReader();
      if (!"ready".equals(lines.readLine())) throw new IllegalStateException("no taker");
      space.write(new Job(0, round));
      signal("STOP", nodes.get(0));
      taker.getOutputStream().close();
      lines.readLine();
      Thread.sleep(60);
      signal("STOP", taker);
      signal("CONT", nodes.get(0));
      Thread.sleep(500);
      taker.toHandle().destroyForcibly();
      if (lines.readLine() != null) throw new IllegalStateException("the take returned");
      // A count waits until the partition has given up on the taker.
      space.count(Match.of(Job.class));
      if (!CONTROL) space.inDoubt(10).tuples().forEach(it -> space.returnInDoubt(it.id()));
      if (space.take(Match.of(Job.class), seconds(5)).isEmpty()) {
        say("the take never returned, and the job is gone");
        return true;
      }
    }
    return false;
  }


  public static void main(String[] args) {
    judge(300, Outages::deadTaker);
  }
}
