import blackboard.api.*;
import blackboard.client.*;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.*;

public class SteadyScan {
  public static class Bank implements Program {
    public record Account(long id, long balance) {}

    public record Statement(long id) {}

    public void define(Rules rules) {
      var ids = rules.hashed(Long.class);
      rules.table(Account.class, ids, Account::id);
      rules.bag(Statement.class, ids, Statement::id);
    }
  }

  static long seen, last, longest;

  public static void main(String[] args) {
    Lab.judge(
        300,
        () -> {
          Blackboard cluster = Lab.cluster(1);
          cluster.deploy("bank", Bank.class, Deployment.withPartitions(2));
          Space bank = cluster.space("bank");
          bank.write(LongStream.range(0, 35_000).mapToObj(id -> new Bank.Account(id, 1)).toList());
          long start = last = System.nanoTime();
          long paceNanos = Lab.CONTROL ? 1_000_000 : 9_000_000;
          try {
            bank.scan(Match.of(Bank.Account.class))
                .forEach(
                    account -> {
                      // Only the first 10,000 are paced, to keep the run short.
                      if (++seen <= 10_000)
                        LockSupport.parkNanos(start + seen * paceNanos - System.nanoTime());
                      if (seen % 500 == 0) {
                        bank.write(new Bank.Statement(account.id()));
                        bank.count(Match.of(Bank.Statement.class));
                      }
                      longest = Math.max(longest, System.nanoTime() - last);
                      last = System.nanoTime();
                    });
          } catch (BlackboardException.Refused e) {
            if (e.reason() != BlackboardException.Reason.EXPIRED || longest > 30_000_000_000L)
              throw e;
            Lab.say(e);
          }
          Lab.say(
              "read %d of 35000; the reader's longest pause was %d ms"
                  .formatted(seen, longest / 1_000_000));
          return seen != 35_000;
        });
  }
}
