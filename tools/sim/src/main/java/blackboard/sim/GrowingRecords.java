package blackboard.sim;

import static blackboard.check.Promise.ATOMIC;
import static blackboard.sim.Growth.RARE_ID;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import blackboard.api.Program;
import blackboard.check.Session;
import blackboard.client.BlackboardException;
import blackboard.client.BlackboardException.Reason;
import blackboard.client.BlackboardException.Refused;
import blackboard.client.Match;
import blackboard.sim.GrowingProgram.Bump;
import blackboard.wire.space.SpaceSpec;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.LongStream;

/**
 * A second space in a trial's storm, whose records gain a field and lose it again. No rule, older
 * client or take may lose what the field holds, and a program that would move a row is refused.
 */
final class GrowingRecords {
  private static final String SPACE = "growth";
  private static final String COPY = "growth-restored";
  private static final int ACCOUNTS = 3;

  private final Growth growth;
  private final World world;
  private final Dice dice;
  private final SimClients clients;
  private final Session trial;
  private final Session session;
  private final SpaceSpec spec;
  private final boolean inRuns;
  private final long[] bumps = new long[ACCOUNTS];
  private final List<Record> written = new ArrayList<>();
  private final List<Record> taken = new ArrayList<>();
  private long takeCount;

  private GrowingRecords(
      Growth growth, World world, SimClients clients, Session trial, Session session) {
    this.growth = growth;
    this.world = world;
    this.dice = world.dice();
    this.clients = clients;
    this.trial = trial;
    this.session = session;
    this.spec = session.any().storedSpec();
    this.inRuns = session.any().schema().inRuns();
  }

  /** Ends soon after the trial is told to stop, and adds to its verdict. */
  static CompletableFuture<?> run(
      Growth growth,
      World world,
      SimClients clients,
      Session trial,
      Predicate<SpaceSpec> needsDeploy) {
    return clients
        .create(SPACE, growth.narrow(world.dice().nextBoolean()), world.dice().nextInt(1, 4), false)
        .thenCompose(_ -> clients.open(SPACE))
        .thenCompose(
            session -> new GrowingRecords(growth, world, clients, trial, session).act(needsDeploy));
  }

  private CompletableFuture<?> act(Predicate<SpaceSpec> needsDeploy) {
    Reviser.deployWhenAsked(
        world,
        () -> needsDeploy.test(spec),
        () -> clients.upgradeAsRival(spec.id(), growth.wide(inRuns, false)));
    // The takers begin under the first program.
    var takers = repeat(this::take).thenCombine(repeat(this::take), Boolean::logicalAnd);
    return deploy(growth.wide(inRuns, false))
        .thenCompose(_ -> session.save(accounts()))
        .thenCompose(_ -> CompletableFuture.allOf(repeat(this::write), repeat(this::revise)))
        .thenCompose(_ -> deploy(growth.wide(inRuns, false)))
        .thenCompose(_ -> takers)
        .thenCompose(_ -> finish())
        .thenCompose(_ -> judge())
        .thenCompose(_ -> judgeRestoredCopy());
  }

  private CompletableFuture<Boolean> repeat(Supplier<CompletableFuture<?>> call) {
    return trial.isHurried()
        ? completedFuture(true)
        : call.get()
            .thenCompose(_ -> trial.rest(dice.spread(20, 600)))
            .thenCompose(_ -> repeat(call));
  }

  private CompletableFuture<SpaceSpec> deploy(Program program) {
    return clients
        .upgradeJudged(spec.id(), program)
        .thenCompose(next -> clients.insist(() -> clients.operator().awaitRevision(next)));
  }

  private CompletableFuture<?> revise() {
    if (dice.chance(0.7)) {
      return deploy(dice.nextBoolean() ? growth.narrow(inRuns) : growth.wide(inRuns, false));
    }
    return deploy(growth.wide(inRuns, true))
        .handle((_, failure) -> {
          if (failure == null || !isInvalid(failure)) {
            throw new SimulationFailure("a program that moves a stored row ended with " + failure);
          }
          world.coverage().count("program: a changed key was refused");
          return true;
        });
  }

  private CompletableFuture<?> write() {
    int id = dice.nextInt(ACCOUNTS);
    bumps[id]++;
    List<Record> delivery = growth.delivery(id, LongStream.of(bumps).sum());
    written.addAll(delivery);
    var tuples = new ArrayList<Record>(List.of(new Bump(dice.nextInt(10), id)));
    tuples.addAll(delivery);
    tuples.add(growth.olderAccount(inRuns));
    return session.save(tuples);
  }

  /** In the records of whichever program runs, which may be refused for being too narrow. */
  private CompletableFuture<?> take() {
    String key = "take " + takeCount++;
    Match<Record> any = Match.of("Parcel");
    Match<Record> match = dice.nextBoolean() ? any : any.at(dice.nextLong(ACCOUNTS));
    return take(key, match, Duration.ofMillis(dice.nextLong(2000)))
        .thenAccept(it -> it.ifPresent(taken::add));
  }

  /** An unknown outcome is repeated until a program runs that can receive the tuple. */
  private CompletableFuture<Optional<Record>> take(String key, Match<Record> match, Duration wait) {
    return session
        .insist(space -> space.once(key).take(match, wait))
        .exceptionallyCompose(failure -> {
          if (!isInvalid(failure)) {
            return failedFuture(failure);
          }
          return failure.getCause() instanceof Refused
              ? completedFuture(Optional.empty())
              : session.sleep(200).thenCompose(_ -> take(key, match, wait));
        });
  }

  private static boolean isInvalid(Throwable failure) {
    return failure.getCause() instanceof BlackboardException it && it.reason() == Reason.INVALID;
  }

  private CompletableFuture<Boolean> finish() {
    return session
        .insist(space -> space.await(Duration.ofSeconds(2)))
        .thenCompose(progress -> progress.finished() ? completedFuture(true) : finish());
  }

  private List<Record> accounts() {
    return LongStream.concat(LongStream.range(0, ACCOUNTS), LongStream.of(RARE_ID))
        .mapToObj(id -> growth.account(inRuns, id, id == RARE_ID ? 0 : bumps[(int) id]))
        .toList();
  }

  private CompletableFuture<?> judge() {
    world.coverage().add("program: tuples taken with an added field", taken.size());
    return judge(session);
  }

  private CompletableFuture<?> judgeRestoredCopy() {
    var backups = new Backups(world, clients);
    return backups
        .save(SPACE)
        .thenCompose(file -> backups.restore(file, COPY))
        .thenCompose(_ -> clients.open(COPY))
        .thenCompose(this::judge)
        .thenCompose(_ -> backups.drop(COPY));
  }

  private CompletableFuture<?> judge(Session reader) {
    List<Record> found = new ArrayList<>(taken);
    CompletableFuture<?> reading =
        reader
            .insist(space -> space.readAll(Match.of(accounts().getFirst().getClass())))
            .thenAccept(rows -> expect(accounts(), rows));
    for (Class<? extends Record> bag : growth.bags()) {
      reading =
          reading
              .thenCompose(_ -> reader.insist(space -> space.readAll(Match.of(bag))))
              .thenAccept(found::addAll);
    }
    return reading.thenRun(
        () -> expect(written, found.stream().flatMap(it -> growth.origins(it).stream()).toList()));
  }

  private void expect(List<? extends Record> expected, List<? extends Record> found) {
    Comparator<Record> order = Comparator.comparing(Record::toString);
    trial.verdict.check(
        ATOMIC,
        expected.stream().sorted(order).toList().equals(found.stream().sorted(order).toList()),
        () -> "after upgrades and rollbacks there is " + found + ", not " + expected);
  }
}
