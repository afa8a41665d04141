package blackboard.core.engine;

import blackboard.core.store.Delta;
import blackboard.core.store.Row;
import blackboard.wire.codec.Input;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.function.Predicate;

/**
 * The trigger's side of tasks whose keys are on other partitions or reserved. A round takes its
 * partitions' keys in ascending order of partition, its own included, so rounds never deadlock. It
 * may instead just try for keys, which never waits and so needs no order; a task that meets a held
 * key then goes to a round that queues. The log entry in which its tasks run also holds its
 * releases, and is the decision.
 *
 * <p>Rounds are not stored. One that has not been decided has changed nothing, so a new leader
 * tells every partition that it had dealings with to forget them, and starts again from the tuples.
 */
final class Rounds {
  private static final int TASKS_PER_PARTITION = 4096;
  private static final int MAX_LANE_TASKS = 1 << 15;

  /** Lanes as long as this tend to need the same partitions, and so share their rounds. */
  private static final int BUSY_TASKS_PER_PARTITION = 8;

  /** How a round gets its keys. */
  enum Manner {
    /** It tries for them if its tasks are spread over many, and else queues. */
    ANY,
    /**
     * It has a busy lane, which would end at the first key that it missed. So it queues as far as
     * its own partition, after which the lane's rivals are likely to be waiting behind it.
     */
    LANE,
    PATIENT
  }

  /** Tasks of one kind share their rounds. */
  record Kind(List<Integer> partitions, Manner manner) {}

  private final Context context;
  private final Locks locks;
  private final Lanes lanes;
  private final Post post;
  private final Consumer<Round> decide;

  /** Each kind has one round under way; the tasks that come meanwhile form the next. */
  private final Map<Kind, ArrayDeque<Task>> gathering = new LinkedHashMap<>();

  private final Map<Kind, Round> underWay = new LinkedHashMap<>();
  private final Map<Long, Round> byNumber = new LinkedHashMap<>();

  /** The tasks that were added in this batch. Their followers are known only as it ends. */
  private final List<Task> heads = new ArrayList<>();

  private long taskCount;

  Rounds(Context context, Locks locks, Lanes lanes, Post post, Consumer<Round> decide) {
    this.context = context;
    this.locks = locks;
    this.lanes = lanes;
    this.post = post;
    this.decide = decide;
    var engaged = new ArrayList<Row>();
    context.store.scan(Trees.ENGAGED, engaged::add);
    engaged.forEach(row -> post.send((int) row.high(), new Letter.Forget()));
    context.store.clear(Trees.ENGAGED);
  }

  /** Adds a task that needs its {@link Task#keys}. */
  void add(Task task) {
    heads.add(task);
    taskCount++;
  }

  /**
   * Queues a task with the followers in its lane that its partitions serve too. Taking turns costs
   * a round for each change of partitions, so a busy lane goes whole, to all that it needs.
   */
  private void gather(Task head) {
    List<Task> followers = lanes.followers(head, MAX_LANE_TASKS);
    var partitions = new TreeSet<Integer>();
    head.keys.forEach(need -> partitions.add(need.partition()));
    Manner manner = Manner.ANY;
    if (!followers.isEmpty()) {
      var all = new TreeSet<>(partitions);
      followers.forEach(task -> task.keys.forEach(need -> all.add(need.partition())));
      if (followers.size() >= BUSY_TASKS_PER_PARTITION * all.size()
          || followers.size() > Math.max(1, lanes.count() / 2)) {
        manner = partitions.addAll(all) ? Manner.LANE : manner;
      }
    }
    if (head.isPatient || partitions.equals(Set.of(context.partition))) {
      manner = Manner.PATIENT;
    }
    ArrayDeque<Task> queue =
        gathering.computeIfAbsent(
            new Kind(List.copyOf(partitions), manner), _ -> new ArrayDeque<>());
    queue.add(head);
    for (Task task : followers) {
      if (!task.keys.stream().allMatch(need -> partitions.contains(need.partition()))) {
        break;
      }
      lanes.takeAlong(task);
      queue.add(task);
      taskCount++;
    }
  }

  /** Starts a round for each kind that has tasks and none under way. */
  void start(long version) {
    heads.forEach(this::gather);
    heads.clear();
    for (var entries = gathering.entrySet().iterator(); entries.hasNext(); ) {
      var entry = entries.next();
      if (underWay.containsKey(entry.getKey())) {
        continue;
      }
      ArrayDeque<Task> waiting = entry.getValue();
      var tasks = new ArrayList<Task>();
      do {
        tasks.add(waiting.remove());
      } while (!waiting.isEmpty()
          && tasks.size()
              < Math.min(
                  MAX_LANE_TASKS,
                  TASKS_PER_PARTITION * Math.max(2, entry.getKey().partitions.size()))
          && !tasks.getFirst().needsOwnRound
          && !waiting.element().needsOwnRound);
      var round = new Round(context.newNumber(), version, entry.getKey(), tasks);
      if (waiting.isEmpty()) {
        entries.remove();
      }
      if (round.kind.manner == Manner.LANE) {
        round.triesFrom = context.partition + 1;
      } else if (round.kind.manner == Manner.ANY && round.isSpread()) {
        round.triesFrom = 0;
      }
      underWay.put(round.kind, round);
      byNumber.put(round.number, round);
      reserveNext(round);
    }
  }

  void granted(int from, Letter.Grant grant) {
    Round round = byNumber.get(grant.round());
    if (round == null) {
      // An earlier leader asked for it, and our Forget is on its way.
      return;
    }
    Loan loan = round.loan(from);
    Delta.apply(new Input(grant.rows()), loan.rows);
    round.isPartial |= loan.isPartial();
    round.withheld.addAll(grant.withheld());
    granted(round, loan);
  }

  /** Returns a round's keys with its changes, asking to be woken for those that tasks wait on. */
  void release(Round round, Predicate<Spot> isWaitedOn) {
    for (Loan loan : round.loans) {
      if (loan.partition != context.partition) {
        List<Spot> wakeFor = loan.most.keySet().stream().filter(isWaitedOn).toList();
        post.send(loan.partition, new Letter.Release(round.number, loan.changes(), wakeFor));
      }
    }
    if (round.localClaim != null) {
      locks.release(round.localClaim);
    }
    underWay.remove(round.kind);
    byNumber.remove(round.number);
    taskCount -= round.tasks.size();
  }

  boolean anyUnderWay() {
    return !underWay.isEmpty();
  }

  /** The partition that the oldest round under way waits for. */
  int awaitedPartition() {
    Round oldest = byNumber.values().iterator().next();
    return oldest.loans.stream()
        .filter(loan -> !loan.isGranted)
        .findFirst()
        .orElse(oldest.loans.getLast())
        .partition;
  }

  long taskCount() {
    return taskCount;
  }

  long oldestMillis() {
    long oldest = Long.MAX_VALUE;
    for (Round round : byNumber.values()) {
      oldest = Math.min(oldest, round.tasks.getFirst().createdMillis);
    }
    return oldest;
  }

  private void granted(Round round, Loan loan) {
    loan.isGranted = true;
    if (++round.loansGranted == round.loans.size()) {
      decide.accept(round);
    } else {
      reserveNext(round);
    }
  }

  /** Queues at the next partition, or tries at all that are left. */
  private void reserveNext(Round round) {
    while (round.loansAsked < round.loans.size()) {
      Loan loan = round.loans.get(round.loansAsked++);
      boolean tries = loan.partition >= round.triesFrom;
      if (loan.partition == context.partition) {
        claimHere(round, loan, tries);
      } else {
        context.store.put(Trees.ENGAGED, loan.partition, 0, 0, new byte[0]);
        List<Letter.Span> spans = loan.spans();
        if (!spans.isEmpty()) {
          post.send(loan.partition, new Letter.Spans(round.number, spans));
        }
        post.send(
            loan.partition,
            tries
                ? new Letter.Try(round.number, loan.wanted())
                : new Letter.Reserve(round.number, loan.wanted()));
      }
      if (!tries) {
        return;
      }
    }
  }

  private void claimHere(Round round, Loan loan, boolean tries) {
    var claimed = new ArrayList<Spot>(loan.most.size());
    for (Spot spot : loan.most.keySet()) {
      (tries && locks.isHeld(spot) ? round.withheld : claimed).add(spot);
    }
    round.localClaim = locks.claim(claimed, () -> granted(round, loan));
  }
}
