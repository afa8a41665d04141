package blackboard.node.process;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import blackboard.api.Program;
import blackboard.api.Rules;
import blackboard.client.Access;
import blackboard.client.Backup;
import blackboard.client.BlackboardException.Refused;
import blackboard.client.Deployment;
import blackboard.client.Leased;
import blackboard.client.Match;
import blackboard.client.Restore;
import blackboard.client.Space;
import blackboard.client.streams.Appender;
import blackboard.client.streams.Drainer;
import blackboard.node.Embedded;
import blackboard.wire.access.Grant;
import blackboard.wire.access.Role;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.FieldSource;

/**
 * Every build must open a folder and a backup in which 0.5.0 or a later release stored what began
 * with level 5: indexes, grown nested records, retries, stacks, tokens, writes' plans and
 * connectors' progress.
 */
@Timeout(120)
class Level5FixtureTest {
  private static final List<String> FIXTURES =
      List.of("new-forms-5.zip", "new-forms-6.zip", "new-forms-7.zip");
  private static final Duration PATIENCE = Duration.ofSeconds(60);
  private static final Duration PAUSE = Duration.ofHours(1);
  private static final int PARTITIONS = 2;
  private static final int OLD_ORDERS = 40;
  private static final int ORDERS = 80;
  private static final Match<Charge> CHARGES = Match.of(Charge.class);

  public record Address(String town, int floor) {}

  public record Order(long id, String customer, Address address, Instant placed) {}

  public record Charge(long customer, long cents) {}

  public record Failed(Charge charge) {}

  public record Doomed(long id) {}

  public record Event(long position) {}

  /** The first revision, whose addresses have no floor. */
  public static class FirstShop implements Program {
    public record Address(String town) {}

    public record Order(long id, String customer, FirstShop.Address address, Instant placed) {}

    @Override
    public void define(Rules rules) {
      var _ = rules.table(FirstShop.Order.class, rules.hashed(Long.class), FirstShop.Order::id);
    }
  }

  public static class Shop implements Program {
    @Override
    public void define(Rules rules) {
      rules.dataVersion(1);
      var ids = rules.hashed(Long.class);
      var orders = rules.table(Order.class, ids, Order::id);
      var _ = orders.index().on(Order::customer);
      var _ = orders.index().sortedBy(Order::placed);
      var failed = rules.bag(Failed.class, ids, it -> it.charge().customer());
      var _ =
          rules
              .bag(Charge.class, ids, Charge::customer)
              .leasedInOrder()
              .retry(2, Duration.ofHours(1), failed, Failed::new);
      var _ = rules.bag(Event.class, ids, Event::position);
      rules
          .rule("fail", rules.bag(Doomed.class, ids, Doomed::id))
          .fire((_, _) -> {
            throw new IllegalStateException("as planned", new ArithmeticException("the cause"));
          });
    }
  }

  @TempDir Path folder;

  @ParameterizedTest
  @FieldSource("FIXTURES")
  void aRestoreSaysIfItsBackupHoldsNoIdempotencyKeys(String fixture) throws IOException {
    Fixtures.unpack(fixture, folder);
    List<String> caveats = new ArrayList<>();
    var wishes =
        new Restore.Wishes(
            Optional.empty(),
            OptionalInt.empty(),
            OptionalInt.empty(),
            Optional.empty(),
            false,
            caveats::add);
    try (Embedded embedded = Embedded.start()) {
      Restore.from(folder.resolve("backup"), embedded.client(), wishes);
    }
    assertThat(caveats)
        .filteredOn(it -> it.contains("no idempotency keys"))
        .hasSize(fixture.equals(FIXTURES.getFirst()) ? 1 : 0);
  }

  @ParameterizedTest
  @FieldSource("FIXTURES")
  void opensItsFolder(String fixture) throws IOException {
    Fixtures.unpack(fixture, folder);
    try (Embedded embedded = Embedded.start(folder.resolve("data"))) {
      Space shop = embedded.client().space("shop", new Shop());
      String digest = Files.readString(folder.resolve("digest"));
      assertThat(new Access(embedded.client().client()).list())
          .containsExactly(new Grant("till", Role.WRITE, List.of("shop"), digest));
      assertThatThrownBy(() -> embedded.client().rollback("shop", OptionalInt.empty()))
          .hasMessageContaining("data version");
      assertThat(Appender.open(shop.async(), "topic").join().savedBelow()).isEqualTo(10);
      // A batch that was begun afresh would have all of its partition's events.
      assertThat(drain(shop, 100)).hasSize(PARTITIONS);

      shop.remove(Match.of(Order.class).at(0L));
      embedded.client().space("shop").once("first orders").write(oldOrders());
      assertThat(shop.count(Match.of(Order.class))).isEqualTo(ORDERS - 1);
      assertThatThrownBy(() -> shop.once("first orders").write(order(0)))
          .isInstanceOf(Refused.class);
      shop.write(order(0));

      Leased<Charge> second = assertPausedAndLeaseAgain(embedded, shop);
      assertThat(second.deliveries()).isEqualTo(2);
      shop.renew(second.lease(), Duration.ZERO);
      assertThat(shop.take(Match.of(Failed.class), PATIENCE))
          .contains(new Failed(new Charge(1, 100)));
      assertThat(shop.readAll(CHARGES)).containsExactly(new Charge(1, 200));
      assertWhole(shop);
    }
  }

  @ParameterizedTest
  @FieldSource("FIXTURES")
  void restoresItsBackup(String fixture) throws IOException {
    Fixtures.unpack(fixture, folder);
    try (Embedded embedded = Embedded.start()) {
      Restore.from(
          folder.resolve("backup"), embedded.client(), Optional.empty(), OptionalInt.of(3));
      Space shop = embedded.client().space("shop", new Shop());
      assertThat(shop.readAll(CHARGES)).containsExactly(new Charge(1, 100), new Charge(1, 200));
      assertWhole(shop);
    }
  }

  private static Leased<Charge> assertPausedAndLeaseAgain(Embedded embedded, Space shop) {
    assertThat(shop.lease(CHARGES, PAUSE, Duration.ZERO)).isEmpty();
    embedded.advance(PAUSE);
    return shop.lease(CHARGES, PAUSE, PATIENCE).orElseThrow();
  }

  private static void assertWhole(Space shop) {
    assertThat(shop.readAll(Match.of(Event.class)))
        .containsExactlyInAnyOrderElementsOf(LongStream.range(0, 10).mapToObj(Event::new).toList());
    assertThat(shop.parked(10).tasks())
        .singleElement()
        .satisfies(task -> assertThat(task.stack().toString()).contains("Shop", "the cause"));
    assertIndexed(shop, orders(0, ORDERS));
    // A removal must find the entries that the release stored, for an old and a grown record.
    shop.remove(Match.of(Order.class).at(0L));
    shop.remove(Match.of(Order.class).at(1L));
    shop.remove(Match.of(Order.class).at(ORDERS - 1L));
    assertIndexed(shop, orders(2, ORDERS - 1));
  }

  private static void assertIndexed(Space shop, List<Order> all) {
    Match<Order> byAge = Match.of(Order.class).orderBy(Order::placed);
    assertThat(shop.readAll(byAge)).isEqualTo(all);
    assertThat(shop.count(byAge)).isEqualTo(all.size());
    assertThat(shop.readAll(byAge.from(order(30).placed()).below(order(50).placed()).descending()))
        .isEqualTo(orders(30, 50).reversed());
    assertThat(shop.readAll(Match.of(Order.class).where(Order::customer, "Zoë 1")))
        .containsExactlyInAnyOrderElementsOf(all.stream().filter(it -> it.id() % 3 == 1).toList());
  }

  @Test
  @EnabledIfSystemProperty(named = "fixture.folder", matches = ".+")
  void write() throws IOException {
    Path data = folder.resolve("data");
    try (Embedded embedded = Embedded.start(data)) {
      var access = new Access(embedded.client().client());
      var _ = access.add("leaked", Role.ADMIN, List.of());
      embedded
          .deploy("shop", new FirstShop(), Deployment.withPartitions(PARTITIONS))
          .once("first orders")
          .write(oldOrders());
      Space shop = embedded.deploy("shop", new Shop(), Deployment.DEFAULT);
      shop.write(new Charge(1, 100), new Charge(1, 200), new Doomed(1));
      shop.renew(shop.lease(CHARGES, PAUSE, PATIENCE).orElseThrow().lease(), Duration.ZERO);
      var events = Appender.open(shop.async(), "topic").join().batch(0, 10);
      LongStream.range(0, 10).forEach(at -> events.add(at, _ -> new Event(at)));
      events.save().join();
      assertThat(shop.await(PATIENCE).finished()).isTrue();

      Fixtures.fillLogUntilCheckpoints(embedded, data, PARTITIONS + 2);
      shop.write(orders(OLD_ORDERS, ORDERS));
      assertThat(drain(shop, 1)).hasSize(PARTITIONS);
      var _ = access.add("till", Role.WRITE, List.of("shop"));
      assertThat(access.revoke("leaked", PATIENCE)).isTrue();
      Files.writeString(folder.resolve("digest"), access.list().getFirst().digest());
      Backup.save(embedded.client(), "shop", folder.resolve("backup"));
    }
    Fixtures.pack(folder, FIXTURES.getLast());
  }

  private static List<Record> drain(Space shop, int most) {
    var drainer = new Drainer(shop.async(), "Event", "sink", most, 1 << 20);
    return IntStream.range(0, PARTITIONS)
        .mapToObj(partition -> drainer.after(partition, 0).join())
        .flatMap(batch -> batch.tuples().stream())
        .toList();
  }

  private static List<FirstShop.Order> oldOrders() {
    return orders(0, OLD_ORDERS).stream()
        .map(it ->
            new FirstShop.Order(
                it.id(), it.customer(), new FirstShop.Address(it.address().town()), it.placed()))
        .toList();
  }

  private static List<Order> orders(long from, long end) {
    return LongStream.range(from, end).mapToObj(Level5FixtureTest::order).toList();
  }

  /** The times lie on both sides of 1970, and some differ only within a second. */
  private static Order order(long id) {
    var address = new Address("town " + id, id < OLD_ORDERS ? 0 : (int) id);
    return new Order(id, "Zoë " + id % 3, address, Instant.ofEpochMilli(400 * (id - 35)));
  }
}
