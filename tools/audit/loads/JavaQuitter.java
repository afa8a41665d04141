import blackboard.client.Blackboard;
import blackboard.client.BlackboardException;
import blackboard.client.Match;
import blackboard.client.Space;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.LongStream;

/**
 * For each line "type how first count", takes those ids at once, and gives each take up at about
 * the time of its reply. Prints the ids that it got all the same.
 */
public class JavaQuitter {
  record Errand(long desk, long id) {}

  record Tally(long id, long count) {}

  static final Duration WAIT = Duration.ofSeconds(5);
  static volatile long replyNanos = 10_000_000;

  public static void main(String[] args) {
    try (var cluster = Blackboard.connect(args[0])) {
      Space space = cluster.space("audit-errands");
      IO.println("[]");
      for (String line = IO.readln(); line != null; line = IO.readln()) {
        String[] words = line.split(" ");
        long first = Long.parseLong(words[2]);
        var ids = LongStream.range(first, first + Long.parseLong(words[3])).boxed().toList();
        var takes =
            ids.stream()
                .map(id -> match(words[0], first, id))
                .map(match -> CompletableFuture.supplyAsync(
                    () -> words[1].equals("cancel") ? cancel(space, match) : interrupt(space, match),
                    task -> Thread.ofPlatform().start(task)))
                .toList();
        var got = ids.stream().filter(id -> takes.get((int) (id - first)).join()).toList();
        // It settles where half of the takes get their reply in time.
        double change = Math.pow(2, 1 - 2.0 * got.size() / ids.size());
        replyNanos = Math.clamp((long) (replyNanos * change), 50_000, 500_000_000);
        IO.println(got);
      }
    }
  }

  static Match<?> match(String type, long desk, long id) {
    return type.equals("Tally")
        ? Match.of(Tally.class).where(Tally::id, id)
        : Match.of(Errand.class).where(Errand::desk, desk).where(Errand::id, id);
  }

  static boolean cancel(Space space, Match<?> match) {
    var take = space.async().take(match, WAIT);
    dawdle();
    try {
      return !take.cancel(true) && take.join().isPresent();
    } catch (CompletionException failure) {
      if (!(failure.getCause() instanceof BlackboardException)) throw failure;
      return false;
    }
  }

  static boolean interrupt(Space space, Match<?> match) {
    var got = new CompletableFuture<Optional<?>>();
    Thread taker = Thread.ofPlatform().start(() -> {
      try {
        got.complete(space.take(match, WAIT));
      } catch (BlackboardException _) {
        got.complete(Optional.empty());
      } catch (RuntimeException failure) {
        got.completeExceptionally(failure);
      }
    });
    dawdle();
    taker.interrupt();
    return got.join().isPresent();
  }

  static void dawdle() {
    LockSupport.parkNanos(ThreadLocalRandom.current().nextLong(replyNanos / 2, replyNanos * 3 / 2));
  }
}
