package blackboard.core.verbs;

import blackboard.core.engine.tuples.Context;
import blackboard.core.engine.tuples.Spot;
import blackboard.core.engine.tuples.Trees;
import blackboard.core.engine.tuples.Tuples;
import blackboard.core.store.Row;
import blackboard.core.store.Store;
import blackboard.program.Retries;
import blackboard.program.Schema;
import blackboard.program.TupleType;
import blackboard.wire.codec.Codec;
import blackboard.wire.space.Content;
import blackboard.wire.space.Key;
import blackboard.wire.space.Lease;
import blackboard.wire.space.Position;
import blackboard.wire.space.Request;
import blackboard.wire.space.Timings;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The tuples that clients have taken for a limited time. Each stays in its bag, set aside. Beside
 * one that has come back from a lease lies the count of its deliveries, at the complement of its
 * row.
 */
public final class Leases {
  /** A stored lease. */
  record Term(long token, long endMillis) {
    boolean isOf(Lease lease) {
      return token == lease.token() || token == LeaseMark.BEHIND_FAILURE.on(lease.token());
    }

    boolean awaitsElder() {
      return token == UNDECIDED && endMillis > RELEASED;
    }
  }

  /** A leased tuple. */
  record Held(Spot spot, long row, Term term) {}

  private static final Codec<Term> TERMS = Codec.of(Term.class);

  /**
   * The end of a lease that was completed, while its tuple waits for the next run to consume it.
   */
  private static final long COMPLETED = Long.MAX_VALUE;

  /** The end of a lease in one of the batches of {@link Drains}, which never runs out. */
  private static final long IN_BATCH = COMPLETED - 1;

  /** The end of a released lease whose {@link Edit.Release} waits for its run. */
  private static final long FILED = IN_BATCH - 1;

  private static final long RELEASED = 0;

  /** The end of a lease that counts as no delivery, such as one that reached nobody. */
  private static final long UNDELIVERED = -1;

  /** Such a term keeps a tuple from clients between two attempts, and from no rule. */
  private static final long PAUSE = Tuples.PAUSE_TOKEN;

  /**
   * The token of a term that nobody holds, and that keeps a tuple aside after its lease has ended
   * behind an older one. Only the end of that one shows whether this was an attempt.
   */
  private static final long UNDECIDED = PAUSE + 1;

  /** A lease may lose one part in so many to its reply's wait, which spares most a second write. */
  private static final int SLACK_PARTS = 20;

  /** The index holds this many leases, or one in so many if that is more. */
  private static final int FEWEST_INDEXED = 4096;

  private static final int LEASES_PER_INDEXED = 32;
  private static final int LEASE_BYTES = Store.ROW_OVERHEAD_BYTES + 16;

  /** After a long run or a pause all may have run out, and one entry cannot hold millions. */
  private static final int MOST_EXPIRED_PER_BATCH = 16_384;

  /** After a restore into fewer partitions, tuples at different keys may share a number. */
  private static final Comparator<Held> BY_KEY =
      Comparator.comparingLong((Held held) -> held.spot.high())
          .thenComparingLong(held -> held.spot.low())
          .thenComparingInt(held -> held.spot.type());

  private final Context context;

  /** The leases that end soonest. An entry is three times a lease's row, so it has not all. */
  private final TreeSet<Held> byEnd = new TreeSet<>(Leases::compareEnds);

  /** No lease that is missing from the index ends before this. */
  private long unindexedMillis = Long.MAX_VALUE;

  /** Leases are judged as of this time, so that one is not lost while its worker's call queues. */
  private long judgedMillis;

  private int expiredInBatch;

  /** Where the pass over the released leases has got to, if one is under way. */
  private @Nullable Held lastReleased;

  /** A lease whose term counts from a time at which its worker had not been answered. */
  private record Begun(Held held, long sinceMillis) {}

  /** Those that were granted or renewed, until their replies have left. */
  private final List<Begun> begun = new ArrayList<>();

  /** Those that stood when a call for them was turned away, until the next batch keeps them. */
  private final Set<Lease> spared = new LinkedHashSet<>();

  Leases(Context context) {
    this.context = context;
    indexAll();
  }

  /** Written out, since a chain of comparators shares its calls with all others in the process. */
  private static int compareEnds(Held one, Held other) {
    if (one.term.endMillis != other.term.endMillis) {
      return Long.compare(one.term.endMillis, other.term.endMillis);
    }
    return one.row != other.row ? Long.compare(one.row, other.row) : BY_KEY.compare(one, other);
  }

  private void indexAll() {
    unindexedMillis = Long.MAX_VALUE;
    for (int type = Trees.typeOf(context.store.treeCount()); type >= 0; type--) {
      scan(
          firstSpot(type),
          0,
          held -> {
            index(held);
            return true;
          });
    }
  }

  private static Spot firstSpot(int type) {
    return new Spot(type, Long.MIN_VALUE, Long.MIN_VALUE);
  }

  /** Visits a type's leases from a place on, until the visitor says false. */
  private void scan(Spot from, long fromRow, Predicate<Held> visitor) {
    context.store.scan(
        Trees.leased(from.type()),
        from.high(),
        from.low(),
        fromRow,
        row -> {
          var spot = new Spot(from.type(), row.high(), row.low());
          return row.row() < 0
              || visitor.test(new Held(spot, row.row(), TERMS.decode(row.bytes())));
        });
  }

  public static Content.Leasing stateOf(Store store, int type, Row tuple) {
    byte[] term =
        tuple.row() < 0
            ? null
            : store.get(Trees.leased(type), tuple.high(), tuple.low(), tuple.row());
    if (term == null) {
      return Content.Leasing.NONE;
    }
    return TERMS.decode(term).endMillis == COMPLETED
        ? Content.Leasing.COMPLETED
        : Content.Leasing.LEASED;
  }

  static void requireLeasable(TupleType type) {
    type.whyNoLease()
        .ifPresent(why -> {
          throw Refusal.invalid(why);
        });
  }

  /** Sets a tuple aside until it is removed. */
  void grantTo(long holder, Spot spot, long row) {
    store(spot, row, holder, IN_BATCH);
  }

  /** All that {@link #grantTo} has given a holder, by key and age. */
  List<Held> heldBy(long holder, int type) {
    var term = new Term(holder, IN_BATCH);
    return placesHeldBy(holder, type, context.store).stream()
        .map(it -> new Held(new Spot(type, it.key().high(), it.key().low()), it.row(), term))
        .toList();
  }

  static List<Position> placesHeldBy(long holder, int type, Store store) {
    byte[] wanted = TERMS.encode(new Term(holder, IN_BATCH));
    var all = new ArrayList<Position>();
    store.scan(
        Trees.leased(type),
        row -> !Arrays.equals(row.bytes(), wanted) || all.add(Search.position(row)));
    return all;
  }

  Lease grant(TupleType type, Spot spot, long row, long millis, long salt) {
    long drawn = Math.max(UNDECIDED + 1, salt + context.newNumber());
    long token = type.isLeasedInOrder() ? drawn : LeaseMark.UNORDERED.on(drawn);
    begun.add(new Begun(store(spot, row, token, endAfter(millis)), context.clockMillis));
    var position = new Position(new Key(spot.high(), spot.low()), row);
    return new Lease(context.partition, spot.type(), position, token);
  }

  /** The tuple of a lease, if that still stands. */
  @Nullable Held find(Lease lease) {
    return find(lease, judgedMillis);
  }

  private @Nullable Held find(Lease lease, long asOfMillis) {
    Key key = lease.position().key();
    long row = lease.position().row();
    if (row < 0 || lease.partition() != context.partition) {
      return null;
    }
    var spot = new Spot(lease.type(), key.high(), key.low());
    Term term = standingTerm(spot, row, asOfMillis);
    return term == null || !term.isOf(lease) ? null : new Held(spot, row, term);
  }

  /** Whether a tuple has a lease that its worker may still complete. */
  boolean stands(Spot spot, long row) {
    return standingTerm(spot, row, judgedMillis) != null;
  }

  private @Nullable Term standingTerm(Spot spot, long row, long asOfMillis) {
    byte[] stored = context.store.get(Trees.leased(spot.type()), spot.high(), spot.low(), row);
    Term term = stored == null ? null : TERMS.decode(stored);
    return term == null
            || term.token == PAUSE
            || term.token == UNDECIDED
            || term.endMillis <= asOfMillis
            || term.endMillis >= FILED
        ? null
        : term;
  }

  /** With no time left, its tuple returns as soon as leases are next expired. */
  void renew(Held held, long millis) {
    if (millis > 0) {
      begun.add(new Begun(moveEnd(held, endAfter(millis)), context.clockMillis));
    } else {
      moveEnd(held, millis == Request.Renew.UNDELIVERED ? UNDELIVERED : RELEASED);
    }
  }

  /** Ends leases for their workers. The tuples stay aside until the result enters its run. */
  Edit.Release file(Collection<Held> released, boolean wereDelivered) {
    released.forEach(held -> moveEnd(held, FILED));
    return new Edit.Release(
        released.stream().map(it -> new Edit.Leased(it.spot, it.row)).toList(), wereDelivered);
  }

  /** Its tuples return as soon as leases are next expired. */
  void release(Edit.Release filed) {
    for (Edit.Leased tuple : filed.tuples()) {
      Spot spot = tuple.spot();
      byte[] term =
          context.store.get(Trees.leased(spot.type()), spot.high(), spot.low(), tuple.row());
      if (term != null) {
        long endMillis = filed.wereDelivered() ? RELEASED : UNDELIVERED;
        store(spot, tuple.row(), TERMS.decode(term).token, endMillis);
      }
    }
  }

  /** A release that has a time, like an expiry, so that its tuple returns after earlier writes. */
  void endNow(Held held, boolean wasDelivered) {
    byEnd.remove(held);
    store(held.spot, held.row, wasDelivered ? held.term.token : PAUSE, context.clockMillis);
  }

  /** For a lease whose completion came in time and has to wait. */
  void keepForNow(Held held) {
    if (held.term.endMillis < context.clockMillis + Timings.LEASE_GRACE_MILLIS) {
      renew(held, 2 * Timings.LEASE_GRACE_MILLIS);
    }
  }

  /** For a call that is turned away untried, and that its caller will send again. */
  void spare(Request request, long arrivedMillis) {
    List<Lease> named =
        switch (request) {
          case Request.Renew renew -> renew.leases();
          case Request.Complete complete ->
              complete.completions().stream().map(Request.Completion::lease).toList();
          default -> List.of();
        };
    for (Lease lease : named) {
      boolean isType = lease.type() >= 0 && lease.type() <= Trees.typeOf(context.store.treeCount());
      if (isType && find(lease, arrivedMillis) != null) spared.add(lease);
    }
  }

  /** Keeps the tuple aside until it is removed. */
  void complete(Held held) {
    moveEnd(held, COMPLETED);
    decideNext(held);
  }

  /** For a tuple that is about to be removed, and its lease with it. */
  void forget(Held held) {
    byEnd.remove(held);
    decideNext(held);
  }

  void judgeAsOf(long millis) {
    judgedMillis = millis;
    if (spared.isEmpty()) {
      return;
    }
    for (Lease lease : spared) {
      Held held = find(lease, Long.MIN_VALUE);
      if (held != null) keepForNow(held);
    }
    spared.clear();
  }

  /** Returns whether it has left leases that have run out for the next. */
  boolean endBatch() {
    if (unindexedMillis != Long.MAX_VALUE && rowCount() == 0) {
      unindexedMillis = Long.MAX_VALUE;
    }
    boolean leftSome = expiredInBatch >= MOST_EXPIRED_PER_BATCH;
    expiredInBatch = 0;
    return leftSome;
  }

  /** A worker's time runs from its reply, which waits for the batch's tasks, and for a cut. */
  void giveBackTime(boolean repliesWait) {
    if (begun.isEmpty()) {
      return;
    }
    long nowMillis = context.nowMillis();
    begun.replaceAll(it -> {
      long endMillis = it.held.term.endMillis;
      long lostMillis = nowMillis - it.sinceMillis;
      return lostMillis > (endMillis - it.sinceMillis) / SLACK_PARTS && isStored(it.held)
          ? new Begun(moveEnd(it.held, endMillis + lostMillis), nowMillis)
          : it;
    });
    if (!repliesWait) {
      begun.clear();
    }
  }

  private boolean isStored(Held held) {
    Spot spot = held.spot;
    return Arrays.equals(
        context.store.get(Trees.leased(spot.type()), spot.high(), spot.low(), held.row),
        TERMS.encode(held.term));
  }

  /**
   * Ends a batch's share of the leases that have run out or were released, and tells of each.
   *
   * @param latestMillis those that ended later stay aside
   * @param mayLeaveReleased false if all those must end now, since their workers have been told
   *     that the tuples are back
   */
  void expire(Schema schema, long latestMillis, boolean mayLeaveReleased, Consumer<Held> returned) {
    while (anyEndedBy(latestMillis)
        && (expiredInBatch < MOST_EXPIRED_PER_BATCH || (anyReleased() && !mayLeaveReleased))) {
      if (unindexedMillis <= RELEASED) {
        List<Held> page = nextReleased();
        page.forEach(held -> end(held, schema, returned));
        if (page.isEmpty()) indexAll();
      } else if (firstIndexedMillis() > Math.min(judgedMillis, latestMillis)) {
        indexAll();
      } else {
        end(byEnd.first(), schema, returned);
      }
    }
  }

  boolean anyEndedBy(long millis) {
    return nextEndMillis() <= Math.min(judgedMillis, millis);
  }

  boolean anyReleased() {
    return nextEndMillis() <= RELEASED;
  }

  /**
   * A page of one pass over the leases. By way of the index, each 32nd of them would take a pass.
   */
  private List<Held> nextReleased() {
    List<Held> page = new ArrayList<>();
    Predicate<Held> collect =
        held -> {
          if (held.term.endMillis <= RELEASED) page.add(held);
          return page.size() < FEWEST_INDEXED;
        };
    Held last = lastReleased;
    if (last != null) scan(last.spot, last.row, collect);
    int type = last == null ? Trees.typeOf(context.store.treeCount()) : last.spot.type() - 1;
    for (; type >= 0 && page.isEmpty(); type--) {
      scan(firstSpot(type), 0, collect);
    }
    lastReleased = page.isEmpty() ? null : page.getLast();
    return page;
  }

  private void end(Held held, Schema schema, Consumer<Held> returned) {
    byEnd.remove(held);
    expiredInBatch++;
    Spot spot = held.spot;
    context.store.remove(Trees.leased(spot.type()), spot.high(), spot.low(), held.row);
    TupleType type = schema.type(spot.type());
    Retries retries = type == null ? null : type.retries();
    boolean sharesAttempt =
        type != null
            && retries != null
            && type.isLeasedInOrder()
            && !LeaseMark.UNORDERED.isOn(held.term.token);
    boolean isAttempt =
        held.term.endMillis != UNDELIVERED
            && held.term.token != PAUSE
            && !(sharesAttempt && LeaseMark.BEHIND_FAILURE.isOn(held.term.token));
    if (isAttempt && sharesAttempt) {
      // Tuples that are leased in order are worked on in order, so only the oldest has failed.
      long oldest = oldestOpenRow(held);
      Term elder = oldest < held.row ? standingTerm(spot, oldest, judgedMillis) : null;
      if (elder != null) {
        store(spot, held.row, UNDECIDED, elder.endMillis);
        return;
      }
      isAttempt = oldest >= held.row;
    }
    if (isAttempt) {
      if (sharesAttempt) {
        markThoseBehind(held);
      }
      int count = Tuples.deliveries(context.store, spot, held.row) + 1;
      Tuples.setDeliveries(context.store, spot, held.row, count);
      if (retries != null && retries.pauseMillis(count) > 0) {
        store(spot, held.row, PAUSE, endAfter(retries.pauseMillis(count)));
        returned.accept(held);
        return;
      }
    }
    decideNext(held);
    returned.accept(held);
  }

  /** Ends the wait of the next lease at a key, if that has ended before this one. */
  private void decideNext(Held ended) {
    Spot spot = ended.spot;
    Row next =
        context.store.firstAt(Trees.leased(spot.type()), spot.high(), spot.low(), ended.row + 1);
    if (next != null) {
      var held = new Held(spot, next.row(), TERMS.decode(next.bytes()));
      if (held.term.awaitsElder()) moveEnd(held, RELEASED);
    }
  }

  /** The oldest tuple at a lease's key that is not completed. */
  private long oldestOpenRow(Held held) {
    Spot spot = held.spot;
    long[] oldest = {held.row};
    context.store.scanAt(
        Trees.tuples(spot.type()),
        spot.high(),
        spot.low(),
        0,
        row -> {
          oldest[0] = row.row();
          return stateOf(context.store, spot.type(), row) == Content.Leasing.COMPLETED;
        });
    return oldest[0];
  }

  /** The failed tuple may be given up, and gone, before their leases end. */
  private void markThoseBehind(Held failed) {
    var behind = new ArrayList<Held>();
    scan(failed.spot, failed.row + 1, it -> it.spot.equals(failed.spot) && behind.add(it));
    for (Held it : behind) {
      if (it.term.awaitsElder()) {
        moveEnd(it, UNDELIVERED);
      } else if (stands(it.spot, it.row) && !LeaseMark.UNORDERED.isOn(it.term.token)) {
        byEnd.remove(it);
        store(it.spot, it.row, LeaseMark.BEHIND_FAILURE.on(it.term.token), it.term.endMillis);
      }
    }
  }

  /** It may be early, if the lease that was next has ended meanwhile. */
  long nextEndMillis() {
    return Math.min(firstIndexedMillis(), unindexedMillis);
  }

  /** What the leases that stand take in the store, unless they are too many to tell. */
  OptionalLong standingBytes() {
    return unindexedMillis == Long.MAX_VALUE
        ? OptionalLong.of((long) byEnd.size() * LEASE_BYTES)
        : OptionalLong.empty();
  }

  private long firstIndexedMillis() {
    return byEnd.isEmpty() ? Long.MAX_VALUE : byEnd.first().term.endMillis;
  }

  private long endAfter(long millis) {
    return context.clockMillis + 1 + Math.min(millis, Timings.MAX_LEASE_MILLIS);
  }

  private Held moveEnd(Held held, long endMillis) {
    byEnd.remove(held);
    return store(held.spot, held.row, held.term.token, endMillis);
  }

  private Held store(Spot spot, long row, long token, long endMillis) {
    var term = new Term(token, endMillis);
    context.store.put(Trees.leased(spot.type()), spot.high(), spot.low(), row, TERMS.encode(term));
    var held = new Held(spot, row, term);
    index(held);
    return held;
  }

  private void index(Held held) {
    if (held.term.endMillis < FILED) {
      byEnd.add(held);
    }
    if (byEnd.size() > FEWEST_INDEXED && byEnd.size() > rowCount() / LEASES_PER_INDEXED) {
      unindexedMillis = Math.min(unindexedMillis, byEnd.removeLast().term.endMillis);
    }
  }

  private long rowCount() {
    long count = 0;
    for (int type = Trees.typeOf(context.store.treeCount()); type >= 0; type--) {
      count += context.store.rowCount(Trees.leased(type));
    }
    return count;
  }
}
