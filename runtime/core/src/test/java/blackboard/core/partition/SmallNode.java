package blackboard.core.partition;

import blackboard.api.Program;
import blackboard.core.channel.Outgoing;
import blackboard.core.ledger.EntryHeader;
import blackboard.core.machine.Machine;
import blackboard.program.TupleType;
import blackboard.wire.Group;
import blackboard.wire.codec.Codec;
import blackboard.wire.memory.Account;
import blackboard.wire.space.Filter;
import blackboard.wire.space.Key;
import blackboard.wire.space.Reply;
import blackboard.wire.space.Request;
import blackboard.wire.space.RequestId;
import blackboard.wire.space.SpaceSpec;
import blackboard.wire.space.Tuple;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.LongFunction;
import java.util.stream.LongStream;

/** A node with little memory that leads partition 0 of one space. No other partition answers. */
final class SmallNode {
  static final long HEAP_BYTES = 32 << 20;

  private static final int TUPLES_PER_WRITE = 500;
  private static final int MOST_STEPS = 100_000;

  private final int partitions;
  private final boolean traced;
  private Alone alone;
  private Partition partition;
  private long calls;
  private long written;
  private long largestEntryBytes;
  private Runnable afterStep = () -> {};

  SmallNode(Program program, int partitions, boolean traced, String... pausedRules) {
    this.partitions = partitions;
    this.traced = traced;
    alone = surroundings(program, pausedRules);
    partition = new Partition(new Group(1, 0), alone.spec, alone);
    partition.lead(alone);
    settle();
  }

  /** Another space on the same node. */
  SmallNode(Program program, SmallNode neighbour) {
    partitions = 1;
    traced = false;
    alone = withSpec(new Alone(program, neighbour.account(), neighbour.alone.oldStates));
    partition = new Partition(new Group(2, 0), alone.spec, alone);
    partition.lead(alone);
    settle();
  }

  SmallNode(Program program, String... pausedRules) {
    this(program, 1, false, pausedRules);
  }

  private Alone surroundings(Program program, String... pausedRules) {
    return withSpec(new Alone(program, HEAP_BYTES), pausedRules);
  }

  private Alone withSpec(Alone next, String... pausedRules) {
    byte[] layout = next.schema.layout().encode();
    next.spec = new SpaceSpec(1, "s", partitions, traced, 0, 1, "", layout, List.of(pausedRules));
    next.queueBytes = HEAP_BYTES / 32;
    return next;
  }

  /** Starts again from its saved state, with no rule paused. */
  void restart(Program program) {
    Alone next = surroundings(program);
    var started = new Partition(new Group(1, 0), next.spec, next);
    Machine.Restore restore = started.restore();
    partition.image().pieces().forEachRemaining(restore::add);
    restore.finish();
    alone = next;
    partition = started;
    largestEntryBytes = 0;
    partition.lead(alone);
    settle();
  }

  void afterEachStep(Runnable check) {
    afterStep = check;
  }

  Reply read(Request.Read request) {
    var replies = new ArrayList<Reply>();
    partition.read(
        reply -> replies.add(Outgoing.REPLIES.decode(reply)),
        Codec.of(Request.class).encode(request));
    return replies.getFirst();
  }

  Account account() {
    return alone.memory();
  }

  /** Why it makes no progress, once it has had time to notice. */
  Optional<String> stall() {
    for (int i = 0; i < 20; i++) {
      pass(100);
    }
    return partition.load().stall();
  }

  /** Writes numbered tuples until it is refused, and returns the count of all that it has taken. */
  long fill(LongFunction<Record> tuple) {
    while (write(LongStream.range(written, written + TUPLES_PER_WRITE).mapToObj(tuple).toList())
        instanceof Reply.Saved) {
      written += TUPLES_PER_WRITE;
    }
    return written;
  }

  Reply write(List<Record> records) {
    return ask(new Request.Write(id(), records.stream().map(this::tuple).toList()));
  }

  Tuple tuple(Record record) {
    TupleType type = alone.schema.type(record.getClass());
    return new Tuple(type.id(), type.codec().encode(record));
  }

  Filter all(Class<? extends Record> type) {
    return new Filter(alone.schema.type(type).id(), Optional.empty(), List.of());
  }

  Reply.Stats stats() {
    return (Reply.Stats) ask(new Request.GetStats());
  }

  long count(Class<? extends Record> type) {
    String name = alone.schema.type(type).name();
    return stats().types().stream()
        .filter(it -> it.type().equals(name))
        .mapToLong(Reply.TypeStats::tuples)
        .sum();
  }

  Reply ask(Request request) {
    return askAll(List.of(request)).getFirst();
  }

  /** The replies that have come by the time that it has nothing more to do. */
  List<Reply> askAll(List<? extends Request> requests) {
    var replies = new ArrayList<Reply>();
    for (Request request : requests) {
      partition.call(
          reply -> replies.add(Outgoing.REPLIES.decode(reply)),
          Codec.of(Request.class).encode(request));
    }
    settle();
    return replies;
  }

  /** Of a client that is done with all its earlier replies. */
  RequestId id() {
    calls++;
    return new RequestId(new Key(1, 1), calls, calls, 0);
  }

  /** Under a new idempotency key. */
  RequestId keyedId() {
    calls++;
    return new RequestId(new Key(calls * 0x9E3779B97F4A7C15L, calls), 0, 0, 0);
  }

  void pass(long millis) {
    alone.pass(millis);
    settle();
  }

  /** Moves the clock from within a batch. */
  void spend(long millis) {
    alone.pass(millis);
  }

  long millis() {
    return alone.epochMillis();
  }

  /** Since it last started. */
  long largestEntryBytes() {
    return largestEntryBytes;
  }

  private void settle() {
    for (int steps = 0, idle = 0; idle < 3; steps++) {
      if (steps == MOST_STEPS) {
        throw new AssertionError("it does not come to rest");
      }
      idle = partition.step() == 0 || !alone.entries.isEmpty() ? 0 : idle + 1;
      for (byte[] entry : alone.entries) {
        largestEntryBytes = Math.max(largestEntryBytes, EntryHeader.plainLength(entry));
        partition.committed();
      }
      alone.entries.clear();
      afterStep.run();
      if (account().heldBytes() > 8 * HEAP_BYTES) {
        throw new AssertionError("it grows without bound");
      }
    }
  }
}
