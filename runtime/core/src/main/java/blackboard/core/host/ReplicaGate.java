package blackboard.core.host;

import blackboard.core.limits.HostTimings;
import blackboard.core.limits.Limits;
import blackboard.core.machine.Machine;
import blackboard.core.mesh.Links;
import blackboard.core.mesh.Loop;
import blackboard.core.mesh.PeerMessage.Post;
import java.util.ArrayDeque;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;

/**
 * Admits calls and posts to one replica's machine. While the group is between leaders they wait
 * here for a moment, and are sent on as soon as the winner is known: nobody has to poll for it.
 */
final class ReplicaGate {
  private static final int OVERHEAD_BYTES = 256;

  /**
   * Something that waits for a leader.
   *
   * @param retry tries again, once there is news
   */
  private record Waiting(long bytes, Runnable retry, Runnable giveUp) {}

  private final int self;
  private final Loop loop;
  private final Readers readers;
  private final Limits limits;
  private final LeaderRouter router;
  private final Checkup checkup;
  private final Links links;
  private final AtomicLong waitingBytes;
  private final Replica replica;
  private final Machine machine;
  private final Actor actor;
  private final Set<ReceivedCall> leaderCalls = new LinkedHashSet<>();
  private final Set<ReceivedCall> reads = new LinkedHashSet<>();
  private final Set<ReceivedCall> movableReads = new LinkedHashSet<>();
  private final ArrayDeque<Waiting> waiting = new ArrayDeque<>();
  private long holds;

  /** The calls that ask who leads in place of a node. */
  private final Map<ReceivedCall, Integer> inquiries = new LinkedHashMap<>();

  ReplicaGate(Facilities shared, Replica replica, Machine machine, Actor actor) {
    self = shared.node();
    loop = shared.loop();
    readers = shared.readers();
    limits = shared.limits();
    router = shared.router();
    checkup = shared.checkup();
    links = shared.links();
    waitingBytes = shared.waitingBytes();
    this.replica = replica;
    this.machine = machine;
    this.actor = actor;
  }

  void call(ReceivedCall call, byte[] body) {
    if (replica.isServing()) {
      call.joinUntilAnswered(leaderCalls);
      actor.tell(() -> call.handle(() -> machine.call(call, body)), cost(body));
      replica.flushSoon();
    } else if (replica.expectsToKnowLeader()) {
      hold(new Waiting(cost(body), () -> call(call, body), () -> redirect(call)));
    } else {
      redirect(call);
    }
  }

  void post(Post post) {
    if (!replica.isServing()) {
      if (waitingBytes.get() <= limits.queueBytes()) {
        hold(new Waiting(cost(post.body()), () -> router.route(post), () -> {}));
      }
    } else if (!isSwamped()) {
      actor.tell(() -> machine.receive(post.from(), post.body()), cost(post.body()));
      replica.flushSoon();
    }
  }

  void read(ReceivedCall call, byte[] body, boolean movable) {
    if (!replica.mayAnswer()) {
      int leader = replica.raft.leader();
      call.redirect(
          leader == self ? 0 : leader, leader == 0 ? replica.reason() : Reasons.CATCHING_UP);
      return;
    }
    if (movable && shedsReads()) {
      redirect(call);
      return;
    }
    call.joinUntilAnswered(movable ? movableReads : reads);
    waitingBytes.addAndGet(cost(body));
    Runnable read =
        () -> {
          waitingBytes.addAndGet(-cost(body));
          call.handle(() -> machine.read(call, body));
        };
    readers.execute(loop.stopOnFailure(read));
  }

  /** Redirects a call as soon as some other node than this one is known to lead. */
  void nameSuccessor(ReceivedCall call, int silentNode) {
    inquiries.put(call, silentNode);
    waitingBytes.addAndGet(OVERHEAD_BYTES);
    loop.schedule(HostTimings.HOLD_MILLIS, () -> endInquiry(call, 0));
    replica.flushSoon();
  }

  private void endInquiry(ReceivedCall call, int leader) {
    if (inquiries.remove(call) != null) {
      waitingBytes.addAndGet(-OVERHEAD_BYTES);
      call.redirect(leader, "");
    }
  }

  /** The machine will never answer the calls that it has. They may still take effect. */
  void deposed() {
    for (ReceivedCall call : leaderCalls) {
      hold(new Waiting(0, () -> redirect(call), () -> redirect(call)));
    }
    leaderCalls.clear();
  }

  /** Sends on whatever has waited, if the wait is over. */
  void review() {
    if (!movableReads.isEmpty() && shedsReads()) {
      List.copyOf(movableReads).forEach(this::redirect);
    }
    int leader = replica.raft.leader();
    if (leader != 0 && !inquiries.isEmpty()) {
      inquiries.entrySet().stream()
          .filter(inquiry -> inquiry.getValue() != leader)
          .map(Map.Entry::getKey)
          .toList()
          .forEach(call -> endInquiry(call, leader));
    }
    if (!waiting.isEmpty() && (replica.isServing() || !replica.expectsToKnowLeader())) {
      release(true);
    }
  }

  void close() {
    release(false);
    Stream.concat(reads.stream(), movableReads.stream())
        .toList()
        .forEach(call -> call.redirect(0, Reasons.NO_REPLICA));
  }

  private void hold(Waiting held) {
    if (waiting.isEmpty()) {
      long expected = ++holds;
      loop.schedule(
          HostTimings.HOLD_MILLIS,
          () -> {
            if (holds == expected) {
              release(false);
            }
          });
    }
    waiting.add(held);
    waitingBytes.addAndGet(held.bytes());
  }

  private void release(boolean retry) {
    List<Waiting> released = List.copyOf(waiting);
    waiting.clear();
    for (Waiting held : released) {
      waitingBytes.addAndGet(-held.bytes());
      (retry ? held.retry() : held.giveUp()).run();
    }
  }

  private boolean shedsReads() {
    if (links.withdrawal().isPresent()) {
      return true;
    }
    return checkup.ailment().isPresent()
        && replica.raft.leader() != 0
        && replica.raft.leader() != self;
  }

  private void redirect(ReceivedCall call) {
    call.redirect(replica.raft.leader(), replica.reason());
  }

  /** Posts cannot be pushed back without holding up consensus, but their senders repeat them. */
  private boolean isSwamped() {
    return waitingBytes.get() > 2 * limits.queueBytes()
        && actor.mailboxBytes() > limits.windowBytes();
  }

  private static long cost(byte[] body) {
    return body.length + (long) OVERHEAD_BYTES;
  }
}
