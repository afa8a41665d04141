package blackboard.core.partition;

import blackboard.core.channel.Message;
import blackboard.core.channel.Outgoing;
import blackboard.core.channel.Splice;
import blackboard.core.engine.tuples.Context;
import blackboard.core.ledger.Cue;
import blackboard.core.ledger.Ledger;
import blackboard.core.ledger.LifeAfterLoss;
import blackboard.core.ledger.LifeAfterLoss.Step;
import blackboard.core.limits.Eras;
import blackboard.core.machine.Leadership;
import blackboard.core.progress.Phase;
import blackboard.core.room.Surroundings;
import blackboard.core.room.Surroundings.Loaded;
import blackboard.core.store.Store;
import blackboard.core.verbs.Misplaced;
import blackboard.core.verbs.Refusal;
import blackboard.program.Schema;
import blackboard.wire.Group;
import blackboard.wire.control.SkippedVersions;
import blackboard.wire.space.Reply;
import blackboard.wire.space.SpaceSpec;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.IntStream;

/**
 * Takes a leader's partition into the space's next {@link LifeAfterLoss}, in place of a {@link
 * Leader}.
 *
 * <p>A partition that may have gone back asks every other for its life's number, and takes the
 * next. Whoever hears of that number stops, and asks every other where it stands. With all the
 * answers, each {@link Splice splices} its channels, and comes to the same first phase.
 * journal/a-new-life.md has the reasons.
 */
final class Revival {
  private static final long ASK_MILLIS = 200;

  /**
   * Clients may have seen numbers of rows, rounds, leases and takes that no partition remembers.
   */
  private static final long SKIPPED_NUMBERS = 1L << 40;

  private final Group group;
  private final SpaceSpec spec;
  private final Surroundings surroundings;
  private final Leadership leadership;
  private final UncommittedEntries log;

  /** The answers of the present step, by partition. */
  private final Map<Integer, Message.Mail> answers = new TreeMap<>();

  private LifeAfterLoss life;
  private long askNanos;

  /** A partition's newest state, ready to be changed. */
  private record State(Store store, Context context, Ledger ledger) {}

  Revival(
      Group group,
      SpaceSpec spec,
      Surroundings surroundings,
      Leadership leadership,
      UncommittedEntries log) {
    this.group = group;
    this.spec = spec;
    this.surroundings = surroundings;
    this.leadership = leadership;
    this.log = log;
    life = LifeAfterLoss.of(log.newest());
    askNanos = surroundings.nanos();
    long era = Eras.of(leadership.term());
    if (era > life.era()) {
      State state = open(log.newest().fork());
      // The lost history may have begun the life that was bid for, and one in each era between.
      long reached = Math.max(state.ledger.phase().nextRun(), life.start().version());
      long version = SkippedVersions.after(reached, spec.firstVersion(), era - life.era());
      enter(new LifeAfterLoss(life.number(), era, Step.NUMBERING, bid(state, version)), state);
    }
  }

  boolean isOver() {
    return life.step() == Step.BEGUN;
  }

  /** Whether a mail is for the partition's {@link Leader}. */
  boolean passesOn(Message.Mail mail) {
    return isOver()
        && mail.life() == life.number()
        && !(mail.message() instanceof Message.Inquiry || mail.message() instanceof Message.Stand);
  }

  /**
   * Takes any other mail.
   *
   * @param clockMillis the partition's clock, which must not go back within a term
   */
  void receive(int from, Message.Mail mail, long clockMillis) {
    if (mail.message() instanceof Message.Inquiry(boolean compares)) {
      if (compares && mail.life() > life.number() && life.step() != Step.NUMBERING) {
        State state = open(log.newest().fork());
        state.context.clockMillis = Math.max(state.context.clockMillis, clockMillis);
        long own = SkippedVersions.after(state.ledger.phase().nextRun(), spec.firstVersion(), 1);
        Phase bid = bid(state, Math.max(own, life.start().version()));
        enter(new LifeAfterLoss(mail.life(), life.era(), Step.COMPARING, bid), state);
      }
      if (!compares || life.step() != Step.NUMBERING) {
        State state = open(log.newest().fork());
        send(
            from,
            new Message.Stand(
                compares,
                Splice.ends(state.store, state.ledger, from),
                Tiering.stored(state.store)));
      }
    } else if (mail.message() instanceof Message.Stand stand
        && (life.step() == Step.NUMBERING
            || (life.step() == Step.COMPARING
                && stand.compares()
                && mail.life() == life.number()))) {
      answers.putIfAbsent(from, mail);
    }
  }

  /** Returns the milliseconds until the next step is due. */
  long step() {
    if (answers.size() < spec.partitions() - 1) {
      if (surroundings.nanos() - askNanos >= 0) {
        askNanos = surroundings.nanos() + (ASK_MILLIS + spec.partitions()) * 1_000_000;
        unanswered().forEach(to -> send(to, new Message.Inquiry(life.step() == Step.COMPARING)));
      }
      return ASK_MILLIS;
    }
    if (life.step() == Step.NUMBERING) {
      takeNumber();
    } else if (surroundings.program().isPresent()) {
      begin(surroundings.program().orElseThrow());
    } else {
      return Long.MAX_VALUE;
    }
    return 0;
  }

  Refusal refusal() {
    return new Refusal(
        Reply.Why.NOT_YET,
        "the space is recovering from a loss of data"
            + unanswered()
                .mapToObj(", and partition %d has not answered; it may lack a majority"::formatted)
                .findFirst()
                .orElse(""));
  }

  private IntStream unanswered() {
    return IntStream.range(0, spec.partitions())
        .filter(other -> other != group.partition() && !answers.containsKey(other));
  }

  private void takeNumber() {
    long number =
        1
            + answers.values().stream()
                .mapToLong(Message.Mail::life)
                .reduce(life.number(), Math::max);
    State state = open(log.newest().fork());
    // The lost history may have skipped some too.
    state.context.nextNumber += (number - life.number()) * SKIPPED_NUMBERS;
    enter(new LifeAfterLoss(number, life.era(), Step.COMPARING, life.start()), state);
  }

  private void begin(Loaded newest) {
    Schema schema = newest.schema();
    Phase start =
        answers.values().stream().map(Message.Mail::phase).reduce(life.start(), Phase::orLater);
    Store store = log.newest().fork();
    answers.values().forEach(mail -> stand(mail).tiers().ifPresent(it -> Tiering.adopt(store, it)));
    State state = open(store);
    if (state.ledger.phase().revision() < start.revision()) {
      // Without a leap, a revision after that one is a hold or places all tuples alike.
      newest
          .schemaOf(start.revision())
          .or(() -> Optional.of(schema).filter(_ -> follows(newest.spec(), start)))
          .ifPresent(deployed -> Misplaced.remove(log.newest(), store, deployed));
    }
    state.ledger.restart(start);
    answers.forEach(
        (other, mail) -> Splice.join(store, state.ledger, schema, other, stand(mail).ends()));
    enter(new LifeAfterLoss(life.number(), life.era(), Step.BEGUN, start), state);
  }

  private static boolean follows(SpaceSpec newest, Phase start) {
    return newest.revision() > start.revision() && !newest.hasLeaptSince(start.revision());
  }

  private static Message.Stand stand(Message.Mail answer) {
    return (Message.Stand) answer.message();
  }

  /** An open run, or version, that no partition has been in. The latest bid wins. */
  private static Phase bid(State state, long version) {
    Phase own = state.ledger.phase();
    int stage = own.revision() == 0 ? Phase.BETWEEN_RUNS : 0;
    return new Phase(
        version, stage, version - 1, own.revision(), own.paused(), false, own.callOffs());
  }

  private State open(Store store) {
    var tiering = new Tiering(store, spec);
    var context = new Context(store, group.partition(), tiering.table(), spec.traced());
    return new State(store, context, new Ledger(context, spec.firstVersion()));
  }

  private void enter(LifeAfterLoss next, State state) {
    life = next;
    answers.clear();
    askNanos = surroundings.nanos();
    next.save(state.store);
    state.ledger.save();
    log.propose(state.store, state.ledger.phase(), Cue.NONE, false);
  }

  private void send(int to, Message message) {
    leadership.sendAfterCommit(
        new Group(group.space(), to),
        Outgoing.MAIL.encode(new Message.Mail(life.number(), life.start(), message)),
        Leadership.DIRECT);
  }
}
