package blackboard.node.process;

import static org.assertj.core.api.Assertions.assertThat;

import blackboard.api.Program;
import blackboard.api.Rules;
import blackboard.client.Deployment;
import blackboard.client.Match;
import blackboard.client.Space;
import blackboard.node.Embedded;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;
import org.junit.jupiter.api.io.TempDir;

/**
 * Every build must open, whole, a data folder that format 1 wrote: checkpoints, the log after them,
 * a stored program, and tasks that wait or are parked. {@code scripts/write-fixture.sh} writes it.
 */
@Timeout(120)
class FixtureTest {
  private static final String FIXTURE = "data-folder-1.zip";
  private static final Duration PATIENCE = Duration.ofSeconds(30);

  public record Stock(long item, String name, long count, int[] sizes) {}

  public record Order(long item, long count) {}

  public record Filler(long id, byte[] zeros) {}

  public static class Shop implements Program {
    @Override
    public void define(Rules rules) {
      var items = rules.hashed(Long.class);
      var stock = rules.table(Stock.class, items, Stock::item);
      var _ = rules.bag(Filler.class, items, Filler::id);
      rules
          .rule("sell", rules.bag(Order.class, items, Order::item))
          .with(stock.existing(Order::item))
          .fire((order, slot, _) -> {
            Stock was = slot.get();
            if (order.count() < 0) {
              throw new IllegalArgumentException("a negative order");
            }
            slot.set(new Stock(was.item(), was.name(), was.count() - order.count(), was.sizes()));
          });
    }
  }

  @TempDir Path folder;

  @Test
  void opensWhatFormatOneWrote() throws IOException {
    Fixtures.unpack(FIXTURE, folder);
    try (Embedded embedded = Embedded.start(folder)) {
      Space shop = embedded.client().space("shop", new Shop());
      assertThat(shop.readAll(Match.of(Stock.class)))
          .usingRecursiveFieldByFieldElementComparator()
          .containsExactlyInAnyOrderElementsOf(stocks(97));
      assertThat(shop.count(Match.of(Filler.class))).isZero();

      shop.write(stock(500, 100));
      assertThat(shop.await(PATIENCE).finished()).isTrue();
      assertThat(shop.read(Match.of(Stock.class).at(500L)).orElseThrow().count()).isEqualTo(93);
      assertThat(shop.discardAll()).isEqualTo(1);
    }
  }

  @Test
  @EnabledIfSystemProperty(named = "fixture.folder", matches = ".+")
  void write() throws IOException {
    try (Embedded embedded = Embedded.start(folder)) {
      Space shop = embedded.deploy("shop", new Shop(), Deployment.withPartitions(2));
      shop.write(stocks(100));
      shop.write(orders(1));
      shop.write(new Order(500, 7), new Order(3, -1));
      for (long id = 0; DamageTest.files(folder, "checkpoint-").size() < 3; id++) {
        shop.write(new Filler(id, new byte[200_000]));
        assertThat(shop.take(Match.of(Filler.class).at(id))).isPresent();
      }
      shop.write(orders(2));
      assertThat(shop.await(PATIENCE).finished()).isTrue();
    }
    Fixtures.pack(folder, FIXTURE);
  }

  private static List<Stock> stocks(long count) {
    return LongStream.range(0, 200).mapToObj(item -> stock(item, count)).toList();
  }

  private static List<Order> orders(long count) {
    return LongStream.range(0, 200).mapToObj(item -> new Order(item, count)).toList();
  }

  private static Stock stock(long item, long count) {
    return new Stock(item, "größe " + item, count, new int[] {(int) item, 1, 2});
  }
}
