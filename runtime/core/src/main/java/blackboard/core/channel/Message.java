package blackboard.core.channel;

import blackboard.core.progress.Phase;
import blackboard.core.progress.Signal;
import blackboard.core.room.Pressure;
import java.util.Optional;

/** What the leaders of a space's partitions tell each other. Any may be lost, late or repeated. */
public sealed interface Message {
  /** A message as it travels, with the number of its sender's life, and its phase. */
  record Mail(long life, Phase phase, Message message) {}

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
}
