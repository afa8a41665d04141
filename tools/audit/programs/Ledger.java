import blackboard.api.Program;
import blackboard.api.Rules;
import java.util.List;
import java.util.stream.LongStream;

/** A bank whose receipts give each transfer's place in the history of both its accounts. */
public class Ledger implements Program {
  static final long EDITION = 1;

  record Account(long id, long balance, long step) {}

  record Transfer(long id, long from, long to, long amount) {}

  record Receipt(long id, boolean paid, long fromStep, long toStep, long edition) {}

  record First(long count) {}

  record Accounts(List<Account> tuples) {}

  @Override
  public void define(Rules rules) {
    var ids = rules.hashed(Long.class);
    var accounts = rules.table(Account.class, ids, Account::id);
    var transfers = rules.bag(Transfer.class, ids, Transfer::from);
    var receipts = rules.bag(Receipt.class, ids, Receipt::id);

    rules.query(
        First.class,
        (first, snapshot) ->
            new Accounts(
                LongStream.range(0, first.count())
                    .mapToObj(id -> snapshot.at(accounts, id).get(0, new Account(-1, 0, 0)))
                    .toList()));

    rules
        .rule("transfer", transfers)
        .with(accounts.existing(Transfer::from))
        .with(accounts.existing(Transfer::to))
        .fire((transfer, from, to, out) -> {
          Account payer = from.get();
          Account payee = to.get();
          boolean paid = payer.balance() >= transfer.amount();
          long moved = paid ? transfer.amount() : 0;
          from.set(new Account(payer.id(), payer.balance() - moved, payer.step() + 1));
          to.set(new Account(payee.id(), payee.balance() + moved, payee.step() + 1));
          out.emit(receipts, new Receipt(transfer.id(), paid, payer.step(), payee.step(), EDITION));
        });
  }
}
