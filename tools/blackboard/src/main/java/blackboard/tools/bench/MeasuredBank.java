package blackboard.tools.bench;

import blackboard.api.Program;
import blackboard.api.Rules;
import blackboard.api.Slot;

/** Transfers between accounts: each is one task whose inputs are on two partitions. */
public final class MeasuredBank implements Program {
  public record Account(long id, long balance) {}

  public record Transfer(long id, long from, long to, long amount) {}

  public record Receipt(long id, boolean paid) {}

  @Override
  public void define(Rules rules) {
    var ids = rules.hashed(Long.class);
    var accounts = rules.table(Account.class, ids, Account::id);
    var receipts = rules.bag(Receipt.class, ids, Receipt::id);
    rules
        .rule("transfer", rules.bag(Transfer.class, ids, Transfer::from))
        .with(accounts.existing(Transfer::from))
        .with(accounts.existing(Transfer::to))
        .fire((transfer, from, to, out) ->
            out.emit(receipts, new Receipt(transfer.id(), pay(transfer, from, to))));
  }

  private static boolean pay(Transfer transfer, Slot<Account> from, Slot<Account> to) {
    if (from.get().balance() < transfer.amount()) return false;
    from.set(new Account(transfer.from(), from.get().balance() - transfer.amount()));
    to.set(new Account(transfer.to(), to.get().balance() + transfer.amount()));
    return true;
  }
}
