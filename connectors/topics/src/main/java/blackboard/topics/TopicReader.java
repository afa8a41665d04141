package blackboard.topics;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.kafka.clients.consumer.CloseOptions;
import org.apache.kafka.clients.consumer.CommitFailedException;
import org.apache.kafka.clients.consumer.ConsumerRebalanceListener;
import org.apache.kafka.clients.consumer.ConsumerRecords;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.consumer.OffsetOutOfRangeException;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.errors.FencedMemberEpochException;
import org.apache.kafka.common.errors.InterruptException;
import org.apache.kafka.common.errors.RebalanceInProgressException;
import org.apache.kafka.common.errors.RetriableException;
import org.apache.kafka.common.errors.StaleMemberEpochException;
import org.apache.kafka.common.errors.UnknownMemberIdException;

/**
 * Follows a topic as a member of a group, with a worker thread for each partition that it gets. The
 * consumer is polled however long a worker waits, so an outage of the destination causes no
 * rebalance. Only a worker moves an offset.
 */
public final class TopicReader {
  private static final Duration BUSY_POLL = Duration.ofMillis(3);
  private static final Duration IDLE_POLL = Duration.ofMillis(100);
  private static final Duration CALL_TIME = Duration.ofSeconds(5);

  /** How long a worker gets to finish its batch, when its partition is taken away. */
  private static final Duration HANDOVER_TIME = Duration.ofSeconds(10);

  /** Under ZooKeeper a broker that starts hears of the brokers first, and of the topics later. */
  private static final Duration LEAST_ABSENCE = Duration.ofSeconds(30);

  private static final Duration BETWEEN_LOOKS = Duration.ofSeconds(5);

  private static final int LIKELY_PARTITIONS = 64;

  private record Worker(OwnedPartition partition, Thread thread) {}

  private final Brokers brokers;
  private final String group;
  private final KafkaConsumer<byte[], byte[]> consumer;
  private final Consumer<OwnedPartition> work;
  private final Notices notices = new Notices();
  private final Map<TopicPartition, Worker> workers = new HashMap<>();

  /** Under the newer group protocol, the consumer's assignment may still list a revoked one. */
  private final Set<TopicPartition> owned = new HashSet<>();

  private Set<TopicPartition> lastPolled = Set.of();

  private final CompletableFuture<Boolean> ending = new CompletableFuture<>();

  private TopicReader(
      Brokers brokers, String group, HeapShare share, Consumer<OwnedPartition> work) {
    this.brokers = brokers;
    this.group = group;
    consumer = brokers.consumer(group, share);
    this.work = work;
  }

  /** Runs until the process is asked to stop, and throws what a worker has thrown. */
  public static void follow(
      Brokers brokers, String topic, String group, Consumer<OwnedPartition> work) {
    // A poll never fails for want of a broker, and this does.
    Optional<Integer> partitions = brokers.find(topic).map(Brokers.Shape::partitions);
    if (partitions.isEmpty()) System.err.println("waiting: there is no topic " + topic);
    var reader =
        new TopicReader(
            brokers, group, HeapShare.among(partitions.orElse(LIKELY_PARTITIONS)), work);
    var closed = new CompletableFuture<Boolean>();
    Runnable stop =
        () -> {
          reader.ending.complete(true);
          closed.join();
        };
    Runtime.getRuntime().addShutdownHook(new Thread(stop, "stop-reader"));
    try {
      reader.run(topic);
    } finally {
      closed.complete(true);
    }
  }

  /** A deleted topic's partitions are only taken away, which leaves no worker to notice. */
  private void watchForDeletion(String topic) {
    boolean wasSeen = false;
    long doubtedNanos = System.nanoTime();
    while (true) {
      try {
        Thread.sleep(wasSeen ? BETWEEN_LOOKS : IDLE_POLL.multipliedBy(5));
        boolean isThere = brokers.find(topic).isPresent();
        if (!wasSeen || isThere || brokers.leaders.shapeOf(topic).isPresent()) {
          doubtedNanos = System.nanoTime();
        } else if (System.nanoTime() - doubtedNanos > LEAST_ABSENCE.toNanos()) {
          break;
        }
        wasSeen |= isThere;
      } catch (InterruptedException | InterruptException _) {
        return;
      } catch (KafkaException e) {
        doubtedNanos = System.nanoTime();
        notices.say("waiting: " + Brokers.explain(e));
      }
    }
    ending.completeExceptionally(new KafkaException("the topic " + topic + " was deleted"));
  }

  private void run(String topic) {
    Thread watcher = Thread.startVirtualThread(() -> watchForDeletion(topic));
    try {
      consumer.subscribe(List.of(topic), new Rebalances());
      while (!ending.isDone()) {
        try {
          step();
        } catch (OffsetOutOfRangeException e) {
          e.partitions().forEach(this::stopFetching);
        } catch (KafkaException e) {
          if (!mayPass(e)) throw e;
          notices.say("waiting: " + Brokers.explain(e));
        }
      }
    } finally {
      watcher.interrupt();
      stop(List.copyOf(workers.keySet()), true);
      consumer.close(CloseOptions.timeout(CALL_TIME));
    }
    if (ending.isCompletedExceptionally()) {
      throw ending.exceptionNow() instanceof RuntimeException known
          ? known
          : new IllegalStateException(ending.exceptionNow());
    }
  }

  /** The worker finds out why, and says so. */
  private void stopFetching(TopicPartition id) {
    if (!owned.contains(id)) return;
    consumer.pause(List.of(id));
    consumer.seekToBeginning(List.of(id));
    Optional.ofNullable(workers.get(id)).ifPresent(it -> it.partition.fellOutsideLog());
  }

  private void step() {
    boolean isBusy = false;
    boolean isCrowded = isCrowded();
    for (Worker worker : workers.values()) {
      OwnedPartition partition = worker.partition;
      partition.setCrowded(isCrowded);
      isBusy |= partition.isBusy();
      partition.takeSeek().ifPresent(offset -> consumer.seek(partition.id, offset));
      if (partition.wantsRecords()) consumer.resume(List.of(partition.id));
      else consumer.pause(List.of(partition.id));
    }
    commit();
    boolean hasMore = poll(isBusy ? BUSY_POLL : IDLE_POLL);
    long startNanos = System.nanoTime();
    while (hasMore && !isCrowded() && System.nanoTime() - startNanos < BUSY_POLL.toNanos())
      hasMore = poll(Duration.ZERO);
    startWorkers();
  }

  private boolean isCrowded() {
    return workers.values().stream().mapToLong(it -> it.partition.oversizedBytes()).sum()
        > HeapShare.OVERSIZED_BYTES;
  }

  /** Hands a few records to their workers, and returns false if there were none. */
  private boolean poll(Duration patience) {
    List<TopicPartition> misled = misleadHoarders();
    ConsumerRecords<byte[], byte[]> records = consumer.poll(patience);
    consumer.pause(misled.stream().filter(owned::contains).toList());
    records
        .nextOffsets()
        .forEach((id, next) -> {
          OwnedPartition partition = Objects.requireNonNull(workers.get(id)).partition;
          partition.fetched(records.records(id), next.offset());
          if (!partition.wantsRecords()) consumer.pause(List.of(id));
        });
    lastPolled = records.nextOffsets().keySet();
    return !lastPolled.isEmpty();
  }

  /**
   * The consumer keeps a copy of the record at which a poll ended, for as long as its partition is
   * paused. It lets go only if the next poll finds that partition running at another position.
   */
  private List<TopicPartition> misleadHoarders() {
    var misled = new ArrayList<TopicPartition>();
    for (TopicPartition id : lastPolled) {
      Worker worker = workers.get(id);
      if (worker == null || !worker.partition.giveUpPositionAtLargeRecord()) continue;
      consumer.seek(id, Long.MAX_VALUE);
      misled.add(id);
    }
    lastPolled = Set.of();
    consumer.resume(misled);
    return misled;
  }

  private void commit() {
    Map<OwnedPartition, OffsetAndMetadata> due = new HashMap<>();
    for (Worker worker : workers.values()) {
      worker.partition.beginCommit().ifPresent(offset -> due.put(worker.partition, offset));
    }
    if (due.isEmpty()) return;
    consumer.commitAsync(
        due.entrySet().stream()
            .collect(Collectors.toMap(it -> it.getKey().id, Map.Entry::getValue)),
        (_, failure) -> {
          due.forEach((partition, offset) -> partition.commitEnded(offset, failure == null));
          if (failure != null && !mayPass(failure)) ending.completeExceptionally(failure);
        });
  }

  /** A call to the group fails if it crosses a change of its members, in many ways. */
  private static boolean mayPass(Exception failure) {
    return failure instanceof RetriableException
        || Brokers.causes(failure)
            .anyMatch(it ->
                it instanceof RebalanceInProgressException
                    || it instanceof CommitFailedException
                    || it instanceof StaleMemberEpochException
                    || it instanceof FencedMemberEpochException
                    || it instanceof UnknownMemberIdException);
  }

  private void startWorkers() {
    Set<TopicPartition> fresh = new HashSet<>(owned);
    fresh.removeAll(workers.keySet());
    if (fresh.isEmpty()) return;
    Brokers.Shape topic = brokers.leaders.requireShapeOf(fresh.iterator().next().topic());
    Uuid topicId = topic.id();
    Map<TopicPartition, OffsetAndMetadata> committed = consumer.committed(fresh, CALL_TIME);
    for (TopicPartition id : fresh) {
      Optional<GroupNote> inherited = GroupNote.read(committed.get(id), topicId);
      var partition = new OwnedPartition(brokers, group, id, topic, inherited, notices);
      workers.put(
          id,
          new Worker(
              partition,
              Thread.ofPlatform().daemon().name(id.toString()).start(() -> work(partition))));
    }
    System.err.println(
        "Working on " + workers.keySet().stream().map(Object::toString).sorted().toList());
  }

  private void work(OwnedPartition partition) {
    try {
      work.accept(partition);
    } catch (RuntimeException | Error e) {
      if (!partition.isRevoked()) ending.completeExceptionally(e);
    }
  }

  /**
   * A worker that outlasts this is like one in a paused process, which each user must allow for.
   */
  private void stop(Collection<TopicPartition> ids, boolean isStillOwner) {
    ids.forEach(owned::remove);
    List<Worker> stopped =
        ids.stream().flatMap(id -> Stream.ofNullable(workers.remove(id))).toList();
    stopped.forEach(worker -> worker.partition.revoke());
    long endNanos = System.nanoTime() + (isStillOwner ? HANDOVER_TIME.toNanos() : 0);
    Map<TopicPartition, OffsetAndMetadata> last = new HashMap<>();
    try {
      for (Worker worker : stopped) {
        if (!worker.thread.join(Duration.ofNanos(endNanos - System.nanoTime())))
          worker.thread.interrupt();
        worker.partition.uncommitted().ifPresent(offset -> last.put(worker.partition.id, offset));
      }
      if (isStillOwner && !last.isEmpty()) consumer.commitSync(last, CALL_TIME);
    } catch (InterruptedException e) {
      throw new InterruptException(e);
    } catch (KafkaException e) {
      notices.say("the next owner will begin a batch earlier: " + Brokers.explain(e));
    }
  }

  private final class Rebalances implements ConsumerRebalanceListener {
    @Override
    public void onPartitionsAssigned(Collection<TopicPartition> ids) {
      // For Kafka an empty list would mean all of them.
      if (ids.isEmpty()) return;
      owned.addAll(ids);
      consumer.pause(ids);
      consumer.seekToBeginning(ids);
    }

    @Override
    public void onPartitionsRevoked(Collection<TopicPartition> ids) {
      stop(ids, true);
    }

    @Override
    public void onPartitionsLost(Collection<TopicPartition> ids) {
      stop(ids, false);
    }
  }
}
