package blackboard.core.engine.reservations;

import blackboard.core.engine.scheduling.Need;
import blackboard.core.engine.scheduling.Task;
import blackboard.core.engine.tuples.Letter.Wanted;
import blackboard.core.engine.tuples.Spot;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.Map;
import java.util.function.LongSupplier;
import java.util.function.Predicate;

/**
 * Foresees how much a round will be lent, from what its rules' last rounds got. An owner cannot
 * refuse a grant, and stores and logs it, so a borrower must not ask for too much at once.
 */
final class LoanSizes {
  private static final long FIRST_GUESS_BYTES = 64 << 10;

  /** One round of small rows does not prove that all are small. */
  private static final int MOST_SHRINKING = 8;

  /** At most so many tasks, and what they are expected to be lent. */
  record Portion(int count, long bytes) {}

  private final int home;

  /** By each rule's index: for a whole key, or for one task's part of a key. */
  private final Map<Integer, Long> bytesByRule = new HashMap<>();

  LoanSizes(int home) {
    this.home = home;
  }

  void learn(Round round) {
    long parts = 0;
    for (Loan loan : round.loans) {
      if (loan.partition != home) {
        parts +=
            loan.most.values().stream().mapToLong(it -> it == Wanted.ALL ? 1 : Math.abs(it)).sum();
      }
    }
    if (parts == 0) {
      return;
    }
    var rules = new BitSet();
    round.tasks.forEach(task -> rules.set(task.rule.index()));
    long each = round.lentBytes / parts;
    rules.stream()
        .forEach(rule -> bytesByRule.put(rule, Math.max(each, of(rule) / MOST_SHRINKING)));
  }

  /**
   * The first tasks that can share a round that is lent about so many bytes: at least one. Tasks
   * that share their keys may have the spare bytes too, since each part would borrow those again.
   */
  Portion within(long bytes, LongSupplier spareBytes, Iterable<Task> waiting, int most) {
    Portion plain = first(bytes, waiting, most, _ -> true);
    if (plain.count == most) {
      return plain;
    }
    var whole = new HashSet<Spot>();
    return first(
        bytes + (shareKeys(waiting, most) ? spareBytes.getAsLong() : 0),
        waiting,
        most,
        need -> need.most() != Wanted.ALL || whole.add(need.spot()));
  }

  private Portion first(long bytes, Iterable<Task> waiting, int most, Predicate<Need> asksForMore) {
    long sum = 0;
    Iterator<Task> rest = waiting.iterator();
    for (int count = 0; count < most && rest.hasNext(); count++) {
      Task task = rest.next();
      long more = 0;
      for (Need need : task.keys) {
        more += need.partition() != home && asksForMore.test(need) ? of(task.rule.index()) : 0;
      }
      if (count > 0 && more > 0 && sum + more > bytes) {
        return new Portion(count, sum);
      }
      sum += more;
    }
    return new Portion(most, sum);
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
