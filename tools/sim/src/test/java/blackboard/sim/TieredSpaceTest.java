package blackboard.sim;

import static blackboard.sim.Timeline.MILLIS;
import static blackboard.sim.Timeline.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import blackboard.api.Program;
import blackboard.api.Rules;
import blackboard.client.Match;
import blackboard.client.Parked;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** Sales are counted at their shop in tier 0, in their region in tier 1, and in all in tier 2. */
class TieredSpaceTest {
  private static final int PARTITIONS = 7;
  private static final int SHOPS = 20;

  record Sale(long shop, long amount) {}

  record ShopTotal(long shop, long amount) {}

  record RegionSale(long region, long amount) {}

  record Turnover(long key, long amount) {}

  record GrandTotal(long key, long amount) {}

  /** Asks the last tier to send a sale back to a shop. */
  record Refund(long shop, long amount) {}

  /** Makes a region's task look at a shop. */
  record Inspection(long region) {}

  record Receipt(long id) {}

  record Stocktaking(long key) {}

  record Shops() implements Program {
    @Override
    public void define(Rules rules) {
      var tiers = rules.inTiers(2, 1, 1);
      var shops = rules.hashed(Long.class);
      var regions = tiers.in(1, shops);
      var top = tiers.in(2, shops);
      var sales = rules.bag(Sale.class, shops, Sale::shop);
      var shopTotals = rules.table(ShopTotal.class, shops, ShopTotal::shop);
      var regionSales = rules.bag(RegionSale.class, regions, RegionSale::region);
      var turnover = rules.bag(Turnover.class, top, Turnover::key);
      var total = rules.table(GrandTotal.class, top, GrandTotal::key);
      rules.bag(Receipt.class, top, Receipt::id);
      tiers.joinWhile(rules.table(Stocktaking.class, shops, Stocktaking::key));
      rules
          .rule("shop", sales)
          .with(shopTotals.slot())
          .fire((sale, slot, out) -> {
            slot.set(
                new ShopTotal(sale.shop, slot.orElse(new ShopTotal(0, 0)).amount + sale.amount));
            out.emit(regionSales, new RegionSale(sale.shop % 3, sale.amount));
          });
      rules
          .rule("region", regionSales)
          .fire((sale, out) -> out.emit(turnover, new Turnover(0, sale.amount)));
      rules
          .rule("all", turnover)
          .with(total.slot())
          .fire((sale, slot, _) ->
              slot.set(new GrandTotal(0, slot.orElse(new GrandTotal(0, 0)).amount + sale.amount)));
      rules
          .rule("refund", rules.bag(Refund.class, top, Refund::shop))
          .fire((refund, out) -> out.emit(sales, new Sale(refund.shop, -refund.amount)));
      rules
          .rule("inspect", rules.bag(Inspection.class, regions, Inspection::region))
          .with(shopTotals.slot(Inspection::region))
          .fire((_, _, _) -> {});
    }
  }

  private final Script script = new Script(5, PARTITIONS, new Shops());

  private long grandTotal() {
    return script.readAll(GrandTotal.class).stream().mapToLong(GrandTotal::amount).sum();
  }

  @Test
  void everyRunThatIsReadHasJustItsWritesInAllTiersThroughAFailover() {
    var shops = new TreeMap<Long, Long>();
    var totals = new TreeMap<Long, Long>();
    List<Long> stamps = new ArrayList<>();
    List<Runnable> heals = new ArrayList<>();
    for (int step = 0; step < 400; step++) {
      if (step == 200) {
        heals.add(script.isolate(script.leader(script.partition(PARTITIONS - 1))));
      }
      var _ =
          script
              .space
              .write(new Sale(step % SHOPS, 1))
              .thenAccept(saved -> stamps.add(saved.version()));
      var _ =
          script
              .space
              .page(Match.of(ShopTotal.class), SHOPS, Optional.empty())
              .thenAccept(page -> {
                if (page.next().isEmpty()) {
                  shops.put(
                      page.version(), page.tuples().stream().mapToLong(ShopTotal::amount).sum());
                }
              });
      var _ =
          script
              .space
              .page(Match.of(GrandTotal.class), 1, Optional.empty())
              .thenAccept(
                  page -> page.tuples().forEach(it -> totals.put(page.version(), it.amount)));
      script.runFor(15 * MILLIS);
    }
    heals.forEach(Runnable::run);
    script.finish();
    script.runFor(SECONDS);

    assertThat(grandTotal()).isEqualTo(400);
    assertThat(totals).hasSizeGreaterThan(20);
    totals.forEach((run, total) ->
        assertThat(stamps.stream().filter(stamp -> stamp <= run))
            .as("run " + run)
            .hasSize(total.intValue()));
    shops.keySet().retainAll(totals.keySet());
    assertThat(totals).containsAllEntriesOf(shops);
  }

  @Test
  void largeTiersReportThroughTreesOfTheirOwn() {
    Script large = new Script(5, 300, new Shops());
    large.await(
        large.space.write(LongStream.range(0, 1000).mapToObj(shop -> new Sale(shop, 2)).toList()));
    large.finish();

    assertThat(large.readAll(GrandTotal.class)).containsExactly(new GrandTotal(0, 2000));
  }

  @Test
  void aTakeInTheLastTierSeesTheOutputsOfAWriteAcknowledgedBeforeIt() {
    for (int round = 0; round < 20; round++) {
      script.await(script.space.write(new Sale(round, 5)));
      assertThat(script.await(script.space.take(Match.of(GrandTotal.class).at(0L))))
          .contains(new GrandTotal(0, 5));
    }
  }

  @Test
  void aTaskEmitsToAnEarlierTierOnlyInAJointRun() {
    script.await(script.space.write(new Sale(1, 10), new Refund(1, 3), new Inspection(1)));
    script.finish();
    assertThat(script.await(script.space.parked(10)).tasks())
        .extracting(Parked.Task::error)
        .anyMatch(error -> error.contains("in an earlier tier"))
        .anyMatch(error -> error.contains("in another tier"));
    assertThat(grandTotal()).isEqualTo(10);

    script.await(script.space.write(new Stocktaking(0)));
    script.finish();
    script.await(script.space.unpark(Optional.empty(), false));
    script.finish();
    assertThat(grandTotal()).isEqualTo(7);
    assertThat(script.readAll(ShopTotal.class)).containsExactly(new ShopTotal(1, 7));
  }

  @Test
  void aLeaseCannotBeCompletedIntoAnEarlierTier() {
    script.await(script.space.write(new Receipt(1)));
    var leased =
        script.await(
            script.space.lease(Match.of(Receipt.class), Duration.ofMinutes(1), Duration.ZERO));

    assertThatThrownBy(() ->
            script.await(
                script.space.complete(leased.orElseThrow().lease(), List.of(new Sale(1, 1)))))
        .hasMessageContaining("tier");
  }
}
