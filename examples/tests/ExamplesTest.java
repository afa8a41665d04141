import static org.assertj.core.api.Assertions.assertThat;

import blackboard.client.Match;
import blackboard.client.Space;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Random;
import java.util.TreeMap;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class ExamplesTest {
  private final Cluster cluster = Cluster.shared();
  private final Random random = new Random(1);

  @Test
  void theBankKeepsItsTotalAndGivesEachTransferOneReceiptWhileANodeDies() {
    Space bank = cluster.deploy("Bank");
    bank.write(LongStream.range(0, 50).mapToObj(id -> new Bank.Account(id, 100)).toList());
    var transfers = new ArrayList<Bank.Transfer>();
    for (int round = 0; round < 20; round++) {
      for (int i = 0; i < 200; i++) {
        transfers.add(
            new Bank.Transfer(
                transfers.size(), random.nextInt(50), random.nextInt(50), random.nextInt(80)));
      }
      bank.write(transfers.subList(round * 200, transfers.size()));
      if (round == 10) {
        cluster.kill(0);
      }
      assertThat(bank.scan(Match.of(Bank.Account.class)).mapToLong(Bank.Account::balance).sum())
          .isEqualTo(5000);
    }
    cluster.restart();
    Cluster.finish(bank);

    List<Bank.Receipt> receipts = bank.readAll(Match.of(Bank.Receipt.class));
    assertThat(receipts.stream().map(Bank.Receipt::id).sorted())
        .isEqualTo(LongStream.range(0, 4000).boxed().toList());
    var gained = new long[50];
    for (Bank.Receipt receipt : receipts) {
      Bank.Transfer transfer = transfers.get((int) receipt.id());
      gained[(int) transfer.from()] -= receipt.paid() ? transfer.amount() : 0;
      gained[(int) transfer.to()] += receipt.paid() ? transfer.amount() : 0;
    }
    assertThat(bank.readAll(Match.of(Bank.Account.class)))
        .allMatch(account ->
            account.balance() >= 0 && account.balance() == 100 + gained[(int) account.id()]);

    bank.write(new Bank.Transfer(-1, 0, 99, 0));
    Cluster.finish(bank);
    var late = Match.of(Bank.Receipt.class).where(Bank.Receipt::id, -1L);
    assertThat(bank.read(late)).isEmpty();
    bank.write(new Bank.Account(99, 0));
    assertThat(bank.read(late, Cluster.PATIENCE)).contains(new Bank.Receipt(-1, true));
  }

  @Test
  void everyPhilosopherEatsEveryMeal() {
    Space table = cluster.deploy("Philosophers");
    for (int seat = 0; seat < 5; seat++) {
      table.write(new Philosophers.Fork(seat, 0), new Philosophers.Hungry(seat, 5, 20));
    }
    Cluster.finish(table);
    assertThat(table.count(Match.of(Philosophers.Full.class))).isEqualTo(5);
    assertThat(table.readAll(Match.of(Philosophers.Fork.class)))
        .hasSize(5)
        .allMatch(fork -> fork.uses() == 40);
  }

  @Test
  void eachDriverGetsOneRiderAndTheRestGiveUpEvenAcrossARestart() {
    Space city = cluster.deploy("Rides");
    city.write(
        LongStream.range(0, 20)
            .mapToObj(id -> new Rides.Driver(id, new Rides.Zone((int) id % 2, 0)))
            .toList());
    city.write(new Rides.Driver(99, new Rides.Zone(5, 5)));
    long start = System.nanoTime();
    city.write(
        LongStream.range(0, 30).mapToObj(id -> new Rides.Rider(id, new Rides.Zone(0, 0))).toList());
    Cluster.finish(city);
    cluster.kill(0, 1, 2);
    cluster.restart();

    var unlucky = Match.of(Rides.Ride.class).where(Rides.Ride::driver, OptionalLong.empty());
    assertThat(city.read(unlucky, Cluster.PATIENCE)).isPresent();
    assertThat(Duration.ofNanos(System.nanoTime() - start)).isGreaterThan(Duration.ofSeconds(5));
    var rides = new ArrayList<Rides.Ride>();
    while (rides.size() < 30) {
      rides.add(city.take(Match.of(Rides.Ride.class), Cluster.PATIENCE).orElseThrow());
    }
    Cluster.finish(city);
    assertThat(city.count(Match.of(Rides.Ride.class))).isZero();
    assertThat(rides).extracting(Rides.Ride::rider).doesNotHaveDuplicates();
    assertThat(rides.stream().flatMapToLong(ride -> ride.driver().stream()).sorted())
        .isEqualTo(LongStream.range(0, 20).boxed().toList());
  }

  @Test
  void componentsMatchAUnionFindAsEdgesArriveAndANodeDies() {
    Space graph = cluster.deploy("Components");
    var parents = new TreeMap<Long, Long>();
    for (int round = 0; round < 3; round++) {
      var edges = new ArrayList<Components.Edge>();
      for (int i = 0; i < 2000; i++) {
        // One edge in twenty is a hub's.
        var edge =
            new Components.Edge(
                i % 20 == 0 ? 5000 : random.nextInt(10_000), random.nextInt(10_000));
        edges.add(edge);
        long one = root(parents, edge.one());
        long other = root(parents, edge.other());
        parents.put(Math.max(one, other), Math.min(one, other));
      }
      graph.write(edges);
      if (round == 1) {
        cluster.kill(0);
        cluster.restart();
      }
      Cluster.finish(graph);
      var found = new TreeMap<Long, Long>();
      graph
          .scan(Match.of(Components.Member.class))
          .forEach(it -> found.put(it.vertex(), it.component()));
      parents.replaceAll((vertex, _) -> root(parents, vertex));
      assertThat(found).isEqualTo(parents);
    }
  }

  private static long root(Map<Long, Long> parents, long vertex) {
    long parent = parents.computeIfAbsent(vertex, _ -> vertex);
    return parent == vertex ? vertex : root(parents, parent);
  }

  @Test
  void theTopTenMatchesAPlainCount() {
    Space words = cluster.deploy("WordCount");
    var counts = new TreeMap<String, Long>();
    var lines = new ArrayList<WordCount.Line>();
    for (int id = 0; id < 2000; id++) {
      var text = new StringBuilder();
      for (int i = 0; i < 10; i++) {
        String word =
            ""
                + (char) ('a' + random.nextInt(1 + random.nextInt(26)))
                + (char) ('a' + random.nextInt(26));
        counts.merge(word, 1L, Long::sum);
        text.append(word).append(", ");
      }
      lines.add(new WordCount.Line(id, text.toString()));
    }
    words.write(lines);
    Cluster.finish(words);
    List<WordCount.Count> expected =
        counts.entrySet().stream()
            .map(e -> new WordCount.Count(e.getKey(), e.getValue()))
            .sorted(Comparator.comparingLong(count -> -count.times()))
            .toList();
    assertThat(words.readAll(Match.of(WordCount.Count.class)))
        .containsExactlyInAnyOrderElementsOf(expected);
    assertThat(words.readAll(Match.of(WordCount.Top.class)))
        .containsExactly(new WordCount.Top(expected.subList(0, 10)));
  }
}
