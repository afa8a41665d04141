package blackboard.core.engine;

import blackboard.core.engine.Letter.Wanted;
import blackboard.core.store.Store;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Tasks that need the same partitions, and reserve their keys together. A hot key is then held for
 * one round trip per round, not per task.
 */
final class Round {
  /** Tuples that a round adds to a lent bag lie after all that the owner has numbered. */
  private static final long FIRST_NEW_ROW = 1L << 62;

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
  private long nextRow = FIRST_NEW_ROW;

  /** The keys that a round needs of one partition and, once granted, their rows. */
  static final class Loan {
    final int partition;
    final Map<Spot, Integer> most = new LinkedHashMap<>();
    Store rows = new Store();
    Store rowsAsLent = rows;

    Loan(int partition) {
      this.partition = partition;
    }

    List<Wanted> wanted() {
      var wanted = new ArrayList<Wanted>(most.size());
      most.forEach((spot, count) -> wanted.add(new Wanted(spot, count)));
      return wanted;
    }
  }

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

  long newRow() {
    return nextRow++;
  }
}
