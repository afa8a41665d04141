package meridian.top;

import static java.util.Objects.requireNonNull;

import blackboard.api.Bag;
import blackboard.api.InPlace;
import blackboard.api.Out;
import blackboard.api.Part;
import blackboard.api.Rows;
import blackboard.api.Slot;
import blackboard.program.InputDef;
import blackboard.program.OpenRow;
import blackboard.program.RuleDef;
import blackboard.program.Schema;
import blackboard.program.ScratchArrays;
import blackboard.program.TupleType;
import blackboard.program.parts.Crew;
import blackboard.program.parts.Parts;
import blackboard.wire.space.Patch;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.random.RandomGenerator;
import meridian.rules.Meridian;
import org.jspecify.annotations.Nullable;

/**
 * Runs Meridian's rules on one thread with no cluster. Rows are kept as bytes, so a task that
 * changes an array without storing it loses the change, as it would on a cluster.
 */
public class LocalSpace {
  protected static final Schema SCHEMA = Schema.of(new Meridian(), null);

  private static final ThreadMXBean THREADS = ManagementFactory.getThreadMXBean();

  private record At(TupleType type, long key) {}

  private record Row(At at, long row) {}

  /** Tuples between two keys stay in order; those on different routes need not. */
  private record Channel(long fromKey, At to) {}

  private final Map<Row, byte[]> rows = new ConcurrentHashMap<>();
  private final Map<Row, Object> decoded = new ConcurrentHashMap<>();
  private final Map<Channel, Deque<Object>> travelling = new LinkedHashMap<>();
  private final Map<At, List<Object>> waiting = new LinkedHashMap<>();

  /** The most ints that a task has borrowed as one array. */
  protected int longestScratch;

  /** Who helps with a task's parts. */
  protected Crew crew = Crew.NONE;

  /** The rows that the running task has in place. */
  private final Map<Row, OpenRow> open = new HashMap<>();

  public void write(Record tuple) {
    TupleType type = typeOf(tuple.getClass());
    if (type.isBag()) {
      send(-1, type, tuple);
    } else {
      store(new Row(at(type, tuple), type.rowOf(tuple)), tuple);
    }
  }

  /** Every row of every table, in an order that depends on nothing else. */
  public List<Record> rows() {
    return rows.keySet().stream()
        .sorted(
            Comparator.<Row>comparingInt(row -> row.at().type().id())
                .thenComparingLong(row -> row.at().key())
                .thenComparingLong(Row::row))
        .map(row -> (Record) decode(row).orElseThrow())
        .toList();
  }

  /** Delivers tuples and fires tasks in a random order, heeding no stage, until none is left. */
  public void runInAnyOrder(RandomGenerator random) {
    while (!travelling.isEmpty() || !waiting.isEmpty()) {
      int choice = random.nextInt(travelling.size() + waiting.size());
      if (choice < waiting.size()) {
        fire(List.copyOf(waiting.keySet()).get(choice));
      } else {
        deliver(List.copyOf(travelling.keySet()).get(choice - waiting.size()));
      }
    }
  }

  /** Fires tasks by stage and priority, as a cluster does, until none is left. */
  public void runInStages() {
    var ready = new TreeMap<long[], At>(Arrays::compare);
    do {
      while (!travelling.isEmpty()) {
        Channel channel = travelling.keySet().iterator().next();
        Object tuple = deliver(channel);
        RuleDef rule = ruleOf(channel.to().type());
        long stage = rule.stage() == null ? 0 : rule.stage().applyAsInt(tuple);
        long priority = rule.priority() == null ? -1 : rule.priority().applyAsLong(tuple);
        ready.put(new long[] {stage, priority, channel.to().key()}, channel.to());
      }
      At next = ready.isEmpty() ? null : ready.pollFirstEntry().getValue();
      // A task of another priority may have gathered its trigger.
      if (next != null && waiting.containsKey(next)) {
        fire(next);
      }
    } while (!travelling.isEmpty() || !ready.isEmpty());
  }

  /** Called with a task's first tuple and the CPU time that its body took. */
  protected void fired(Object trigger, long nanos) {}

  /** Called for each row that is stored; {@code before} is null for a new one. */
  protected void stored(long key, byte @Nullable [] before, byte[] after) {}

  /** Called for each tuple that is written or emitted to a bag. */
  protected void sent(Object tuple, int bytes) {}

  /** Called after any row is stored or removed. */
  protected void changed() {}

  /** Returns true if it takes a tuple that is on its way to a bag, which then never gets it. */
  protected boolean diverts(Object tuple) {
    return false;
  }

  /** A row, which is decoded only once for all callers. */
  protected @Nullable Object shared(Class<?> table, long key, long row) {
    Row place = new Row(new At(typeOf(table), key), row);
    Object known = decoded.get(place);
    return known != null ? known : decoded.computeIfAbsent(place, _ -> decode(place).orElse(null));
  }

  static TupleType typeOf(Class<?> record) {
    return requireNonNull(SCHEMA.type(record));
  }

  private static At at(TupleType type, Object tuple) {
    return new At(type, (Long) type.rawKeyOf(tuple));
  }

  private static RuleDef ruleOf(TupleType bag) {
    return SCHEMA.rules().stream()
        .filter(rule -> rule.trigger().equals(bag))
        .findAny()
        .orElseThrow();
  }

  private void send(long fromKey, TupleType bag, Object tuple) {
    if (diverts(tuple)) {
      return;
    }
    byte[] bytes = bag.codec().encode(tuple);
    sent(tuple, bytes.length);
    travelling
        .computeIfAbsent(new Channel(fromKey, at(bag, tuple)), _ -> new ArrayDeque<>())
        .add(bag.codec().decode(bytes));
  }

  private Object deliver(Channel channel) {
    Deque<Object> tuples = requireNonNull(travelling.get(channel));
    Object tuple = tuples.remove();
    if (tuples.isEmpty()) {
      travelling.remove(channel);
    }
    waiting.computeIfAbsent(channel.to(), _ -> new ArrayList<>()).add(tuple);
    return tuple;
  }

  private void fire(At at) {
    List<Object> tuples = requireNonNull(waiting.remove(at));
    RuleDef rule = ruleOf(at.type());
    if (rule.inputs().stream().anyMatch(input -> input.kind() == InputDef.Kind.GATHER)) {
      fire(rule, at, tuples);
    } else {
      tuples.forEach(tuple -> fire(rule, at, List.of(tuple)));
    }
  }

  private void fire(RuleDef rule, At at, List<Object> gathered) {
    Object[] arguments =
        rule.inputs().stream()
            .map(input ->
                input.kind() == InputDef.Kind.GATHER
                    ? gathered
                    : new Key(new At(input.type(), at.key())))
            .toArray();
    long began = nanos();
    rule.body()
        .run(
            gathered.getFirst(),
            arguments,
            new Out() {
              @Override
              public <B> void emit(Bag<?, B> bag, B tuple) {
                send(at.key(), (TupleType) bag, tuple);
              }

              @Override
              public int[] scratch(int leastLength, int value) {
                longestScratch = Math.max(longestScratch, leastLength);
                return ScratchArrays.current().filled(leastLength, value);
              }

              @Override
              public void inParts(List<? extends Part> parts) {
                if (!Parts.runWithHelp(parts, crew)) {
                  Out.super.inParts(parts);
                }
              }

              @Override
              public int stage() {
                throw new UnsupportedOperationException();
              }

              @Override
              public boolean joint() {
                return true;
              }

              @Override
              public long run() {
                throw new UnsupportedOperationException();
              }
            });
    Map<Row, byte[]> patches = new ConcurrentHashMap<>();
    open.values().removeIf(edited -> !edited.isChanged());
    List<Part> writers = new ArrayList<>();
    open.forEach((row, edited) -> writers.add(() -> patches.put(row, edited.patch())));
    Parts.runUnchecked(writers, crew);
    long took = nanos() - began;
    open.clear();
    ScratchArrays.current().reclaim();
    patches.forEach((row, patch) -> store(row, Patch.apply(requireNonNull(rows.get(row)), patch)));
    fired(gathered.getFirst(), took);
  }

  /** With helpers, the time that passes counts. */
  private long nanos() {
    return crew.equals(Crew.NONE) ? THREADS.getCurrentThreadCpuTime() : System.nanoTime();
  }

  private void store(Row row, Object tuple) {
    store(row, row.at().type().codec().encode(tuple));
  }

  private void store(Row row, byte[] bytes) {
    stored(row.at().key(), rows.put(row, bytes), bytes);
    decoded.remove(row);
    changed();
  }

  private Optional<Object> decode(Row row) {
    return Optional.ofNullable(rows.get(row)).map(row.at().type().codec()::decode);
  }

  /** A table's rows at one key, as a task sees them. */
  private final class Key implements Slot<Object>, Rows<Object> {
    private final At at;

    Key(At at) {
      this.at = at;
    }

    @Override
    public Optional<Object> find(long row) {
      OpenRow edited = open.get(new Row(at, row));
      return edited == null
          ? decode(new Row(at, row))
          : Optional.of(at.type().codec().decode(edited.toBytes()));
    }

    @Override
    public InPlace<Object> inPlace() {
      return inPlace(0);
    }

    @Override
    public InPlace<Object> inPlace(long row) {
      return open.computeIfAbsent(
          new Row(at, row),
          place -> {
            byte[] bytes = Optional.ofNullable(rows.get(place)).orElseThrow();
            return new OpenRow(at.type(), bytes, 0, bytes.length, () -> {});
          });
    }

    private void endInPlace(long row) {
      Optional.ofNullable(open.remove(new Row(at, row))).ifPresent(OpenRow::end);
    }

    @Override
    public void put(Object row) {
      endInPlace(at.type().rowOf(row));
      store(new Row(at, at.type().rowOf(row)), row);
    }

    @Override
    public void remove(long row) {
      endInPlace(row);
      rows.remove(new Row(at, row));
      decoded.remove(new Row(at, row));
      changed();
    }

    @Override
    public void remove() {
      remove(0);
    }

    @Override
    public boolean exists() {
      return rows.containsKey(new Row(at, 0));
    }

    @Override
    public Object get() {
      return find(0).orElseThrow();
    }

    @Override
    public Object orElse(Object absent) {
      return find(0).orElse(absent);
    }

    @Override
    public void set(Object row) {
      put(row);
    }

    @Override
    public Iterable<Object> range(long from, long to) {
      throw new UnsupportedOperationException();
    }

    @Override
    public Iterator<Object> iterator() {
      throw new UnsupportedOperationException();
    }
  }
}
