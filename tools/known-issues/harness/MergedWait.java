import blackboard.api.*;
import blackboard.client.*;

public class MergedWait extends Lab {
  public static class Orders implements Program {
    public record Picked(long order, long parts) {}

    public void define(Rules rules) {
      rules
          .bag(Picked.class, rules.hashed(Long.class), Picked::order)
          .merge((a, b) -> new Picked(a.order(), a.parts() + b.parts()));
    }
  }

  public static void main(String[] args) {
    judge(
        180,
        () -> {
          Blackboard cluster = cluster(1);
          cluster.deploy("orders", Orders.class, Deployment.withPartitions(2));
          Space orders = cluster.space("orders");
          long leastMillis = Long.MAX_VALUE;
          for (long order = 0; order < 5; order++) {
            var whole =
                orders
                    .async()
                    .take(
                        Match.of(Orders.Picked.class)
                            .where(Orders.Picked::order, order)
                            .where(Orders.Picked::parts, 3L),
                        seconds(20));
            Thread.sleep(500);
            if (CONTROL) orders.write(new Orders.Picked(order, 3));
            else orders.write(new Orders.Picked(order, 1), new Orders.Picked(order, 2));
            long saved = System.nanoTime();
            whole.join().orElseThrow();
            long millis = (System.nanoTime() - saved) / 1_000_000;
            say("the take returned " + millis + " ms after its match was saved");
            leastMillis = Math.min(leastMillis, millis);
          }
          return leastMillis > 2500;
        });
  }
}
