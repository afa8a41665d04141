package blackboard.program.gates;

import static org.assertj.core.api.Assertions.assertThat;

import blackboard.api.Program;
import blackboard.api.Rules;
import blackboard.program.ProgramJar;
import blackboard.program.Programs;
import blackboard.program.RuleDef;
import blackboard.program.Schema;
import java.util.List;
import java.util.Objects;
import java.util.Random;
import java.util.function.BiPredicate;
import org.junit.jupiter.api.Test;

/** A gate may be missed or too wide, but must never shut out a pair that its test would pass. */
class GatesTest {
  enum Side {
    BUY,
    SELL
  }

  record Ask(long key, long amount, int size, double price, String name, Side side) {
    boolean isSameSize(Bid bid) {
      return size == bid.size();
    }
  }

  record Bid(long key, long amount, int size, double price, String name, Side side) {}

  /** The gate of a rule whose name begins with "=" must be the whole test; with "~", a part. */
  public static final class Market implements Program {
    @Override
    public void define(Rules rules) {
      var keys = rules.hashed(Long.class);
      var asks = rules.bag(Ask.class, keys, Ask::key);
      var bids = rules.bag(Bid.class, keys, Bid::key);
      long limit = keys.hashCode() == 0 ? 1 : 0;
      BiPredicate<Ask, Bid> kept = (a, b) -> a.amount() == b.amount();
      var tests =
          List.of(
              bids.take(Ask::key, (Ask a, Bid b) -> a.amount() == b.amount()),
              bids.take(Ask::key, (Ask a, Bid b) -> a.amount() < b.amount()),
              bids.take(Ask::key, (Ask a, Bid b) -> a.amount() >= b.size()),
              bids.take(Ask::key, (Ask a, Bid b) -> b.size() > a.size() * 2 - 1),
              bids.take(Ask::key, (Ask a, Bid b) -> b.price() <= a.price()),
              bids.take(Ask::key, (Ask a, Bid b) -> !(b.price() < a.price())),
              bids.take(Ask::key, (Ask a, Bid b) -> a.name().equals(b.name())),
              bids.take(
                  Ask::key,
                  (Ask a, Bid b) -> Objects.equals(b.name(), a.name()) && a.side() == b.side()),
              bids.take(Ask::key, (Ask a, Bid b) -> b.size() > 0),
              bids.take(Ask::key, Ask::isSameSize));
      var parts =
          List.of(
              bids.take(Ask::key, (Ask a, Bid b) -> a.size() != limit && a.amount() <= b.amount()),
              bids.take(
                  Ask::key,
                  (Ask a, Bid b) -> {
                    if (a.size() != b.size()) {
                      return false;
                    }
                    return a.amount() > 0 || b.amount() > 0;
                  }));
      var others =
          List.of(
              bids.take(Ask::key, (Ask a, Bid b) -> a.size() == b.size() || a.amount() < 0),
              bids.take(Ask::key, (Ask a, Bid b) -> a.amount() < 0 || a.size() == b.size()),
              bids.take(Ask::key, (Ask a, Bid b) -> !a.name().equals(b.name())),
              bids.take(Ask::key, (Ask a, Bid b) -> a.size() != b.size()),
              bids.take(Ask::key, (Ask a, Bid b) -> (int) a.amount() == b.size()),
              bids.take(Ask::key, (Ask a, Bid b) -> a.size() > 0 ? a.size() < b.size() : true),
              bids.take(Ask::key, kept.negate()),
              bids.take(Ask::key, limit >= 0 ? kept.negate() : (a, b) -> a.size() == b.size()));
      for (int i = 0; i < tests.size(); i++) {
        rules.rule("=" + i, asks).with(tests.get(i)).fire((_, _, _) -> {});
      }
      for (int i = 0; i < parts.size(); i++) {
        rules.rule("~" + i, asks).with(parts.get(i)).fire((_, _, _) -> {});
      }
      for (int i = 0; i < others.size(); i++) {
        rules.rule("?" + i, asks).with(others.get(i)).fire((_, _, _) -> {});
      }
    }
  }

  private final Random random = new Random(1);

  @Test
  void aGateIsOpenWheneverItsTestPasses() {
    for (RuleDef rule : Schema.of(new Market(), null).rules()) {
      Gate gate = rule.gates().of(0).orElseThrow();
      var suits = Objects.requireNonNull(rule.inputs().getFirst().suits());
      int shut = 0;
      for (int i = 0; i < 3000; i++) {
        var ask = new Ask(0, amount(), size(), price(), "n" + size(), side());
        var bid = new Bid(0, amount(), size(), price(), "n" + size(), side());
        boolean passes = suits.test(ask, bid);
        if (gate.isShutBetween(ask, bid)) {
          shut++;
          assertThat(passes).as("%s on %s, %s", rule.name(), ask, bid).isFalse();
        } else if (rule.name().startsWith("=") && isOrdinary(ask, bid)) {
          assertThat(passes).as("%s on %s, %s", rule.name(), ask, bid).isTrue();
        }
      }
      assertThat(shut > 0).as(rule.name()).isEqualTo(!rule.name().startsWith("?"));
    }
  }

  @Test
  void aDeployedProgramHasTheSameGates() {
    Schema deployed = Programs.load(ProgramJar.of(Market.class), null);
    assertThat(deployed.rules())
        .allMatch(rule ->
            rule.gates().of(0).orElseThrow().equals(Gate.ANY_TUPLE) == rule.name().startsWith("?"));
  }

  private static boolean isOrdinary(Ask ask, Bid bid) {
    return !Double.isNaN(ask.price() + bid.price()) && ask.amount() != Long.MAX_VALUE;
  }

  private long amount() {
    return new long[] {Long.MIN_VALUE, -1, 0, 1, 2, 1L << 32, Long.MAX_VALUE}[random.nextInt(7)];
  }

  private int size() {
    return new int[] {-1, 0, 1, 2, Integer.MAX_VALUE}[random.nextInt(5)];
  }

  private double price() {
    return new double[] {-2.5, -1, -0.0, 0, 1.5, Double.NaN}[random.nextInt(6)];
  }

  private Side side() {
    return random.nextBoolean() ? Side.BUY : Side.SELL;
  }
}
