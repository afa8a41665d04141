import blackboard.api.*;
import blackboard.client.*;

/** CLUSTER TASK: discards a parked task by its id, with a copy of the program that allows it. */
public class StaleDiscard implements Program {
  public record Job(long id) {}

  public void define(Rules rules) {
    rules.rule("work", rules.bag(Job.class, rules.hashed(Long.class), Job::id)).fire((_, _) -> {});
  }

  public static void main(String[] args) {
    try (Blackboard cluster = Blackboard.connect(args[0])) {
      Space space = cluster.space("s", new StaleDiscard());
      System.out.println("discarded: " + space.discard(args[1]));
    } catch (BlackboardException e) {
      System.out.println(e);
    }
  }
}
