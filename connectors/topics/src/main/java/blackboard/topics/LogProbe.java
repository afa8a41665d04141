package blackboard.topics;

import blackboard.topics.Bookmark.Witness;
import blackboard.topics.BrokerLine.Batch;
import blackboard.topics.BrokerLine.Found;
import blackboard.topics.Census.Leader;
import blackboard.topics.RecordBatch.Gap;
import java.util.Comparator;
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
    if (brokers.isCompacted(log.topic()).orElse(true)) {
      // Each replica compacts in its own time, so not even a record that is there counts.
      return brokers.leaders.ask(
          log,
          (line, leader) -> gaps.stream().filter(it -> lacksSome(line, leader, it)).findFirst());
    }
    // A topic may have been compacted for a while, which one gap shows as well as all.
    Optional<Gap> widest = gaps.stream().max(Comparator.comparingLong(it -> it.end() - it.from()));
    return brokers.leaders.ask(
        log, (line, leader) -> widest.filter(it -> lacksSome(line, leader, it)), Optional::isEmpty);
  }

  /**
   * A marker is a batch of one offset, with no record that a consumer is shown. So is a producer's
   * last batch, which stays when it has been emptied. An offset that has expired since the reader's
   * own fetch counts as a marker.
   */
  private static boolean lacksSome(BrokerLine line, Leader leader, Gap gap) {
    long offset = gap.from();
    while (offset < gap.end()) {
      if (!(line.read(leader, offset) instanceof Batch batch)) return false;
      if (batch.records().isEmpty()) {
        if (batch.end() != offset + 1 || !batch.isMarker()) return true;
        offset++;
      }
      if (!batch.records().isEmpty()
          && !(batch.isInTransaction() && line.isAborted(leader, offset))) {
        // The replica that the reader fetched from has compacted what this one still has.
        return true;
      }
      for (Witness record : batch.records()) {
        if (offset < gap.end() && record.offset() != offset++) return true;
      }
    }
    return false;
  }
}
