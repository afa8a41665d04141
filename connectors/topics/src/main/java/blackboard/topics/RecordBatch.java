package blackboard.topics;

import java.util.List;
import org.apache.kafka.clients.consumer.ConsumerRecord;

/**
 * All the records of one partition from offset {@code from} to just before {@code end}. There may
 * be none, since transactions and compaction leave gaps.
 */
public record RecordBatch(long from, long end, List<ConsumerRecord<byte[], byte[]>> records) {
  /** The batch that ends after so many records. */
  public RecordBatch first(int count) {
    return count >= records.size()
        ? this
        : new RecordBatch(from, records.get(count).offset(), records.subList(0, count));
  }
}
