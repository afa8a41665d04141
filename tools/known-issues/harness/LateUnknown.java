import blackboard.client.*;
import java.time.Duration;
import java.util.*;
import java.util.concurrent.*;

/** While one link drops packets: scans, gives up a write, and then writes at another partition. */
public class LateUnknown {
  record Row(long id, long round) {}

  static void nft(String command) throws Exception {
    if (new ProcessBuilder("nft", command).inheritIO().start().waitFor() != 0)
      throw new IllegalStateException(command);
  }

  /** The arguments are the cluster, and then a firewall command for each direction of each link. */
  public static void main(String[] args) throws Exception {
    try (var cluster = Blackboard.connect(args[0])) {
      Space s = cluster.space("s");
      for (int round = 1; round <= 36; round++) {
        s.readAll(Match.of(Row.class));
        s.write(new Row(0, 0), new Row(1, 0), new Row(2, 0));
        var first = new Row(0, round);
        nft(args[1 + round % (args.length - 1)]);
        var scan = CompletableFuture.supplyAsync(() -> s.readAll(Match.of(Row.class)));
        Thread.sleep(25);
        String outcome = "saved";
        try {
          s.within(Duration.ofMillis(60)).write(first);
        } catch (BlackboardException e) {
          outcome = e.getClass().getSimpleName();
        }
        var later = List.of(new Row(1, round), new Row(2, round));
        var second = s.async().write(later);
        Thread.sleep(25);
        nft("flush chain inet cut links");
        second.get();
        var seen = scan.get();
        var after = s.readAll(Match.of(Row.class));
        System.out.println(outcome + "; the scan had " + seen + ", and a later one " + after);
        if (!Collections.disjoint(seen, later) && !seen.contains(first) && after.contains(first)) {
          System.out.println("SHOWN");
          return;
        }
        Thread.sleep(500);
      }
    }
  }
}
