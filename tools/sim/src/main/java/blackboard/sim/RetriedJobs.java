package blackboard.sim;

import static blackboard.check.Promise.ATOMIC;
import static java.util.concurrent.CompletableFuture.completedFuture;

import blackboard.api.Program;
import blackboard.api.Rules;
import blackboard.check.Session;
import blackboard.client.Leased;
import blackboard.client.Match;
import blackboard.wire.space.SpaceSpec;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.stream.LongStream;

/**
 * A further space in a trial's storm, whose workers often fail. No job may be leased more often
 * than its bag allows, and each must end just once, as done or as given up.
 */
final class RetriedJobs {
  static final int ATTEMPTS = 3;
  private static final String SPACE = "retries";

  record Job(long key, long id) {}

  record Ended(long id, boolean isDone) {}

  record Jobs(boolean inRuns, boolean inOrder, long pauseMillis, boolean hasDeadline)
      implements Program {
    Jobs(boolean inRuns, boolean inOrder, long pauseMillis) {
      this(inRuns, inOrder, pauseMillis, false);
    }

    @Override
    public void define(Rules rules) {
      if (inRuns) rules.inRuns();
      var keys = rules.hashed(Long.class);
      var ended = rules.bag(Ended.class, keys, Ended::id);
      var jobs = rules.bag(Job.class, keys, Job::key);
      jobs.retry(ATTEMPTS, Duration.ofMillis(pauseMillis), ended, job -> new Ended(job.id, false));
      if (inOrder) jobs.leasedInOrder();
      if (hasDeadline) {
        rules
            .rule("deadline", jobs)
            .after(Duration.ofMillis(300))
            .fire((job, out) -> out.emit(ended, new Ended(job.id, false)));
      }
    }
  }

  private record Attempt(long job, int number) {}

  private final World world;
  private final Session trial;
  private final Session session;
  private final boolean inOrder;

  /** When each attempt that counts was seen. */
  private final Map<Attempt, Long> seenNanos = new HashMap<>();

  private final Set<Long> done = new HashSet<>();
  private long written;

  private RetriedJobs(World world, Session trial, Session session, boolean inOrder) {
    this.inOrder = inOrder;
    this.world = world;
    this.trial = trial;
    this.session = session;
  }

  /** Ends soon after the trial is told to stop, and adds to its verdict. */
  static CompletableFuture<?> run(
      World world, SimClients clients, Session trial, Predicate<SpaceSpec> needsDeploy) {
    Dice dice = world.dice();
    var program =
        new Jobs(
            dice.nextBoolean(),
            dice.nextBoolean(),
            dice.pick(List.of(0, 20, 100)),
            dice.nextBoolean());
    return clients
        .create(SPACE, program, dice.nextInt(1, 4), false)
        .thenCompose(_ -> clients.open(SPACE))
        .thenCompose(session -> {
          SpaceSpec spec = session.any().storedSpec();
          Reviser.deployWhenAsked(
              world, () -> needsDeploy.test(spec), () -> clients.upgradeJudged(spec.id(), program));
          var jobs = new RetriedJobs(world, trial, session, program.inOrder());
          return jobs.work()
              .thenCombine(jobs.work(), Boolean::logicalAnd)
              .thenCompose(_ -> jobs.drain());
        });
  }

  private CompletableFuture<Boolean> work() {
    if (trial.isHurried()) return completedFuture(true);
    return session
        .save(List.of(new Job(world.dice().nextInt(6), written++)))
        .thenCompose(_ -> attempt())
        .thenCompose(_ -> trial.rest(world.dice().spread(20, 600)))
        .thenCompose(_ -> work());
  }

  private CompletableFuture<?> attempt() {
    long askedNanos = world.timeline().nanos();
    return session
        .lease(Match.of(Job.class), 8, Duration.ofMillis(world.dice().nextInt(10, 300)))
        .thenCompose(batch -> {
          checkAttempts(batch, askedNanos);
          Set<Long> completed = new HashSet<>();
          return CompletableFuture.allOf(
                  batch.stream()
                      .map(it -> completeOrForget(it, completed))
                      .toArray(CompletableFuture<?>[]::new))
              .thenRun(() -> noteFirstFailures(batch, completed));
        });
  }

  /**
   * In order, a job that is leased behind another at its key need not use up its attempt. The reply
   * with its next lease may overtake that one.
   */
  private void checkAttempts(List<Leased<Job>> batch, long askedNanos) {
    Set<Long> keys = new HashSet<>();
    for (Leased<Job> leased : batch) {
      var attempt = new Attempt(leased.tuple().id(), leased.deliveries());
      boolean counts = keys.add(leased.tuple().key()) || !inOrder;
      Long seen = seenNanos.get(attempt);
      trial.verdict.check(
          ATOMIC,
          (seen == null || (!counts && seen > askedNanos)) && attempt.number <= ATTEMPTS,
          () -> attempt + " is one too many");
      if (counts) seenNanos.put(attempt, world.timeline().nanos());
    }
  }

  /** A job whose elders in its batch were all completed has used up its attempt too. */
  private void noteFirstFailures(List<Leased<Job>> batch, Set<Long> completed) {
    Set<Long> failedKeys = new HashSet<>();
    for (Leased<Job> leased : batch) {
      Job job = leased.tuple();
      if (!completed.contains(job.id) && failedKeys.add(job.key)) {
        seenNanos.putIfAbsent(new Attempt(job.id, leased.deliveries()), world.timeline().nanos());
      }
    }
  }

  private CompletableFuture<?> completeOrForget(Leased<Job> leased, Set<Long> completed) {
    long id = leased.tuple().id();
    if (world.dice().chance(0.6)) return completedFuture(false);
    return session
        .complete(leased, List.of(new Ended(id, true)))
        .thenApply(it -> it && completed.add(id) && done.add(id));
  }

  private CompletableFuture<Boolean> drain() {
    return session
        .insist(space -> space.count(Match.of(Job.class)))
        .thenCompose(left ->
            left == 0
                ? judge()
                : attempt().thenCompose(_ -> session.sleep(50)).thenCompose(_ -> drain()));
  }

  private CompletableFuture<Boolean> judge() {
    world.coverage().add("program: jobs given up after their retries", written - done.size());
    List<Ended> expected =
        LongStream.range(0, written).mapToObj(id -> new Ended(id, done.contains(id))).toList();
    return session
        .insist(space -> space.readAll(Match.of(Ended.class)))
        .thenApply(found ->
            trial.verdict.check(
                ATOMIC,
                found.size() == written && found.containsAll(expected),
                () -> "the jobs ended as " + found + ", not as " + expected));
  }
}
