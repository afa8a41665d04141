package blackboard.core.partition;

import blackboard.core.channel.Message;
import blackboard.core.engine.Engine;
import blackboard.core.ledger.Meta;
import blackboard.core.machine.Caller;
import blackboard.core.machine.Leadership;
import blackboard.core.progress.Phase;
import blackboard.core.progress.Signal;
import blackboard.core.room.Footprint;
import blackboard.core.room.LeadersRoom;
import blackboard.core.room.LeadersSurroundings;
import blackboard.core.room.OldStateBudget;
import blackboard.core.room.PracticeTurn;
import blackboard.core.room.Quota;
import blackboard.core.room.SpaceDelays;
import blackboard.core.room.Surroundings;
import blackboard.core.store.Store;
import blackboard.core.verbs.ReplyIndex;
import blackboard.wire.FormatLevel;
import blackboard.wire.Group;
import blackboard.wire.Timeline;
import blackboard.wire.memory.Account;
import blackboard.wire.space.SpaceSpec;
import java.util.List;
import java.util.Optional;
import java.util.function.LongSupplier;

/**
 * Leads a fork of a state through the rest of its run, as if no other partition sent anything. All
 * that it writes, sends or counts is dropped.
 */
final class Take implements Leadership {
  private static final int MOST_BATCHES = 500;

  /** A take ends after a queue's worth of entries, and their rows take more than those. */
  private static final int QUEUES_OF_GROWTH = 4;

  /** The node as a take sees it. Its account is the part of {@link #mostBytes} for growth. */
  private record Apart(Surroundings node, Quota quota, SpaceDelays delays, LongSupplier clock)
      implements Surroundings {
    @Override
    public long nanos() {
      return clock.getAsLong();
    }

    @Override
    public long epochMillis() {
      return node.epochMillis();
    }

    @Override
    public int pulse() {
      return node.pulse();
    }

    @Override
    public Optional<Loaded> program() {
      return node.program();
    }

    @Override
    public Optional<String> full() {
      return node.full();
    }

    @Override
    public FormatLevel level() {
      return node.level();
    }

    @Override
    public long queueBytes() {
      return node.queueBytes();
    }

    @Override
    public PracticeTurn practiceTurn() {
      return node.practiceTurn();
    }

    @Override
    public OldStateBudget oldStates() {
      return node.oldStates();
    }
  }

  private final Surroundings node;
  private final UncommittedEntries log;
  private final Leader leader;
  private final long mostProposedBytes;
  private Phase phase;
  private long stepBeganNanos;
  private long workedNanos;
  private int proposals;
  private int batches;

  Take(Group group, SpaceSpec spec, Surroundings node, Store state) {
    this.node = node;
    stepBeganNanos = node.threadNanos();
    var apart =
        new Apart(
            node,
            new Quota(new Account(QUEUES_OF_GROWTH * node.queueBytes())),
            new SpaceDelays(Timeline.NONE),
            this::nanos);
    mostProposedBytes = node.queueBytes();
    phase = Meta.of(state, spec.firstVersion()).phase();
    log = new UncommittedEntries(this, state, node.limits(), this::nanos);
    var room = new LeadersRoom(apart, this, new Footprint(apart.quota()));
    leader =
        new Leader(group, spec, new LeadersSurroundings(apart, room), this, log, new ReplyIndex());
    open(Math.max(0, phase.stage()));
    workedNanos = nanos();
  }

  /**
   * What its maker must reserve. The fork and the live state share their patched rows, so each
   * copies those that the other patches, and neither can refuse.
   */
  static long mostBytes(long stateBytes, Surroundings node) {
    return 2 * stateBytes + QUEUES_OF_GROWTH * node.queueBytes();
  }

  /** Runs one batch, and says whether there is more to do. */
  boolean step() {
    stepBeganNanos = node.threadNanos();
    boolean more = leader.step() == 0;
    workedNanos = nanos();
    for (; proposals > 0; proposals--) {
      log.committed();
    }
    int next = leader.nextStage();
    if (!more && next != Engine.NO_STAGE && next > phase.stage()) {
      open(next);
      more = true;
    }
    // A coordinator that waits for nobody would go on to the next run, and all its writes.
    return more
        && leader.version() == phase.version()
        && ++batches < MOST_BATCHES
        && log.proposedBytes() < mostProposedBytes;
  }

  /** Its time on a core so far. */
  long workedNanos() {
    return workedNanos;
  }

  /** Its only clock, so that all takes of a sample have like batches, however busy the node is. */
  private long nanos() {
    return workedNanos + node.threadNanos() - stepBeganNanos;
  }

  private void open(int stage) {
    phase = phase.atStage(stage);
    var nothingOwed = new Signal.Probe(Signal.NO_QUESTION, false, Optional.of(List.of()));
    leader.receive(0, new Message.Mail(0, phase, new Message.Progress(nothingOwed)));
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
