package app;

import static org.junit.jupiter.api.Assertions.assertEquals;

import app.Starter.Order;
import app.Starter.Shipped;
import app.Starter.Stock;
import blackboard.client.Match;
import blackboard.client.Space;
import blackboard.node.Embedded;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

class StarterTest {
  @Test
  void anOrderWaitsForEnoughStock() {
    try (var node = Embedded.start()) {
      Space shop = node.deploy(new Starter());

      shop.write(new Stock("tea", 1), new Order(7, "tea", 3));
      shop.await(Duration.ofSeconds(10));
      assertEquals(0, shop.count(Match.of(Shipped.class)));

      shop.write(new Stock("tea", 5));
      shop.await(Duration.ofSeconds(10));
      assertEquals(List.of(new Shipped(7)), shop.readAll(Match.of(Shipped.class)));
      assertEquals(List.of(new Stock("tea", 2)), shop.readAll(Match.of(Stock.class)));
    }
  }
}
