package blackboard.core.channel;

import blackboard.core.progress.Phase;
import blackboard.core.progress.Signal;
import blackboard.core.room.Pressure;
import blackboard.wire.codec.Since;
import java.util.List;
import java.util.Optional;

/** What the leaders of a space's partitions tell each other. Any may be lost, late or repeated. */
public sealed interface Message {
  /**
   * A message as it travels, with the number of its sender's life, and its phase.
   *
   * @param excessMillis for how long its sender expects to have no room for new work
   */
  record Mail(long life, Phase phase, Message message, @Since(7) int excessMillis) {
    public Mail(long life, Phase phase, Message message) {
      this(life, phase, message, 0);
    }
  }

  /**
   * A channel's encoded {@link Chunk}, numbered from 0.
   *
   * @param committed how many chunks its sender has committed from the opposite channel, at least
   */
  record Data(long sequence, byte[] chunk, long committed) implements Message {}

  /**
   * How many chunks the receiver has committed, and how many it holds in all.
   *
   * @param resend whether the sender should go on from {@code held}: later ones were lost, or it
   *     may begin new {@link Trials}
   */
  record Ack(long committed, long held, boolean resend, Pressure pressure) implements Message {}

  /** Asks for an {@link Ack}, having sent this many chunks. */
  record Poke(long sent) implements Message {}

  record Progress(Signal signal) implements Message {}

  /** Asks for a {@link Poke}, which shows whether an owed chunk is lost or only slow. */
  record Claim() implements Message {}

  /**
   * Asks for a {@link Stand}, after a partition has gone back.
   *
   * @param compares whether its receiver must first stop, and take up the mail's life
   */
  record Inquiry(boolean compares) implements Message {}

  /**
   * Where its sender stands. The mail's phase is its bid for the life's first.
   *
   * @param compares as in the inquiry
   * @param tiers its stored row of tiers that were gained in place
   */
  record Stand(boolean compares, Splice.Ends ends, Optional<byte[]> tiers) implements Message {}

  /** Unique among one partition's announcements. */
  @Since(7)
  record AnnouncementId(long term, long life, long number) {}

  /**
   * Outputs may be coming.
   *
   * @param keys as {@link ExpectedOutputs#hashesOf} gives them
   * @param graceMillis for how long after its arrival nobody can have given them up
   */
  @Since(7)
  record Announce(AnnouncementId id, int[] keys, long graceMillis) implements Message {}

  /**
   * An {@link Announce} is stored, unless it is barred.
   *
   * @param barredBy the partition whose output is overdue at one of its keys
   */
  @Since(7)
  record Expecting(AnnouncementId id, Optional<Integer> barredBy) implements Message {}

  /** Asks for a {@link Settled}. */
  @Since(7)
  record AskOutcome(List<AnnouncementId> ids) implements Message {}

  /** Whatever these announcements bring lies in the channel's first so many chunks. */
  @Since(7)
  record Settled(List<AnnouncementId> ids, long chunks) implements Message {}

  /**
   * Its sender expects to send a later tier no more in a run. That is only a guess.
   *
   * @param chunks how many the channel has by then
   * @param goesOn whether it will say the same of the next run, even if it sends nothing then
   */
  @Since(7)
  record Done(long run, long chunks, boolean goesOn) implements Message {}
}
