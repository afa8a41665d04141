package blackboard.core.engine;

import static org.assertj.core.api.Assertions.assertThat;

import blackboard.api.Program;
import blackboard.core.engine.tuples.Audience;
import blackboard.core.engine.tuples.Context;
import blackboard.core.engine.tuples.Letter;
import blackboard.core.engine.tuples.Parcel;
import blackboard.core.engine.tuples.ParcelView;
import blackboard.core.engine.tuples.Post;
import blackboard.core.engine.tuples.Trees;
import blackboard.core.engine.tuples.Tuples;
import blackboard.core.store.Store;
import blackboard.program.Schema;
import blackboard.program.TupleType;
import blackboard.wire.codec.Codec;
import blackboard.wire.space.PartitionTable;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;

/** The engines of a space, on one clock, with channels that deliver in the next batch. */
final class Engines implements Audience {
  private static final int MOST_STEPS = 5000;

  /** The partitions that do nothing for now. */
  final Set<Integer> stopped = new HashSet<>();

  long millis;
  long longestBatchMillis;
  int largestLetterBytes;
  long grantedBytes;

  private final Schema schema;
  private final List<Partition> partitions = new ArrayList<>();

  private final class Partition implements Post {
    final Context context;
    Engine engine;
    final ArrayDeque<Consumer<Engine>> inbox = new ArrayDeque<>();

    Partition(int index, int count) {
      var table = new PartitionTable(PartitionTable.ONE_TIER, count);
      context = new Context(new Store(), index, table, false);
      context.runningClock = () -> millis;
      engine = newEngine();
    }

    Engine newEngine() {
      var room = new EngineTest.PlentyOfRoom();
      return new Engine(context, this, room, schema, List.of(), Engines.this);
    }

    void batch() {
      context.clockMillis = millis;
      engine.beginBatch(1, 0, millis, true);
      while (!inbox.isEmpty()) {
        inbox.remove().accept(engine);
      }
      while (engine.work() && millis == context.clockMillis) {
        // Until nothing is left to do, or time has passed.
      }
      engine.endBatch();
      longestBatchMillis = Math.max(longestBatchMillis, millis - context.clockMillis);
    }

    boolean isBusy() {
      return !stopped.contains(context.partition) && (!inbox.isEmpty() || engine.hasWork());
    }

    @Override
    public void send(int partition, ParcelView view) {
      Parcel parcel = view.copy();
      partitions.get(partition).inbox.add(to -> to.add(parcel));
    }

    @Override
    public void send(int partition, Letter letter) {
      int bytes = Codec.of(Letter.class).encode(letter).length;
      if (letter instanceof Letter.Grant) {
        grantedBytes += bytes;
      } else {
        largestLetterBytes = Math.max(largestLetterBytes, bytes);
      }
      partitions.get(partition).inbox.add(to -> to.receive(context.partition, letter));
    }

    @Override
    public void endChunk(int partition) {}

    @Override
    public boolean isFull(int partition) {
      return false;
    }
  }

  Engines(int count, Program program) {
    schema = Schema.of(program, null);
    for (int i = 0; i < count; i++) {
      partitions.add(new Partition(i, count));
    }
  }

  /** They arrive in their partitions' next batches. */
  void write(Record... tuples) {
    for (Record tuple : tuples) {
      TupleType type = schema.type(tuple.getClass());
      Parcel parcel = Parcel.of(type, tuple, type.codec().encode(tuple));
      partitions
          .get(type.partitionOf(parcel.high(), partitions.size()))
          .inbox
          .add(it -> it.add(parcel));
    }
  }

  void batch(int partition) {
    partitions.get(partition).batch();
  }

  /** Gives an idle partition an engine that knows only its store, as a new leader's does. */
  void restart(int partition) {
    partitions.get(partition).engine = partitions.get(partition).newEngine();
  }

  void setWallClock(long epochMillis) {
    partitions.forEach(it -> it.context.wallClock.set(epochMillis, millis, it.context.store));
  }

  long oldestWaitMillis(int partition) {
    return partitions.get(partition).engine.oldestWaitMillis();
  }

  /** Runs batches until all are idle, and returns how many each could have had. */
  int settle() {
    int steps = 0;
    while (partitions.stream().anyMatch(Partition::isBusy)) {
      assertThat(++steps).as("batches").isLessThan(MOST_STEPS);
      partitions.stream().filter(Partition::isBusy).forEach(Partition::batch);
    }
    return steps;
  }

  <T extends Record> List<T> read(Class<T> recordClass) {
    TupleType type = schema.type(recordClass);
    var tuples = new ArrayList<T>();
    for (Partition partition : partitions) {
      partition.context.store.scan(
          Trees.tuples(type.id()),
          row -> tuples.add(recordClass.cast(type.codec().decode(row.bytes()))));
    }
    return tuples;
  }

  /** The errors of the parked tasks that a type has triggered. */
  List<String> errors(Class<? extends Record> trigger) {
    var errors = new ArrayList<String>();
    for (Partition partition : partitions) {
      partition.context.store.scan(
          Trees.parked(schema.type(trigger).id()),
          row -> errors.add(Tuples.FAILURES.decode(row.bytes()).error()));
    }
    return errors;
  }

  @Override
  public boolean isListening() {
    return false;
  }

  @Override
  public void arrived(Parcel parcel) {}
}
