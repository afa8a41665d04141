import blackboard.api.*;
import blackboard.client.*;
import java.time.Duration;

/** Arguments: the cluster, and "own" or "downloaded". Makes one call for each line of input. */
public class Worker {
  public record Job(long id) {}

  public record Memo(long id) {}

  @OpenToWriters({Memo.class})
  public static class First implements Program {
    public void define(Rules rules) {
      var ids = rules.hashed(Long.class);
      rules.bag(Job.class, ids, Job::id);
      rules.bag(Memo.class, ids, Memo::id);
    }
  }

  public static void main(String[] args) {
    try (var cluster = Blackboard.connect(args[0])) {
      Space space = args[1].equals("own") ? cluster.space("s", new First()) : cluster.space("s");
      IO.println("ready");
      for (String verb; (verb = IO.readln()) != null; ) {
        try {
          IO.println(
              "ok "
                  + (verb.equals("take")
                      ? space.take(Match.of(Job.class), Duration.ofSeconds(1))
                      : space.write(new Job(9))));
        } catch (BlackboardException refused) {
          IO.println(refused.reason() + " " + refused.getMessage());
        }
      }
    }
  }
}
