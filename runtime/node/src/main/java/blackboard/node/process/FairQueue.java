package blackboard.node.process;

import blackboard.core.host.WorkerTurn;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;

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

    boolean isUrgent() {
      return job instanceof WorkerTurn turn && turn.urgent().getAsBoolean();
    }
  }

  /** After so many urgent jobs another has its turn, so that an endless rule stops no write. */
  private static final int MOST_URGENT_IN_A_ROW = 4;

  static final class Lane {
    private final ArrayDeque<Waiting> jobs = new ArrayDeque<>();
    private final ArrayDeque<Waiting> urgentJobs = new ArrayDeque<>();
    private final AtomicLong usedNanos = new AtomicLong();
    private int urgentInARow;

    private boolean isEmpty() {
      return jobs.isEmpty() && urgentJobs.isEmpty();
    }

    private boolean isUrgentNext() {
      return jobs.isEmpty() || (!urgentJobs.isEmpty() && urgentInARow < MOST_URGENT_IN_A_ROW);
    }

    private Waiting next() {
      return (isUrgentNext() ? urgentJobs : jobs).element();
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
    (job.isUrgent() ? job.lane.urgentJobs : job.lane.jobs).add(job);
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
    boolean urgent = lane.isUrgentNext();
    Waiting job = (urgent ? lane.urgentJobs : lane.jobs).remove();
    lane.urgentInARow = urgent && !lane.jobs.isEmpty() ? lane.urgentInARow + 1 : 0;
    if (lane.isEmpty()) {
      waiting.remove(lane);
    }
    return job;
  }
}
