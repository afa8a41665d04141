package blackboard.core.engine.tuples;

import blackboard.wire.codec.Codec;
import blackboard.wire.codec.Since;
import blackboard.wire.space.Key;
import java.util.List;

/** What engines tell each other over the channels, besides tuples: exactly once, and in order. */
public sealed interface Letter {
  /**
   * Asks for keys. The answer is a {@link Grant}, once all earlier holders have released them.
   *
   * @param isDivisible whether the round has several tasks, which can ask again in smaller ones
   */
  record Reserve(long round, List<Wanted> keys, @Since(7) boolean isDivisible) implements Letter {
    public Reserve(long round, List<Wanted> keys) {
      this(round, keys, false);
    }
  }

  /** A key, and how many of its tuples the round can use. */
  record Wanted(Spot spot, int most) {
    public static final int ALL = Integer.MAX_VALUE;

    /** Its first rows, and those of {@link Spans} and {@link Pages}. Less for each further task. */
    public static final int SOME = -1;

    public static int sum(int one, int other) {
      if (one == ALL || other == ALL) {
        return ALL;
      }
      int count = (int) Math.min(ALL, (long) Math.abs(one) + Math.abs(other));
      return one < 0 || other < 0 ? -count : count;
    }

    public boolean isSome() {
      return most < 0;
    }
  }

  /**
   * The rows at the reserved keys, as a delta from nothing. If it has only some of a key's, each
   * range that it tells of stands in the type's tree of arrivals: its last row, at its first.
   *
   * @param withheld the keys whose rows did not fit, or that a {@link Try} found held
   */
  record Grant(long round, byte[] rows, List<Spot> withheld) implements Letter {
    public static final int MAX_BYTES = 40 << 20;
    public static final Codec<Long> LAST_ROWS = Codec.of(Long.class);
  }

  /**
   * Changes the granted rows, asks for a {@link Wake} for some keys, and frees all.
   *
   * @param changes a delta with each change in its order. The tuples that the round added have gone
   *     ahead on the channel. One that it took again is removed from its type's tree of arrivals,
   *     at the count of the younger ones at its key.
   */
  record Release(long round, byte[] changes, List<Spot> wakeFor) implements Letter {}

  record Wake(Spot spot) implements Letter {}

  /** No task of the sender waits on this key any longer. */
  record NoWake(Spot spot) implements Letter {}

  /** The sender starts afresh: all its reservations and wishes to be woken are void. */
  record Forget() implements Letter {}

  /** As {@link Reserve}, but the grant comes at once, and withholds the keys that others hold. */
  record Try(long round, List<Wanted> keys) implements Letter {}

  /** Comes just before a {@link Reserve} or {@link Try} whose tasks need particular rows. */
  record Spans(long round, List<Span> spans) implements Letter {}

  /** A chunk's only letter, if its tuples are for a later stage or tier and may wait for that. */
  record Deferred() implements Letter {}

  /** A chunk's only letter, if its tuples are a client's, for the run that its header names. */
  @Since(6)
  record Written() implements Letter {}

  /** Some of a round's changes, ahead of the {@link Release} that has the rest. */
  record Changes(long round, byte[] changes) implements Letter {}

  /** As {@link Spans}, for rows of which the tasks may want only the first. */
  record Pages(long round, List<Page> pages) implements Letter {}

  /** Asks for a {@link Wake} outside a round. */
  record WakeFor(Spot spot) implements Letter {}

  /** The first use of an idempotency key, which its home has missed. */
  record KeyUsed(Key session, long sequence, byte[] value) implements Letter {}

  /** Asks for a {@link Lag}. */
  @Since(8)
  record AskLag(long question) implements Letter {}

  /** For how long a trigger may have waited that could renew an expiring row at another key. */
  @Since(8)
  record Lag(long question, long millis) implements Letter {}

  /** The first row of a span, and as many of about so many bytes as the grant has room for. */
  record Page(Span span, int bytes) {
    private static final int WHOLE_KEY = -1;

    /** All rows of a key if there is room for all, and else none. */
    public static Page wholeKey(Spot spot) {
      return new Page(new Span(spot, Long.MIN_VALUE, Long.MIN_VALUE), WHOLE_KEY);
    }

    public boolean isWholeKey() {
      return bytes == WHOLE_KEY;
    }
  }

  /** Rows of a key. Both ends belong to it. */
  record Span(Spot spot, long first, long last) {}
}
