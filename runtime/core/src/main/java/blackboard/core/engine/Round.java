package blackboard.core.engine;

import blackboard.core.engine.Letter.Wanted;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Tasks that need the same partitions, and reserve their keys together. A hot key is then held for
 * one round trip per round, not per task.
 */
final class Round {
  final long number;
  final List<Task> tasks;

  /** In ascending order, which is the order of reserving. */
  final List<Loan> loans = new ArrayList<>();

  final List<Integer> partitions;
  final long version;

  /** The keys that were granted without their rows, which were too many. */
  final Set<Spot> withheld = new HashSet<>();

  int loansGranted;
  Locks.@Nullable Claim localClaim;

  Round(long number, long version, List<Integer> partitions, List<Task> tasks) {
    this.number = number;
    this.version = version;
    this.partitions = partitions;
    this.tasks = tasks;
    partitions.forEach(partition -> loans.add(new Loan(partition)));
    for (Task task : tasks) {
      for (Need need : task.keys) {
        loan(need.partition())
            .most
            .merge(need.spot(), need.most(), (a, b) -> (int) Math.min(Wanted.ALL, (long) a + b));
      }
    }
  }

  Loan loan(int partition) {
    for (Loan loan : loans) {
      if (loan.partition == partition) {
        return loan;
      }
    }
    throw new IllegalStateException("round " + number + " does not need partition " + partition);
  }

  boolean lacksRowsOf(Task task) {
    return !withheld.isEmpty()
        && task.keys.stream().anyMatch(need -> withheld.contains(need.spot()));
  }
}
