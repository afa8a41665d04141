package blackboard.core.partition;

import blackboard.core.engine.Context;
import blackboard.core.engine.Spot;
import blackboard.core.engine.Trees;
import blackboard.wire.codec.Codec;
import blackboard.wire.space.Key;
import blackboard.wire.space.Lease;
import blackboard.wire.space.Position;
import blackboard.wire.space.Reply;
import java.util.Comparator;
import java.util.TreeSet;
import java.util.function.Consumer;

/** The tuples that clients have taken for a limited time. Each stays in its bag, set aside. */
final class Leases {
  /** A stored lease. */
  record Term(long token, long endMillis) {}

  /** A leased tuple. */
  record Held(Spot spot, long row, Term term) {}

  private static final Codec<Term> TERMS = Codec.of(Term.class);
  private static final long MAX_MILLIS = 365L * 24 * 60 * 60 * 1000;

  private final Context context;
  private final TreeSet<Held> byEnd =
      new TreeSet<>(
          Comparator.comparingLong((Held held) -> held.term.endMillis)
              .thenComparingLong(held -> held.term.token));

  Leases(Context context) {
    this.context = context;
    for (int i = Trees.typeOf(context.store.treeCount()); i >= 0; i--) {
      int type = i;
      context.store.scan(
          Trees.leased(type),
          row -> {
            var spot = new Spot(type, row.high(), row.low());
            byEnd.add(new Held(spot, row.row(), TERMS.decode(row.bytes())));
            return true;
          });
    }
  }

  Lease grant(Spot spot, long row, long millis) {
    long token = context.newNumber();
    store(spot, row, token, millis);
    var position = new Position(new Key(spot.high(), spot.low()), row);
    return new Lease(context.partition, spot.type(), position, token);
  }

  /** The tuple of a lease that still stands. */
  Held check(Lease lease, Spot spot) {
    long row = lease.position().row();
    byte[] stored = context.store.get(Trees.leased(spot.type()), spot.high(), spot.low(), row);
    Term term = stored == null ? null : TERMS.decode(stored);
    if (term == null || term.token != lease.token() || lease.partition() != context.partition) {
      throw new Refusal(
          Reply.Why.EXPIRED, "the lease ran out or was settled; another worker may have the tuple");
    }
    return new Held(spot, row, term);
  }

  void renew(Held held, long millis) {
    byEnd.remove(held);
    store(held.spot, held.row, held.term.token, millis);
  }

  void end(Held held) {
    byEnd.remove(held);
    context.store.remove(
        Trees.leased(held.spot.type()), held.spot.high(), held.spot.low(), held.row);
  }

  /** Ends the leases that have run out, and tells of each. */
  void expire(Consumer<Held> returned) {
    while (nextEndMillis() <= context.clockMillis) {
      Held held = byEnd.first();
      end(held);
      returned.accept(held);
    }
  }

  long nextEndMillis() {
    return byEnd.isEmpty() ? Long.MAX_VALUE : byEnd.first().term.endMillis;
  }

  private void store(Spot spot, long row, long token, long millis) {
    var term = new Term(token, context.clockMillis + 1 + Math.min(millis, MAX_MILLIS));
    context.store.put(Trees.leased(spot.type()), spot.high(), spot.low(), row, TERMS.encode(term));
    byEnd.add(new Held(spot, row, term));
  }
}
