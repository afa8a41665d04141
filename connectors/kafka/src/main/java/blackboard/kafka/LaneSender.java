package blackboard.kafka;

import blackboard.client.BlackboardException;
import blackboard.client.BlackboardException.Reason;
import blackboard.client.streams.Drainer;
import blackboard.client.transport.Futures;
import blackboard.node.command.CommandException;
import blackboard.node.data.TupleJson;
import blackboard.topics.OwnedPartition;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.errors.InterruptException;

/**
 * Sends the batches of one lane's partitions, for as long as one producer lasts. Each partition has
 * one call open, and a transaction takes all batches that have come, so one that is unavailable
 * holds up no other.
 */
final class LaneSender {
  private static final Executor AFTER_A_PAUSE =
      CompletableFuture.delayedExecutor(500, TimeUnit.MILLISECONDS);

  /** A partition begins no batch until Kafka has a number for it, so that a lost one shows. */
  private static final long UNKNOWN = -1;

  private record Answer(int partition, CompletableFuture<Drainer.Batch> batch) {}

  private final Connection connection;
  private final OwnedPartition lane;
  private final KafkaProducer<byte[], byte[]> producer;
  private final ProgressTopic progress;
  private final Drainer drainer;
  private final boolean mayResend;
  private final TupleJson json;
  private final Map<Integer, Long> sent = new HashMap<>();
  private final BlockingQueue<Answer> answers = new LinkedBlockingQueue<>();
  private int openCalls;

  LaneSender(
      Connection connection,
      OwnedPartition lane,
      KafkaProducer<byte[], byte[]> producer,
      ProgressTopic progress,
      Drainer drainer,
      boolean mayResend) {
    this.connection = connection;
    this.lane = lane;
    this.producer = producer;
    this.progress = progress;
    this.drainer = drainer;
    this.mayResend = mayResend;
    json = new TupleJson(connection.space());
  }

  /** Returns once the lane is revoked, and has left nothing leased. */
  void run() {
    Map<String, ProgressTopic.Sent> bySpace = progress.read(lane);
    ProgressTopic.Sent own = bySpace.get(connection.identity());
    if (own != null) sent.putAll(own.batches());
    else if (connection.isRestored()) takeOver(bySpace);
    ProgressTopic.partitionsOf(lane, connection).forEach(it -> ask(it, Runnable::run));
    while (openCalls > 0) {
      List<Drainer.Batch> batches =
          nextAnswers().stream().flatMap(it -> toSend(it).stream()).toList();
      if (!batches.isEmpty()) send(batches);
      batches.forEach(this::goOnAfter);
    }
  }

  /** The numbers that it inherits become its own. */
  private void takeOver(Map<String, ProgressTopic.Sent> bySpace) {
    ProgressTopic.Sent start = new Takeover(connection, lane, drainer).from(bySpace);
    var records =
        new ArrayList<>(List.of(progress.generation(lane.id.partition(), start.generation())));
    start.batches().forEach((partition, batch) -> records.add(progress.record(partition, batch)));
    commit(records);
    sent.putAll(start.batches());
  }

  private void goOnAfter(Drainer.Batch batch) {
    sent.put(batch.partition(), batch.number());
    ask(batch.partition(), Runnable::run);
  }

  private void ask(int partition, Executor when) {
    long done = sent.getOrDefault(partition, UNKNOWN);
    openCalls++;
    when.execute(() -> {
      var call =
          lane.isRevoked() || done == UNKNOWN
              ? drainer.finish(partition, Math.max(0, done))
              : drainer.awaitAfter(partition, done);
      var _ = call.whenComplete((_, _) -> answers.add(new Answer(partition, call)));
    });
  }

  private List<Answer> nextAnswers() {
    try {
      var all = new ArrayList<>(List.of(answers.take()));
      answers.drainTo(all);
      openCalls -= all.size();
      return all;
    } catch (InterruptedException e) {
      throw new InterruptException(e);
    }
  }

  /**
   * Gives an answer's batch if it is news to Kafka, and otherwise asks again while that is of use.
   */
  private Optional<Drainer.Batch> toSend(Answer answer) {
    Drainer.Batch batch;
    try {
      batch = Futures.await(answer.batch);
    } catch (BlackboardException e) {
      // A deploy may mend even what is invalid.
      if (e.reason() == Reason.NOT_FOUND || e.reason() == Reason.FORBIDDEN) throw e;
      lane.say("waiting: " + e.getMessage());
      ask(answer.partition, AFTER_A_PAUSE);
      return Optional.empty();
    }
    long done = sent.getOrDefault(batch.partition(), UNKNOWN);
    if (batch.number() == done) {
      if (!lane.isRevoked()) goOnAfter(batch);
      return Optional.empty();
    }
    if (!batch.tuples().isEmpty()) requireInTurn(batch, done);
    return Optional.of(batch);
  }

  private void requireInTurn(Drainer.Batch batch, long done) {
    if (batch.number() == done + 1 || mayResend) return;
    // If a successor has sent the batches between, it has fenced this producer, and this throws.
    commit(List.of(progress.blank(lane.id.partition())));
    throw new CommandException(
        "partition %d is at batch %d, but %s knows only of %d, so nobody can tell whether its %d tuples were sent. To send them, perhaps again, run this once with --resend"
            .formatted(
                batch.partition(), batch.number(), progress.name, done, batch.tuples().size()));
  }

  private void send(List<Drainer.Batch> batches) {
    var records = new ArrayList<ProducerRecord<byte[], byte[]>>();
    for (Drainer.Batch batch : batches) {
      for (Record tuple : batch.tuples()) {
        records.add(
            new ProducerRecord<>(
                connection.topic(), json.keyOf(batch.type(), tuple), json.write(tuple)));
      }
      records.add(progress.record(batch.partition(), batch.number()));
    }
    commit(records);
  }

  private void commit(List<ProducerRecord<byte[], byte[]>> records) {
    progress.requireUnchanged();
    producer.beginTransaction();
    for (var record : records) {
      // The failure of any record fails the commit.
      var _ = producer.send(record);
    }
    producer.commitTransaction();
  }
}
