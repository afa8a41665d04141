package blackboard.topics;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import blackboard.topics.Backlogs.Entry;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.function.IntToLongFunction;
import java.util.function.LongBinaryOperator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import java.util.zip.CRC32;
import org.junit.jupiter.api.Test;

class BacklogsTest {
  private static final int PARTITIONS = 5;
  private static final int RECORDS = 300;
  private static final Optional<Partitioner> JAVA = Optional.of(Partitioner.JAVA);

  /** A topic that grows, whose two producers each hear of that in their own time. */
  private static List<List<Entry>> grownTopic(Random random, IntToLongFunction clock) {
    List<List<Entry>> logs =
        Stream.<List<Entry>>generate(ArrayList::new).limit(PARTITIONS).toList();
    int[] knownCounts = {2, 2};
    for (int i = 0; i < RECORDS; i++) {
      int key = 1 + random.nextInt(20);
      int producer = random.nextInt(2);
      if (random.nextInt(40) == 0 && knownCounts[producer] < PARTITIONS) knownCounts[producer]++;
      int partition = key % knownCounts[producer];
      List<Entry> log = logs.get(partition);
      log.add(new Entry(partition, log.size(), key, clock.applyAsLong(i)));
    }
    return logs;
  }

  /** The order in which workers of any pace save the records. */
  private static List<Entry> read(Random random, List<List<Entry>> logs) {
    return read(random, logs, 1 + random.nextInt(80), Optional.empty());
  }

  private static List<Entry> read(
      Random random, List<List<Entry>> logs, int readAhead, Optional<Partitioner> partitioner) {
    var backlogs = new Backlogs(PARTITIONS, readAhead, () -> partitioner);
    int[] done = new int[PARTITIONS];
    int[] seen = new int[PARTITIONS];
    var saved = new ArrayList<Entry>();
    for (int step = 0; saved.size() < RECORDS; step++) {
      assertThat(step).as("all partitions wait for each other").isLessThan(100_000);
      int p = random.nextInt(PARTITIONS);
      List<Entry> log = logs.get(p);
      if (random.nextBoolean()) {
        backlogs.dropBefore(p, done[p]);
        seen[p] = Math.max(seen[p], done[p]);
        while (seen[p] < log.size() && backlogs.wantsMore(p)) backlogs.add(log.get(seen[p]++));
        backlogs.setWhole(p, seen[p] == log.size());
      } else if (done[p] < log.size()) {
        var next = log.subList(done[p], Math.min(log.size(), done[p] + 1 + random.nextInt(50)));
        int count = backlogs.mayGo(List.of(next)).getFirst();
        saved.addAll(next.subList(0, count));
        done[p] += count;
      }
    }
    return saved;
  }

  @Test
  void eachKeyKeepsItsOrderHoweverTheTopicHasGrown() {
    for (int seed = 0; seed < 500; seed++) {
      var random = new Random(seed);
      Map<Long, List<Long>> timesByKey =
          read(random, grownTopic(random, i -> 100L * i)).stream()
              .collect(
                  Collectors.groupingBy(
                      Entry::key, Collectors.mapping(Entry::timestamp, Collectors.toList())));
      assertThat(timesByKey.values())
          .as("seed " + seed)
          .allSatisfy(it -> assertThat(it).isSorted());
    }
  }

  @Test
  void batchesThatAreJudgedTogetherWaitForEachOther() {
    var backlogs = new Backlogs(3, 10, Optional::empty);
    var batches =
        List.of(
            List.of(new Entry(0, 0, 7, 1000), new Entry(0, 1, 7, 4000)),
            List.of(new Entry(1, 0, 8, 1500), new Entry(1, 1, 9, 1600), new Entry(1, 2, 7, 2000)),
            List.of(new Entry(2, 0, 7, 3000)));
    batches.forEach(it -> it.forEach(backlogs::add));
    IntStream.range(0, 3).forEach(it -> backlogs.setWhole(it, true));
    assertThat(backlogs.mayGo(batches)).containsExactly(1, 2, 0);
  }

  @Test
  void aKeyKeepsItsOrderIfItMovesWithinAMillisecond() {
    for (int seed = 0; seed < 500; seed++) {
      var random = new Random(seed);
      long[] hashes = random.longs(4, 0, Integer.MAX_VALUE).toArray();
      // The last move may come in the last millisecond.
      int[] moves = {random.nextInt(50), 100 + random.nextInt(50), 250 + random.nextInt(50)};
      List<List<Entry>> logs =
          Stream.<List<Entry>>generate(ArrayList::new).limit(PARTITIONS).toList();
      var written = new ArrayList<Entry>();
      for (int i = 0, count = 2; i < RECORDS; i++) {
        if (count < PARTITIONS && i == moves[count - 2]) count++;
        int partition = (int) (hashes[i % 4] % count);
        written.add(
            new Entry(
                partition,
                logs.get(partition).size(),
                hashes[i % 4] << Partitioner.JAVA_SHIFT | 1,
                i / 20));
        logs.get(partition).add(written.getLast());
      }
      assertThat(
              read(random, logs, RECORDS, JAVA).stream().collect(Collectors.groupingBy(Entry::key)))
          .as("seed " + seed)
          .isEqualTo(written.stream().collect(Collectors.groupingBy(Entry::key)));
    }
  }

  @Test
  void aKeyThatLibrdkafkaMovesWithinAMillisecondKeepsItsOrder() {
    for (int name = 0; name < 200; name++) {
      byte[] key = String.valueOf(name).getBytes(UTF_8);
      var crc = new CRC32();
      crc.update(key);
      var tied =
          Stream.of(4, 5)
              .map(it -> new Entry((int) (crc.getValue() % it), 0, Partitioner.hashesOf(key), 9))
              .toList();
      if (tied.getFirst().equals(tied.getLast())) continue;
      var backlogs = new Backlogs(5, 10, () -> Optional.of(Partitioner.LIBRDKAFKA));
      tied.forEach(backlogs::add);
      IntStream.range(0, 5).forEach(it -> backlogs.setWhole(it, true));
      assertThat(backlogs.mayGo(tied.stream().map(List::of).toList())).containsExactly(1, 0);
    }
  }

  @Test
  void underAnotherPartitionerATieGoesToTheLowerPartition() {
    // Kafka's own hash would move this key from partition 5 of 6 to partition 1 of 8.
    long key = 17L << Partitioner.JAVA_SHIFT;
    var tied = List.of(new Entry(1, 0, key, 9), new Entry(5, 0, key, 9));
    var backlogs = new Backlogs(8, 10, Optional::empty);
    tied.forEach(backlogs::add);
    IntStream.range(0, 8).forEach(it -> backlogs.setWhole(it, true));

    assertThat(tied.stream().map(it -> backlogs.mayGo(List.of(List.of(it))).getFirst()))
        .containsExactly(1, 0);
  }

  @Test
  void timestampsThatContradictTheLogsStopNobody() {
    for (int seed = 0; seed < 300; seed++) {
      var random = new Random(seed);
      int range = 1 + random.nextInt(100);
      assertThat(read(random, grownTopic(random, _ -> random.nextInt(range))))
          .hasSize(RECORDS)
          .doesNotHaveDuplicates();
    }
  }

  @Test
  void aKeyThatIsDealtToThePartitionsInTurnHoldsUpNoBatch() {
    var backlogs = new Backlogs(2, 100, () -> JAVA);
    var dealt = IntStream.range(0, 100).mapToObj(i -> new Entry(i % 2, i / 2, 7, i)).toList();
    dealt.forEach(backlogs::add);
    backlogs.setWhole(1, true);
    assertThat(
            backlogs
                .mayGo(List.of(dealt.stream().filter(it -> it.partition() == 0).toList()))
                .getFirst())
        .isEqualTo(50);
  }

  /** How often each of four workers must ask, to move 20 batches of 500 records. */
  private static int turnsToRead(IntToLongFunction keyIn, LongBinaryOperator timeOfKeyAt) {
    var backlogs = new Backlogs(4, 2000, () -> JAVA);
    List<List<Entry>> logs = Stream.<List<Entry>>generate(ArrayList::new).limit(4).toList();
    int size = 10_000;
    for (int i = 0; i < 4 * size; i++) {
      long key = keyIn.applyAsLong(i % 4);
      logs.get(i % 4).add(new Entry(i % 4, i / 4, key, timeOfKeyAt.applyAsLong(key, i / 4)));
    }
    int[] done = new int[4];
    int[] seen = new int[4];
    int turns = 0;
    for (; turns < 200 && IntStream.of(done).sum() < 4 * size; turns++) {
      for (int p = 0; p < 4; p++) {
        backlogs.dropBefore(p, done[p]);
        while (seen[p] < size && backlogs.wantsMore(p)) backlogs.add(logs.get(p).get(seen[p]++));
        backlogs.setWhole(p, seen[p] == size);
      }
      for (int p = 0; p < 4; p++) {
        var next = logs.get(p).subList(done[p], Math.min(size, done[p] + 500));
        if (!next.isEmpty()) done[p] += backlogs.mayGo(List.of(next)).getFirst();
      }
    }
    return turns;
  }

  @Test
  void keysThatTwoPartitionersPlaceForGoodHoldUpNoBatch() {
    var random = new Random(0);
    assertThat(turnsToRead(p -> 1 + p / 2 + 2 * random.nextInt(20), (_, i) -> 1000 * i))
        .isEqualTo(20);
  }

  @Test
  void eventTimesHoldUpNoKeyThatStaysInItsPartition() {
    var random = new Random(0);
    int[] delays = random.ints(1001, 0, 60_000).toArray();
    assertThat(turnsToRead(p -> 1 + p + 4 * random.nextInt(250), (key, i) -> i - delays[(int) key]))
        .isEqualTo(20);
  }

  @Test
  void timestampsThatKeepContradictingTheLogsLetWholeBatchesGo() {
    var random = new Random(0);
    assertThat(turnsToRead(_ -> 1 + random.nextInt(100), (_, _) -> random.nextInt(1 << 30)))
        .isLessThan(200);
  }

  @Test
  void recordsWithoutKeysWaitForNothing() {
    var backlogs = new Backlogs(2, 10, () -> JAVA);
    backlogs.add(new Entry(0, 0, Backlogs.NO_KEY, 1));
    assertThat(backlogs.mayGo(List.of(List.of(new Entry(1, 0, Backlogs.NO_KEY, 2)))).getFirst())
        .isOne();
  }
}
