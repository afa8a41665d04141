package blackboard.node.verbs;

import blackboard.api.Program;
import blackboard.api.Rules;
import java.util.List;
import java.util.OptionalLong;

/** A program with one of everything that the verbs act on. */
public class Workshop implements Program {
  public record Note(long id, String text) {}

  public record Stock(long id, long count) {}

  public record Line(long order, long number, String item) {
    public Line {
      if (number < 0) throw new IllegalArgumentException("a negative line number");
    }
  }

  /** Passes through {@code left} more keys, counting each in its stock, and then becomes a note. */
  public record Hop(long at, long id, long left) {}

  public record Divide(long id, long by) {}

  public enum Colour {
    RED,
    GREEN
  }

  public sealed interface Shape {}

  public record Circle(double radius) implements Shape {}

  public record Square(int side) implements Shape {}

  public record Part(
      String name,
      Colour colour,
      Shape shape,
      long[] sizes,
      List<String> tags,
      OptionalLong limit) {
    public boolean isLarge() {
      return sizes.length > 2;
    }
  }

  public record Total(long from, long to) {}

  static final long STOCKS = 64;

  @Override
  public void define(Rules rules) {
    var ids = rules.hashed(Long.class);
    var notes = rules.bag(Note.class, ids, Note::id);
    var stocks = rules.table(Stock.class, ids, Stock::id);
    var hops = rules.bag(Hop.class, ids, Hop::at);
    rules.table(Line.class, ids, Line::order, Line::number);
    rules.table(Part.class, rules.hashed(String.class), Part::name);
    rules
        .rule("hop", hops)
        .with(stocks.slot())
        .fire((hop, stock, out) -> {
          stock.set(new Stock(hop.at(), stock.orElse(new Stock(0, 0)).count() + 1));
          if (hop.left() > 1) {
            out.emit(hops, new Hop((hop.at() + 1) % STOCKS, hop.id(), hop.left() - 1));
          } else {
            out.emit(notes, new Note(hop.id(), "arrived"));
          }
        });
    rules
        .rule("divide", rules.bag(Divide.class, ids, Divide::id))
        .fire((task, out) -> out.emit(notes, new Note(task.id(), "" + 100 / task.by())));
    rules.query(
        Total.class,
        (range, snapshot) -> {
          long total = 0;
          for (long id = range.from(); id < range.to(); id++)
            total += snapshot.at(stocks, id).get(0, new Stock(id, 0)).count();
          return total;
        });
  }
}
