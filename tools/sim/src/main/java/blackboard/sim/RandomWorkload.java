package blackboard.sim;

import static java.util.concurrent.CompletableFuture.completedFuture;

import blackboard.api.Program;
import blackboard.check.Feature;
import blackboard.check.Promise;
import blackboard.check.Session;
import blackboard.check.Watcher;
import blackboard.check.Workload;
import blackboard.client.AsyncSpace;
import blackboard.client.Match;
import blackboard.client.Parked;
import blackboard.wire.space.TraceEvent;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Writes, reads and takes at random under a {@link RandomProgram}. The serial replay judges it. */
final class RandomWorkload implements Workload {
  private static final int MAX_FUEL = 4;

  private final long seed;
  private final boolean inRuns;
  private final int tiers;
  private final int revisions;
  private final @Nullable Gain gain;
  private final int mostTuplesPerWrite;
  private final int keyCount;
  private final boolean timed;
  private final boolean lasting;
  private final boolean leases;
  private final List<Watcher> watchers = new ArrayList<>();
  private final OrderedWorkers orderedWorkers = new OrderedWorkers();
  private Optional<Connectors> connectors = Optional.empty();

  private List<RandomProgram> programs = List.of();

  RandomWorkload(Dice dice, int mostTuplesPerWrite) {
    this(dice, mostTuplesPerWrite, false);
  }

  /** One that is {@code lasting} also has the clients of {@link LongWaits}. */
  RandomWorkload(Dice dice, int mostTuplesPerWrite, boolean lasting) {
    this(dice, mostTuplesPerWrite, lasting, Tiers.AS_DRAWN);
  }

  static RandomWorkload gainingTiers(Dice dice) {
    return new RandomWorkload(dice, (int) dice.spread(1, 8), false, Tiers.GAINED);
  }

  static RandomWorkload inManyTiers(Dice dice) {
    return new RandomWorkload(dice, (int) dice.spread(1, 8), false, Tiers.MANY);
  }

  private enum Tiers {
    AS_DRAWN,
    GAINED,
    MANY
  }

  private RandomWorkload(Dice dice, int mostTuplesPerWrite, boolean lasting, Tiers wanted) {
    boolean mustGain = wanted == Tiers.GAINED;
    this.lasting = lasting;
    leases = dice.chance(0.7);
    for (int i = dice.nextInt(4); i > 0; i--) {
      watchers.add(new Watcher(dice.pick(RandomProgram.TYPES)));
    }
    this.mostTuplesPerWrite = mostTuplesPerWrite;
    seed = dice.nextLong();
    keyCount = dice.nextInt(2, 12 + 4 * mostTuplesPerWrite);
    timed = dice.chance(0.25);
    inRuns = wanted != Tiers.AS_DRAWN || dice.chance(0.45);
    List<Integer> counts = wanted == Tiers.MANY ? List.of(3, 4, 5) : List.of(1, 1, 2, 3);
    tiers = inRuns && !mustGain ? dice.pick(counts) : 1;
    revisions = dice.pick(mustGain ? List.of(2, 2, 4) : List.of(1, 2, 2, 4));
    boolean gains = mustGain || (inRuns && tiers == 1 && revisions > 1 && dice.chance(0.6));
    gain = gains ? Gain.draw(dice, revisions) : null;
  }

  /** Makes the programs. The tier in place that a key lies in depends on the partitions. */
  void fitTo(int partitions) {

    boolean indexed = Math.floorMod(seed, 11) < 6;
    programs =
        IntStream.rangeClosed(1, revisions)
            .mapToObj(it ->
                new RandomProgram(
                    seed, it, keyCount, inRuns, tiers, timed, gain, partitions, indexed))
            .toList();
  }

  /** Gives some seeds connectors. */
  void allowConnectors(int partitions) {
    if (Math.floorMod(seed, 7) < 2) {
      connectors = Optional.of(new Connectors(keyCount, partitions));
    }
  }

  @Override
  public CompletableFuture<?> windDown(Session session) {
    orderedWorkers.conclude(session);
    return connectors.isPresent() ? connectors.get().windDown(session) : completedFuture(true);
  }

  @Override
  public List<Program> revisions() {
    return List.copyOf(programs);
  }

  @Override
  public long timerWaitMillis() {
    if (programs.getLast().namesInstants()) {
      return RandomProgram.LAST_INSTANT_MILLIS;
    }
    return timed ? 3L * RandomProgram.LONGEST_TIMER_MILLIS : 0;
  }

  @Override
  public CompletableFuture<?> prepare(Session session) {

    if (lasting) {
      session.changeOnlyUnderKeys();
    }
    return allWatchers(watcher -> watcher.start(session))
        .thenCompose(_ -> seed % 4 == 0 ? writeRefused(session) : completedFuture(true));
  }

  /** The checkers find it if it is ever applied, since the history lacks it. */
  private static CompletableFuture<Boolean> writeRefused(Session session) {
    var refused = new RandomProgram.Green(0, RandomProgram.REFUSED_FUEL, 0);
    return session
        .insist(space -> space.write(refused))
        .handle((_, failure) ->
            session.verdict.check(
                Promise.ATOMIC,
                failure != null && failure.toString().contains("no client may write that"),
                () -> "the write of " + refused + " ended with " + failure));
  }

  @Override
  public CompletableFuture<?> catchUp(Session session) {
    return allWatchers(watcher -> watcher.catchUp(session));
  }

  private CompletableFuture<?> allWatchers(Function<Watcher, CompletableFuture<?>> call) {
    return CompletableFuture.allOf(
        watchers.stream().map(call).toArray(CompletableFuture<?>[]::new));
  }

  @Override
  public List<Actor> actors() {
    List<Actor> actors =
        new ArrayList<>(
            List.of(
                this::write,
                this::write,
                this::read,
                this::take,
                this::replaceAndLook,
                this::retryParked,
                session -> session.any().await(Duration.ofMillis(200))));
    if (!lasting && Math.floorMod(seed, 3) == 0) {
      actors.add(new VanishingTakers()::takeAndVanish);
    }
    if (leases) {
      actors.add(this::work);
    }
    if (leases && Math.floorMod(seed, 5) < 2) {
      actors.addAll(orderedWorkers.actors());
    }
    connectors.ifPresent(it -> actors.addAll(it.actors()));
    if (gain != null && !gain.staysJoint()) {
      actors.add(RandomWorkload::joinOrPart);
    }
    for (Watcher watcher : watchers) {
      actors.add(
          session -> watcher.poll(session, Duration.ofMillis(session.random.nextInt(2) * 300L)));
    }
    if (lasting) {
      LongWaits waits = new LongWaits();
      actors.addAll(
          List.of(
              waits::takeAndRepeat, waits::takeAndRepeat, waits::hangUp, waits::completeInTime));
    }
    return actors;
  }

  private static CompletableFuture<?> joinOrPart(Session session) {
    var row = new Gain.Joined(0, session.random.nextLong());
    return session.random.nextInt(4) == 0 ? session.save(List.of(row)) : session.removeRowOf(row);
  }

  private CompletableFuture<?> read(Session session) {
    Class<? extends Record> type = anyType(session);
    return session.read(perhapsOrdered(Match.of(type), session), type::isInstance);
  }

  private <T extends Record> Match<T> perhapsOrdered(Match<T> match, Session session) {
    if (!programs.getFirst().sortsAlways(RandomProgram.TYPES.indexOf(match.resultType))) {
      return match;
    }
    Match<T> ordered = match.orderBy("value");
    return List.of(match, ordered, ordered.descending()).get(session.random.nextInt(3));
  }

  /** Changes one row twice, and at once looks at its key: chance alone seldom does. */
  private CompletableFuture<?> replaceAndLook(Session session) {
    var random = session.random;
    int type = random.nextInt(RandomProgram.PLAIN_BAGS, RandomProgram.TYPES.size());
    long key = random.nextInt(keyCount);
    long value = random.nextLong(1L << 32);
    Record first = RandomProgram.make(type, key, 0, value);
    Record second = RandomProgram.make(type, key, 0, value + RandomProgram.ROWS_PER_KEY);
    Match<? extends Record> match = Match.of(first.getClass()).where("key", key);
    return session
        .save(List.of(first))
        .thenCompose(_ -> session.rest(random.nextLong(200)))
        .thenCompose(_ ->
            (type >= RandomProgram.BAGS && random.nextInt(3) == 0
                    ? session.removeRowOf(first)
                    : session.save(List.of(second)))
                .thenApply(_ -> true))
        .thenCompose(_ ->
            (random.nextInt(3) == 0
                    ? session.read(match, _ -> false)
                    : session.take(match, _ -> false, Duration.ZERO))
                .thenApply(_ -> true));
  }

  private static Class<? extends Record> anyType(Session session) {
    return RandomProgram.TYPES.get(session.random.nextInt(RandomProgram.TYPES.size()));
  }

  private CompletableFuture<?> write(Session session) {
    var random = session.random;
    List<Record> tuples = new ArrayList<>();
    for (int i = random.nextInt(mostTuplesPerWrite); i >= 0; i--) {
      int type = random.nextInt(RandomProgram.TYPES.size());
      long value = random.nextLong(1L << 32);
      tuples.add(
          RandomProgram.make(type, random.nextInt(keyCount), random.nextInt(MAX_FUEL + 1), value));
    }
    return session.write(tuples);
  }

  @Override
  public boolean mayPark(Parked.Task task) {
    return programs.stream().anyMatch(program -> program.explains(task));
  }

  private CompletableFuture<?> retryParked(Session session) {
    if (session.random.nextInt(4) != 0) {
      return completedFuture(true);
    }
    return parked(session)
        .thenCompose(tasks -> {
          Optional<String> one =
              tasks.stream()
                  .map(Parked.Task::id)
                  .findFirst()
                  .filter(_ -> session.random.nextBoolean());
          return session.insist(space -> space.unpark(one, false));
        })
        .thenApply(count -> count > 0 && session.reach(Feature.RETRY));
  }

  private CompletableFuture<List<Parked.Task>> parked(Session session) {
    return session
        .insist(space -> space.parked(AsyncSpace.MAX_PAGE))
        .thenApply(parked -> {
          checkParked(parked, session.verdict);
          if (parked.tasks().stream().anyMatch(task -> task.rule().startsWith("merge"))) {
            session.reach(Feature.FAILED_MERGE);
          }
          return parked.tasks();
        });
  }

  @Override
  public CompletableFuture<?> conclude(Session session, List<Record> tuples) {
    return noteRunsApart(session).thenCompose(_ -> discardParked(session));
  }

  private CompletableFuture<Boolean> noteRunsApart(Session session) {
    if (gain == null) {
      return completedFuture(false);
    }
    return session
        .insist(AsyncSpace::storedTrace)
        .thenApply(trace ->
            trace.stream()
                    .flatMap(List::stream)
                    .anyMatch(event -> event instanceof TraceEvent.InRun run && !run.joint())
                && session.reach(Feature.RUNS_APART));
  }

  /** Now and then discards all parked tasks, after which none of them may be left. */
  private CompletableFuture<Boolean> discardParked(Session session) {
    return parked(session)
        .thenCompose(before ->
            before.isEmpty() || session.random.nextInt(4) != 0
                ? completedFuture(true)
                : session
                    .insist(space -> space.unpark(Optional.empty(), true))
                    .thenCompose(_ -> parked(session))
                    .thenApply(after ->
                        session.verdict.check(
                            Promise.ATOMIC,
                            Collections.disjoint(before, after),
                            () -> "discarding all parked tasks left " + after)));
  }

  /** Leases a tuple that rules may want too. No revision tests the outputs' bag for absence. */
  private CompletableFuture<?> work(Session session) {
    var random = session.random;
    Match<? extends Record> match =
        Match.of(RandomProgram.TYPES.get(random.nextInt(RandomProgram.PLAIN_BAGS)));
    // Any tuple may be leased, and the output must not go to an earlier tier.
    long key = programs.getFirst().lastKey(random.nextInt(keyCount));
    Record output = new RandomProgram.Summed(key, 1, random.nextLong(1L << 32));
    return session
        .lease(
            perhapsOrdered(match, session),
            Duration.ofMillis(random.nextLong(10, 200)),
            Duration.ZERO)
        .thenCompose(leased ->
            leased.isEmpty()
                ? completedFuture(false)
                : session
                    .sleep(random.nextLong(150))
                    .thenCompose(_ -> session.complete(leased.get(), List.of(output))));
  }

  private CompletableFuture<?> take(Session session) {
    Class<? extends Record> type = anyType(session);
    Match<? extends Record> match = Match.of(type);
    Predicate<Record> scope = type::isInstance;
    if (session.random.nextBoolean()) {
      long key = session.random.nextLong(keyCount);
      match = match.where("key", key);
      scope = scope.and(it -> ((RandomProgram.Cell) it).key() == key);
    } else if (session.random.nextBoolean()) {
      int fuel = session.random.nextInt(3);
      match = match.where("fuel", fuel);
      scope = scope.and(it -> ((RandomProgram.Cell) it).fuel() == fuel);
    }
    match = perhapsOrdered(match, session);
    if (!lasting && session.random.nextInt(3) == 0) {
      return session.takeOrCancel(
          match, scope, session.random.nextLong(1L << session.random.nextInt(9)));
    }
    return session.take(match, _ -> false, Duration.ofMillis(session.random.nextLong(2) * 100));
  }
}
