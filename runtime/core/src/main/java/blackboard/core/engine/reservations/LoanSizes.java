package blackboard.core.engine.reservations;

import blackboard.core.engine.scheduling.Need;
import blackboard.core.engine.scheduling.Task;
import blackboard.core.engine.tuples.Letter.Wanted;
import blackboard.core.engine.tuples.LoanRoom;
import blackboard.core.engine.tuples.Spot;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.SequencedMap;
import java.util.function.LongSupplier;
import java.util.function.Predicate;

/**
 * Foresees how much a round will be lent, from what its rules' last rounds got. An owner stores and
 * logs its grant, and withholds what it has no room for, which wastes most of that round.
 */
final class LoanSizes {
  /** Before any round, a key is taken to be as large as a partition, within these bounds. */
  private static final long LEAST_GUESS_BYTES = 64 << 10;

  private static final long MOST_GUESS_BYTES = 1 << 20;

  /** One round of small rows does not prove that all are small. */
  private static final int MOST_SHRINKING = 8;

  private static final long LARGE_KEY_BYTES = 8 << 10;
  private static final int MOST_LARGE_KEYS = 32;

  /** Tasks share their keys if they would borrow so many times as much one by one. */
  private static final int SHARING = 4;

  /** At most so many tasks, and what they are expected to be lent. */
  record Portion(int count, long bytes) {}

  private record Source(int rule, int type) {}

  private static final class Sample {
    long parts;
    long bytes;
  }

  private final int home;
  private final LoanRoom room;

  /** For a whole key, or for one task's part of a key. */
  private final Map<Source, Long> usualBytes = new HashMap<>();

  /** What one task is lent of the latest large keys. A hot one says nothing about the others. */
  private final SequencedMap<Spot, Long> largeKeys = new LinkedHashMap<>();

  LoanSizes(int home, LoanRoom room) {
    this.home = home;
    this.room = room;
  }

  void learn(Round round) {
    var byType = new HashMap<Integer, Sample>();
    for (Loan loan : round.loans) {
      if (loan.partition != home) {
        loan.most.forEach((spot, most) -> {
          if (!round.withheld.contains(spot)) {
            measure(loan, spot, most, byType.computeIfAbsent(spot.type(), _ -> new Sample()));
          }
        });
      }
    }
    while (largeKeys.size() > MOST_LARGE_KEYS) {
      largeKeys.pollFirstEntry();
    }
    var rules = new BitSet();
    round.tasks.forEach(task -> rules.set(task.rule.index()));
    byType.forEach((type, sample) -> {
      if (sample.parts > 0) {
        rules.stream().forEach(rule -> learn(new Source(rule, type), sample.bytes / sample.parts));
      }
    });
  }

  private void learn(Source source, long bytes) {
    usualBytes.put(source, Math.max(bytes, usual(source) / MOST_SHRINKING));
  }

  private void measure(Loan loan, Spot spot, int most, Sample sample) {
    var rows = loan.rowSizesAt(spot);
    long forOne = most == Wanted.ALL ? rows.getSum() : Math.max(0, rows.getMax());
    sample.parts += most == Wanted.ALL ? 1 : Math.abs(most);
    sample.bytes += rows.getSum();
    if (!largeKeys.isEmpty() && largeKeys.remove(spot) != null) {
      sample.parts--;
      sample.bytes -= forOne;
    }
    if (forOne >= LARGE_KEY_BYTES) {
      largeKeys.put(spot, forOne);
    }
  }

  /** What a task would be lent alone. */
  long of(Task task) {
    return of(task, _ -> true);
  }

  /**
   * The first tasks that can share a round that is lent about so many bytes: at least one. Tasks
   * that share their keys may have more, since each part would borrow those again.
   */
  Portion within(long bytes, LongSupplier sharedBytes, Iterable<Task> waiting, int most) {
    Portion plain = first(bytes, waiting, most, _ -> true);
    if (plain.count == most) {
      return plain;
    }
    boolean shareKeys =
        first(Long.MAX_VALUE, waiting, most, _ -> true).bytes
            >= SHARING * together(Long.MAX_VALUE, waiting, most).bytes;
    return together(shareKeys ? sharedBytes.getAsLong() : bytes, waiting, most);
  }

  private Portion together(long bytes, Iterable<Task> waiting, int most) {
    return first(bytes, waiting, most, new HashSet<Spot>()::add);
  }

  private Portion first(long bytes, Iterable<Task> waiting, int most, Predicate<Spot> isNew) {
    long mostBytes = bytes;
    long sum = 0;
    int count = 0;
    for (Task task : waiting) {
      long more = of(task, isNew);
      if (count == 0) {
        // Small rows may come along with a large one.
        mostBytes = Math.max(bytes, more + more / 4);
      } else if (sum + more > mostBytes) {
        return new Portion(count, sum);
      }
      sum += more;
      if (++count == most) {
        break;
      }
    }
    return new Portion(most, sum);
  }

  private long of(Task task, Predicate<Spot> isNew) {
    long bytes = 0;
    for (Need need : task.keys) {
      if (need.partition() == home) {
        continue;
      }
      boolean isFirst = isNew.test(need.spot());
      Long known = isFirst && !largeKeys.isEmpty() ? largeKeys.get(need.spot()) : null;
      if (known != null) {
        bytes += known;
      } else if (isFirst || need.most() != Wanted.ALL) {
        bytes += usual(new Source(task.rule.index(), need.spot().type()));
      }
    }
    return bytes;
  }

  private long usual(Source source) {
    Long learnt = usualBytes.get(source);
    return learnt != null
        ? learnt
        : Math.clamp(room.partitionBytes(), LEAST_GUESS_BYTES, MOST_GUESS_BYTES);
  }
}
