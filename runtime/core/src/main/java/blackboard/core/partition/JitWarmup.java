package blackboard.core.partition;

import blackboard.core.channel.Message;
import blackboard.core.ledger.Meta;
import blackboard.core.machine.Caller;
import blackboard.core.machine.Leadership;
import blackboard.core.progress.Phase;
import blackboard.core.progress.Signal;
import blackboard.core.room.Footprint;
import blackboard.core.room.LeadersRoom;
import blackboard.core.room.LeadersSurroundings;
import blackboard.core.room.Quota;
import blackboard.core.room.Surroundings;
import blackboard.core.store.Store;
import blackboard.wire.Group;
import blackboard.wire.memory.Account;
import blackboard.wire.space.SpaceSpec;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Has a follower that is about to lead run its waiting tasks for nothing, so that the JVM compiles
 * their code before a whole space depends on them. Each take leads a fork of the committed state
 * with every stage open, and all that it writes or sends is dropped.
 */
final class JitWarmup {
  /** It ends before its node asks for the lead. */
  private static final long LENGTH_NANOS = 900_000_000;

  /** Long enough for other tuples to have come. */
  private static final long GAP_MILLIS = 30;

  private static final int MOST_BATCHES = 500;
  private static final int LAST_STAGE = Integer.MAX_VALUE - 1;

  private final Group group;
  private final SpaceSpec spec;
  private final Surroundings surroundings;
  private final long endNanos;
  private @Nullable Take take;
  private long nextTakeNanos;
  private int batches;

  JitWarmup(Group group, SpaceSpec spec, Surroundings surroundings) {
    this.group = group;
    this.spec = spec;
    this.surroundings = surroundings;
    nextTakeNanos = surroundings.nanos();
    endNanos = nextTakeNanos + LENGTH_NANOS;
  }

  boolean isOver() {
    return surroundings.nanos() - endNanos >= 0
        || batches >= MOST_BATCHES
        || surroundings.full().or(surroundings.quota()::full).isPresent();
  }

  /** Runs one batch, and returns the milliseconds until the next is due. */
  long step(Supplier<Store> committed) {
    if (take == null) {
      if (surroundings.nanos() - nextTakeNanos < 0) {
        return GAP_MILLIS;
      }
      take = new Take(committed.get().fork());
    }
    batches++;
    if (take.step()) {
      return 0;
    }
    take = null;
    nextTakeNanos = surroundings.nanos() + GAP_MILLIS * 1_000_000;
    return GAP_MILLIS;
  }

  private final class Take implements Leadership {
    private final UncommittedEntries log;
    private final Leader leader;
    private int proposals;

    Take(Store fork) {
      Phase phase = Meta.of(fork, spec.firstVersion()).phase();
      log = new UncommittedEntries(this, fork, surroundings::nanos);
      // A take is dropped within moments, so it is charged to no real account.
      var unbounded = new Footprint(new Quota(Account.forHeap(1L << 40)));
      var room = new LeadersRoom(surroundings, this, unbounded);
      leader = new Leader(group, spec, new LeadersSurroundings(surroundings, room), this, log);
      var opening =
          new Message.Progress(new Signal.Probe(Signal.NO_QUESTION, false, Optional.of(List.of())));
      leader.receive(
          0, new Message.Mail(0, phase.closing(phase.version()).nextVersion(LAST_STAGE), opening));
    }

    /** Says whether there is more to do. */
    boolean step() {
      boolean more = leader.step() == 0;
      for (; proposals > 0; proposals--) {
        log.committed();
      }
      return more;
    }

    @Override
    public long term() {
      return 0;
    }

    @Override
    public Optional<String> followerFull() {
      return Optional.empty();
    }

    @Override
    public void propose(byte[] entry) {
      proposals++;
    }

    @Override
    public void sendAfterCommit(Group to, byte[] body, int lingerMillis) {}

    @Override
    public void answerAfterCommit(Caller caller, byte[] body) {}

    @Override
    public void answerConfirmed(Caller caller, byte[] body) {}

    @Override
    public void whenConfirmed(Runnable job) {}
  }
}
