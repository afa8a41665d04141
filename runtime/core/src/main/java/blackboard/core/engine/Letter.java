package blackboard.core.engine;

import java.util.List;

/** What engines tell each other over the channels, besides tuples: exactly once, and in order. */
public sealed interface Letter {
  /** Asks for keys. The answer is a {@link Grant}, once all earlier holders have released them. */
  record Reserve(long round, List<Wanted> keys) implements Letter {}

  /** A key, and how many of its tuples the round can use. */
  record Wanted(Spot spot, int most) {
    static final int ALL = Integer.MAX_VALUE;

    /**
     * A table's first rows, and those of its {@link Spans}. If there are more, the grant has a mark
     * in the type's tree of arrivals, at the last of the first rows.
     */
    static final int SOME = -1;

    static int sum(int one, int other) {
      return one == SOME ? SOME : (int) Math.min(ALL, (long) one + other);
    }
  }

  /**
   * The rows at the reserved keys, as a delta from nothing.
   *
   * @param withheld the keys whose rows did not fit, or that a {@link Try} found held
   */
  record Grant(long round, byte[] rows, List<Spot> withheld) implements Letter {
    static final int MAX_BYTES = 40 << 20;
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

  /** Some of a round's changes, ahead of the {@link Release} that has the rest. */
  record Changes(long round, byte[] changes) implements Letter {}

  /** Rows of a key. Both ends belong to it. */
  record Span(Spot spot, long first, long last) {}
}
