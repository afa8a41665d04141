package blackboard.sim;

import static blackboard.check.Promise.ORDER;
import static java.util.concurrent.CompletableFuture.completedFuture;

import blackboard.api.Program;
import blackboard.api.Rules;
import blackboard.check.Session;
import blackboard.client.AsyncSpace;
import blackboard.client.Match;
import blackboard.wire.space.SpaceSpec;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/**
 * A further space in a trial's storm, whose clients soon give up. Each sends numbered steps to keys
 * of its own, one call after another, by writes and by completions. However a call ends, its steps
 * must not arrive after a later call's.
 */
final class HastyCompletions {
  private static final String SPACE = "hasty";
  private static final int CLIENTS = 3;
  private static final int KEYS_EACH = 2;

  record Job(long key) {}

  record Step(long key, long number) {}

  /** The highest step at a key, and the steps that came after a higher one. */
  record Reached(long key, long number, List<Long> late) {}

  record Steps(boolean inRuns) implements Program {
    @Override
    public void define(Rules rules) {
      if (inRuns) rules.inRuns();
      var keys = rules.hashed(Long.class);
      rules.bag(Job.class, keys, Job::key);
      rules
          .rule("reach", rules.bag(Step.class, keys, Step::key))
          .with(rules.table(Reached.class, keys, Reached::key).slot())
          .fire((step, row, _) -> {
            Reached was = row.exists() ? row.get() : new Reached(step.key, 0, List.of());
            Stream<Long> late = Stream.of(step.number).filter(it -> it <= was.number);
            row.set(
                new Reached(
                    step.key,
                    Math.max(was.number, step.number),
                    Stream.concat(was.late.stream(), late).toList()));
          });
    }
  }

  private final World world;
  private final Session trial;
  private final Session session;
  private long steps;

  private HastyCompletions(World world, Session trial, Session session) {
    this.world = world;
    this.trial = trial;
    this.session = session;
  }

  /** Ends soon after the trial is told to stop, and adds to its verdict. */
  static CompletableFuture<?> run(
      World world, SimClients clients, Session trial, Predicate<SpaceSpec> needsDeploy) {
    var program = new Steps(world.dice().chance(0.3));
    return clients
        .create(SPACE, program, world.dice().nextInt(2, 6), false)
        .thenCompose(_ -> clients.open(SPACE))
        .thenCompose(session -> {
          SpaceSpec spec = session.any().storedSpec();
          Reviser.deployWhenAsked(
              world, () -> needsDeploy.test(spec), () -> clients.upgradeJudged(spec.id(), program));
          var hasty = new HastyCompletions(world, trial, session);
          return CompletableFuture.allOf(
                  LongStream.range(0, CLIENTS)
                      .mapToObj(hasty::work)
                      .toArray(CompletableFuture<?>[]::new))
              .thenCompose(_ ->
                  hasty.judge(
                      () -> clients.process.neverGainedOn(world.weather().slowestClockRate())));
        });
  }

  private CompletableFuture<Boolean> work(long client) {
    if (trial.isHurried()) return completedFuture(true);
    return callOnce(client)
        .exceptionally(failure -> {
          if (!Session.isPassing(failure)) throw new IllegalStateException(failure);
          world.coverage().count("client: a hasty call was given up");
          return true;
        })
        .thenCompose(_ -> trial.rest(world.dice().spread(5, 100)))
        .thenCompose(_ -> work(client));
  }

  private CompletableFuture<Boolean> callOnce(long client) {
    long number = ++steps;
    List<Step> sent =
        LongStream.range(client * KEYS_EACH, (client + 1) * KEYS_EACH)
            .filter(_ -> world.dice().chance(0.8))
            .mapToObj(key -> new Step(key, number))
            .toList();
    if (world.dice().chance(0.4)) return hasty().write(sent).thenApply(_ -> true);
    long key = world.dice().nextInt(20);
    return hasty()
        .write(new Job(key))
        .thenCompose(
            _ -> hasty().lease(Match.of(Job.class).at(key), 1, Duration.ofHours(1), Duration.ZERO))
        .thenCompose(jobs ->
            jobs.isEmpty()
                ? completedFuture(true)
                : hasty().complete(jobs.getFirst().lease(), sent).thenApply(_ -> true));
  }

  private AsyncSpace hasty() {
    return session.any().within(Duration.ofMillis(world.dice().spread(20, 600)));
  }

  private CompletableFuture<Boolean> judge(BooleanSupplier clocksKeptTime) {
    return session
        .insist(space -> space.await(Duration.ofMinutes(1)))
        .thenCompose(_ -> session.insist(space -> space.readAll(Match.of(Reached.class))))
        .thenApply(rows ->
            !clocksKeptTime.getAsBoolean()
                || trial.verdict.check(
                    ORDER,
                    rows.stream().allMatch(row -> row.late.isEmpty()),
                    () -> "steps arrived after those of later calls: " + rows));
  }
}
