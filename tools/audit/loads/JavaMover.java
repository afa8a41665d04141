import blackboard.client.Blackboard;
import blackboard.client.BlackboardException;
import blackboard.client.Match;
import blackboard.client.Space;
import java.util.ArrayList;
import java.util.Set;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.LongStream;

/**
 * For each line "items first last", takes every item through those steps. It writes the item at
 * its next key, and only when that is acknowledged removes it at the last.
 */
public class JavaMover {
  record Item(long key, long id, long step) {}

  public static void main(String[] args) throws InterruptedException {
    try (var cluster = Blackboard.connect(args[0])) {
      Space space = cluster.space("audit-items");
      IO.println("[]");
      for (String line = IO.readln(); line != null; line = IO.readln()) {
        String[] words = line.split(" ");
        long items = Long.parseLong(words[0]);
        var movers = new ArrayList<Thread>();
        for (long id : LongStream.range(0, items).toArray()) {
          var steps = LongStream.rangeClosed(Long.parseLong(words[1]), Long.parseLong(words[2]));
          movers.add(Thread.ofVirtual().start(() -> steps.forEach(step -> {
            long key = step * items + id;
            insist(() -> space.write(new Item(key, id, step)));
            insist(() -> space.remove(Match.of(Item.class).where(Item::key, key - items)));
          })));
        }
        for (Thread mover : movers) mover.join();
        IO.println("[]");
      }
    }
  }

  /** A repeat does no harm, since a call that ended as unknown never applies after a later one. */
  static void insist(Runnable call) {
    while (true) {
      try {
        call.run();
        return;
      } catch (BlackboardException failure) {
        if (!Set.of("BUSY", "FULL", "UNAVAILABLE").contains(failure.reason().name())) throw failure;
        LockSupport.parkNanos(100_000_000);
      }
    }
  }
}
