package blackboard.node.process;

import blackboard.api.Program;
import blackboard.api.Rules;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.OptionalLong;

/** A program that has a partition store each kind of thing that it can. Fixtures hold its jar. */
public class Everything implements Program {
  static final int ACCOUNTS = 64;
  static final Duration ALARM = Duration.ofDays(1);

  public record Account(long id, long balance) {}

  /** Moves 1 to an account on another partition, and goes on from there. */
  public record Hop(long from, int left) {
    long to() {
      return (from + 17) % ACCOUNTS;
    }
  }

  public record Hopped(long key, long count) {}

  /** Waits for a {@link Gate} on another partition. */
  public record Visitor(long key, long gate) {}

  public record Gate(long key, int visits) {}

  public record Alarm(long key) {}

  public record Doomed(long key) {}

  public record Job(long key, String text) {}

  public record Grid(long key, int[] cells) {}

  public record Place(String country, int zone) {}

  public enum Colour {
    RED,
    GREEN
  }

  /** A choice of records. */
  public sealed interface Shape {}

  public record Dot() implements Shape {}

  public record Box(int side) implements Shape {}

  public record Scalars(
      String key, boolean z, byte b, short s, char c, int i, long l, float f, double d) {}

  public record Compounds(
      Place key,
      long row,
      Colour colour,
      List<Shape> shapes,
      Optional<String> some,
      OptionalInt i,
      OptionalLong l,
      String[] words,
      boolean[] zs,
      byte[] bs,
      short[] ss,
      char[] cs,
      long[] ls,
      float[] fs,
      double[] ds) {}

  @Override
  public void define(Rules rules) {
    var ranged = rules.ranged(ACCOUNTS);
    var hashed = rules.hashed(Long.class);
    var accounts = rules.table(Account.class, ranged, Account::id);
    var hops = rules.bag(Hop.class, ranged, Hop::from);
    var hopped =
        rules
            .bag(Hopped.class, hashed, Hopped::key)
            .merge((a, b) -> new Hopped(a.key(), a.count() + b.count()));
    var gates = rules.table(Gate.class, ranged, Gate::key);
    var _ = rules.bag(Job.class, hashed, Job::key);
    var _ = rules.table(Grid.class, hashed, Grid::key);
    var _ = rules.table(Scalars.class, rules.hashed(String.class), Scalars::key);
    var _ = rules.table(Compounds.class, rules.hashed(Place.class), Compounds::key, Compounds::row);
    rules
        .rule("hop", hops)
        .with(accounts.existing(Hop::from))
        .with(accounts.existing(Hop::to))
        .fire((hop, from, to, out) -> {
          from.set(new Account(hop.from(), from.get().balance() - 1));
          to.set(new Account(hop.to(), to.get().balance() + 1));
          out.emit(hopped, new Hopped(hop.to(), 1));
          if (hop.left() > 1) {
            out.emit(hops, new Hop(hop.to(), hop.left() - 1));
          }
        });
    rules
        .rule("visit", rules.bag(Visitor.class, ranged, Visitor::key))
        .with(gates.existing(Visitor::gate))
        .fire((visitor, gate, _) -> gate.set(new Gate(visitor.gate(), gate.get().visits() + 1)));
    rules.rule("ring", rules.bag(Alarm.class, hashed, Alarm::key)).after(ALARM).fire((_, _) -> {});
    rules
        .rule("fail", rules.bag(Doomed.class, hashed, Doomed::key))
        .fire((_, _) -> {
          throw new IllegalStateException("as planned");
        });
  }

  public record Note(long key) {}

  public record Latch(long key) {}

  /** Its writes wait for as long as its rule is paused with a trigger. */
  public static class InRuns implements Program {
    @Override
    public void define(Rules rules) {
      rules.inRuns();
      var keys = rules.hashed(Long.class);
      var _ = rules.table(Note.class, keys, Note::key);
      rules.rule("unlatch", rules.bag(Latch.class, keys, Latch::key)).fire((_, _) -> {});
    }
  }

  /** An upgrade that adds a type. */
  public static class InRunsAgain extends InRuns {
    @Override
    public void define(Rules rules) {
      super.define(rules);
      var _ = rules.bag(Job.class, rules.hashed(Long.class), Job::key);
    }
  }
}
