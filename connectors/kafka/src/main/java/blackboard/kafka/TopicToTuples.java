package blackboard.kafka;

import blackboard.client.BlackboardException;
import blackboard.client.BlackboardException.Refused;
import blackboard.client.streams.Appender;
import blackboard.client.transport.Futures;
import blackboard.node.data.TupleJson;
import blackboard.program.Schema;
import blackboard.topics.Brokers;
import blackboard.topics.GroupNote;
import blackboard.topics.OwnedPartition;
import blackboard.topics.RecordBatch;
import blackboard.topics.RejectedTopic;
import blackboard.topics.RejectedTopic.Rejection;
import blackboard.topics.TopicReader;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Appends each partition of a topic to a space. The space itself drops what it has had, so it does
 * not matter how late the group's offsets are, or how long an old owner goes on.
 */
record TopicToTuples(Connection connection, Brokers brokers, RejectedTopic rejected) {
  void run() {
    TopicReader.follow(
        brokers, connection.topic(), connection.group(), partition -> new Worker(partition).run());
  }

  private final class Worker {
    private final OwnedPartition partition;
    private final String source;
    private @Nullable Appender appender;

    Worker(OwnedPartition partition) {
      this.partition = partition;
      source =
          "kafka %s %d %s %s"
              .formatted(
                  partition.topicId,
                  partition.id.partition(),
                  connection.type(),
                  connection.group());
    }

    void run() {
      long saved = insist(Appender::savedBelow);
      // Kafka forgets a group that has been away for days, and the space does not.
      if (saved > partition.inherited.map(GroupNote::offset).orElse(0L)) partition.startAt(saved);
      else partition.start();
      partition.claim(connection.identity());
      while (true) {
        RecordBatch records = partition.next();
        partition.done(insist(to -> save(records, to)), "");
      }
    }

    private RecordBatch save(RecordBatch records, Appender to) {
      Appender.Batch batch = to.batch(records.from(), records.end());
      Map<Schema, Function<byte[], Record>> readers = new HashMap<>();
      var bad = new ArrayList<Rejection>();
      for (var record : records.records()) {
        byte[] text = Objects.requireNonNullElseGet(record.value(), () -> new byte[0]);
        try {
          batch.add(
              record.offset(),
              program ->
                  readers
                      .computeIfAbsent(program, it -> TupleJson.readerOfOne(it, connection.type()))
                      .apply(text));
        } catch (Refused e) {
          bad.add(new Rejection(record, e.getMessage()));
        }
      }
      // Once the batch is saved, no successor need look at its records again.
      rejected.add(partition, bad);
      Futures.await(batch.save());
      return records;
    }

    private <T> T insist(Function<Appender, T> step) {
      while (true) {
        try {
          if (appender == null) {
            appender = Futures.await(Appender.open(connection.space(), source));
            appender.requireType(connection.type());
          }
          return step.apply(appender);
        } catch (BlackboardException e) {
          appender = null;
          switch (e.reason()) {
            case BUSY, FULL, UNAVAILABLE, EXPIRED -> partition.retryAfter(e.getMessage());
            case INVALID, NOT_FOUND, TOO_LARGE, FORBIDDEN -> throw e;
          }
        }
      }
    }
  }
}
