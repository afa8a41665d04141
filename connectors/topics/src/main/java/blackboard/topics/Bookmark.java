package blackboard.topics;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.nio.ByteBuffer;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import java.util.zip.CRC32C;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.common.utils.Utils;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.DeserializationFeature;
import tools.jackson.databind.json.JsonMapper;

/**
 * How far a group has read a partition, in which log and for what. Unlike the group's offset, it
 * outlives a reset, a week's absence and the topic itself. It is stored as JSON, so its components
 * must keep their names.
 *
 * @param done all records before this offset are dealt with
 * @param offeredEnd those from there to this offset may have been saved
 * @param witness the last thing that was read, if the log had one
 * @param settledPartitions the topic's count of partitions when {@link KeyOrder} was last satisfied
 * @param isBroken whether the log was found to have lost what was read
 * @param hasUncounted whether the space has had records of this log without learning their offsets
 */
record Bookmark(
    Start start,
    long done,
    long offeredEnd,
    @Nullable Witness witness,
    int settledPartitions,
    boolean isBroken,
    boolean hasUncounted) {
  /** A number that a stored bookmark lacks is 0. */
  static final JsonMapper JSON =
      JsonMapper.builder().disable(DeserializationFeature.FAIL_ON_NULL_FOR_PRIMITIVES).build();

  /** An old owner may write after its successor, so the last that was written need not be this. */
  static final Comparator<Bookmark> BY_PROGRESS =
      Comparator.<Bookmark>comparingInt(it -> it.start.resets)
          .thenComparing(Bookmark::isBroken)
          .thenComparingLong(Bookmark::done)
          .thenComparingLong(it -> it.witness == null ? -1 : it.witness.offset);

  /** The same, but in a log that no longer holds this witness. */
  Bookmark brokenAt(Witness lost) {
    return new Bookmark(start, done, offeredEnd, lost, settledPartitions, true, hasUncounted);
  }

  /** The group's former logs, once it has left this one too. */
  List<FormerLog> logsSoFar() {
    var present = new FormerLog(start.topicId, start.log, start.origin, done);
    return Stream.concat(start.formerLogs.stream(), Stream.of(present)).toList();
  }

  /** A log that lost its end or its topic, and the offsets between which the group had read it. */
  record FormerLog(String topicId, String log, long origin, long done) {}

  /**
   * What held when the group began, or when an operator last set its offset.
   *
   * @param log a name that changes whenever offsets get another meaning
   * @param resets how often an operator has set the offset
   * @param partitions those beyond this count were added later, so none of their records is old
   * @param end the log's end, before which the group takes whatever is left
   * @param origin the group has read nothing of this log before it
   * @param jumps those in this log, with the oldest first
   * @param formerLogs those that the group has left, with the oldest first
   * @param predatesLog whether the space is from a backup that ends in a former log
   */
  record Start(
      String purpose,
      String topicId,
      String log,
      int resets,
      int partitions,
      long end,
      long origin,
      @JsonInclude(JsonInclude.Include.NON_EMPTY) List<Jump> jumps,
      @JsonInclude(JsonInclude.Include.NON_EMPTY) List<FormerLog> formerLogs,
      @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean predatesLog) {
    Start {
      formerLogs = List.copyOf(Objects.requireNonNullElse(formerLogs, List.of()));
      jumps = List.copyOf(Objects.requireNonNullElse(jumps, List.of()));
    }

    Start(
        String purpose,
        String topicId,
        String log,
        int resets,
        int partitions,
        long end,
        long origin) {
      this(purpose, topicId, log, resets, partitions, end, origin, List.of(), List.of(), false);
    }

    boolean isFor(String wanted) {
      return Purposes.areSame(purpose, wanted);
    }

    Start with(Jump jump) {
      List<Jump> more = Stream.concat(jumps.stream(), Stream.of(jump)).toList();
      return new Start(
          purpose, topicId, log, resets, partitions, end, origin, more, formerLogs, predatesLog);
    }

    Start after(List<FormerLog> logs) {
      return new Start(
          purpose, topicId, log, resets, partitions, end, origin, jumps, logs, predatesLog);
    }

    /** The reading whose names another gives to its batches. */
    int namesOf(int reading) {
      return jumps.stream()
          .filter(it -> it.reading() == reading)
          .mapToInt(Jump::namesOf)
          .reduce(reading, Math::min);
    }
  }

  /**
   * What a log held at one offset. While it still does, it has lost nothing before that.
   *
   * @param epoch that of the leader which wrote it
   * @param hash none for a gap, which another replica may not have compacted yet
   */
  record Witness(long offset, @Nullable Integer epoch, @Nullable Long hash) {
    /** In place of the hash of a transaction's marker, where no replica has a record. */
    static final long MARKER = 0x6d61726b6572L;

    static Witness of(ConsumerRecord<byte[], byte[]> record) {
      return of(
          record.offset(),
          record.leaderEpoch().orElse(-1),
          record.timestamp(),
          Utils.wrapNullable(record.key()),
          Utils.wrapNullable(record.value()));
    }

    static Witness of(
        long offset,
        int epoch,
        long timestamp,
        @Nullable ByteBuffer key,
        @Nullable ByteBuffer value) {
      var parts =
          ByteBuffer.allocate(3 * Long.BYTES)
              .putLong(timestamp)
              .putLong(hashOf(key))
              .putLong(hashOf(value));
      return new Witness(offset, epoch < 0 ? null : epoch, hashOf(parts.flip()));
    }

    private static long hashOf(@Nullable ByteBuffer bytes) {
      var hash = new CRC32C();
      if (bytes != null) hash.update(bytes);
      return hash.getValue();
    }
  }
}
