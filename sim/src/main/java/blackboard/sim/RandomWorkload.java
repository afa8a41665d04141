package blackboard.sim;

import blackboard.api.Program;
import blackboard.check.Session;
import blackboard.check.Workload;
import blackboard.client.Match;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Writes, reads and takes at random under a {@link RandomProgram}. The serial replay judges it. */
final class RandomWorkload implements Workload {
  private static final int MOST_FUEL = 4;

  private final List<RandomProgram> programs = new ArrayList<>();
  private final int keyCount;
  private final boolean timed;

  RandomWorkload(Dice dice) {
    long seed = dice.nextLong();
    keyCount = dice.nextInt(2, 16);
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
        session -> session.any().await(Duration.ofMillis(200)));
  }

  private static Class<? extends Record> anyType(Session session) {
    return RandomProgram.TYPES.get(session.random.nextInt(RandomProgram.TYPES.size()));
  }

  private CompletableFuture<?> write(Session session) {
    var random = session.random;
    List<Record> tuples = new ArrayList<>();
    for (int i = random.nextInt(4); i >= 0; i--) {
      int type = random.nextInt(RandomProgram.TYPES.size());
      long value = random.nextLong(1L << 32);
      tuples.add(
          RandomProgram.make(type, random.nextInt(keyCount), random.nextInt(MOST_FUEL + 1), value));
    }
    return session.write(tuples);
  }

  private CompletableFuture<?> take(Session session) {
    Match<? extends Record> match = Match.of(anyType(session));
    if (session.random.nextBoolean()) {
      match = match.where("key", session.random.nextLong(keyCount));
    }
    return session.take(match, _ -> false, Duration.ofMillis(session.random.nextLong(2) * 100));
  }
}
