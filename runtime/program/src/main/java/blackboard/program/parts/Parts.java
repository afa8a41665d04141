package blackboard.program.parts;

import blackboard.api.Out;
import blackboard.api.Part;
import blackboard.program.budget.Budget;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;

/**
 * One call of {@link Out#inParts} on several threads (journal/a-task-in-parts.md). The task's own
 * thread takes part after part, and so waits only for those that a helper has begun.
 */
public final class Parts {
  /** A part is usually this short, and a parked thread takes a good share of that to wake. */
  private static final long SPIN_NANOS = 200_000;

  private final List<Part> parts;
  private final Crew crew;
  private final Thread owner = Thread.currentThread();

  /** None for the runtime's own work. */
  private final @Nullable Budget budget;

  private final @Nullable Throwable[] failures;
  private final AtomicInteger next = new AtomicInteger();
  private final AtomicInteger helpers = new AtomicInteger();

  /** A limit that some thread has passed. No further part begins. */
  private volatile @Nullable VirtualMachineError fatal;

  private Parts(List<Part> parts, Crew crew, @Nullable Budget budget) {
    this.budget = budget;
    this.parts = parts;
    this.crew = crew;
    failures = new Throwable[parts.size()];
  }

  /** Returns false, having run none, if no thread is idle or the parts could affect each other. */
  public static boolean runWithHelp(List<? extends Part> given, Crew crew) {
    List<Part> parts = List.copyOf(given);
    int wanted = Math.min(parts.size() - 1, crew.idle());
    if (wanted <= 0 || !Budget.mayBeShared() || !Separation.holds(parts)) {
      return false;
    }
    new Parts(parts, crew, Budget.current()).run(wanted);
    return true;
  }

  /** For parts of the runtime's own, which are known to be apart and run no program's code. */
  public static void runUnchecked(List<Part> parts, Crew crew) {
    int wanted = parts.size() < 2 ? 0 : Math.min(parts.size() - 1, crew.idle());
    if (wanted > 0) {
      new Parts(parts, crew, null).run(wanted);
    } else {
      parts.forEach(Part::run);
    }
  }

  private void run(int wanted) {
    try {
      // Waking a thread takes a while, so each helper wakes the next.
      crew.offer(() -> help(wanted - 1));
      for (int part; (part = claim()) >= 0; ) {
        runPart(part);
      }
    } finally {
      next.set(parts.size());
      awaitHelpers();
    }
    if (fatal != null) {
      throw fatal;
    }
    for (Throwable failure : failures) {
      if (failure != null) {
        Parts.<RuntimeException>rethrow(failure);
      }
    }
  }

  private void help(int further) {
    helpers.incrementAndGet();
    try {
      int first = claim();
      if (first >= 0) {
        if (further > 0) {
          crew.offer(() -> help(further - 1));
        }
        if (budget == null) {
          runFrom(first);
        } else {
          Budget.current().help(budget, () -> runFrom(first));
        }
      }
    } catch (VirtualMachineError limit) {
      fatal = limit;
    } finally {
      if (helpers.decrementAndGet() == 0) {
        LockSupport.unpark(owner);
      }
    }
  }

  private void runFrom(int first) {
    for (int part = first; part >= 0; part = crew.isNeededElsewhere() ? -1 : claim()) {
      runPart(part);
    }
  }

  private int claim() {
    int part = next.getAndIncrement();
    return part < parts.size() && fatal == null ? part : -1;
  }

  private void runPart(int part) {
    try {
      parts.get(part).run();
    } catch (VirtualMachineError limit) {
      fatal = limit;
    } catch (Throwable failure) {
      failures[part] = failure;
    }
  }

  private void awaitHelpers() {
    long start = System.nanoTime();
    while (helpers.get() > 0) {
      if (System.nanoTime() - start < SPIN_NANOS) {
        Thread.onSpinWait();
      } else {
        LockSupport.park(this);
      }
    }
  }

  @SuppressWarnings("unchecked")
  private static <T extends Throwable> void rethrow(Throwable failure) throws T {
    throw (T) failure;
  }
}
