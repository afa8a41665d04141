package blackboard.core.verbs;

import static java.util.stream.Collectors.toSet;

import blackboard.core.channel.Outgoing;
import blackboard.core.engine.reservations.Handovers;
import blackboard.core.engine.tuples.Context;
import blackboard.core.engine.tuples.Trees;
import blackboard.core.engine.tuples.Vacancies;
import blackboard.core.store.Store;
import blackboard.wire.codec.Codec;
import blackboard.wire.space.Away;
import blackboard.wire.space.Content;
import blackboard.wire.space.Key;
import blackboard.wire.space.Position;
import blackboard.wire.space.Reply;
import blackboard.wire.space.Request;
import blackboard.wire.space.Timings;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * For the handovers that began before level 7, which leave nothing in the {@link DoubtList}: what a
 * partition keeps so that taken tuples can go back, and do so once, also after a cut that outlasts
 * ordinary replies. When a handover lapses, the reply to its take is kept for longer, since the
 * taker may never have got it. And until its whole end has come, a <i>receipt</i> says which return
 * was the last. Both are rows of {@link Sessions}, which sweeps them.
 *
 * <p>A table's row cannot be parked, so a deploy must judge those that may come back. For that the
 * reply to their take is pinned, and the take is listed once it has lapsed.
 */
public final class Returns {
  /** In place of a session. Its rows are the handovers' numbers. */
  private static final Key RECEIPTS = new Key(Long.MIN_VALUE, Long.MIN_VALUE);

  /** Likewise, the lapsed takes of tables' rows. */
  public static final Key LAPSED = new Key(Long.MIN_VALUE, Long.MIN_VALUE + 1);

  /** A take of a table's rows. */
  public record Take(int type, Key session, long sequence) {}

  private static final Codec<Take> TAKES = Codec.of(Take.class);
  private static final Codec<Long> SEQUENCES = Codec.of(Long.class);
  private static final long NO_RETURN = -1;

  private final Store store;
  private final Sessions sessions;

  Returns(Context context) {
    store = context.store;
    sessions = new Sessions(context);
  }

  /** For a handover whose taker has fallen silent. */
  void lapsed(long handover, Handovers.Stored stored) {
    byte[] reply = sessions.find(stored.session(), stored.sequence());
    if (reply != null) {
      sessions.keep(stored.session(), stored.sequence(), reply, Timings.KEEP_LAPSED_TAKE_MILLIS);
    }
    byte[] receipt = sessions.find(RECEIPTS, handover);
    keepReceipt(handover, receipt == null ? NO_RETURN : SEQUENCES.decode(receipt));
    if (!stored.rows().isEmpty()) {
      var take = new Take(stored.type(), stored.session(), stored.sequence());
      sessions.pin(take.session, take.sequence, Timings.KEEP_LAPSED_TAKE_MILLIS);
      sessions.keep(LAPSED, handover, TAKES.encode(take), Timings.KEEP_LAPSED_TAKE_MILLIS);
    }
  }

  boolean hasReceipt(long handover) {
    return sessions.find(RECEIPTS, handover) != null;
  }

  /** The rows of one of {@link #LAPSED} that would be stored if they came back now. */
  public static Stream<Content> awayRows(Store store, long handover, List<Integer> types) {
    Take take = lapsedTake(store, handover);
    if (take == null || !types.contains(take.type)) {
      return Stream.empty();
    }
    int tree = Trees.tuples(take.type);
    return handed(store, take.session, take.sequence, handover).stream()
        .flatMap(List::stream)
        .filter(row -> {
          Position at = row.position();
          return Vacancies.isLeftBy(store, take.type, at, handover)
              && !store.contains(tree, at.key().high(), at.key().low(), at.row());
        })
        .map(row -> new Content.WaitingReturn(take.type, row.position(), row.bytes()));
  }

  private static @Nullable Take lapsedTake(Store store, long handover) {
    byte[] stored = Sessions.find(store, LAPSED, handover);
    return stored == null ? null : TAKES.decode(stored);
  }

  /** Whether a call that has no stored reply has tuples to put back. */
  boolean isDue(Request.EndHandover end, boolean isOpen) {
    if (end.returned().isEmpty() || !end.isOld()) {
      return !end.returned().isEmpty();
    }
    byte[] receipt = sessions.find(RECEIPTS, end.handover());
    return receipt == null ? isOpen : SEQUENCES.decode(receipt) < end.id().sequence();
  }

  /** Notes a call that has been carried out. */
  void note(Request.EndHandover end, Optional<Handovers.Stored> open) {
    if (end.isWhole() || end.earmarks()) {
      open.filter(it -> !it.rows().isEmpty())
          .ifPresent(it -> sessions.unpin(it.session(), it.sequence()));
      Take lapsed = lapsedTake(store, end.handover());
      if (lapsed != null) {
        sessions.unpin(lapsed.session, lapsed.sequence);
        sessions.forget(LAPSED, end.handover());
      }
    }
    if (end.isWhole()) {
      sessions.forget(RECEIPTS, end.handover());
    } else if (!end.returned().isEmpty()) {
      keepReceipt(end.handover(), end.id().sequence());
    }
  }

  /** The tuples that go back, as the reply to their take has them. */
  List<Away> handed(Request.EndHandover end, long take) {
    List<Away> tuples =
        handed(store, end.id().session(), take, end.handover())
            .orElseThrow(
                () -> new Refusal(Reply.Why.EXPIRED, "the take's reply is no longer stored"));
    Set<Position> places = end.returned().stream().map(Away::position).collect(toSet());
    return tuples.stream().filter(it -> places.contains(it.position())).toList();
  }

  static Optional<List<Away>> handed(Store store, Key session, long take, long handover) {
    byte[] stored = Sessions.find(store, session, take);
    return stored != null
            && Outgoing.REPLIES.decode(stored) instanceof Reply.Handed handed
            && handed.handover() == handover
        ? Optional.of(handed.tuples())
        : Optional.empty();
  }

  private void keepReceipt(long handover, long sequence) {
    sessions.keep(RECEIPTS, handover, SEQUENCES.encode(sequence), Timings.KEEP_LAPSED_TAKE_MILLIS);
  }
}
