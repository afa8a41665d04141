package blackboard.core.host;

import blackboard.core.limits.Limits;
import blackboard.core.machine.Allowance;
import blackboard.core.machine.Caller;
import blackboard.core.machine.Leadership;
import blackboard.core.mesh.Loop;
import blackboard.core.raft.Raft;
import blackboard.wire.Group;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicLong;

/**
 * One term of a machine's leadership. The machine's thread queues what it wants done; the loop
 * thread appends the proposals and holds everything else until the entries before it commit. When
 * the term ends, whatever is still held is dropped. Until then it counts in the node's memory.
 */
final class Tenure implements Leadership {
  private static final int AHEAD_WINDOWS = 4;

  /** What a held post or answer takes beside its body. */
  private static final int HELD_BYTES = 128;

  private sealed interface Wish {}

  private record Propose(byte[] entry, boolean quiet) implements Wish {}

  private record Now(Runnable effect) implements Wish {}

  private record AfterCommit(Runnable effect, long bytes) implements Wish {}

  private record Confirmed(Runnable effect) implements Wish {}

  private record Held(long index, long round, Runnable effect, long bytes) {}

  private final Loop loop;
  private final Limits limits;
  private final LeaderRouter router;
  private final Replica replica;
  private final long term;
  private final Runnable flushReplica;
  private final AtomicLong nodesUnsentBytes;
  private volatile Optional<String> followerFull = Optional.empty();
  private volatile Allowance followersAllow = Allowance.UNLIMITED;
  private volatile long majorityQuotaBytes;

  // Only the machine's thread uses these.
  private final List<Wish> gathered = new ArrayList<>();
  private final ArrayDeque<Integer> uncommittedSizes = new ArrayDeque<>();
  private long uncommittedBytes;
  private long gatheredBytes;

  // The lock guards these.
  private List<Wish> handed = new ArrayList<>();
  private long unsentBytes;
  private boolean restsUntilSent;
  private boolean hasEnded;

  // Only the loop thread uses these.
  private final ArrayDeque<Long> proposals = new ArrayDeque<>();
  private final ArrayDeque<Held> awaitingCommit = new ArrayDeque<>();
  private final ArrayDeque<Held> awaitingRound = new ArrayDeque<>();
  private long lastProposedIndex;

  Tenure(Facilities shared, Replica replica, long term) {
    loop = shared.loop();
    limits = shared.limits();
    router = shared.router();
    this.replica = replica;
    this.term = term;
    flushReplica = replica::flushSoon;
    nodesUnsentBytes = shared.unsentBytes();
  }

  @Override
  public long term() {
    return term;
  }

  @Override
  public Optional<String> followerFull() {
    return followerFull;
  }

  @Override
  public Allowance followersAllow() {
    return followersAllow;
  }

  @Override
  public long majorityQuotaBytes() {
    return majorityQuotaBytes;
  }

  void setFollowersRoom(Optional<String> why, Allowance allowance, long majorityBytes) {
    majorityQuotaBytes = majorityBytes;
    followersAllow = allowance;
    followerFull = why;
  }

  @Override
  public void propose(byte[] entry) {
    propose(new Propose(entry, false));
  }

  @Override
  public void proposeQuietly(byte[] entry) {
    propose(new Propose(entry, true));
  }

  private void propose(Propose wish) {
    uncommittedSizes.add(wish.entry().length);
    uncommittedBytes += wish.entry().length;
    gathered.add(wish);
  }

  @Override
  public void sendAfterCommit(Group to, byte[] body, int lingerMillis) {
    afterCommit(() -> router.send(replica.group, to, body, lingerMillis), body.length);
  }

  @Override
  public void sendNow(Group to, byte[] body) {
    gathered.add(new Now(() -> router.send(replica.group, to, body, DIRECT)));
  }

  @Override
  public void answerAfterCommit(Caller caller, byte[] body) {
    afterCommit(() -> answer(caller, body), body.length);
  }

  @Override
  public void answerConfirmed(Caller caller, byte[] body) {
    gathered.add(new Confirmed(() -> answer(caller, body)));
  }

  @Override
  public void redirectCalls() {
    afterCommit(replica.gate::deposed, 0);
  }

  private void afterCommit(Runnable effect, long bodyBytes) {
    gathered.add(new AfterCommit(effect, bodyBytes + HELD_BYTES));
    gatheredBytes += bodyBytes + HELD_BYTES;
  }

  @Override
  public void whenConfirmed(Runnable job) {
    gathered.add(new Confirmed(() -> replica.actor.tell(job)));
  }

  /** Passes the machine's wishes to the loop thread, or acts for it if the machine is idle. */
  void handOff(boolean idle) {
    if (gathered.isEmpty()) {
      return;
    }
    boolean first;
    synchronized (this) {
      first = handed.isEmpty();
      handed.addAll(gathered);
      addUnsent(gatheredBytes);
    }
    gatheredBytes = 0;
    gathered.clear();
    if (first && idle) {
      loop.network().executeOrStandIn(flushReplica);
    } else if (first) {
      loop.network().execute(flushReplica);
    }
  }

  void oldestCommitted() {
    uncommittedBytes -= uncommittedSizes.removeFirst();
  }

  /** While all leaders together hold much, each waits until its own posts have left. */
  boolean isFarAhead() {
    if (uncommittedBytes > (long) AHEAD_WINDOWS * limits.windowBytes()) {
      return true;
    }
    if (nodesUnsentBytes.get() <= limits.queueBytes()) {
      return false;
    }
    synchronized (this) {
      restsUntilSent = unsentBytes > 0;
      return restsUntilSent;
    }
  }

  private synchronized void addUnsent(long bytes) {
    if (bytes != 0 && !hasEnded) {
      unsentBytes += bytes;
      nodesUnsentBytes.addAndGet(bytes);
    }
  }

  /** Returns whether the machine is to be woken. */
  private synchronized boolean sent(long bytes) {
    addUnsent(-bytes);
    boolean wakes = restsUntilSent && unsentBytes == 0;
    restsUntilSent &= !wakes;
    return wakes;
  }

  /** Gives back what is still held, though the machine may yet add to it. */
  synchronized void end() {
    addUnsent(-unsentBytes);
    hasEnded = true;
  }

  /** On the loop thread, carries out or holds what the machine has asked for. */
  void collect(Raft raft) {
    List<Wish> wishes;
    synchronized (this) {
      if (handed.isEmpty()) {
        return;
      }
      wishes = handed;
      handed = new ArrayList<>();
    }
    for (Wish wish : wishes) {
      switch (wish) {
        case Propose(byte[] entry, boolean quiet) -> {
          lastProposedIndex = quiet ? raft.proposeQuietly(entry) : raft.propose(entry);
          proposals.add(lastProposedIndex);
        }
        case Now(Runnable effect) -> effect.run();
        case AfterCommit(Runnable effect, long bytes) ->
            awaitingCommit.add(new Held(lastProposedIndex, 0, effect, bytes));
        case Confirmed(Runnable effect) ->
            awaitingRound.add(new Held(lastProposedIndex, raft.requestRound(), effect, 0));
      }
    }
  }

  /**
   * On the loop thread, lets go of all that may now leave. Returns how many proposals committed.
   */
  int release(long commitIndex, long confirmedRound) {
    long bytes =
        release(awaitingCommit, commitIndex, confirmedRound)
            + release(awaitingRound, commitIndex, confirmedRound);
    if (bytes > 0 && sent(bytes)) {
      replica.actor.wake();
    }
    int count = 0;
    while (!proposals.isEmpty() && proposals.getFirst() <= commitIndex) {
      proposals.removeFirst();
      count++;
    }
    return count;
  }

  private static long release(ArrayDeque<Held> held, long commitIndex, long confirmedRound) {
    long bytes = 0;
    while (!held.isEmpty()
        && held.getFirst().index() <= commitIndex
        && held.getFirst().round() <= confirmedRound) {
      bytes += held.getFirst().bytes();
      held.removeFirst().effect().run();
    }
    return bytes;
  }

  private static void answer(Caller caller, byte[] body) {
    if (caller instanceof ReceivedCall call) {
      call.answerOnLoop(body);
    } else {
      caller.answer(body);
    }
  }
}
