package blackboard.node.verbs;

import blackboard.api.Program;
import blackboard.api.Rules;
import java.util.List;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;

/**
 * A program in runs with large rows. Every finished run leaves the shelves' counts summing to 0.
 */
public class Shelves implements Program {
  static final int SHELVES = 200;
  static final int SLOTS = 2000;

  public record Shelf(long id, long[] slots) {}

  /**
   * Adds an amount at one shelf and then, unless {@code then} is negative, takes it from another.
   */
  public record Move(long shelf, long then, int slot, long amount) {}

  @Override
  public void define(Rules rules) {
    rules.inRuns();
    var ids = rules.ranged(SHELVES);
    var shelves = rules.table(Shelf.class, ids, Shelf::id);
    var moves = rules.bag(Move.class, ids, Move::shelf);
    rules
        .rule("move", moves)
        .with(shelves.slot())
        .fire((move, shelf, out) -> {
          long[] slots = shelf.exists() ? shelf.get().slots().clone() : new long[SLOTS];
          slots[move.slot()] += move.amount();
          shelf.set(new Shelf(move.shelf(), slots));
          if (move.then() >= 0)
            out.emit(moves, new Move(move.then(), -1, move.slot(), -move.amount()));
        });
  }

  static List<Move> randomMoves(RandomGenerator random, int count) {
    return Stream.generate(() ->
            new Move(
                random.nextInt(SHELVES),
                random.nextInt(SHELVES),
                random.nextInt(SLOTS),
                1 + random.nextInt(100)))
        .limit(count)
        .toList();
  }
}
