package blackboard.sim;

import static blackboard.check.Promise.ATOMIC;
import static blackboard.sim.GrowingProgram.RARE_ID;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import blackboard.api.Program;
import blackboard.check.Session;
import blackboard.client.BlackboardException;
import blackboard.client.BlackboardException.Reason;
import blackboard.client.BlackboardException.Refused;
import blackboard.client.Match;
import blackboard.sim.GrowingProgram.Bump;
import blackboard.sim.GrowingProgram.Narrow;
import blackboard.sim.GrowingProgram.Wide;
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
  private static final int ACCOUNTS = 3;
  private static final long STAMP = 4711;

  private final World world;
  private final Dice dice;
  private final SimClients clients;
  private final Session trial;
  private final Session session;
  private final SpaceSpec spec;
  private final boolean inRuns;
  private final long[] bumps = new long[ACCOUNTS];
  private final List<Wide.Parcel> written = new ArrayList<>();
  private final List<Record> taken = new ArrayList<>();
  private long takeCount;

  private GrowingRecords(World world, SimClients clients, Session trial, Session session) {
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
      World world, SimClients clients, Session trial, Predicate<SpaceSpec> needsDeploy) {
    return clients
        .create(SPACE, new Narrow(world.dice().nextBoolean()), world.dice().nextInt(1, 4), false)
        .thenCompose(_ -> clients.open(SPACE))
        .thenCompose(
            session -> new GrowingRecords(world, clients, trial, session).act(needsDeploy));
  }

  private CompletableFuture<?> act(Predicate<SpaceSpec> needsDeploy) {
    Reviser.deployWhenAsked(
        world,
        () -> needsDeploy.test(spec),
        () -> clients.upgradeJudged(spec.id(), new Wide(inRuns, false)));
    // The takers begin under the first program.
    var takers = repeat(this::take).thenCombine(repeat(this::take), Boolean::logicalAnd);
    return deploy(new Wide(inRuns, false))
        .thenCompose(_ -> session.save(accounts()))
        .thenCompose(_ -> CompletableFuture.allOf(repeat(this::write), repeat(this::revise)))
        .thenCompose(_ -> deploy(new Wide(inRuns, false)))
        .thenCompose(_ -> takers)
        .thenCompose(_ -> finish())
        .thenCompose(_ -> judge());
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
      return deploy(dice.nextBoolean() ? new Narrow(inRuns) : new Wide(inRuns, false));
    }
    return deploy(new Wide(inRuns, true))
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
    written.add(new Wide.Parcel(id, written.size(), STAMP));
    return session.save(
        List.of(new Bump(dice.nextInt(10), id), written.getLast(), new Narrow.Account(RARE_ID, 0)));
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

  private List<Wide.Account> accounts() {
    return LongStream.concat(LongStream.range(0, ACCOUNTS), LongStream.of(RARE_ID))
        .mapToObj(id -> new Wide.Account(id, id == RARE_ID ? 0 : bumps[(int) id], STAMP))
        .toList();
  }

  private CompletableFuture<?> judge() {
    world.coverage().add("program: tuples taken with an added field", taken.size());
    return session
        .insist(space -> space.readAll(Match.of(Wide.Account.class)))
        .thenAccept(found -> expect(accounts(), found))
        .thenCompose(_ -> session.insist(space -> space.readAll(Match.of(Wide.Parcel.class))))
        .thenAccept(left -> {
          taken.addAll(left);
          expect(written, taken);
        });
  }

  private void expect(List<? extends Record> expected, List<? extends Record> found) {
    Comparator<Record> order = Comparator.comparing(Record::toString);
    trial.verdict.check(
        ATOMIC,
        expected.stream().sorted(order).toList().equals(found.stream().sorted(order).toList()),
        () -> "after upgrades and rollbacks there is " + found + ", not " + expected);
  }
}
