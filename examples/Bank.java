import blackboard.api.Program;
import blackboard.api.Rules;

/** Transfers between accounts that may be on different machines. Money is never made or lost. */
public class Bank implements Program {
  public record Account(long id, long balance) {
    Account plus(long amount) {
      return new Account(id, Math.addExact(balance, amount));
    }
  }

  public record Transfer(long id, long from, long to, long amount) {}

  public record Receipt(long id, boolean paid) {}

  @Override
  public void define(Rules rules) {
    var ids = rules.hashed(Long.class);
    var accounts = rules.table(Account.class, ids, Account::id);
    var transfers = rules.bag(Transfer.class, ids, Transfer::from);
    var receipts = rules.bag(Receipt.class, ids, Receipt::id);

    rules
        .rule("transfer", transfers)
        .with(accounts.existing(Transfer::from))
        .with(accounts.existing(Transfer::to))
        .fire((transfer, from, to, out) -> {
          long amount = transfer.amount();
          boolean paid = amount >= 0 && from.get().balance() >= amount;
          if (paid) {
            from.set(from.get().plus(-amount));
            to.set(to.get().plus(amount));
          }
          out.emit(receipts, new Receipt(transfer.id(), paid));
        });
  }
}
