package blackboard.sim;

import blackboard.api.Program;
import blackboard.api.Rules;
import java.util.List;
import java.util.stream.LongStream;

/** Sums numbers up a tree of rules. Only the last task of all makes the root exact. */
record TreeSum(boolean inRuns) implements Program {
  private static final int FAN_IN = 10;
  static final long ROOT = 1;

  /** An amount on its way up from a vertex, numbered as in a heap, to the root. */
  record Part(long vertex, long amount) {}

  record Subtotal(long vertex, long amount) {}

  /** A row for clients alone. */
  record Note(long key, long[] words) {}

  /** The leaves numbered from {@code first}, a power of ten, each of which holds its own number. */
  static List<Part> leaves(long first, int count) {
    return LongStream.range(first, first + count).mapToObj(it -> new Part(it, it)).toList();
  }

  static long sum(List<Part> parts) {
    return parts.stream().mapToLong(Part::amount).sum();
  }

  @Override
  public void define(Rules rules) {
    if (inRuns) {
      rules.inRuns();
    }
    var vertices = rules.hashed(Long.class);
    var parts =
        rules
            .bag(Part.class, vertices, Part::vertex)
            .merge((a, b) -> new Part(a.vertex, a.amount + b.amount));
    var subtotals = rules.table(Subtotal.class, vertices, Subtotal::vertex);
    rules.table(Note.class, vertices, Note::key);
    rules
        .rule("add", parts)
        .with(subtotals.slot())
        .fire((part, subtotal, out) -> {
          long before = subtotal.exists() ? subtotal.get().amount : 0;
          subtotal.set(new Subtotal(part.vertex, before + part.amount));
          if (part.vertex > ROOT) {
            out.emit(parts, new Part(part.vertex / FAN_IN, part.amount));
          }
        });
  }
}
