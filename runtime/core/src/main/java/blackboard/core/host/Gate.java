package blackboard.core.host;

import blackboard.core.host.PeerMessage.Post;
import blackboard.core.machine.Machine;
import java.util.ArrayDeque;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/**
 * Admits calls and posts to one replica's machine. While the group is between leaders they wait
 * here for a moment, and are sent on as soon as the winner is known: nobody has to poll for it.
 */
final class Gate {
  private static final int HOLD_MILLIS = 1500;
  private static final int OVERHEAD_BYTES = 256;

  /**
   * Something that waits for a leader.
   *
   * @param retry tries again, once there is news
   */
  private record Waiting(long bytes, Runnable retry, Runnable giveUp) {}

  private final Host host;
  private final Replica replica;
  private final Machine machine;
  private final Actor actor;
  private final Set<Call> leaderCalls = new LinkedHashSet<>();
  private final Set<Call> reads = new LinkedHashSet<>();
  private final ArrayDeque<Waiting> waiting = new ArrayDeque<>();
  private long holds;

  Gate(Host host, Replica replica, Machine machine, Actor actor) {
    this.host = host;
    this.replica = replica;
    this.machine = machine;
    this.actor = actor;
  }

  void call(Call call, byte[] body) {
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
      if (host.waitingBytes.get() <= host.limits.queueBytes()) {
        hold(new Waiting(cost(post.body()), () -> host.router.route(post), () -> {}));
      }
    } else if (!isSwamped()) {
      actor.tell(() -> machine.receive(post.from(), post.body()), cost(post.body()));
      replica.flushSoon();
    }
  }

  void read(Call call, byte[] body) {
    if (!replica.mayAnswer()) {
      int leader = replica.raft.leader();
      call.redirect(
          leader == host.node ? 0 : leader, leader == 0 ? replica.reason() : Reasons.CATCHING_UP);
      return;
    }
    call.joinUntilAnswered(reads);
    host.waitingBytes.addAndGet(cost(body));
    Runnable read =
        () -> {
          host.waitingBytes.addAndGet(-cost(body));
          call.handle(() -> machine.read(call, body));
        };
    host.threads.readers().execute(host.stopOnFailure(read));
  }

  /** The machine will never answer the calls that it has. They may still take effect. */
  void deposed() {
    for (Call call : leaderCalls) {
      hold(new Waiting(0, () -> redirect(call), () -> redirect(call)));
    }
    leaderCalls.clear();
  }

  /** Sends on whatever has waited, if the wait is over. */
  void review() {
    if (!waiting.isEmpty() && (replica.isServing() || !replica.expectsToKnowLeader())) {
      release(true);
    }
  }

  void close() {
    release(false);
    List.copyOf(reads).forEach(call -> call.redirect(0, Reasons.NO_REPLICA));
  }

  private void hold(Waiting held) {
    if (waiting.isEmpty()) {
      long expected = ++holds;
      host.schedule(
          HOLD_MILLIS,
          () -> {
            if (holds == expected) {
              release(false);
            }
          });
    }
    waiting.add(held);
    host.waitingBytes.addAndGet(held.bytes());
  }

  private void release(boolean retry) {
    List<Waiting> released = List.copyOf(waiting);
    waiting.clear();
    for (Waiting held : released) {
      host.waitingBytes.addAndGet(-held.bytes());
      (retry ? held.retry() : held.giveUp()).run();
    }
  }

  private void redirect(Call call) {
    call.redirect(replica.raft.leader(), replica.reason());
  }

  /** Posts cannot be pushed back without holding up consensus, but their senders repeat them. */
  private boolean isSwamped() {
    return host.waitingBytes.get() > 2 * host.limits.queueBytes()
        && actor.mailboxBytes() > host.limits.windowBytes();
  }

  private static long cost(byte[] body) {
    return body.length + (long) OVERHEAD_BYTES;
  }
}
