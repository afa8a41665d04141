package blackboard.core.partition;

import blackboard.core.ledger.Cue;
import blackboard.core.room.Surroundings;
import blackboard.core.store.HeldState;
import blackboard.wire.Group;
import blackboard.wire.memory.Charge;
import blackboard.wire.memory.Use;
import blackboard.wire.space.SpaceSpec;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a follower ready to lead. The JVM compiles only code that runs, and a whole space waits for
 * a leader that is ten times slower. So the follower runs its leader's samples for nothing, again
 * and again until it is about as quick, and after that only rarely.
 */
final class Practice {
  /** Once it has kept up. The rest doubles each time, while the same work goes on. */
  private static final long FIRST_REST_NANOS = 30_000_000_000L;

  private static final long LONGEST_REST_NANOS = 8 * FIRST_REST_NANOS;

  /** What comes after such a pause in the samples may be other work, as traffic after a load. */
  private static final long PAUSE_NANOS = 3 * Sampler.PERIOD_MILLIS * 1_000_000;

  /** A node that stays behind for so long is slow for some other reason. */
  private static final long LONGEST_COLD_NANOS = 30_000_000_000L;

  /** It is over before the leader's next sample. */
  private static final long SAMPLE_NANOS = (Sampler.PERIOD_MILLIS - 1000) * 1_000_000;

  /** The compiler needs a core too, and the node's other replicas their turns. */
  private static final long GAP_MILLIS = 50;

  private static final double KEEPS_UP_FACTOR = 1.5;

  /** A take also does what a new leader does only once. */
  private static final long SLACK_NANOS = 3_000_000;

  private final Group group;
  private final SpaceSpec spec;
  private final Surroundings node;

  /** All that the take under way may come to hold. */
  private final Charge reserved;

  /** Any thread may close it. */
  private volatile @Nullable HeldState sample;

  private volatile long coldUntilNanos;
  private boolean isBehind;
  private long sampleEndNanos;
  private long leadersNanos;
  private long lastTakeNanos = Long.MAX_VALUE;
  private @Nullable Take take;
  private long nextTakeNanos;
  private long judgedNanos;
  private long restNanos;
  private long sampledNanos;
  private int revision;

  Practice(Group group, SpaceSpec spec, Surroundings node) {
    this.group = group;
    this.spec = spec;
    this.node = node;
    reserved = node.memory().open(Use.VERSIONS);
    judgedNanos = node.nanos();
    sampledNanos = judgedNanos;
    coldUntilNanos = judgedNanos;
  }

  /** Whether it has yet to keep up with a sample, and may still do so. Any thread may ask. */
  boolean isCold() {
    return node.nanos() - coldUntilNanos < 0;
  }

  /** Takes the cue of an entry that has just been applied to a state of about this size. */
  void hear(Cue cue, long stateBytes, Supplier<HeldState> state) {
    if (cue.equals(Cue.SAMPLE) && leadersNanos == 0) {
      // Its leader has not vouched for the last sample, and the next time is not that one's.
      dropSample();
    }
    if (cue.equals(Cue.SAMPLE) && hasRested() && mayPractise(Take.mostBytes(stateBytes, node))) {
      dropSample();
      sample = state.get();
      nextTakeNanos = node.nanos();
      sampleEndNanos = nextTakeNanos + SAMPLE_NANOS;
      if (!isBehind) {
        isBehind = true;
        coldUntilNanos = nextTakeNanos + LONGEST_COLD_NANOS;
      }
    } else if (cue.endsSample() && sample != null && leadersNanos == 0) {
      leadersNanos = cue.leadersMicros() * 1000;
      // Only a replay brings such a time before the sample is over.
      if (leadersNanos >= SAMPLE_NANOS) {
        dropSample();
      }
    }
  }

  /** Called for each sample. */
  private boolean hasRested() {
    long now = node.nanos();
    int newest = node.program().map(it -> it.spec().revision()).orElse(0);
    if (newest != revision || now - sampledNanos > PAUSE_NANOS) {
      restNanos = Math.min(restNanos, FIRST_REST_NANOS);
    }
    revision = newest;
    sampledNanos = now;
    return now - judgedNanos >= restNanos;
  }

  private boolean mayPractise(long moreBytes) {
    return node.slowdown() == 1
        && node.full().or(node.quota()::full).isEmpty()
        && node.memory().freeOldStateBytes() - moreBytes > 2 * node.queueBytes();
  }

  /** Runs at most one batch, and returns the milliseconds until the next is due. */
  long step() {
    HeldState held = sample;
    if (held == null) {
      return Long.MAX_VALUE;
    }
    long now = node.nanos();
    long moreBytes = take == null ? Take.mostBytes(held.store().heapBytes(), node) : 0;
    if (held.isClosed() || now - sampleEndNanos >= 0 || !mayPractise(moreBytes)) {
      dropSample();
      return Long.MAX_VALUE;
    }
    if (take == null) {
      // Tasks that stop their leader never get this far, so they stop no follower.
      if (leadersNanos == 0 || now - nextTakeNanos < 0 || !node.practiceTurn().take(this)) {
        return GAP_MILLIS;
      }
      reserved.set(moreBytes);
      take = new Take(group, spec, node, held.store());
    }
    if (take.step()) {
      return 0;
    }
    judge(take.workedNanos());
    return GAP_MILLIS;
  }

  private void judge(long ownNanos) {
    node.delays().timeline.note("take", group.partition(), ownNanos / 1000, leadersNanos / 1000);
    long now = node.nanos();
    boolean keepsUp = ownNanos <= KEEPS_UP_FACTOR * leadersNanos + SLACK_NANOS;
    if (keepsUp || !isCold()) {
      isBehind = !keepsUp;
      coldUntilNanos = now;
      judgedNanos = now;
      restNanos = Math.clamp(2 * restNanos, FIRST_REST_NANOS, LONGEST_REST_NANOS);
      dropSample();
    } else if (ownNanos > lastTakeNanos) {
      // Each take first undoes all patches since the sample, so repeats slow down once warm.
      restNanos = 0;
      dropSample();
    } else {
      endTake();
      lastTakeNanos = ownNanos;
      restNanos = 0;
      nextTakeNanos = now + GAP_MILLIS * 1_000_000;
    }
  }

  /** Gives its sample's memory back, and says whether it had one. Any thread may call this. */
  boolean giveUp() {
    HeldState held = sample;
    if (held == null || held.isClosed()) {
      return false;
    }
    held.close();
    return true;
  }

  void dropSample() {
    var _ = giveUp();
    sample = null;
    leadersNanos = 0;
    lastTakeNanos = Long.MAX_VALUE;
    endTake();
  }

  private void endTake() {
    take = null;
    reserved.close();
    node.practiceTurn().giveBack(this);
  }
}
