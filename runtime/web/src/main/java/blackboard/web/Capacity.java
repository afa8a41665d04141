package blackboard.web;

import blackboard.net.Descriptors;
import blackboard.net.Notice;
import blackboard.wire.memory.Account;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Consumer;
import java.util.function.IntPredicate;

/** What a server may use of its process, and the record of what it has turned away. */
public final class Capacity {
  final Account memory;
  final WaitingLine line;
  final AtomicInteger connections = new AtomicInteger();

  /** The heads of requests that wait behind others on their connections. */
  final AtomicLong pipelinedBytes = new AtomicLong();

  final LongAdder shed = new LongAdder();

  private final IntPredicate isFull;
  private final LongAdder refused = new LongAdder();
  private final LongAdder pauses = new LongAdder();
  private final Notice ofRequests;
  private final Notice ofConnections;

  /** Its connections may take so many quarters of what {@link Descriptors} allows. */
  public Capacity(Account memory, int quarters, Consumer<String> log) {
    this(memory, count -> Descriptors.areUsedUp(count, quarters), log);
  }

  Capacity(Account memory, IntPredicate isFull, Consumer<String> log) {
    this.memory = memory;
    this.isFull = isFull;
    this.line = new WaitingLine(memory);
    this.ofRequests = new Notice(log);
    this.ofConnections = new Notice(log);
  }

  /** For a server that is alone in its process, and has no log. */
  public static Capacity alone() {
    return new Capacity(Account.forHeap(Runtime.getRuntime().maxMemory()), 3, _ -> {});
  }

  public Account memory() {
    return memory;
  }

  boolean isFull() {
    return isFull.test(connections.get());
  }

  /** Deep pipelines leave some of the room to the others. */
  boolean hasRoomToPipeline(boolean isDeep) {
    return pipelinedBytes.get() < memory.limitBytes() / (isDeep ? 20 : 16);
  }

  /** Half of the deep pipelines' room, since a read brings an unknown number of requests. */
  boolean hasRoomToReadOn() {
    return pipelinedBytes.get() < memory.limitBytes() / 40;
  }

  void refused(HttpError error) {
    refused.increment();
    ofRequests.give("overloaded, and refusing HTTP requests: " + error.getMessage());
  }

  void paused(String reason) {
    pauses.increment();
    ofConnections.give("new HTTP connections must wait, and idle ones are closed: " + reason);
  }

  public void addTo(Metrics metrics, String prefix) {
    metrics.gauge(prefix + "http_connections", "Open HTTP connections.", connections.get());
    metrics.counter(
        prefix + "http_shed_connections", "Idle connections closed to make room.", shed.sum());
    metrics.counter(
        prefix + "http_accept_pauses", "Times that new connections had to wait.", pauses.sum());
    metrics.counter(prefix + "http_busy_replies", "Requests that got 429.", refused.sum());
    metrics.gauge(
        prefix + "http_requests_awaiting_memory", "Requests in line for memory.", line.length());
  }
}
