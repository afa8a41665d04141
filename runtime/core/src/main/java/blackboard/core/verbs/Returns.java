package blackboard.core.verbs;

import static java.util.stream.Collectors.toSet;

import blackboard.core.channel.Outgoing;
import blackboard.core.engine.Context;
import blackboard.core.engine.Handovers;
import blackboard.wire.codec.Codec;
import blackboard.wire.space.Away;
import blackboard.wire.space.Key;
import blackboard.wire.space.Position;
import blackboard.wire.space.Reply;
import blackboard.wire.space.Request;
import blackboard.wire.space.Timings;
import java.util.List;
import java.util.Set;

/**
 * What a partition keeps so that taken tuples can go back, and do so once, also after a cut that
 * outlasts ordinary replies. When a handover lapses, the reply to its take is kept for longer,
 * since the taker may never have got it. And until its whole end has come, a <i>receipt</i> says
 * which return was the last. Both are rows of {@link Sessions}, which sweeps them.
 */
public final class Returns {
  /** In place of a session. Its rows are the handovers' numbers. */
  private static final Key RECEIPTS = new Key(Long.MIN_VALUE, Long.MIN_VALUE);

  private static final Codec<Long> SEQUENCES = Codec.of(Long.class);
  private static final long NO_RETURN = -1;

  private final Sessions sessions;

  public Returns(Context context) {
    sessions = new Sessions(context);
  }

  /** For a handover whose taker has fallen silent. */
  public void lapsed(long handover, Handovers.Stored stored) {
    byte[] reply = sessions.find(stored.session(), stored.sequence());
    if (reply != null) {
      sessions.keep(stored.session(), stored.sequence(), reply, Timings.KEEP_LAPSED_TAKE_MILLIS);
    }
    byte[] receipt = sessions.find(RECEIPTS, handover);
    keepReceipt(handover, receipt == null ? NO_RETURN : SEQUENCES.decode(receipt));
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
  void note(Request.EndHandover end) {
    if (end.isWhole()) {
      sessions.forget(RECEIPTS, end.handover());
    } else if (!end.returned().isEmpty()) {
      keepReceipt(end.handover(), end.id().sequence());
    }
  }

  /** The tuples that go back, as the reply to their take has them. */
  List<Away> handed(Request.EndHandover end, long take) {
    byte[] stored = sessions.find(end.id().session(), take);
    if (stored == null
        || !(Outgoing.REPLIES.decode(stored) instanceof Reply.Handed handed)
        || handed.handover() != end.handover()) {
      throw new Refusal(Reply.Why.EXPIRED, "the take's reply is no longer stored");
    }
    Set<Position> places = end.returned().stream().map(Away::position).collect(toSet());
    return handed.tuples().stream().filter(it -> places.contains(it.position())).toList();
  }

  private void keepReceipt(long handover, long sequence) {
    sessions.keep(RECEIPTS, handover, SEQUENCES.encode(sequence), Timings.KEEP_LAPSED_TAKE_MILLIS);
  }
}
