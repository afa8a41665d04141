import blackboard.client.Blackboard;
import blackboard.client.BlackboardException;
import blackboard.client.BlackboardException.Refused;
import blackboard.client.Match;
import blackboard.client.Mirror;
import blackboard.client.MirrorView;
import blackboard.client.Space;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.stream.LongStream;

/** A user of the Java client. It answers each line of its input with one line of JSON. */
public class JavaUser {
  record Link(long id, long first, long last, long sum, long falls) {}

  record Account(long id, long balance, long step) {}

  static final Duration PATIENCE = Duration.ofMinutes(4);

  public static void main(String[] args) throws InterruptedException {
    try (var cluster = Blackboard.connect(args[0])) {
      Space chains = cluster.space("audit-chains").within(PATIENCE);
      Mirror bank =
          cluster.space("audit-bank").within(PATIENCE).mirror(1 << 20, List.of(Account.class));
      IO.println("[]");
      for (String line = IO.readln(); line != null; line = IO.readln()) {
        long[] numbers = Arrays.stream(line.split(" ")).skip(1).mapToLong(Long::valueOf).toArray();
        IO.println(
            line.startsWith("chain")
                ? chain(chains, numbers[0], numbers[1], numbers[2])
                : accounts(bank, line.startsWith("fresh"), numbers[0]));
      }
    }
  }

  /**
   * Writes the numbers at each key without waiting between them. Gives the writes that a lack of
   * room ended as refused, those that it ended as unknown, and the chains.
   */
  static List<List<List<Long>>> chain(Space space, long keys, long first, long last)
      throws InterruptedException {
    var writes = new LinkedHashMap<List<Long>, CompletableFuture<?>>();
    for (long n = first; n <= last; n++) {
      for (long key = 0; key < keys; key++) {
        writes.put(List.of(key, n), space.async().write(new Link(key, n, n, n, 0)));
      }
      Thread.sleep(10);
    }
    var refused = new ArrayList<List<Long>>();
    var unknown = new ArrayList<List<Long>>();
    writes.forEach((write, result) -> {
      try {
        result.join();
      } catch (CompletionException failure) {
        if (!hasReason(failure.getCause(), "FULL")) throw failure;
        (failure.getCause() instanceof Refused ? refused : unknown).add(write);
      }
    });
    var links = space.readAll(Match.of(Link.class)).stream();
    return List.of(
        refused, unknown, links.map(link -> List.of(link.id(), link.sum(), link.falls())).toList());
  }

  static boolean hasReason(Throwable failure, String reason) {
    return failure instanceof BlackboardException known && known.reason().name().equals(reason);
  }

  /** Gives no accounts if the view has expired, which the manual allows. */
  static List<List<Long>> accounts(Mirror mirror, boolean fresh, long count) {
    MirrorView view = fresh ? mirror.fresh(PATIENCE).join() : mirror.latest();
    try {
      return LongStream.range(0, count)
          .mapToObj(id -> view.get(Account.class, id))
          .map(account -> List.of(account.id(), account.balance(), account.step()))
          .toList();
    } catch (Refused refused) {
      if (!hasReason(refused, "EXPIRED")) throw refused;
      return List.of();
    }
  }
}
