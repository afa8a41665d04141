package blackboard.topics;

import blackboard.topics.Bookmark.Witness;
import blackboard.topics.BrokerLine.Batch;
import blackboard.topics.BrokerLine.Found;
import blackboard.topics.BrokerLine.Span;
import blackboard.topics.Census.Leader;
import blackboard.topics.RecordBatch.Gap;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Predicate;
import org.apache.kafka.common.TopicIdPartition;
import org.apache.kafka.common.errors.FencedLeaderEpochException;
import org.apache.kafka.common.errors.OffsetNotAvailableException;
import org.jspecify.annotations.Nullable;

/**
 * Asks a partition's leader what its log holds at single offsets. A deposed leader shows only what
 * was confirmed, so what it has counts, but what it lacks proves nothing. Any thread may use this.
 */
record LogProbe(Brokers brokers, TopicIdPartition log) {
  /** Empty if the offset lies outside the log. */
  Optional<Witness> witnessAt(long offset) {
    return brokers.leaders.ask(
        log,
        (line, leader) ->
            line.read(leader, offset) instanceof Batch batch
                ? batch.at(offset).or(() -> Optional.of(witnessOfNoRecord(batch, offset)))
                : Optional.<Witness>empty(),
        Optional::isPresent);
  }

  private static Witness witnessOfNoRecord(Batch next, long offset) {
    boolean isMarker = next.isMarker() && next.end() == offset + 1;
    return new Witness(offset, next.epoch(), isMarker ? Witness.MARKER : null);
  }

  /**
   * Whether the log is still the one that had a witness. If its record has expired or was compacted
   * away, the leaders' epochs alone decide.
   */
  boolean stillHolds(Witness witness) {
    return stillHolds(witness, hash -> witness.hash() == null || witness.hash().equals(hash));
  }

  /** The same, for a caller that has only a part of the hash. */
  boolean stillHolds(Witness witness, Predicate<@Nullable Long> isItsHash) {
    return brokers.leaders.ask(
        log, (line, leader) -> holds(line, leader, witness, isItsHash), holds -> holds);
  }

  private boolean holds(
      BrokerLine line, Leader leader, Witness witness, Predicate<@Nullable Long> isItsHash) {
    Found found = line.read(leader, witness.offset());
    Optional<Witness> there =
        found instanceof Batch batch ? batch.at(witness.offset()) : Optional.empty();
    if (there.filter(it -> !isItsHash.test(it.hash())).isPresent()) return false;
    if (there.filter(it -> Objects.equals(it.epoch(), witness.epoch())).isPresent()) return true;
    if (divergence(line, leader, witness).isPresent()) return false;
    if (found instanceof BrokerLine.Unconfirmed) {
      throw new OffsetNotAvailableException(
          "the leader of %s does not show offset %d yet"
              .formatted(log.topicPartition(), witness.offset()));
    }
    return true;
  }

  /** The first offset that was written anew since a witness was read, if Kafka knows it. */
  Optional<Long> divergence(Witness witness) {
    return brokers
        .leaders
        .ask(log, (line, leader) -> divergence(line, leader, witness))
        .filter(it -> it >= 0);
  }

  /** Empty if the epochs agree, and -1 if they do not say where the logs part. */
  private Optional<Long> divergence(BrokerLine line, Leader leader, Witness witness) {
    int epoch = Objects.requireNonNullElse(witness.epoch(), leader.epoch());
    if (epoch > leader.epoch()) {
      throw new FencedLeaderEpochException(
          "no broker that answers knows the latest leader of " + log.topicPartition());
    }
    return Optional.of(line.endOfEpoch(leader, epoch)).filter(end -> end <= witness.offset());
  }

  /** A gap that compaction has left, unlike those of transactions' markers and aborted records. */
  Optional<Gap> compacted(List<Gap> gaps) {
    if (gaps.isEmpty()) return Optional.empty();
    // What a log explains is harmless at any replica. The topic's settings of today prove nothing.
    return brokers.leaders.ask(
        log, (line, leader) -> unexplained(line, leader, gaps), Optional::isEmpty);
  }

  /**
   * A gap is harmless only where markers and aborted batches cover it. A committed batch is not,
   * even if it is whole here, since each replica compacts in its own time. An offset that has
   * expired since the reader's own fetch counts as a marker.
   */
  private static Optional<Gap> unexplained(BrokerLine line, Leader leader, List<Gap> gaps) {
    var spans = new ArrayDeque<Span>();
    for (Gap gap : gaps) {
      for (long offset = gap.from(); offset < gap.end(); ) {
        while (!spans.isEmpty() && spans.element().end() <= offset) spans.remove();
        if (spans.isEmpty()) spans.addAll(line.spansFrom(leader, offset));
        Span next = spans.peek();
        if (next == null) break;
        if (next.first() > offset || !next.isHidden()) return Optional.of(gap);
        offset = next.end();
      }
    }
    return Optional.empty();
  }
}
