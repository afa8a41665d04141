package blackboard.core.engine.reservations;

import blackboard.core.engine.scheduling.Need;
import blackboard.core.engine.scheduling.Task;
import blackboard.core.engine.tuples.Letter;
import blackboard.core.engine.tuples.Letter.Wanted;
import blackboard.core.engine.tuples.Post;
import blackboard.core.engine.tuples.Spot;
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
public final class Round {
  final long number;
  public final List<Task> tasks;

  /** In ascending order, which is the order of reserving. */
  final List<Loan> loans = new ArrayList<>();

  final RoundGrouping.Kind kind;
  public final long version;

  /** The keys that were granted without their rows, which were too many, or tried in vain. */
  final Set<Spot> withheld = new HashSet<>();

  private final Map<Integer, Loan> byPartition = new HashMap<>();

  /** From this partition on it does not queue, but takes the keys that are free. */
  public int triesFrom = Integer.MAX_VALUE;

  int loansAsked;

  /** When it is called off if a partition has not answered, so that none of its tasks runs. */
  long callOffMillis = Long.MAX_VALUE;

  public boolean isCalledOff;

  /** Whether any key was granted with only some of its rows. */
  public boolean isPartial;

  int loansGranted;
  Runnable endCharge = () -> {};
  Locks.@Nullable Claim localClaim;

  Round(long number, long version, RoundGrouping.Kind kind, List<Task> tasks, Post post) {
    this.number = number;
    this.version = version;
    this.kind = kind;
    this.tasks = tasks;
    for (Task task : tasks) {
      for (Need need : task.keys) {
        byPartition
            .computeIfAbsent(need.partition(), partition -> new Loan(partition, number, post))
            .most
            .merge(need.spot(), need.most(), Wanted::sum);
        for (Letter.Span span : task.wish.spans()) {
          if (span.spot().equals(need.spot())) {
            loan(need.partition()).ask(span);
          }
        }
        for (Letter.Page page : task.wish.pages()) {
          if (page.span().spot().equals(need.spot())) {
            loan(need.partition()).ask(page);
          }
        }
      }
    }
    kind.partitions().stream().map(byPartition::get).filter(Objects::nonNull).forEach(loans::add);
  }

  public Loan loan(int partition) {
    Loan loan = byPartition.get(partition);
    if (loan == null) {
      throw new IllegalStateException("round " + number + " does not need partition " + partition);
    }
    return loan;
  }

  List<Loan> askedLoans() {
    return loans.subList(0, loansAsked);
  }

  /** Whether it holds a key, with all that one more task could use of it. */
  public boolean hasPlentyOf(Need need, int home) {
    Loan loan = byPartition.get(need.partition());
    Integer most = loan == null ? null : loan.most.get(need.spot());
    return most != null
        && (need.partition() == home
            || most == Wanted.ALL
            || (most <= Wanted.SOME && need.most() != Wanted.ALL));
  }

  /** Whether its tasks have few keys in common, so that a key that is held costs only few. */
  boolean isSpread() {
    long named = tasks.stream().mapToLong(task -> task.keys.size()).sum();
    long distinct = loans.stream().mapToLong(loan -> loan.most.size()).sum();
    return tasks.size() > 1 && 4 * distinct >= 3 * named;
  }

  public boolean lacksRowsOf(Task task) {
    return !withheld.isEmpty()
        && task.keys.stream().anyMatch(need -> withheld.contains(need.spot()));
  }
}
