package blackboard.core.partition;

import blackboard.core.engine.tuples.Context;
import blackboard.core.ledger.Cue;
import blackboard.core.ledger.EntryHeader;
import blackboard.core.limits.PartitionLimits;
import blackboard.core.machine.Leadership;
import blackboard.core.progress.Phase;
import blackboard.core.store.Delta;
import blackboard.core.store.Dropped;
import blackboard.core.store.Store;
import blackboard.wire.FormatChange;
import blackboard.wire.codec.Output;
import java.util.ArrayDeque;
import java.util.function.LongSupplier;

/** A leader's entries that have not committed yet, each with the frozen state that it leads to. */
final class UncommittedEntries {
  /**
   * With this many entries in flight, what arrives waits and shares the next. That is all the
   * batching there is: none when idle, and more the slower commits are.
   */
  private static final int SMALL_ENTRIES = 2;

  /** A leader that has work left over gains nothing by waiting, so it runs further ahead. */
  private static final int FULL_ENTRIES = 32;

  private static final int MOST_GUESSED_BYTES = 1 << 20;

  /** An entry in flight. */
  record Proposal(Store state, Phase phase, int sizeBytes, Dropped dropped, long proposedNanos) {}

  private final Leadership leadership;
  private final ArrayDeque<Proposal> proposals = new ArrayDeque<>();
  private final LongSupplier clock;
  private final PartitionLimits limits;
  private volatile Store newest;
  private int guessedBytes = 64;
  private long bytesInFlight;
  private long proposedBytes;
  private long droppedBytes;
  private long committedCount;
  private long closed = Long.MIN_VALUE;
  private boolean workIsLeft;

  UncommittedEntries(
      Leadership leadership, Store committed, PartitionLimits limits, LongSupplier clock) {
    this.limits = limits;
    this.clock = clock;
    this.leadership = leadership;
    this.newest = committed;
  }

  /** The frozen state after the last entry. Any thread may ask. */
  Store newest() {
    return newest;
  }

  long bytesInFlight() {
    return bytesInFlight;
  }

  /**
   * What the entries in flight have replaced. The states before them hold that until they commit.
   */
  long droppedBytes() {
    return droppedBytes;
  }

  /** How many entries were proposed in this term. */
  long proposedCount() {
    return committedCount + proposals.size();
  }

  /** Their size. */
  long proposedBytes() {
    return proposedBytes;
  }

  long committedCount() {
    return committedCount;
  }

  /** A batch that a whole run waits for does not wait for company. */
  boolean hasRoom(long mostBytes, boolean awaited) {
    return proposals.size() < (workIsLeft || awaited ? FULL_ENTRIES : SMALL_ENTRIES)
        && bytesInFlight < mostBytes;
  }

  void propose(Store live, Phase phase, Cue cue, boolean hasWorkLeft) {
    // None is kept between entries, since a node may lead thousands of partitions.
    var buffer = new Output(guessedBytes);
    var header = new EntryHeader(phase);
    header.write(live, cue, buffer);
    new Delta(buffer).addDifferences(newest, live);
    Store state = live.fork();
    // What is in flight is counted plain, since that is what its states hold.
    int plainBytes = buffer.size();
    boolean compresses =
        plainBytes >= limits.leastCompressedBytes()
            && Context.levelOf(state).has(FormatChange.COMPRESSION);
    byte[] entry = compresses ? EntryHeader.compress(buffer) : buffer.toArray();
    guessedBytes = Math.min(plainBytes + plainBytes / 4, MOST_GUESSED_BYTES);
    newest = state;
    workIsLeft = hasWorkLeft;
    droppedBytes += live.droppedBytes();
    proposals.add(new Proposal(state, phase, plainBytes, live.takeDropped(), clock.getAsLong()));
    bytesInFlight += plainBytes;
    proposedBytes += plainBytes;
    // Followers serve only snapshots, and so only an entry that closes a version is news to
    // readers.
    if (header.closed() == closed) {
      leadership.proposeQuietly(entry);
    } else {
      leadership.propose(entry);
    }
    closed = header.closed();
  }

  Proposal committed() {
    Proposal oldest = proposals.remove();
    committedCount++;
    bytesInFlight -= oldest.sizeBytes;
    droppedBytes -= oldest.dropped.bytes();
    return oldest;
  }
}
