import blackboard.client.Blackboard;
import blackboard.client.Match;
import blackboard.client.Space;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.LongStream;

/**
 * A client of examples/Bank.java that runs on either release's jars, until its input ends. All
 * tellers make the same transfers under the same idempotency keys, so each is repeated across
 * releases, and they compete for the receipts. Any failed call ends the process.
 */
public class Teller {
  record Account(long id, long balance) {}

  record Transfer(long id, long from, long to, long amount) {}

  record Receipt(long id, boolean paid) {}

  static final int ACCOUNTS = 50;
  static final long BALANCE = 1_000_000_000;
  static final int TRANSFERS_A_BATCH = 5;
  static final long BATCH_MILLIS = 100;

  /** A new teller begins by repeating so many batches that others have made. */
  static final int REPEATED_BATCHES = 20;

  /** The arguments are the cluster, and the time at which batch 0 was due. */
  public static void main(String[] arguments) throws Exception {
    Thread.setDefaultUncaughtExceptionHandler(
        (_, failure) -> {
          failure.printStackTrace();
          Runtime.getRuntime().halt(1);
        });
    try (Blackboard cluster = Blackboard.connect(arguments[0])) {
      Space bank = cluster.space("bank");
      var stopping = new AtomicBoolean();
      long startMillis = Long.parseLong(arguments[1]);
      List<Thread> threads =
          List.of(
              Thread.ofPlatform().start(() -> transfer(bank, startMillis, stopping)),
              Thread.ofPlatform().start(() -> collect(bank, stopping)));
      System.in.readAllBytes();
      stopping.set(true);
      for (Thread thread : threads) {
        thread.join();
      }
    }
  }

  static void transfer(Space bank, long startMillis, AtomicBoolean stopping) {
    long due = (System.currentTimeMillis() - startMillis) / BATCH_MILLIS;
    for (long batch = Math.max(0, due - REPEATED_BATCHES); !stopping.get(); batch++) {
      sleep(startMillis + batch * BATCH_MILLIS - System.currentTimeMillis());
      List<Transfer> transfers =
          LongStream.range(batch * TRANSFERS_A_BATCH, (batch + 1) * TRANSFERS_A_BATCH)
              .mapToObj(id -> new Transfer(id, id % ACCOUNTS, (7 * id + 1) % ACCOUNTS, id % 97))
              .toList();
      long began = System.nanoTime();
      bank.once("batch-" + batch).write(transfers);
      long millis = (System.nanoTime() - began) / 1_000_000;
      for (Transfer it : transfers) {
        IO.println("sent %d %d %d %d %d".formatted(it.id, it.from, it.to, it.amount, millis));
      }
    }
  }

  static void collect(Space bank, AtomicBoolean stopping) {
    var receipts = Match.of(Receipt.class);
    while (!stopping.get()) {
      bank.take(receipts, 20, Duration.ofSeconds(1)).forEach(Teller::report);
      bank.lease(receipts, Duration.ofMinutes(1), Duration.ZERO)
          .ifPresent(
              held -> {
                bank.complete(held.lease(), List.of());
                report(held.tuple());
              });
      long money = bank.readAll(Match.of(Account.class)).stream().mapToLong(Account::balance).sum();
      if (money != ACCOUNTS * BALANCE) {
        throw new AssertionError("a snapshot of the accounts holds " + money);
      }
      sleep(BATCH_MILLIS);
    }
  }

  static void report(Receipt receipt) {
    IO.println("receipt " + receipt.id);
  }

  static void sleep(long millis) {
    try {
      Thread.sleep(Math.max(0, millis));
    } catch (InterruptedException e) {
      throw new IllegalStateException(e);
    }
  }
}
