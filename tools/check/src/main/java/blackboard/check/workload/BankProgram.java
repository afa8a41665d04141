package blackboard.check.workload;

import blackboard.api.Program;
import blackboard.api.Rules;

/** Transfers between accounts, each of which counts the transfers that have named it. */
public final class BankProgram implements Program {
  public record Account(long id, long balance, long moves) {
    Account plus(long amount) {
      return new Account(id, balance + amount, moves + 1);
    }
  }

  public record Transfer(long id, long from, long to, long amount) {}

  public record Receipt(long id, long from, long to, long paid) {}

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
          long paid = from.get().balance() >= transfer.amount() ? transfer.amount() : 0;
          from.set(from.get().plus(-paid));
          to.set(to.get().plus(paid));
          out.emit(receipts, new Receipt(transfer.id(), transfer.from(), transfer.to(), paid));
        });
  }
}
