import blackboard.api.*;
import blackboard.client.*;
import java.util.concurrent.*;
import java.util.stream.*;

public class VirtualQuery {
  public static class Bank implements Program {
    public record Account(long id, long balance) {}

    public record Worth(long accounts) {}

    public void define(Rules rules) {
      var accounts = rules.table(Account.class, rules.hashed(Long.class), Account::id);
      rules.query(
          Worth.class,
          (question, snapshot) -> {
            long sum = 0;
            for (long id = 0; id < question.accounts(); id++)
              for (Account account : snapshot.at(accounts, id)) sum += account.balance();
            return sum;
          });
    }
  }

  public static void main(String[] args) {
    Lab.judge(
        200,
        () -> {
          Blackboard cluster = Lab.cluster(1);
          cluster.deploy("bank", Bank.class, Deployment.withPartitions(2));
          Space bank = cluster.space("bank");
          bank.write(LongStream.range(0, 3000).mapToObj(id -> new Bank.Account(id, 1)).toList());
          Executor threads =
              Lab.CONTROL
                  ? Executors.newCachedThreadPool()
                  : Executors.newVirtualThreadPerTaskExecutor();
          var begun = new CountDownLatch(1);
          var answer =
              bank.async()
                  .query(
                      new Bank.Worth(3000),
                      Long.class,
                      work -> {
                        begun.countDown();
                        threads.execute(work);
                      });
          begun.await();
          Lab.signal("STOP", Lab.nodes.get(0));
          if (answer.isDone()) throw new IllegalStateException("the query ended before the pause");
          Thread.sleep(7000);
          Lab.signal("CONT", Lab.nodes.get(0));
          try {
            Lab.say("answer " + answer.join());
            return answer.join() != 3000;
          } catch (CompletionException e) {
            if (!(e.getCause() instanceof BlackboardException.Refused no)
                || no.reason() != BlackboardException.Reason.INVALID) throw e;
            Lab.say(no.reason() + ": " + no.getMessage());
            return true;
          }
        });
  }
}
