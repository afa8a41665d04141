package blackboard.core.engine.reservations;

import blackboard.core.engine.reservations.RoundGrouping.Kind;
import blackboard.core.engine.reservations.RoundGrouping.Manner;
import blackboard.core.engine.scheduling.Lanes;
import blackboard.core.engine.scheduling.Task;
import blackboard.core.engine.tuples.Context;
import blackboard.core.engine.tuples.Letter;
import blackboard.core.engine.tuples.Post;
import blackboard.core.engine.tuples.Spot;
import blackboard.core.engine.tuples.Trees;
import blackboard.core.store.Delta;
import blackboard.core.store.Row;
import blackboard.wire.codec.Input;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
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
public final class Rounds {
  /** Longer than a failover. Until then, tasks may wait for a partition that they do not need. */
  private static final long WIDENED_WAIT_MILLIS = 2000;

  /** Other leaders give room for loans back without a word. */
  private static final long ROOM_MILLIS = 10;

  /** Another leader may get the answer of a partition that has returned. */
  private static final long ANSWER_MILLIS = 250;

  private final Context context;
  private final Locks locks;
  private final RoundGrouping convoys;
  private final Post post;
  private final Consumer<Round> decide;

  /** Each kind has one round under way; the tasks that come meanwhile form the next. */
  private final Map<Kind, Round> underWay = new LinkedHashMap<>();

  private final Map<Long, Round> byNumber = new LinkedHashMap<>();

  private long taskCount;

  public Rounds(Context context, Locks locks, Lanes lanes, Post post, Consumer<Round> decide) {
    this.context = context;
    this.locks = locks;
    convoys = new RoundGrouping(context.partition, lanes, post);
    this.post = post;
    this.decide = decide;
    var engaged = new ArrayList<Row>();
    context.store.scan(Trees.ENGAGED, engaged::add);
    engaged.forEach(row -> post.send((int) row.high(), new Letter.Forget()));
    context.store.clear(Trees.ENGAGED);
  }

  /** Adds a task that needs its {@link Task#keys}. */
  public void add(Task task) {
    convoys.add(task);
  }

  /** Starts a round for each kind that has tasks and none under way, as far as there is room. */
  public void start(long version) {
    for (RoundGrouping.Load load : convoys.take(underWay.keySet())) {
      var round = new Round(context.newNumber(), version, load.kind(), load.tasks(), post);
      round.endCharge = load.endCharge();
      if (round.loans.isEmpty()) {
        // It has only followers that could name no key, and only a grant decides a round.
        round.loans.add(new Loan(context.partition, round.number, post));
      }
      if (round.kind.manner() == Manner.LANE) {
        round.triesFrom = context.partition + 1;
      } else if (round.kind.manner() == Manner.ANY && round.isSpread()) {
        round.triesFrom = 0;
      }
      if (convoys.isWidened(load)) {
        round.callOffMillis = context.clockMillis + WIDENED_WAIT_MILLIS;
      }
      underWay.put(round.kind, round);
      byNumber.put(round.number, round);
      taskCount += round.tasks.size();
      reserveNext(round);
    }
  }

  /** Ends the widened rounds that have waited too long, so that their tasks go separate ways. */
  public void callOffOverdue() {
    if (nextCallOffMillis() > context.clockMillis) {
      return;
    }
    for (Round round : List.copyOf(byNumber.values())) {
      if (round.callOffMillis <= context.clockMillis) {
        round.callOffMillis = context.clockMillis + WIDENED_WAIT_MILLIS;
        for (Loan loan : round.askedLoans()) {
          if (!loan.isGranted && loan.partition != context.partition) {
            convoys.silent.add(loan.partition);
            round.isCalledOff = true;
          }
        }
        if (round.isCalledOff) {
          decide.accept(round);
        }
      }
    }
  }

  /** When a batch is due, to call off a round or to look for room for one. */
  public long nextBatchMillis() {
    if (!convoys.waitsForRoom() && !convoys.waitsForAnswers()) {
      return nextCallOffMillis();
    }
    long restMillis = convoys.waitsForRoom() ? ROOM_MILLIS : ANSWER_MILLIS;
    return Math.min(nextCallOffMillis(), context.clockMillis + restMillis);
  }

  private long nextCallOffMillis() {
    long next = Long.MAX_VALUE;
    for (Round round : byNumber.values()) {
      next = Math.min(next, round.callOffMillis);
    }
    return next;
  }

  public void granted(int from, Letter.Grant grant) {
    Round round = byNumber.get(grant.round());
    if (round == null) {
      // It was called off, or an earlier leader's, and our Release or Forget is on its way.
      return;
    }
    convoys.silent.remove(from);
    Loan loan = round.loan(from);
    Delta.apply(new Input(grant.rows()), loan.rows);
    round.isPartial |= loan.isPartial();
    round.withheld.addAll(grant.withheld());
    granted(round, loan);
  }

  /** Returns a round's keys with its changes, asking to be woken for those that tasks wait on. */
  public void release(Round round, Predicate<Spot> isWaitedOn) {
    for (Loan loan : round.askedLoans()) {
      if (loan.partition != context.partition) {
        loan.release(loan.most.keySet().stream().filter(isWaitedOn).toList());
      }
    }
    if (round.localClaim != null) {
      locks.release(round.localClaim);
    }
    round.endCharge.run();
    underWay.remove(round.kind);
    byNumber.remove(round.number);
    taskCount -= round.tasks.size();
  }

  /** How much a round's tasks may write without overrunning any of its partitions. */
  public long burstBytes(Round round) {
    long bytes = Long.MAX_VALUE;
    for (Loan loan : round.loans) {
      if (loan.partition != context.partition) {
        bytes = Math.min(bytes, post.burstBytes(loan.partition));
      }
    }
    return bytes;
  }

  public boolean anyUnderWay() {
    return !underWay.isEmpty();
  }

  /** The partition that the oldest round under way waits for. */
  public int awaitedPartition() {
    Round oldest = byNumber.values().iterator().next();
    return oldest.loans.stream()
        .filter(loan -> !loan.isGranted)
        .findFirst()
        .orElse(oldest.loans.getLast())
        .partition;
  }

  public long taskCount() {
    return taskCount + convoys.count();
  }

  public void forEachTask(Consumer<Task> visitor) {
    byNumber.values().forEach(round -> round.tasks.forEach(visitor));
    convoys.forEachTask(visitor);
  }

  public long oldestMillis() {
    long oldest = Long.MAX_VALUE;
    for (Round round : byNumber.values()) {
      oldest = Math.min(oldest, round.tasks.getFirst().enabledMillis);
    }
    return oldest;
  }

  private void granted(Round round, Loan loan) {
    loan.isGranted = true;
    if (++round.loansGranted == round.loans.size()) {
      convoys.sizes.learn(round);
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
        loan.sendAsked();
        post.send(
            loan.partition,
            tries
                ? new Letter.Try(round.number, loan.wanted())
                : new Letter.Reserve(round.number, loan.wanted(), isDivisible(round)));
      }
      if (!tries) {
        return;
      }
    }
  }

  private boolean isDivisible(Round round) {
    return round.tasks.size() > 1;
  }

  private void claimHere(Round round, Loan loan, boolean tries) {
    var claimed = new ArrayList<Spot>(loan.most.size());
    for (Spot spot : loan.most.keySet()) {
      (tries && locks.isHeld(spot) ? round.withheld : claimed).add(spot);
    }
    round.localClaim = locks.claim(claimed, () -> granted(round, loan));
  }
}
