package blackboard.sim;

import static java.util.concurrent.CompletableFuture.completedFuture;

import blackboard.api.Program;
import blackboard.check.Session;
import blackboard.check.Workload;
import blackboard.client.Match;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/** Writes, reads and takes at random under a {@link RandomProgram}. The serial replay judges it. */
final class RandomWorkload implements Workload {
  private static final int MAX_FUEL = 4;

  private final List<RandomProgram> programs = new ArrayList<>();
  private final int mostTuplesPerWrite;
  private final int keyCount;
  private final boolean timed;

  RandomWorkload(Dice dice, int mostTuplesPerWrite) {
    this.mostTuplesPerWrite = mostTuplesPerWrite;
    long seed = dice.nextLong();
    keyCount = dice.nextInt(2, 12 + 4 * mostTuplesPerWrite);
    timed = dice.chance(0.25);
    boolean inRuns = dice.chance(0.3);
    int revisions = dice.pick(List.of(1, 1, 2, 4));
    for (int revision = 1; revision <= revisions; revision++) {
      programs.add(new RandomProgram(seed, revision, keyCount, inRuns, timed));
    }
  }

  @Override
  public List<Program> revisions() {
    return List.copyOf(programs);
  }

  @Override
  public long timerWaitMillis() {
    return timed ? 3L * RandomProgram.LONGEST_TIMER_MILLIS : 0;
  }

  @Override
  public List<Actor> actors() {
    return List.of(
        this::write,
        this::write,
        session -> session.readAll(anyType(session)),
        this::take,
        this::work,
        this::retryParked,
        session -> session.any().await(Duration.ofMillis(200)));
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

  private CompletableFuture<?> retryParked(Session session) {
    return session.random.nextInt(10) == 0
        ? session.insist(space -> space.unpark(Optional.empty(), false))
        : completedFuture(true);
  }

  /** Leases a tuple that rules may want too. No revision tests the outputs' bag for absence. */
  private CompletableFuture<?> work(Session session) {
    var random = session.random;
    Match<? extends Record> match =
        Match.of(RandomProgram.TYPES.get(random.nextInt(RandomProgram.PLAIN_BAGS)));
    Record output =
        new RandomProgram.Summed(random.nextInt(keyCount), 1, random.nextLong(1L << 32));
    return session
        .lease(match, Duration.ofMillis(random.nextLong(10, 200)), Duration.ZERO)
        .thenCompose(leased ->
            leased.isEmpty()
                ? completedFuture(false)
                : session
                    .sleep(random.nextLong(150))
                    .thenCompose(_ -> session.complete(leased.get(), List.of(output))));
  }

  private CompletableFuture<?> take(Session session) {
    Match<? extends Record> match = Match.of(anyType(session));
    if (session.random.nextBoolean()) {
      match = match.where("key", session.random.nextLong(keyCount));
    } else if (session.random.nextBoolean()) {
      match = match.where("fuel", session.random.nextInt(3));
    }
    return session.take(match, _ -> false, Duration.ofMillis(session.random.nextLong(2) * 100));
  }
}
