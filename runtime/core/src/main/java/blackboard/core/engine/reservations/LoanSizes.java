package blackboard.core.engine.reservations;

import blackboard.core.engine.scheduling.Need;
import blackboard.core.engine.scheduling.Task;
import blackboard.core.engine.tuples.Spot;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.Map;

/**
 * Foresees how much a round will be lent, from what its rules' last rounds got. An owner cannot
 * refuse a grant, and stores and logs it, so a borrower must not ask for too much at once.
 */
final class LoanSizes {
  private static final long FIRST_GUESS_BYTES = 64 << 10;

  /** One round of small rows does not prove that all are small. */
  private static final int MOST_SHRINKING = 8;

  private final int home;

  /** For one task of each rule, by its index. */
  private final Map<Integer, Long> bytesByRule = new HashMap<>();

  LoanSizes(int home) {
    this.home = home;
  }

  void learn(Round round) {
    if (round.loans.stream().allMatch(loan -> loan.partition == home)) {
      return;
    }
    var rules = new BitSet();
    round.tasks.forEach(task -> rules.set(task.rule.index()));
    long each = round.lentBytes / round.tasks.size();
    rules.stream()
        .forEach(rule -> bytesByRule.put(rule, Math.max(each, of(rule) / MOST_SHRINKING)));
  }

  /**
   * How many of the first tasks can share a round that is lent about so many bytes: at least one.
   * Tasks that share their keys stay together, since each part would borrow those again.
   */
  int countWithin(long bytes, Iterable<Task> waiting, int most) {
    int count = 0;
    long leftBytes = bytes;
    for (Iterator<Task> rest = waiting.iterator(); count < most && rest.hasNext(); count++) {
      leftBytes -= of(rest.next().rule.index());
      if (leftBytes < 0 && count > 0) {
        return shareKeys(waiting, most) ? most : count;
      }
    }
    return most;
  }

  private long of(int rule) {
    return bytesByRule.getOrDefault(rule, FIRST_GUESS_BYTES);
  }

  private boolean shareKeys(Iterable<Task> waiting, int most) {
    var distinct = new HashSet<Spot>();
    long named = 0;
    Iterator<Task> rest = waiting.iterator();
    for (int count = 0; count < most && rest.hasNext(); count++) {
      for (Need need : rest.next().keys) {
        if (need.partition() != home) {
          named++;
          distinct.add(need.spot());
        }
      }
    }
    return named >= 4L * distinct.size();
  }
}
