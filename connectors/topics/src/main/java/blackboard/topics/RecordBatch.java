package blackboard.topics;

import java.util.ArrayList;
import java.util.List;
import org.apache.kafka.clients.consumer.ConsumerRecord;

/**
 * All the records of one partition from offset {@code from} to just before {@code end}. There may
 * be none, since transactions and compaction leave gaps.
 */
public record RecordBatch(long from, long end, List<ConsumerRecord<byte[], byte[]>> records) {
  /** Offsets without a record. */
  record Gap(long from, long end) {}

  /** The batch that ends after so many records. */
  public RecordBatch first(int count) {
    return count >= records.size()
        ? this
        : new RecordBatch(from, records.get(count).offset(), records.subList(0, count));
  }

  /** The batch that ends at an offset, or else sooner. */
  RecordBatch upTo(long offset) {
    var before = records.stream().takeWhile(it -> it.offset() < offset).toList();
    return new RecordBatch(from, Math.min(end, offset), before);
  }

  /** What {@link #first} leaves. */
  public RecordBatch after(int count) {
    return new RecordBatch(first(count).end, end, records.subList(count, records.size()));
  }

  List<Gap> gaps() {
    var gaps = new ArrayList<Gap>();
    long expected = from;
    for (var record : records) {
      if (record.offset() > expected) gaps.add(new Gap(expected, record.offset()));
      expected = record.offset() + 1;
    }
    if (end > expected) gaps.add(new Gap(expected, end));
    return gaps;
  }
}
