package blackboard.node.verbs;

import static org.assertj.core.api.Assertions.assertThat;

import blackboard.api.Program;
import blackboard.api.Rules;
import blackboard.client.Deployment;
import blackboard.client.Match;
import blackboard.client.Space;
import blackboard.node.Embedded;
import java.time.Duration;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/**
 * The edges of tasks whose inputs lie on another partition. Key 0 and key 9 are on different ones.
 */
class RemoteInputsTest {
  private static final Duration WAIT = Duration.ofMinutes(2);

  record Slab(long key, long row, byte[] bytes) {}

  record Weigh(long key, long at) {}

  record Weight(long at, long bytes) {}

  record Offer(long key, int price) {}

  record Bid(long key, long at, int most) {}

  record Sold(long key, int price) {}

  public static class Market implements Program {
    @Override
    public void define(Rules rules) {
      var keys = rules.ranged(10);
      var slabs = rules.table(Slab.class, keys, Slab::key, Slab::row);
      var weights = rules.bag(Weight.class, keys, Weight::at);
      var offers = rules.bag(Offer.class, keys, Offer::key);
      var sold = rules.bag(Sold.class, keys, Sold::key);
      rules
          .rule("weigh", rules.bag(Weigh.class, keys, Weigh::key))
          .with(slabs.rows(Weigh::at))
          .fire((weigh, rows, out) -> {
            long bytes = 0;
            for (Slab slab : rows) {
              bytes += slab.bytes().length;
            }
            out.emit(weights, new Weight(weigh.at(), bytes));
          });
      rules
          .rule("buy", rules.bag(Bid.class, keys, Bid::key))
          .with(offers.take(Bid::at))
          .when((bid, offer) -> offer.price() <= bid.most())
          .fire((bid, offer, out) -> out.emit(sold, new Sold(bid.key(), offer.price())));
    }
  }

  @Test
  void aKeyTooLargeToLendParksOnlyItsOwnTask() {
    try (var embedded = Embedded.start()) {
      Space space = embedded.deploy("market", new Market(), Deployment.withPartitions(2));
      LongStream.range(0, 45).forEach(row -> space.write(new Slab(9, row, new byte[1 << 20])));
      space.write(new Slab(8, 0, new byte[5]));
      space.write(new Weigh(0, 9), new Weigh(0, 8));

      assertThat(space.await(WAIT).parked()).isEqualTo(1);
      assertThat(space.readAll(Match.of(Weight.class))).containsExactly(new Weight(8, 5));
      assertThat(space.explain(Match.of(Weigh.class), 1).toString()).contains("another partition");
    }
  }

  @Test
  void aGuardLooksPastTheOldestTupleAndWakesForANewOne() {
    try (var embedded = Embedded.start()) {
      Space space = embedded.deploy("market", new Market(), Deployment.withPartitions(2));
      space.write(new Offer(9, 50), new Offer(9, 20));
      space.write(new Bid(0, 9, 30), new Bid(1, 9, 10));
      assertThat(space.await(WAIT).finished()).isTrue();
      assertThat(space.readAll(Match.of(Sold.class))).containsExactly(new Sold(0, 20));

      space.write(new Offer(9, 10));
      assertThat(space.await(WAIT).finished()).isTrue();
      assertThat(space.readAll(Match.of(Sold.class)))
          .containsExactlyInAnyOrder(new Sold(0, 20), new Sold(1, 10));
      assertThat(space.readAll(Match.of(Offer.class))).containsExactly(new Offer(9, 50));
    }
  }
}
