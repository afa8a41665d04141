package blackboard.topics;

import java.io.IOException;
import java.util.Map;
import java.util.Optional;
import org.apache.kafka.clients.ApiVersions;
import org.apache.kafka.clients.ClientUtils;
import org.apache.kafka.clients.DefaultHostResolver;
import org.apache.kafka.clients.ManualMetadataUpdater;
import org.apache.kafka.clients.NetworkClient;
import org.apache.kafka.clients.NetworkClientUtils;
import org.apache.kafka.clients.consumer.ConsumerConfig;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.TopicIdPartition;
import org.apache.kafka.common.errors.NetworkException;
import org.apache.kafka.common.errors.TimeoutException;
import org.apache.kafka.common.metrics.Metrics;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.FetchRequest;
import org.apache.kafka.common.requests.FetchResponse;
import org.apache.kafka.common.utils.Time;
import org.apache.kafka.common.utils.internals.LogContext;

/**
 * Tells a transaction's marker from a batch that compaction has emptied. A consumer shows both as
 * an offset without a record, so this reads the batch's header through the layer beneath, which
 * Kafka may change in any release. One thread at a time may use it.
 */
final class MarkerProbe implements AutoCloseable {
  private static final int CALL_MILLIS = 10_000;

  private final Metrics metrics = new Metrics();
  private final NetworkClient network;

  MarkerProbe(ConsumerConfig settings) {
    network =
        ClientUtils.createNetworkClient(
            settings,
            settings.getList("bootstrap.servers"),
            settings.getString("client.id"),
            metrics,
            "markers",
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

  /** An offset that has expired since the reader's own fetch counts as a marker. */
  boolean isMarker(Node leader, TopicIdPartition id, long offset) {
    var oneBatch = new FetchRequest.PartitionData(id.topicId(), offset, -1, 1, Optional.empty());
    FetchResponse reply =
        fetch(
            leader,
            FetchRequest.Builder.forConsumer(
                ApiKeys.FETCH.latestVersion(false), 0, 0, Map.of(id.topicPartition(), oneBatch)));
    reply.error().maybeThrow();
    // A broker that throttles its caller sends no partition.
    for (var topic : reply.data().responses()) {
      var found = topic.partitions().getFirst();
      Errors error = Errors.forCode(found.errorCode());
      if (error == Errors.OFFSET_OUT_OF_RANGE) return true;
      error.maybeThrow();
      var batches = FetchResponse.recordsOrFail(found).batches().iterator();
      if (batches.hasNext()) return batches.next().isControlBatch();
    }
    throw new TimeoutException("cannot read " + id.topicPartition() + " at offset " + offset);
  }

  private FetchResponse fetch(Node leader, FetchRequest.Builder request) {
    try {
      if (!NetworkClientUtils.awaitReady(network, leader, Time.SYSTEM, CALL_MILLIS)) {
        throw new TimeoutException("cannot reach " + leader);
      }
      var sent =
          network.newClientRequest(leader.idString(), request, Time.SYSTEM.milliseconds(), true);
      return (FetchResponse)
          NetworkClientUtils.sendAndReceive(network, sent, Time.SYSTEM).responseBody();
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
