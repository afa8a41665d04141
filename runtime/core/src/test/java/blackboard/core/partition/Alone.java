package blackboard.core.partition;

import blackboard.api.Program;
import blackboard.core.machine.Caller;
import blackboard.core.machine.Leadership;
import blackboard.core.room.OldStateBudget;
import blackboard.core.room.PracticeTurn;
import blackboard.core.room.Quota;
import blackboard.core.room.SpaceDelays;
import blackboard.core.room.Surroundings;
import blackboard.program.Layout;
import blackboard.program.Schema;
import blackboard.wire.FormatLevel;
import blackboard.wire.Group;
import blackboard.wire.Timeline;
import blackboard.wire.memory.Account;
import blackboard.wire.space.SpaceSpec;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/** A node and a group that do all that they are asked at once. */
final class Alone implements Surroundings, Leadership {
  static final SpaceSpec SPEC =
      new SpaceSpec(
          1,
          "boxes",
          1,
          false,
          0,
          1,
          "",
          new Layout(false, List.of(), List.of()).encode(),
          List.of());

  final Quota quota;
  final PracticeTurn practiceTurn = new PracticeTurn();
  final OldStateBudget oldStates;
  final List<byte[]> entries = new ArrayList<>();
  final List<byte[]> answers = new ArrayList<>();

  /** How far the clock moves each time that it is read. */
  long tickNanos;

  Schema schema;
  SpaceDelays delays = new SpaceDelays(Timeline.NONE);
  SpaceSpec spec = SPEC;
  FormatLevel level = FormatLevel.NEWEST;
  long queueBytes = 32 << 20;

  private long nanos;

  Alone(Program program) {
    this(program, 8L << 30);
  }

  Alone(Program program, long heapBytes) {
    this(program, Account.forHeap(heapBytes));
  }

  private Alone(Program program, Account account) {
    this(program, account, new OldStateBudget(account, Long.MAX_VALUE, () -> false));
  }

  /** For one of several spaces on a node. */
  Alone(Program program, Account account, OldStateBudget oldStates) {
    this.oldStates = oldStates;
    quota = new Quota(account);
    schema = Schema.of(program, null);
  }

  void pass(long millis) {
    nanos += millis * 1_000_000;
  }

  @Override
  public long nanos() {
    nanos += tickNanos;
    return nanos;
  }

  @Override
  public long epochMillis() {
    return nanos / 1_000_000;
  }

  @Override
  public int pulse() {
    return (int) (nanos / 25_000_000);
  }

  @Override
  public Optional<Loaded> program() {
    return Optional.of(new Loaded(spec, schema));
  }

  @Override
  public Optional<String> full() {
    return Optional.empty();
  }

  @Override
  public FormatLevel level() {
    return level;
  }

  @Override
  public Quota quota() {
    return quota;
  }

  @Override
  public SpaceDelays delays() {
    return delays;
  }

  @Override
  public PracticeTurn practiceTurn() {
    return practiceTurn;
  }

  @Override
  public long queueBytes() {
    return queueBytes;
  }

  @Override
  public OldStateBudget oldStates() {
    return oldStates;
  }

  @Override
  public long term() {
    return 1;
  }

  @Override
  public Optional<String> followerFull() {
    return Optional.empty();
  }

  @Override
  public void propose(byte[] entry) {
    entries.add(entry);
  }

  @Override
  public void sendAfterCommit(Group to, byte[] body, int lingerMillis) {}

  @Override
  public void answerAfterCommit(Caller caller, byte[] body) {
    caller.answer(body);
  }

  @Override
  public void whenConfirmed(Runnable job) {
    job.run();
  }

  @Override
  public void answerConfirmed(Caller caller, byte[] body) {
    caller.answer(body);
  }
}
