package blackboard.check.workload;

import static blackboard.check.Promise.ATOMIC;
import static java.util.concurrent.CompletableFuture.completedFuture;

import blackboard.api.Program;
import blackboard.check.History.Item;
import blackboard.check.Session;
import blackboard.check.Workload;
import blackboard.check.workload.BankProgram.Account;
import blackboard.check.workload.BankProgram.Receipt;
import blackboard.check.workload.BankProgram.Transfer;
import blackboard.client.Match;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;

/** Every scan must sum to the same total, and each saved transfer must get exactly one receipt. */
public final class Bank implements Workload {
  private static final long OPENING_BALANCE = 100;

  private record Identity(String kind, long id) {}

  private final int accountCount;
  private final int mostTransfersPerWrite;
  private long transferCount;

  public Bank(int accountCount, int mostTransfersPerWrite) {
    this.accountCount = accountCount;
    this.mostTransfersPerWrite = mostTransfersPerWrite;
  }

  @Override
  public List<Program> revisions() {
    return List.of(new BankProgram());
  }

  @Override
  public CompletableFuture<?> prepare(Session session) {
    // These transfers come before their accounts, and must wait for them.
    return transfer(session)
        .handle((_, _) -> LongStream.range(0, accountCount))
        .thenCompose(
            ids -> session.save(ids.mapToObj(id -> new Account(id, OPENING_BALANCE, 0)).toList()));
  }

  @Override
  public List<Actor> actors() {
    return List.of(
        this::transfer,
        this::transfer,
        session ->
            transfer(session).thenCompose(_ -> session.awaitThenRead(Transfer.class, _ -> false)),
        session -> session.readAll(Account.class).thenAccept(all -> checkTotal(session, all)),
        session -> readAccount(session, anyAccount(session)),
        this::readReceiptsThenAnAccount);
  }

  /** A quarter of all transfers touch one account. */
  private long anyAccount(Session session) {
    return session.random.nextInt(8) == 0 ? 0 : session.random.nextInt(accountCount);
  }

  private CompletableFuture<?> transfer(Session session) {
    List<Transfer> transfers = new ArrayList<>();
    for (int i = session.random.nextInt(mostTransfersPerWrite); i >= 0; i--) {
      long amount = session.random.nextLong(OPENING_BALANCE);
      transfers.add(
          new Transfer(transferCount++, anyAccount(session), anyAccount(session), amount));
    }
    return session.write(transfers);
  }

  private CompletableFuture<List<Account>> readAccount(Session session, long id) {
    return session.read(
        Match.of(Account.class).where(Account::id, id),
        tuple -> tuple instanceof Account account && account.id() == id);
  }

  /** Whoever has seen a receipt must then see both of its accounts changed. */
  private CompletableFuture<?> readReceiptsThenAnAccount(Session session) {
    long id = anyAccount(session);
    return session
        .readAll(Receipt.class)
        .thenCompose(receipts -> {
          long moves =
              receipts.stream().filter(it -> it.from() == id).count()
                  + receipts.stream().filter(it -> it.to() == id).count();
          return readAccount(session, id)
              .thenAccept(found ->
                  session.verdict.check(
                      ATOMIC,
                      found.size() == 1 && found.getFirst().moves() >= moves,
                      () -> found + " was read after " + moves + " of its receipts"));
        });
  }

  private void checkTotal(Session session, List<Account> accounts) {
    long total = accounts.stream().mapToLong(Account::balance).sum();
    session.verdict.check(
        ATOMIC,
        total == accountCount * OPENING_BALANCE,
        () -> "a scan summed to " + total + ", not " + accountCount * OPENING_BALANCE);
  }

  @Override
  public Optional<Item> itemOf(Record tuple) {
    return switch (tuple) {
      case Transfer it -> Optional.of(new Item(new Identity("transfer", it.id()), 0, false));
      case Receipt it -> Optional.of(new Item(new Identity("transfer", it.id()), 1, true));
      case Account it -> Optional.of(new Item(new Identity("account", it.id()), it.moves(), true));
      default -> Optional.empty();
    };
  }

  @Override
  public CompletableFuture<?> conclude(Session session, List<Record> tuples) {
    checkTotal(session, Workload.only(Account.class, tuples));
    return completedFuture(true);
  }
}
