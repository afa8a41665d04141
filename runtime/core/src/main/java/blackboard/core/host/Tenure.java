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

/**
 * One term of a machine's leadership. The machine's thread queues what it wants done; the loop
 * thread appends the proposals and holds everything else until the entries before it commit. When
 * the term ends, whatever is still held is dropped.
 */
final class Tenure implements Leadership {
  private static final int AHEAD_WINDOWS = 4;

  private sealed interface Wish {}

  private record Propose(byte[] entry, boolean quiet) implements Wish {}

  private record Now(Runnable effect) implements Wish {}

  private record AfterCommit(Runnable effect) implements Wish {}

  private record Confirmed(Runnable effect) implements Wish {}

  private record Held(long index, long round, Runnable effect) {}

  private final Loop loop;
  private final Limits limits;
  private final LeaderRouter router;
  private final Replica replica;
  private final long term;
  private final Runnable flushReplica;
  private volatile Optional<String> followerFull = Optional.empty();
  private volatile Allowance followersAllow = Allowance.UNLIMITED;
  private volatile long majorityQuotaBytes;

  // Only the machine's thread uses these.
  private final List<Wish> gathered = new ArrayList<>();
  private final ArrayDeque<Integer> uncommittedSizes = new ArrayDeque<>();
  private long uncommittedBytes;

  // The lock guards this.
  private List<Wish> handed = new ArrayList<>();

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
    gathered.add(new AfterCommit(() -> router.send(replica.group, to, body, lingerMillis)));
  }

  @Override
  public void sendNow(Group to, byte[] body) {
    gathered.add(new Now(() -> router.send(replica.group, to, body, DIRECT)));
  }

  @Override
  public void answerAfterCommit(Caller caller, byte[] body) {
    gathered.add(new AfterCommit(() -> answer(caller, body)));
  }

  @Override
  public void answerConfirmed(Caller caller, byte[] body) {
    gathered.add(new Confirmed(() -> answer(caller, body)));
  }

  @Override
  public void redirectCalls() {
    gathered.add(new AfterCommit(replica.gate::deposed));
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
    }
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

  boolean isFarAhead() {
    return uncommittedBytes > (long) AHEAD_WINDOWS * limits.windowBytes();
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
        case AfterCommit(Runnable effect) ->
            awaitingCommit.add(new Held(lastProposedIndex, 0, effect));
        case Confirmed(Runnable effect) ->
            awaitingRound.add(new Held(lastProposedIndex, raft.requestRound(), effect));
      }
    }
  }

  /**
   * On the loop thread, lets go of all that may now leave. Returns how many proposals committed.
   */
  int release(long commitIndex, long confirmedRound) {
    release(awaitingCommit, commitIndex, confirmedRound);
    release(awaitingRound, commitIndex, confirmedRound);
    int count = 0;
    while (!proposals.isEmpty() && proposals.getFirst() <= commitIndex) {
      proposals.removeFirst();
      count++;
    }
    return count;
  }

  private static void release(ArrayDeque<Held> held, long commitIndex, long confirmedRound) {
    while (!held.isEmpty()
        && held.getFirst().index() <= commitIndex
        && held.getFirst().round() <= confirmedRound) {
      held.removeFirst().effect().run();
    }
  }

  private static void answer(Caller caller, byte[] body) {
    if (caller instanceof ReceivedCall call) {
      call.answerOnLoop(body);
    } else {
      caller.answer(body);
    }
  }
}
