package blackboard.core.verbs;

import blackboard.core.channel.Outgoing;
import blackboard.core.engine.tuples.Context;
import blackboard.core.engine.tuples.Trees;
import blackboard.core.engine.tuples.Vacancies;
import blackboard.core.store.Row;
import blackboard.core.store.Store;
import blackboard.program.TupleType;
import blackboard.wire.codec.Codec;
import blackboard.wire.codec.Since;
import blackboard.wire.space.Away;
import blackboard.wire.space.Position;
import blackboard.wire.space.Reply;
import blackboard.wire.space.RequestId;
import blackboard.wire.space.TakeId;
import blackboard.wire.space.TakenTuples;
import blackboard.wire.space.Timings;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The takes under idempotency keys whose takers have yet to confirm them. They hold nothing up.
 * Most are confirmed at once, so their tuples stay in their replies, and are copied to the {@link
 * DoubtList} only after a handover's time.
 */
final class UnconfirmedTakes {
  /** Its tuples have no bytes, which are in a row of the {@link ReplyLog}. */
  @Since(7)
  record Stored(TakeId take, int type, List<Away> tuples, long takenMillis, long replyRow) {}

  private static final Codec<Stored> STORED = Codec.of(Stored.class);

  private final Context context;
  private final Store store;
  private final Sessions sessions;

  /** None falls into doubt before this. */
  private long dueMillis;

  UnconfirmedTakes(Context context, Sessions sessions) {
    this.context = context;
    this.store = context.store;
    this.sessions = sessions;
  }

  /** Comes once the tuples are removed. The take's reply must be the next that is stored. */
  TakeId begin(RequestId id, TupleType type, List<Away> tuples) {
    var take = new TakeId(context.newNumber(), id.session(), id.sequence());
    List<Away> bare = tuples.stream().map(it -> it.withBytes(new byte[0])).toList();
    var stored = new Stored(take, type.id(), bare, context.clockMillis, sessions.nextSharedRow());
    store.put(Trees.META, Trees.META_UNCONFIRMED, 0, take.number(), STORED.encode(stored));
    if (!type.isBag()) {
      tuples.forEach(it -> Vacancies.keep(store, type.id(), it.position(), take.number()));
    }
    dueMillis = Math.min(dueMillis, context.clockMillis + Timings.HANDOVER_MILLIS);
    return take;
  }

  /** Returns whether the take was waiting for this, and so has nothing in the list. */
  boolean confirm(TakeId take) {
    Stored open = find(store, take.number());
    if (open == null || !open.take.equals(take)) {
      return false;
    }
    store.remove(Trees.META, Trees.META_UNCONFIRMED, 0, take.number());
    open.tuples.forEach(it -> Vacancies.drop(store, open.type, it.position(), take.number()));
    return true;
  }

  /** What a take would leave in doubt, if its type passes a test. */
  List<Doubt> doubtsOf(TakeId take, IntPredicate type) {
    Stored open = find(store, take.number());
    return open != null && type.test(open.type) ? doubtsOf(store, take.number()) : List.of();
  }

  Reply fatesOf(List<TakeId> takes) {
    var open = new ArrayList<TakeId>();
    var delivered = new ArrayList<TakenTuples>();
    for (TakeId take : takes) {
      if (find(store, take.number()) != null) {
        open.add(take);
      } else if (!new DoubtList(store).hasAnyOf(take.number())
          && sessions.sharedReply(take.session(), take.sequence()) instanceof Reply.Delivered it
          && it.unconfirmed().equals(Optional.of(take))) {
        delivered.add(TakenTuples.of(take, it.taken().tuples()));
      }
    }
    return new Reply.Fates(open, delivered);
  }

  long dueMillis() {
    return dueMillis;
  }

  /** Must come before each sweep of the replies. */
  void doubtOverdue() {
    while (dueMillis <= context.clockMillis) {
      Row first = store.firstAt(Trees.META, Trees.META_UNCONFIRMED, 0, 0);
      if (first == null) {
        dueMillis = Long.MAX_VALUE;
        return;
      }
      dueMillis = STORED.decode(first.bytes()).takenMillis + Timings.HANDOVER_MILLIS;
      if (dueMillis <= context.clockMillis) {
        doubtsOf(store, first.row()).forEach(new DoubtList(store)::add);
        store.remove(Trees.META, Trees.META_UNCONFIRMED, 0, first.row());
      }
    }
  }

  /**
   * Keeps a repeat under a take's key from getting tuples that an operator returns, and says how
   * many of them its reply had.
   */
  int disown(TakenTuples returned) {
    TakeId take = returned.take();
    int[] count = {0};
    sessions.amendShared(
        take.session(),
        take.sequence(),
        reply -> {
          if (!(reply instanceof Reply.Delivered it)
              || !it.unconfirmed().equals(Optional.of(take))) {
            return reply;
          }
          List<byte[]> all = it.taken().tuples();
          List<byte[]> left = all.stream().filter(returned.eachOnce().negate()).toList();
          count[0] = all.size() - left.size();
          return new Reply.Delivered(
              new Reply.Taken(left, List.of()), List.of(), List.of(), it.unconfirmed());
        });
    return count[0];
  }

  static Optional<Position> firstFrom(Store store, long take) {
    return Optional.ofNullable(store.firstAt(Trees.META, Trees.META_UNCONFIRMED, 0, take))
        .map(Search::position);
  }

  /** The tuples of some types that would fall into doubt. */
  static List<Doubt> doubtsOf(Store store, Set<Integer> types) {
    var takes = new ArrayList<Stored>();
    store.scanAt(
        Trees.META, Trees.META_UNCONFIRMED, 0, 0, row -> takes.add(STORED.decode(row.bytes())));
    return takes.stream()
        .filter(it -> types.contains(it.type))
        .flatMap(it -> doubtsOf(store, it.take.number()).stream())
        .toList();
  }

  static List<Doubt> doubtsOf(Store store, long take) {
    Stored it = find(store, take);
    if (it == null) {
      return List.of();
    }
    var reply = (Reply.Delivered) Outgoing.REPLIES.decode(ReplyLog.replyAt(store, it.replyRow));
    return IntStream.range(0, it.tuples.size())
        .mapToObj(i -> it.tuples.get(i).withBytes(reply.taken().tuples().get(i)))
        .map(tuple -> new Doubt(it.take, it.type, tuple, it.takenMillis, false))
        .toList();
  }

  private static @Nullable Stored find(Store store, long take) {
    byte[] bytes = store.get(Trees.META, Trees.META_UNCONFIRMED, 0, take);
    return bytes == null ? null : STORED.decode(bytes);
  }
}
