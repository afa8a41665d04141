package blackboard.sim;

import static blackboard.sim.Timeline.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import blackboard.api.Program;
import blackboard.api.Rules;
import blackboard.client.Match;
import blackboard.wire.memory.Use;
import java.time.Duration;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.function.LongConsumer;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Work at partition 0 fills partition 1, which lies on other nodes. A node fails the test if it
 * passes its budget.
 */
class OtherPartitionsRoomTest {
  private static final long HEAP_BYTES = 8 << 20;
  private static final long DISK_BYTES = 8 << 20;

  /** The first key of partition 1. */
  private static final long FAR = 2000;

  private static final int TEXT_BYTES = 20_000;

  record Job(long queue, long id, byte[] text) {}

  record Entry(long account, long id, byte[] text) {}

  record Done(long account, long id, byte[] text) {}

  record Purge(long queue, long id) {}

  record Order(long queue, long id) {}

  record Printed(long account) {}

  /** Stores a document far away, until its job has been completed. */
  record Printing() implements Program {
    @Override
    public void define(Rules rules) {
      var ids = rules.ranged(2 * FAR);
      var jobs = rules.bag(Job.class, ids, Job::queue);
      var documents = rules.bag(Entry.class, ids, Entry::account);
      rules
          .rule("render", rules.bag(Order.class, ids, Order::queue))
          .fire((order, out) -> {
            out.emit(documents, new Entry(FAR + order.id, order.id, new byte[TEXT_BYTES]));
            out.emit(jobs, new Job(0, order.id, new byte[0]));
          });
      rules
          .rule("forget", rules.bag(Printed.class, ids, Printed::account))
          .with(documents.take(Printed::account))
          .fire((_, _, _) -> {});
    }
  }

  record Forget(long account, byte[] reason) {}

  /** Triggers fill the far partition, and triggers empty it. */
  record Archive(Way way) implements Program {
    @Override
    public void define(Rules rules) {
      var ids = rules.ranged(2 * FAR);
      var entries = rules.table(Entry.class, ids, Entry::account);
      var done = rules.bag(Done.class, ids, Done::account);
      var forget = rules.bag(Forget.class, ids, Forget::account);
      var purges = rules.bag(Purge.class, ids, Purge::queue);
      rules
          .rule("render", rules.bag(Order.class, ids, Order::queue))
          .fire((it, out) -> out.emit(done, new Done(FAR + it.id, it.id, new byte[TEXT_BYTES])));
      rules
          .rule("store", done)
          .with(entries.slot(Done::account))
          .fire((it, entry, _) -> entry.set(new Entry(it.account, it.id, it.text)));
      rules
          .rule("forget", forget)
          .with(entries.slot(Forget::account))
          .fire((_, entry, _) -> entry.remove());
      if (way == Way.EMIT) {
        rules.rule("purge", purges).fire((it, out) -> out.emit(forget, forgetting(it)));
      } else if (way == Way.EMIT_IN_ROUND) {
        rules
            .rule("purge", purges)
            .with(entries.slot(it -> FAR + it.id))
            .fire((it, _, out) -> out.emit(forget, forgetting(it)));
      }
    }

    static Forget forgetting(Purge purge) {
      return new Forget(FAR + purge.id, new byte[2000]);
    }
  }

  enum Way {
    ROW,
    EMIT,
    EMIT_IN_ROUND,
    LEASE
  }

  record Books(Way way, boolean inRuns) implements Program {
    @Override
    public void define(Rules rules) {
      if (inRuns) rules.inRuns();
      var ids = rules.ranged(2 * FAR);
      var jobs = rules.bag(Job.class, ids, Job::queue);
      var done = rules.bag(Done.class, ids, Done::account);
      var entries = rules.table(Entry.class, ids, Entry::account, Entry::id);
      rules
          .rule("purge", rules.bag(Purge.class, ids, Purge::queue))
          .with(entries.rows(it -> FAR + it.id))
          .fire((purge, rows, _) -> rows.remove(purge.id));
      switch (way) {
        case ROW ->
            rules
                .rule("book", jobs)
                .with(entries.rows(it -> FAR + it.id))
                .fire((job, rows, _) -> rows.put(new Entry(FAR + job.id, job.id, job.text)));
        case EMIT ->
            rules
                .rule("book", jobs)
                .fire((job, out) -> out.emit(done, new Done(FAR, job.id, job.text)));
        case EMIT_IN_ROUND ->
            rules
                .rule("book", jobs)
                .with(entries.rows(it -> FAR + it.id))
                .fire((job, _, out) -> out.emit(done, new Done(FAR, job.id, job.text)));
        case LEASE -> {}
      }
    }
  }

  @ParameterizedTest
  @CsvSource({"ROW,false", "EMIT,false", "EMIT_IN_ROUND,false", "LEASE,false", "LEASE,true"})
  void workWaitsForMemoryAndGoesOnOnceTuplesAreTaken(Way way, boolean inRuns) {
    Script script = start(new Books(way, inRuns), HEAP_BYTES);
    long saved = fill(script, way);
    for (SimNode node : receivers(script)) {
      assertThat(node.memory().heldBytes(Use.TUPLES)).isGreaterThan(HEAP_BYTES / 2);
    }
    long taken = 0;
    for (int more; (more = takeResults(script, way)) > 0; ) taken += more;
    assertThat(taken).isEqualTo(saved);
    work(script, way).accept(saved + 1);
    assertThat(takeResults(script, way)).isOne();
  }

  @ParameterizedTest
  @EnumSource
  void workLeavesTheDisksRoomToGiveTuplesUp(Way way) {
    Script script = start(new Books(way, false), 4 * HEAP_BYTES);
    script.cluster.nodes().forEach(node -> node.disk.fill(DISK_BYTES - node.disk.usedBytes()));
    assertThat(fill(script, way)).isGreaterThan(50);
    for (SimNode node : receivers(script)) {
      assertThat(DISK_BYTES - node.disk.usedBytes()).isGreaterThan(512 << 10);
    }
    assertThat(takeResults(script, way)).isPositive();
  }

  @Test
  void aRuleStillRemovesRowsOfTheFullPartition() {
    Script script = start(new Books(Way.ROW, false), HEAP_BYTES);
    int jobs = 300;
    LongStream.range(0, jobs).forEach(work(script, Way.ROW));
    script.runFor(5 * SECONDS);
    assertThat(script.await(script.space.count(Match.of(Job.class)))).isPositive();
    LongStream.range(0, 150).forEach(id -> script.await(script.space.write(new Purge(0, id))));
    script.finish();
    assertThat(script.await(script.space.count(Match.of(Entry.class)))).isEqualTo(jobs - 150);
  }

  @Test
  void smallOutputsStillClearThePartitionThatARuleHasFilled() {
    Script script = start(new Printing(), HEAP_BYTES);
    int orders = 400;
    LongStream.range(0, orders).forEach(id -> script.await(script.space.write(new Order(0, id))));
    script.runFor(5 * SECONDS);
    assertThat(script.await(script.space.count(Match.of(Order.class)))).isPositive();
    for (int i = 0; i < orders; i++) {
      var job =
          script
              .await(
                  script.space.lease(
                      Match.of(Job.class), Duration.ofHours(1), Duration.ofSeconds(5)))
              .orElseThrow();
      script.await(script.space.complete(job.lease(), List.of(new Printed(FAR + job.tuple().id))));
    }
    script.finish();
    assertThat(script.await(script.space.count(Match.of(Entry.class)))).isZero();
  }

  @ParameterizedTest
  @EnumSource(names = {"EMIT", "EMIT_IN_ROUND", "LEASE"})
  void triggersEmptyThePartitionThatOtherTriggersHaveFilled(Way way) {
    Script script = start(new Archive(way), HEAP_BYTES);
    int orders = 400;
    LongStream.range(0, orders).forEach(id -> script.await(script.space.write(new Order(0, id))));
    script.runFor(5 * SECONDS);
    long held = script.await(script.space.count(Match.of(Order.class)));
    script.runFor(10 * SECONDS);
    assertThat(script.await(script.space.count(Match.of(Order.class))))
        .isPositive()
        .isEqualTo(held);
    for (long id = 0; id < 200; id++) {
      var purge = new Purge(0, id);
      script.await(script.space.write(purge));
      if (way == Way.LEASE) {
        var lease = script.space.lease(Match.of(Purge.class), Duration.ofHours(1), Duration.ZERO);
        script.await(
            script.space.complete(
                script.await(lease).orElseThrow().lease(), List.of(Archive.forgetting(purge))));
      }
    }
    script.finish();
    assertThat(script.await(script.space.count(Match.of(Entry.class)))).isEqualTo(orders - 200);
  }

  /** Expected to fail: a trial that frees nothing earns its rule no other. */
  @Test
  void knownIssueARuleStaysHeldIfItsFirstTriggersFreeNothing() {
    purgeAfterMisses(0);
    assertThatThrownBy(() -> purgeAfterMisses(60)).hasMessageContaining("did not finish");
  }

  /** The first purges name entries that do not exist. */
  private static void purgeAfterMisses(int misses) {
    Script script = start(new Archive(Way.EMIT), HEAP_BYTES);
    int orders = 400;
    LongStream.range(0, orders).forEach(id -> script.await(script.space.write(new Order(0, id))));
    script.runFor(5 * SECONDS);
    LongStream.concat(LongStream.range(orders, orders + misses), LongStream.range(0, 200))
        .forEach(id -> script.await(script.space.write(new Purge(0, id))));
    script.finish();
    assertThat(script.await(script.space.count(Match.of(Entry.class)))).isEqualTo(orders - 200);
  }

  @Test
  void aBacklogThatIsLetGoAtOnceStopsInTime() {
    Script script = start(new Books(Way.ROW, false), HEAP_BYTES);
    LongStream.range(0, 200).forEach(work(script, Way.ROW));
    script.await(script.clients.pause(script.spec, "book", true));
    LongStream.range(200, 400).forEach(work(script, Way.ROW));
    script.await(script.clients.pause(script.spec, "book", false));
    script.runFor(10 * SECONDS);
    assertThat(script.await(script.space.count(Match.of(Entry.class)))).isBetween(230L, 290L);
  }

  @Test
  void outputsThatAreSpreadOverManyChannelsStopInTime() {
    var script = new Script(6, 32, spreading(), 2 * HEAP_BYTES);
    script.await(script.clients.create("other", new Books(Way.LEASE, false), 1, false));
    var other = script.await(script.clients.operator().space("other"));
    for (long id = 0; id < 350; id++) {
      script.await(other.write(new Job(0, id, new byte[TEXT_BYTES])));
    }
    script.await(
        script.space.write(LongStream.range(0, 6000).mapToObj(id -> new Order(0, id)).toList()));
    script.runFor(5 * SECONDS);
    assertThat(script.await(script.space.count(Match.of(Order.class)))).isPositive();
    assertThat(script.await(script.space.count(Match.of(Done.class)))).isGreaterThan(500);
  }

  /** The first order sends a megabyte far away. Each other one stores a little where it is. */
  record Burst() implements Program {
    @Override
    public void define(Rules rules) {
      rules.inRuns();
      var ids = rules.ranged(2 * FAR);
      var done = rules.bag(Done.class, ids, Done::account);
      rules
          .rule("render", rules.bag(Order.class, ids, Order::queue))
          .fire((it, out) -> {
            for (int i = it.id == 0 ? 50 : 1; i > 0; i--) {
              out.emit(done, new Done(it.id == 0 ? FAR : 0, i, new byte[TEXT_BYTES]));
            }
          });
    }
  }

  @Test
  void aBurstThatFitsIsNotCalledFull() {
    Script script = start(new Burst(), HEAP_BYTES);
    String sender = script.leader(script.partition(0)).address();
    receivers(script).forEach(it -> script.world.network().throttle(sender, it.address(), 100_000));
    script.await(
        script.space.write(LongStream.range(0, 51).mapToObj(id -> new Order(0, id)).toList()));
    var reasons = new LinkedHashSet<String>();
    for (int i = 0; i < 100; i++) {
      reasons.add(script.await(script.space.await(Duration.ofMillis(200))).reason());
      script.cluster.nodes().forEach(it -> reasons.addAll(it.status().orElseThrow().problems()));
    }
    assertThat(script.await(script.space.count(Match.of(Done.class)))).isEqualTo(100);
    assertThat(reasons)
        .noneMatch(it -> it.contains("memory"))
        .anyMatch(it -> it.contains("earlier outputs"));
  }

  /** What a sender has on its way is a share of its own room. A node fails past its budget. */
  @ParameterizedTest
  @ValueSource(ints = {1, 8, 32})
  void spreadOutputsDoNotOverrunASmallerNode(int timesSmaller) {
    var script = new Script(6, 32, spreading(), timesSmaller * HEAP_BYTES);
    SimNode last = script.cluster.node(6);
    last.kill();
    last.setHeapBytes(HEAP_BYTES);
    last.start();
    script.rest();
    script.await(
        script.space.write(LongStream.range(0, 6000).mapToObj(id -> new Order(0, id)).toList()));
    script.runFor(5 * SECONDS);

    last.kill();
    last.setHeapBytes(32 * HEAP_BYTES);
    last.start();
    if (timesSmaller == 32) {
      script.finish();
      assertThat(script.await(script.space.count(Match.of(Done.class)))).isEqualTo(6000);
    }
  }

  @Test
  void norDoOutputsThatMeetAtAPartitionWhichItLeads() {
    Program program =
        rules -> {
          var ids = rules.hashed(Long.class);
          var done = rules.bag(Done.class, ids, Done::account);
          rules
              .rule("render", rules.bag(Order.class, ids, Order::id))
              .fire((it, out) -> out.emit(done, new Done(it.queue, it.id, new byte[5000])));
        };
    var script = new Script(6, 32, program, 32 * HEAP_BYTES);
    SimNode small = script.cluster.node(6);
    small.kill();
    small.setHeapBytes(HEAP_BYTES);
    small.start();
    script.runFor(40 * SECONDS);
    var type = script.space.type("Done");
    long key =
        LongStream.range(0, 1000)
            .filter(it ->
                script.leader(script.partition(type.partitionOf(type.key(it), 32))).equals(small))
            .findFirst()
            .orElseThrow();
    script.await(
        script.space.write(LongStream.range(0, 4000).mapToObj(id -> new Order(key, id)).toList()));
    script.finish();
    assertThat(script.await(script.space.count(Match.of(Done.class)))).isEqualTo(4000);
  }

  private static Program spreading() {
    return rules -> {
      var ids = rules.hashed(Long.class);
      var done = rules.bag(Done.class, ids, Done::account);
      rules
          .rule("render", rules.bag(Order.class, ids, Order::id))
          .fire((it, out) -> out.emit(done, new Done(~it.id, it.id, new byte[5000])));
    };
  }

  private static Script start(Program program, long heapBytes) {
    var script = new Script(6, 2, program, heapBytes);
    assertThat(script.placement(script.partition(0)).replicas())
        .doesNotContainAnyElementsOf(script.placement(script.partition(1)).replicas());
    return script;
  }

  private static List<SimNode> receivers(Script script) {
    var placement = script.placement(script.partition(1));
    return script.cluster.nodes().stream().filter(node -> placement.holds(node.id())).toList();
  }

  /** Returns how many jobs were confirmed before the first refusal. */
  private static long fill(Script script, Way way) {
    long[] saved = {0};
    assertThatThrownBy(
            () -> LongStream.range(0, 1000).forEach(work(script, way).andThen(_ -> saved[0]++)))
        .hasMessageContainingAll("Refused", "no room");
    script.runFor(5 * SECONDS);
    return saved[0];
  }

  private static LongConsumer work(Script script, Way way) {
    return id -> {
      script.await(script.space.write(new Job(0, id, new byte[TEXT_BYTES])));
      if (way == Way.LEASE) {
        var job =
            script
                .await(
                    script.space.lease(
                        Match.of(Job.class), Duration.ofHours(1), Duration.ofSeconds(5)))
                .orElseThrow();
        script.await(
            script.space.complete(job.lease(), List.of(new Done(FAR, id, job.tuple().text))));
      }
    };
  }

  private static int takeResults(Script script, Way way) {
    Class<? extends Record> type = way == Way.ROW ? Entry.class : Done.class;
    return script.await(script.space.take(Match.of(type), 3, Duration.ofSeconds(3))).size();
  }
}
