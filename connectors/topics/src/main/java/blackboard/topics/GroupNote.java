package blackboard.topics;

import java.util.Optional;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.Uuid;
import org.jspecify.annotations.Nullable;

/**
 * What a group stores for one partition. Kafka's own tools store only an offset, which leaves both
 * texts empty.
 *
 * @param purpose what the group serves
 * @param text whatever one owner tells the next
 */
public record GroupNote(long offset, String purpose, String text) {
  /** Empty also if the offset counts the records of an earlier topic with the same name. */
  static Optional<GroupNote> read(@Nullable OffsetAndMetadata stored, Uuid topic) {
    if (stored == null) return Optional.empty();
    String[] lines = stored.metadata().split("\n", 3);
    return lines.length < 3
        ? Optional.of(new GroupNote(stored.offset(), "", ""))
        : Optional.of(new GroupNote(stored.offset(), lines[1], lines[2]))
            .filter(_ -> lines[0].equals(topic.toString()));
  }

  /** Whether an operator has set the offset, and no reader has started since. */
  boolean isOperators() {
    return purpose.isEmpty();
  }

  /** Whether a reader of 0.5.0, which keeps no bookmark, has read since that one was stored. */
  boolean isAheadOf(Optional<Bookmark> bookmark) {
    return !isOperators()
        && bookmark.stream().allMatch(it -> it.start().isFor(purpose))
        && offset > bookmark.map(it -> Math.max(it.done(), it.offeredEnd())).orElse(0L);
  }

  boolean countsFor(String wanted) {
    return isOperators() || Purposes.areSame(purpose, wanted);
  }

  OffsetAndMetadata toStore(Uuid topic) {
    return new OffsetAndMetadata(offset, String.join("\n", topic.toString(), purpose, text));
  }
}
