package blackboard.topics;

import blackboard.topics.Census.Leader;
import blackboard.topics.Census.View;
import java.util.Collection;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedDeque;
import java.util.concurrent.Semaphore;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.TopicIdPartition;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.errors.RetriableException;
import org.apache.kafka.common.errors.TimeoutException;
import org.apache.kafka.common.errors.UnknownTopicOrPartitionException;

/**
 * Puts questions to partitions' leaders. Whatever a connector concludes from an answer, it gets
 * here, from a leader that a {@link Census} has confirmed since it asked. Any thread may use it.
 */
final class Leaders implements AutoCloseable {
  private static final int MOST_LINES_TO_EACH = 8;

  /** A question about one log. */
  interface Question<T> {
    T ask(BrokerLine line, Leader leader);
  }

  private record Subject(Node broker, String topic) {}

  private record Lines(Semaphore turns, Deque<BrokerLine> idle) {}

  private final Supplier<Collection<Node>> anyBrokersList;
  private final Function<Node, BrokerLine> connect;
  private final Map<Node, Lines> lines = new ConcurrentHashMap<>();
  private final Map<String, SharedCall<Census>> censuses = new ConcurrentHashMap<>();
  private final Map<Subject, SharedCall<View>> views = new ConcurrentHashMap<>();
  private final Map<Uuid, Integer> mostPartitions = new ConcurrentHashMap<>();
  private final Map<TopicIdPartition, Leader> lastLeaders = new ConcurrentHashMap<>();

  /** A census does not wait for these, until they have answered one again. */
  private final Set<Node> silent = ConcurrentHashMap.newKeySet();

  private volatile Set<Node> known = Set.of();

  Leaders(Supplier<Collection<Node>> anyBrokersList, Function<Node, BrokerLine> connect) {
    this.anyBrokersList = anyBrokersList;
    this.connect = connect;
  }

  /** Empty if there is no such topic. */
  Optional<Brokers.Shape> shapeOf(String topic) {
    return census(topic).shape();
  }

  Brokers.Shape requireShapeOf(String topic) {
    return shapeOf(topic)
        .orElseThrow(() -> new UnknownTopicOrPartitionException("there is no topic " + topic));
  }

  /** The topic of a log, for a caller that asks often, and expects it to have that log's id. */
  Brokers.Shape shapeAround(TopicIdPartition log) {
    Leader last = lastLeaders.get(log);
    if (last != null) {
      try {
        View view = view(last.broker(), log.topic());
        if (view.topicId().equals(Optional.of(log.topicId()))) {
          return new Brokers.Shape(log.topicId(), mostPartitions(log.topicId()));
        }
      } catch (RetriableException _) {
        lastLeaders.remove(log, last);
      }
    }
    Brokers.Shape shape = requireShapeOf(log.topic());
    return new Brokers.Shape(shape.id(), mostPartitions(shape.id()));
  }

  /** The most that any broker has named so far. */
  int mostPartitions(Uuid topicId) {
    return mostPartitions.getOrDefault(topicId, 0);
  }

  Leader leaderOf(TopicIdPartition log) {
    Leader leader = census(log.topic()).leaderOf(log);
    lastLeaders.put(log, leader);
    return leader;
  }

  <T> T ask(TopicIdPartition log, Question<T> question) {
    return ask(leaderOf(log), question);
  }

  /**
   * The same, but it spares the census if the last leader's answer would be true even if that
   * leader had been deposed.
   */
  <T> T ask(TopicIdPartition log, Question<T> question, Predicate<T> standsAnyway) {
    Leader last = lastLeaders.get(log);
    if (last != null) {
      try {
        T answer = ask(last, question);
        if (standsAnyway.test(answer)) return answer;
      } catch (RetriableException _) {
        lastLeaders.remove(log, last);
      }
    }
    return ask(log, question);
  }

  private <T> T ask(Leader leader, Question<T> question) {
    return on(leader.broker(), line -> question.ask(line, leader));
  }

  long offset(TopicIdPartition log, BrokerLine.Edge edge) {
    return offsets(List.of(log), edge).getOrDefault(log.topicPartition(), 0L);
  }

  /** Of some partitions of one topic. */
  Map<TopicPartition, Long> offsets(List<TopicIdPartition> logs, BrokerLine.Edge edge) {
    Census census = census(logs.getFirst().topic());
    Map<TopicPartition, Long> offsets = new HashMap<>();
    logs.stream()
        .map(census::leaderOf)
        .collect(Collectors.groupingBy(Leader::broker))
        .forEach((broker, led) -> offsets.putAll(on(broker, line -> line.offsets(led, edge))));
    return offsets;
  }

  private Census census(String topic) {
    return censuses.computeIfAbsent(topic, _ -> new SharedCall<>(() -> takeCensus(topic))).get();
  }

  private Census takeCensus(String topic) {
    Map<Integer, View> answers = new HashMap<>();
    Set<Node> asked = new HashSet<>();
    Set<Node> listed = new HashSet<>();
    Set<Node> next = known.isEmpty() ? Set.copyOf(anyBrokersList.get()) : known;
    while (asked.addAll(next)) {
      answers.putAll(askAll(next, topic, answers.isEmpty() && silent.containsAll(next)));
      answers.values().forEach(it -> listed.addAll(it.alive().values()));
      next = listed.stream().filter(it -> !asked.contains(it)).collect(Collectors.toSet());
    }
    known = listed;
    if (answers.isEmpty()) throw new TimeoutException("no broker answers");
    return new Census(topic, answers);
  }

  private Map<Integer, View> askAll(Set<Node> brokers, String topic, boolean awaitsSilent) {
    Map<Integer, CompletableFuture<Optional<View>>> awaited = new HashMap<>();
    for (Node broker : brokers) {
      boolean isAwaited = awaitsSilent || !silent.contains(broker);
      var answer =
          CompletableFuture.supplyAsync(() -> viewIfAny(broker, topic), Thread::startVirtualThread);
      if (isAwaited) awaited.put(broker.id(), answer);
    }
    Map<Integer, View> answers = new HashMap<>();
    awaited.forEach((id, answer) -> Brokers.await(answer).ifPresent(it -> answers.put(id, it)));
    return answers;
  }

  private Optional<View> viewIfAny(Node broker, String topic) {
    try {
      return Optional.of(view(broker, topic));
    } catch (RetriableException _) {
      return Optional.empty();
    }
  }

  private View view(Node broker, String topic) {
    return views
        .computeIfAbsent(
            new Subject(broker, topic), _ -> new SharedCall<>(() -> seekView(broker, topic)))
        .get();
  }

  private View seekView(Node broker, String topic) {
    try {
      View view = on(broker, line -> line.view(topic));
      silent.remove(broker);
      view.topicId().ifPresent(it -> mostPartitions.merge(it, view.leads().size(), Math::max));
      return view;
    } catch (RetriableException e) {
      silent.add(broker);
      throw e;
    }
  }

  private <T> T on(Node broker, Function<BrokerLine, T> call) {
    Lines to =
        lines.computeIfAbsent(
            broker,
            _ -> new Lines(new Semaphore(MOST_LINES_TO_EACH, true), new ConcurrentLinkedDeque<>()));
    to.turns.acquireUninterruptibly();
    try {
      BrokerLine line = to.idle.pollFirst();
      for (; line != null && line.isBroken(); line = to.idle.pollFirst()) line.close();
      if (line == null) line = connect.apply(broker);
      try {
        T answer = call.apply(line);
        to.idle.addFirst(line);
        return answer;
      } catch (RuntimeException e) {
        line.close();
        throw e;
      }
    } finally {
      to.turns.release();
    }
  }

  @Override
  public void close() {
    for (Lines to : lines.values()) {
      for (var it = to.idle.poll(); it != null; it = to.idle.poll()) it.close();
    }
  }
}
