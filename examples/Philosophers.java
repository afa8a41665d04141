import blackboard.api.Program;
import blackboard.api.Rules;

/**
 * Dining philosophers. A task takes both forks or neither, so nobody holds one while waiting for
 * the other. Write a {@code Fork} and a {@code Hungry} for each seat, from 0.
 */
public class Philosophers implements Program {
  public record Fork(long seat, long uses) {}

  public record Hungry(long seat, long seats, long meals) {}

  public record Full(long seat) {}

  @Override
  public void define(Rules rules) {
    var seats = rules.hashed(Long.class);
    var forks = rules.bag(Fork.class, seats, Fork::seat);
    var hungry = rules.bag(Hungry.class, seats, Hungry::seat);
    var full = rules.bag(Full.class, seats, Full::seat);

    rules
        .rule("eat", hungry)
        .with(forks.take(Hungry::seat))
        .with(forks.take(diner -> (diner.seat() + 1) % diner.seats()))
        .fire((diner, left, right, out) -> {
          out.emit(forks, new Fork(left.seat(), left.uses() + 1));
          out.emit(forks, new Fork(right.seat(), right.uses() + 1));
          if (diner.meals() > 1) {
            out.emit(hungry, new Hungry(diner.seat(), diner.seats(), diner.meals() - 1));
          } else {
            out.emit(full, new Full(diner.seat()));
          }
        });
  }
}
