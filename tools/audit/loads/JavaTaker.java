import blackboard.client.Blackboard;
import blackboard.client.Match;
import blackboard.client.Space;
import java.time.Duration;

/** Starts a take at each desk that its input names, and prints the id of each ticket that it gets. */
public class JavaTaker {
  record Ticket(long desk, long id) {}

  static final Duration PATIENCE = Duration.ofMinutes(4);

  public static void main(String[] args) {
    Thread.setDefaultUncaughtExceptionHandler((_, failure) -> {
      failure.printStackTrace();
      System.exit(1);
    });
    try (var cluster = Blackboard.connect(args[0])) {
      Space space = cluster.space(args[1]).within(PATIENCE);
      IO.println("ready");
      for (String line = IO.readln(); line != null; line = IO.readln()) {
        var atDesk = Match.of(Ticket.class).where(Ticket::desk, Long.valueOf(line));
        Thread.startVirtualThread(() -> IO.println(space.take(atDesk, PATIENCE).orElseThrow().id()));
      }
    }
  }
}
