package blackboard.topics;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.PriorityQueue;
import java.util.Set;
import org.apache.kafka.clients.ApiVersions;
import org.apache.kafka.clients.ClientUtils;
import org.apache.kafka.clients.DefaultHostResolver;
import org.apache.kafka.clients.ManualMetadataUpdater;
import org.apache.kafka.clients.NetworkClient;
import org.apache.kafka.clients.NetworkClientUtils;
import org.apache.kafka.clients.consumer.ConsumerConfig;
import org.apache.kafka.common.IsolationLevel;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.NetworkException;
import org.apache.kafka.common.errors.TimeoutException;
import org.apache.kafka.common.errors.TopicAuthorizationException;
import org.apache.kafka.common.message.FetchResponseData.AbortedTransaction;
import org.apache.kafka.common.message.FetchResponseData.PartitionData;
import org.apache.kafka.common.message.ListOffsetsRequestData.ListOffsetsPartition;
import org.apache.kafka.common.message.OffsetForLeaderEpochRequestData.OffsetForLeaderPartition;
import org.apache.kafka.common.message.OffsetForLeaderEpochRequestData.OffsetForLeaderTopic;
import org.apache.kafka.common.message.OffsetForLeaderEpochRequestData.OffsetForLeaderTopicCollection;
import org.apache.kafka.common.metrics.Metrics;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.apache.kafka.common.requests.AbstractRequest;
import org.apache.kafka.common.requests.AbstractResponse;
import org.apache.kafka.common.requests.FetchRequest;
import org.apache.kafka.common.requests.FetchResponse;
import org.apache.kafka.common.requests.ListOffsetsRequest;
import org.apache.kafka.common.requests.ListOffsetsResponse;
import org.apache.kafka.common.requests.MetadataRequest;
import org.apache.kafka.common.requests.MetadataResponse;
import org.apache.kafka.common.requests.OffsetsForLeaderEpochRequest;
import org.apache.kafka.common.requests.OffsetsForLeaderEpochResponse;
import org.apache.kafka.common.utils.Time;
import org.apache.kafka.common.utils.internals.BufferSupplier;
import org.apache.kafka.common.utils.internals.LogContext;

/**
 * A connection to one broker. Kafka's clients choose their brokers themselves, and hide a batch's
 * header, so this uses the layer beneath them, which Kafka may change in any release. Each question
 * about a log names its leader's epoch, and a broker in another epoch refuses it. One thread at a
 * time may use this.
 */
final class BrokerLine implements AutoCloseable {
  /** An end of a log. */
  enum Edge {
    OLDEST(ListOffsetsRequest.EARLIEST_TIMESTAMP, IsolationLevel.READ_UNCOMMITTED),
    /** It counts open transactions too. */
    END(ListOffsetsRequest.LATEST_TIMESTAMP, IsolationLevel.READ_UNCOMMITTED),
    /** Where the first open transaction begins, or else the end. */
    DECIDED_END(ListOffsetsRequest.LATEST_TIMESTAMP, IsolationLevel.READ_COMMITTED);

    private final long timestamp;
    private final IsolationLevel isolation;

    Edge(long timestamp, IsolationLevel isolation) {
      this.timestamp = timestamp;
      this.isolation = isolation;
    }
  }

  /** What a log has at an offset. */
  sealed interface Found {}

  /** The offset has expired, or lies beyond the log. */
  record Outside() implements Found {}

  /** The leader may have the offset, but does not show it yet. */
  record Unconfirmed() implements Found {}

  /**
   * The first of the producers' batches that ends after the offset, even if it was aborted.
   *
   * @param records those from the offset on. A batch may unpack to any size, so they are only
   *     witnesses.
   * @param epoch that of the leader which wrote it
   */
  record Batch(List<Bookmark.Witness> records, long end, int epoch, boolean isMarker)
      implements Found {
    Optional<Bookmark.Witness> at(long offset) {
      return records.stream().findFirst().filter(it -> it.offset() == offset);
    }
  }

  /**
   * The offsets of one of the producers' batches.
   *
   * @param isHidden whether it is a marker or was aborted, so that no consumer is shown it
   */
  record Span(long first, long end, boolean isHidden) {}

  private static final int SPANS_BYTES = 256 << 10;
  private static final int CALL_MILLIS = 10_000;

  private final Node broker;
  private final Metrics metrics = new Metrics();
  private final NetworkClient network;

  BrokerLine(Node broker, ConsumerConfig settings) {
    this.broker = broker;
    network =
        ClientUtils.createNetworkClient(
            settings,
            settings.getList("bootstrap.servers"),
            settings.getString("client.id"),
            metrics,
            "line",
            new LogContext(),
            new ApiVersions(),
            Time.SYSTEM,
            1,
            CALL_MILLIS,
            null,
            new ManualMetadataUpdater(),
            new DefaultHostResolver(),
            null,
            null);
  }

  /** A broker closes a connection that has been idle for long. */
  boolean isBroken() {
    var _ = network.poll(0, Time.SYSTEM.milliseconds());
    return network.connectionFailed(broker);
  }

  Census.View view(String topic) {
    var reply = (MetadataResponse) call(new MetadataRequest.Builder(List.of(topic), false));
    var found = reply.topicMetadata().iterator().next();
    if (found.error() == Errors.UNKNOWN_TOPIC_OR_PARTITION) {
      return new Census.View(reply.brokersById(), Optional.empty(), Map.of());
    }
    if (found.error() == Errors.TOPIC_AUTHORIZATION_FAILED) {
      throw new TopicAuthorizationException(Set.of(topic));
    }
    found.error().maybeThrow();
    Map<Integer, Census.Lead> leads = new HashMap<>();
    for (var it : found.partitionMetadata()) {
      leads.put(
          it.partition(),
          new Census.Lead(it.leaderId.orElse(-1), it.leaderEpoch.orElse(-1), it.inSyncReplicaIds));
    }
    return new Census.View(reply.brokersById(), Optional.of(found.topicId()), leads);
  }

  /** Of partitions that this broker leads. */
  Map<TopicPartition, Long> offsets(List<Census.Leader> partitions, Edge edge) {
    Map<TopicPartition, ListOffsetsPartition> asked = new HashMap<>();
    for (Census.Leader it : partitions) {
      asked.put(
          it.log().topicPartition(),
          new ListOffsetsPartition()
              .setPartitionIndex(it.log().partition())
              .setCurrentLeaderEpoch(it.epoch())
              .setTimestamp(edge.timestamp));
    }
    var request =
        ListOffsetsRequest.Builder.forConsumer(true, edge.isolation)
            .setTargetTimes(ListOffsetsRequest.toListOffsetsTopics(asked))
            .setTimeoutMs(CALL_MILLIS);
    Map<TopicPartition, Long> offsets = new HashMap<>();
    for (var topic : ((ListOffsetsResponse) call(request)).topics()) {
      for (var it : topic.partitions()) {
        Errors.forCode(it.errorCode()).maybeThrow();
        offsets.put(new TopicPartition(topic.name(), it.partitionIndex()), it.offset());
      }
    }
    return offsets;
  }

  /**
   * Where the records of an epoch and those before it end, or -1 if the leader cannot say. For its
   * own epoch that counts even what its followers lack.
   */
  long endOfEpoch(Census.Leader leader, int epoch) {
    var partition =
        new OffsetForLeaderPartition()
            .setPartition(leader.log().partition())
            .setCurrentLeaderEpoch(leader.epoch())
            .setLeaderEpoch(epoch);
    var topics = new OffsetForLeaderTopicCollection();
    topics.add(
        new OffsetForLeaderTopic()
            .setTopic(leader.log().topic())
            .setPartitions(List.of(partition)));
    var reply =
        (OffsetsForLeaderEpochResponse)
            call(OffsetsForLeaderEpochRequest.Builder.forConsumer(topics));
    var found =
        requireNonNull(reply.data().topics().find(leader.log().topic())).partitions().getFirst();
    Errors.forCode(found.errorCode()).maybeThrow();
    return found.endOffset();
  }

  Found read(Census.Leader leader, long offset) {
    PartitionData found = fetch(leader, offset, 1, IsolationLevel.READ_UNCOMMITTED);
    if (Errors.forCode(found.errorCode()) == Errors.OFFSET_OUT_OF_RANGE) return new Outside();
    var batches = FetchResponse.recordsOrFail(found).batches().iterator();
    if (batches.hasNext()) return unpack(batches.next(), offset);
    if (offset >= found.highWatermark()) return new Unconfirmed();
    throw unreadable(leader, offset);
  }

  /**
   * Some batches that end after an offset which a consumer has passed, or none if the log no longer
   * has that offset. It unpacks no record.
   */
  List<Span> spansFrom(Census.Leader leader, long offset) {
    PartitionData found = fetch(leader, offset, SPANS_BYTES, IsolationLevel.READ_COMMITTED);
    var aborts = new PriorityQueue<>(Comparator.comparingLong(AbortedTransaction::firstOffset));
    aborts.addAll(Objects.requireNonNullElse(found.abortedTransactions(), List.of()));
    Set<Long> aborting = new HashSet<>();
    List<Span> spans = new ArrayList<>();
    for (RecordBatch batch : FetchResponse.recordsOrFail(found).batches()) {
      while (!aborts.isEmpty() && aborts.element().firstOffset() <= batch.lastOffset()) {
        aborting.add(aborts.remove().producerId());
      }
      if (batch.isControlBatch()) aborting.remove(batch.producerId());
      boolean isHidden =
          batch.isControlBatch()
              || (batch.isTransactional() && aborting.contains(batch.producerId()));
      spans.add(new Span(batch.baseOffset(), batch.nextOffset(), isHidden));
    }
    // A new leader may have the offset, and not show it yet.
    if (spans.isEmpty()
        && Errors.forCode(found.errorCode()) == Errors.NONE
        && offset < endOfEpoch(leader, leader.epoch())) {
      throw unreadable(leader, offset);
    }
    return spans;
  }

  /**
   * It brings one batch at least. It names the topic by its id, so a namesake's records cannot pass
   * for its own.
   */
  private PartitionData fetch(
      Census.Leader leader, long offset, int bytes, IsolationLevel isolation) {
    var wanted =
        new FetchRequest.PartitionData(
            leader.log().topicId(), offset, -1, bytes, Optional.of(leader.epoch()));
    var reply =
        (FetchResponse)
            call(
                FetchRequest.Builder.forConsumer(
                        ApiKeys.FETCH.latestVersion(false),
                        0,
                        0,
                        Map.of(leader.log().topicPartition(), wanted))
                    .isolationLevel(isolation));
    reply.error().maybeThrow();
    // A broker that throttles its caller sends no partition.
    if (reply.data().responses().isEmpty()) throw unreadable(leader, offset);
    PartitionData found = reply.data().responses().getFirst().partitions().getFirst();
    Errors error = Errors.forCode(found.errorCode());
    if (error != Errors.OFFSET_OUT_OF_RANGE) error.maybeThrow();
    return found;
  }

  private static TimeoutException unreadable(Census.Leader leader, long offset) {
    return new TimeoutException(
        "cannot read " + leader.log().topicPartition() + " at offset " + offset);
  }

  private static Batch unpack(RecordBatch batch, long offset) {
    var records = new ArrayList<Bookmark.Witness>();
    int epoch = batch.partitionLeaderEpoch();
    if (!batch.isControlBatch()) {
      try (var all = batch.streamingIterator(BufferSupplier.NO_CACHING)) {
        all.forEachRemaining(it -> {
          if (it.offset() >= offset) {
            records.add(
                Bookmark.Witness.of(it.offset(), epoch, it.timestamp(), it.key(), it.value()));
          }
        });
      }
    }
    return new Batch(records, batch.nextOffset(), epoch, batch.isControlBatch());
  }

  private AbstractResponse call(AbstractRequest.Builder<?> request) {
    try {
      if (!NetworkClientUtils.awaitReady(network, broker, Time.SYSTEM, CALL_MILLIS)) {
        throw new TimeoutException("cannot reach " + broker);
      }
      var sent =
          network.newClientRequest(broker.idString(), request, Time.SYSTEM.milliseconds(), true);
      return NetworkClientUtils.sendAndReceive(network, sent, Time.SYSTEM).responseBody();
    } catch (IOException e) {
      throw new NetworkException(e);
    }
  }

  @Override
  public void close() {
    network.close();
    metrics.close();
  }
}
