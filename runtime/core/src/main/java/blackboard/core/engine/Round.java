package blackboard.core.engine;

import blackboard.core.engine.Letter.Wanted;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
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

  private final Map<Integer, Loan> byPartition = new HashMap<>();

  int loansGranted;
  Locks.@Nullable Claim localClaim;

  Round(long number, long version, List<Integer> partitions, List<Task> tasks) {
    this.number = number;
    this.version = version;
    this.partitions = partitions;
    this.tasks = tasks;
    for (Task task : tasks) {
      for (Need need : task.keys) {
        byPartition
            .computeIfAbsent(need.partition(), Loan::new)
            .most
            .merge(need.spot(), need.most(), (a, b) -> (int) Math.min(Wanted.ALL, (long) a + b));
      }
    }
    partitions.stream().map(byPartition::get).filter(Objects::nonNull).forEach(loans::add);
  }

  Loan loan(int partition) {
    Loan loan = byPartition.get(partition);
    if (loan == null) {
      throw new IllegalStateException("round " + number + " does not need partition " + partition);
    }
    return loan;
  }

  /** Whether it holds a key, with all that one more task could use of it. */
  boolean hasPlentyOf(Need need, int home) {
    Loan loan = byPartition.get(need.partition());
    Integer most = loan == null ? null : loan.most.get(need.spot());
    return most != null
        && (need.partition() == home || (most == Wanted.ALL && !withheld.contains(need.spot())));
  }

  boolean lacksRowsOf(Task task) {
    return !withheld.isEmpty()
        && task.keys.stream().anyMatch(need -> withheld.contains(need.spot()));
  }
}
