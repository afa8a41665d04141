package blackboard.node.process;

import blackboard.core.host.WorkerTurn;
import blackboard.core.machine.Urgency;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * Jobs in lanes. The lane that has had the least time goes next, and in it the oldest job, urgent
 * ones first. So a space with a hundred busy partitions gets no more than one with a few. Its owner
 * locks it.
 */
final class FairQueue {
  record Waiting(Runnable job, Lane lane, long sinceNanos) {
    int space() {
      return spaceOf(job);
    }

    Urgency urgency() {
      return job instanceof WorkerTurn turn ? turn.urgency().get() : Urgency.ROUTINE;
    }

    boolean isUrgent() {
      return urgency() != Urgency.ROUTINE;
    }
  }

  /** After so many urgent jobs another has its turn, so that an endless rule stops no write. */
  private static final int MOST_URGENT_IN_A_ROW = 4;

  /** The jobs of one urgency, ahead of all that are less urgent. */
  private static final class Rank {
    private final ArrayDeque<Waiting> jobs = new ArrayDeque<>();
    private final @Nullable Rank lower;
    private int inARow;

    Rank(int ranksBelow) {
      lower = ranksBelow == 0 ? null : new Rank(ranksBelow - 1);
    }

    void add(Waiting job, int ranksDown) {
      if (lower == null || ranksDown == 0) {
        jobs.add(job);
      } else {
        lower.add(job, ranksDown - 1);
      }
    }

    boolean isEmpty() {
      return jobs.isEmpty() && (lower == null || lower.isEmpty());
    }

    Waiting next() {
      return lower != null && !lower.isEmpty() && hasHadItsTurn() ? lower.next() : jobs.element();
    }

    Waiting remove() {
      if (lower == null || lower.isEmpty()) {
        inARow = 0;
        return jobs.remove();
      }
      if (hasHadItsTurn()) {
        inARow = 0;
        return lower.remove();
      }
      inARow++;
      return jobs.remove();
    }

    private boolean hasHadItsTurn() {
      return jobs.isEmpty() || inARow >= MOST_URGENT_IN_A_ROW;
    }
  }

  static final class Lane {
    private final Rank jobs = new Rank(Urgency.values().length - 1);
    private final AtomicLong usedNanos = new AtomicLong();

    private boolean isEmpty() {
      return jobs.isEmpty();
    }

    private Waiting next() {
      return jobs.next();
    }

    /** Any thread may call this, without the lock. */
    void used(long nanos) {
      usedNanos.addAndGet(nanos);
    }
  }

  private final Map<Integer, Lane> lanes = new HashMap<>();
  private final List<Lane> waiting = new ArrayList<>();

  /** What the lane that went last had used. A lane saves up nothing while it is idle. */
  private long levelNanos;

  static int spaceOf(Runnable job) {
    return job instanceof WorkerTurn turn ? turn.space() : 0;
  }

  Lane lane(int key) {
    Lane lane = lanes.get(key);
    if (lane == null) {
      lanes.values().removeIf(old -> old.isEmpty() && old.usedNanos.get() < levelNanos);
      lane = new Lane();
      lanes.put(key, lane);
    }
    return lane;
  }

  void add(Waiting job) {
    if (job.lane.isEmpty()) {
      // Time that it had while nobody else wanted any is not held against it either.
      if (waiting.isEmpty()) {
        levelNanos = Math.max(levelNanos, job.lane.usedNanos.get());
      }
      job.lane.usedNanos.accumulateAndGet(levelNanos, Math::max);
      waiting.add(job.lane);
    }
    job.lane.jobs.add(job, job.urgency().compareTo(Urgency.FIRST));
  }

  boolean isEmpty() {
    return waiting.isEmpty();
  }

  Waiting next() {
    Lane least = waiting.getFirst();
    for (int i = 1; i < waiting.size(); i++) {
      if (waiting.get(i).usedNanos.get() < least.usedNanos.get()) {
        least = waiting.get(i);
      }
    }
    return least.next();
  }

  Waiting remove() {
    return removeFrom(next().lane);
  }

  /** The next job that belongs to none of these spaces. */
  Optional<Waiting> removeExcept(Set<Integer> spaces) {
    return waiting.stream()
        .filter(lane -> !spaces.contains(lane.next().space()))
        .reduce((a, b) -> b.usedNanos.get() < a.usedNanos.get() ? b : a)
        .map(this::removeFrom);
  }

  private Waiting removeFrom(Lane lane) {
    levelNanos = Math.max(levelNanos, lane.usedNanos.get());
    Waiting job = lane.jobs.remove();
    if (lane.isEmpty()) {
      waiting.remove(lane);
    }
    return job;
  }
}
