package blackboard.sim;

import static blackboard.sim.Timeline.MILLIS;
import static blackboard.sim.Timeline.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import blackboard.api.Program;
import blackboard.api.Rules;
import blackboard.client.AsyncSpace;
import blackboard.client.Backup;
import blackboard.client.InDoubt;
import blackboard.client.Match;
import blackboard.client.Restore;
import blackboard.client.takes.Handover;
import blackboard.core.limits.Tuning;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.Random;
import java.util.Set;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Random takes fall into doubt, and are confirmed, given back, repeated, returned and discarded,
 * between crashes and restores into other counts of partitions. Each written number must end in
 * just one place, a merge must keep its order, and a returned tuple must last its whole time.
 */
class DoubtStormTest {
  private static final int STEPS = 60;
  private static final int KEYS = 3;
  private static final Duration LIFE = Duration.ofMinutes(4);

  sealed interface Numbered {
    List<Long> numbers();
  }

  record Job(long key, List<Long> numbers) implements Numbered {}

  record Log(long key, List<Long> numbers) implements Numbered {}

  record Row(long key, List<Long> numbers) implements Numbered {}

  record Ledger(boolean inRuns) implements Program {
    @Override
    public void define(Rules rules) {
      if (inRuns) rules.inRuns();
      var keys = rules.hashed(Long.class);
      rules.bag(Job.class, keys, Job::key).expireAfter(LIFE);
      rules
          .bag(Log.class, keys, Log::key)
          .merge((a, b) ->
              new Log(a.key(), Stream.concat(a.numbers().stream(), b.numbers().stream()).toList()));
      rules.table(Row.class, keys, Row::key);
    }
  }

  private static final List<Class<? extends Record>> TYPES =
      List.of(Job.class, Log.class, Row.class);

  private record KeyedTake(String key, Class<? extends Record> type, int most) {}

  private Script script;
  private AsyncSpace space;
  private Random random;
  private long written;
  private int copies;
  private final List<Handover<?>> unkeyed = new ArrayList<>();
  private final List<KeyedTake> keyed = new ArrayList<>();

  /** The numbers that a taker has kept, or an operator discarded. */
  private final List<Long> handled = new ArrayList<>();

  private final Set<Long> discarded = new HashSet<>();

  static LongStream seeds() {
    return LongStream.range(0, Long.getLong("doubt.seeds", 8));
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void eachTupleHasOneOwner(long seed) {
    random = new Random(Long.hashCode(seed * 0x9E3779B97F4A7C15L));
    script = new Script(seed, 3, 2, new Ledger(seed % 2 == 1), Tuning.DEFAULT);
    space = script.space;
    for (int step = 0; step < STEPS; step++) {
      switch (random.nextInt(14)) {
        case 0, 1, 2, 3 -> write();
        case 4, 5, 6 -> takeIntoDoubt();
        case 7 -> decideLate();
        case 8, 9 -> repeat();
        case 10, 11 -> settleOne();
        case 12 -> restore();
        default -> crashOrReturnAll();
      }
      script.runFor(500 * MILLIS);
    }
    outliveStoredJobs();
    assertThat(script.await(space.resolveInDoubt(Optional.empty(), false)).left()).isZero();
    while (!keyed.isEmpty()) repeat();

    assertThat(listed()).isEmpty();
    List<Numbered> stored = stored();
    stored.forEach(it -> assertThat(it.numbers()).isSorted());
    var all = new ArrayList<>(handled);
    discarded.stream().filter(it -> !handled.contains(it)).forEach(all::add);
    all.addAll(numbersOf(stored));
    assertThat(all.stream().sorted())
        .containsExactlyElementsOf(LongStream.range(0, written).boxed().toList());
  }

  /** Only the jobs in doubt are left, and each is older than a job may be. */
  private void outliveStoredJobs() {
    List<Job> jobs;
    do {
      jobs = script.await(space.take(Match.of(Job.class), 100, Duration.ZERO));
      handled.addAll(numbersOf(jobs));
    } while (!jobs.isEmpty());
    script.runFor(LIFE.toNanos());
  }

  private void write() {
    var tuples = new ArrayList<Record>();
    for (int i = random.nextInt(4); i >= 0; i--) {
      long key = random.nextInt(KEYS);
      List<Long> number = List.of(written++);
      tuples.add(
          switch (random.nextInt(4)) {
            case 0 -> new Job(key, number);
            case 1 -> new Row(written, number);
            default -> new Log(key, number);
          });
    }
    script.await(space.write(tuples));
  }

  private void takeIntoDoubt() {
    var take =
        new KeyedTake(
            "take " + random.nextLong(), TYPES.get(random.nextInt(3)), random.nextInt(1, 5));
    boolean isKeyed = random.nextBoolean();
    Handover<?> held = take(isKeyed ? space.once(take.key) : space, take);
    if (held.tuples().isEmpty()) {
      held.keep(0);
    } else if (isKeyed) {
      held.leaveInDoubt();
      keyed.add(take);
    } else {
      held.doubt();
      unkeyed.add(held);
    }
  }

  private Handover<?> take(AsyncSpace from, KeyedTake take) {
    return script.await(
        from.takeFor(Match.of(take.type), take.most, Optional.empty(), Duration.ZERO));
  }

  /** A taker that the operator has overruled can only give back, or a tuple is handled twice. */
  private void decideLate() {
    if (unkeyed.isEmpty()) return;
    Handover<?> held = unkeyed.remove(random.nextInt(unkeyed.size()));
    boolean keeps = random.nextBoolean();
    held.keep(keeps ? held.tuples().size() : 0);
    if (keeps) handled.addAll(numbersOf(held.tuples()));
    script.runFor(4 * SECONDS);
  }

  private void repeat() {
    if (keyed.isEmpty()) return;
    KeyedTake take = keyed.remove(random.nextInt(keyed.size()));
    Handover<?> held = take(space.once(take.key), take);
    held.keep(held.tuples().size());
    List<Long> got = numbersOf(held.tuples());
    handled.addAll(got);
    script.runFor(SECONDS);
    assertThat(numbersOf(listed().stream().map(InDoubt.Item::tuple).toList()))
        .noneMatch(got::contains);
    assertThat(take(space.once(take.key), take).tuples()).isEqualTo(held.tuples());
  }

  private void settleOne() {
    List<InDoubt.Item> listed = listed();
    if (listed.isEmpty()) return;
    InDoubt.Item item = listed.get(random.nextInt(listed.size()));
    boolean discards = random.nextInt(3) == 0;
    var call = space.resolveInDoubt(Optional.of(item.id()), discards);
    script.await(call.handle((_, _) -> true));
    if (call.isCompletedExceptionally()) {
      assertThat(call.exceptionNow()).hasMessageContaining("newer");
    } else if (call.join().count() > 0) {
      if (discards) discarded.addAll(numbersOf(List.of(item.tuple())));
      unkeyed.removeIf(it -> it.tuples().contains(item.tuple()));
    }
  }

  private void crashOrReturnAll() {
    if (random.nextBoolean()) {
      SimNode node = script.cluster.nodes().get(random.nextInt(3));
      node.kill();
      node.start();
    } else {
      script.await(space.resolveInDoubt(Optional.empty(), false));
      unkeyed.clear();
    }
  }

  private void restore() {
    var file = new ByteArrayOutputStream();
    var client = script.clients.operator();
    script.await(Backup.save(client, space.spec().name(), file));
    String name = "copy" + copies++;
    script.await(
        Restore.from(
            client,
            new ByteArrayInputStream(file.toByteArray()),
            Optional.of(name),
            OptionalInt.of(random.nextInt(1, 6))));
    space = script.await(client.space(name)).within(Duration.ofSeconds(50));
    unkeyed.clear();
  }

  private List<InDoubt.Item> listed() {
    return script.await(space.inDoubt(AsyncSpace.MAX_PAGE)).tuples();
  }

  private List<Numbered> stored() {
    return TYPES.stream()
        .flatMap(type -> script.await(space.readAll(Match.of(type))).stream())
        .map(Numbered.class::cast)
        .toList();
  }

  private static List<Long> numbersOf(List<?> tuples) {
    return tuples.stream().flatMap(it -> ((Numbered) it).numbers().stream()).toList();
  }
}
