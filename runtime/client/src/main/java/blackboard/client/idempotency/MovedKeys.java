package blackboard.client.idempotency;

import blackboard.wire.codec.Codec;
import blackboard.wire.codec.MalformedException;
import blackboard.wire.space.Memo;
import blackboard.wire.space.Reply;
import blackboard.wire.space.TakeStep;

/**
 * Keeps idempotency keys through a restore into another count of partitions. All that is remembered
 * of a session goes to that session's home, and the key's use tells a repeat to look there.
 */
public final class MovedKeys {
  private static final int PIECE_BITS = 32;
  private static final Codec<Reply> REPLIES = Codec.of(Reply.class);

  private MovedKeys() {}

  /** A write's requests have the same numbers at each partition, so at one they need others. */
  static long sequenceOf(int formerPartition, long sequence) {
    return (formerPartition + 1L) << PIECE_BITS | sequence;
  }

  public static Memo moved(Memo.Replied memo, int formerPartition, int formerPartitions) {
    Reply reply = REPLIES.decode(memo.reply());
    boolean isRenumbered = reply instanceof Reply.Saved && memo.sequence() >> PIECE_BITS == 0;
    return new Memo.Replied(
        memo.session(),
        isRenumbered ? sequenceOf(formerPartition, memo.sequence()) : memo.sequence(),
        memo.ageMillis(),
        reply instanceof Reply.Remembered(byte[] use)
            ? REPLIES.encode(new Reply.Remembered(movedUse(use, formerPartitions)))
            : memo.reply());
  }

  /** Any writer can have any bytes remembered, and those must not fail a restore. */
  private static byte[] movedUse(byte[] use, int formerPartitions) {
    try {
      return KeyUse.decode(use).movedFrom(formerPartitions).encode();
    } catch (MalformedException _) {
      return use;
    }
  }

  /** A take that had tried a partition now finds its reply at its home. */
  public static Memo movedTo(int home, Memo.Stepped memo) {
    try {
      TakeStep step = TakeStep.CODEC.decode(memo.step());
      byte[] atHome = TakeStep.CODEC.encode(new TakeStep(home, step.chooser()));
      return step.choice() < 0
          ? memo
          : new Memo.Stepped(memo.session(), memo.ageMillis(), memo.number(), atHome);
    } catch (MalformedException _) {
      return memo;
    }
  }
}
