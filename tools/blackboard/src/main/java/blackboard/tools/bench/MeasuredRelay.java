package blackboard.tools.bench;

import blackboard.api.Program;
import blackboard.api.Rules;

/** Tokens hop from key to key, and each hop is one task that adds 1 to its key's counter. */
public final class MeasuredRelay implements Program {
  /** How a token's keys are drawn. */
  public enum Draw {
    ZIPF,
    /** As {@link #ZIPF}, but every other hop goes to key 0. */
    HOT,
    UNIFORM
  }

  public record Token(long key, int id, int left, Draw draw) {}

  public record Counter(long key, long count) {}

  /** Where a token sits: a draw that depends only on its id and hops left. */
  static final class Hops {
    static final int KEYS = 100_000;

    private static final double SKEW = 0.99;
    private static final int BUCKET_SHIFT = 14;

    /** Key k is drawn for hashes below {@code bounds[k]} and not below the bound before it. */
    private final long[] bounds = new long[KEYS];

    /** The first key that a hash with these top bits can draw. */
    private final int[] firstKey = new int[1 << (Integer.SIZE - BUCKET_SHIFT)];

    Hops() {
      double[] sums = new double[KEYS];
      for (int key = 0; key < KEYS; key++) {
        sums[key] = (key == 0 ? 0 : sums[key - 1]) + StrictMath.pow(key + 1, -SKEW);
      }
      int bucket = 0;
      for (int key = 0; key < KEYS; key++) {
        bounds[key] = (long) (sums[key] / sums[KEYS - 1] * 0x1p32);
        while (((long) bucket << BUCKET_SHIFT) < bounds[key]) firstKey[bucket++] = key;
      }
    }

    Token token(int id, int left, Draw draw) {
      return new Token(key(id, left, draw), id, left, draw);
    }

    int key(int id, int left, Draw draw) {
      if (draw == Draw.HOT && left % 2 == 0) return 0;
      int hash = mix(mix(id) + left);
      if (draw == Draw.UNIFORM) return Integer.remainderUnsigned(hash, KEYS);
      int key = firstKey[hash >>> BUCKET_SHIFT];
      while (bounds[key] <= Integer.toUnsignedLong(hash)) key++;
      return key;
    }

    private static int mix(int value) {
      int mixed = (value ^ (value >>> 16)) * 0x85EBCA6B;
      mixed = (mixed ^ (mixed >>> 13)) * 0xC2B2AE35;
      return mixed ^ (mixed >>> 16);
    }
  }

  @Override
  public void define(Rules rules) {
    var hops = new Hops();
    var keys = rules.hashed(Long.class);
    var counters = rules.table(Counter.class, keys, Counter::key);
    var tokens = rules.bag(Token.class, keys, Token::key);
    rules
        .rule("hop", tokens)
        .with(counters.slot())
        .fire((token, counter, out) -> {
          counter.set(new Counter(token.key(), counter.get().count() + 1));
          if (token.left() > 1)
            out.emit(tokens, hops.token(token.id(), token.left() - 1, token.draw()));
        });
  }
}
