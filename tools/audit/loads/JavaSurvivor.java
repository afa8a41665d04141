import blackboard.client.Blackboard;
import blackboard.client.BlackboardException;
import blackboard.client.Match;
import blackboard.client.Mirror;
import blackboard.client.Space;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletionException;

/** Keeps one connection and one mirror. Prints dial 0's value for each line, or null if it fails. */
public class JavaSurvivor {
  record Dial(long id, long value) {}

  static final Duration PATIENCE = Duration.ofSeconds(10);

  public static void main(String[] args) {
    try (var cluster = Blackboard.connect(args[0])) {
      Space live = cluster.space("audit-live").within(PATIENCE);
      Mirror mirror = live.mirror(1 << 20, List.of(Dial.class));
      IO.println("[]");
      for (String line = IO.readln(); line != null; line = IO.readln()) {
        try {
          IO.println(answer(live, mirror, line.split(" ")));
        } catch (BlackboardException _) {
          IO.println("null");
        } catch (CompletionException failure) {
          if (!(failure.getCause() instanceof BlackboardException)) throw failure;
          IO.println("null");
        }
      }
    }
  }

  static long answer(Space live, Mirror mirror, String[] words) {
    if (words[0].equals("write")) {
      var dial = new Dial(0, Long.parseLong(words[1]));
      live.write(dial);
      return dial.value();
    }
    return words[0].equals("mirror")
        ? mirror.fresh(PATIENCE).join().get(Dial.class, 0).value()
        : live.read(Match.of(Dial.class).where(Dial::id, 0L)).orElseThrow().value();
  }
}
