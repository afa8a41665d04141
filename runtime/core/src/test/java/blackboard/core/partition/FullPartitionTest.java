package blackboard.core.partition;

import static org.assertj.core.api.Assertions.assertThat;

import blackboard.api.Program;
import blackboard.wire.space.Lease;
import blackboard.wire.space.Reply;
import blackboard.wire.space.Request;
import blackboard.wire.space.Timings;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** What a partition goes on doing when it has no room. */
class FullPartitionTest {
  private static final long HOUR_MILLIS = 3_600_000;

  record Job(long id) {}

  record Page(long id, byte[] text) {}

  record Key(long id) {}

  private static final Program QUEUE =
      rules -> rules.bag(Job.class, rules.hashed(Long.class), Job::id);

  private final List<Long> fired = new ArrayList<>();

  @Test
  void aFullQueueDrainsByLeasesAfterTheyWereRefused() {
    var node = new SmallNode(QUEUE);
    node.fill(Job::new);
    var held = new ArrayList<Lease>();
    while (lease(node, 5000) instanceof Reply.Delivered got) {
      assertThat(got.taken().leases()).as("leases before any refusal").isNotEmpty();
      held.addAll(got.taken().leases());
    }
    for (List<Lease> leases = held; !leases.isEmpty(); ) {
      for (int i = 0; i < leases.size(); i += 1000) {
        var done =
            leases.stream().skip(i).limit(1000).map(it -> new Request.Completion(it, List.of()));
        assertThat(node.ask(new Request.Complete(node.id(), done.toList())))
            .isInstanceOf(Reply.Saved.class);
      }
      leases = ((Reply.Delivered) lease(node, 5000)).taken().leases();
    }
    assertThat(node.count(Job.class)).isZero();
  }

  @Test
  void aFullQueueDrainsByKeyedLeasesThoughTheirRepliesStay() {
    var node =
        new SmallNode(rules -> {
          var keys = rules.hashed(Long.class);
          rules.bag(Page.class, keys, Page::id);
          rules.bag(Job.class, keys, Job::id);
        });
    long pages = node.fill(id -> new Page(id, new byte[100]));
    for (long done = 0; done < pages; ) {
      Reply got =
          node.ask(new Request.Take(node.keyedId(), node.all(Page.class), 500, HOUR_MILLIS));
      assertThat(got).as("after %d of %d", done, pages).isInstanceOf(Reply.Delivered.class);
      var completions =
          ((Reply.Delivered) got)
              .taken().leases().stream()
                  .map(it ->
                      new Request.Completion(it, List.of(node.tuple(new Job(it.position().row())))))
                  .toList();
      assertThat(completions).isNotEmpty();
      done += completions.size();
      assertThat(node.ask(new Request.Complete(node.keyedId(), completions)))
          .isInstanceOf(Reply.Saved.class);
    }
    assertThat(node.count(Page.class)).isZero();
    assertThat(node.count(Job.class)).isEqualTo(pages);
  }

  @Test
  void keyedCallsPassAgainOnceTheirRepliesHaveExpired() {
    var node = new SmallNode(QUEUE);
    while (node.ask(new Request.Remember(node.keyedId(), new byte[10_000]))
        instanceof Reply.Remembered) {
      assertThat(node.account().heldBytes()).isLessThan(node.account().limitBytes());
    }
    for (long millis = 0; millis < Timings.KEEP_SHARED_ID_MILLIS + 120_000; millis += 1000) {
      node.pass(1000);
    }
    assertThat(node.ask(new Request.Remember(node.keyedId(), new byte[10_000])))
        .isInstanceOf(Reply.Remembered.class);
  }

  @Test
  void moreLeasesThanAreIndexedAllRunOutOnTime() {
    var node = new SmallNode(QUEUE);
    for (int part = 0; part < 4; part++) {
      node.write(jobs(part * 5000L, 5000));
    }
    for (int hours = 4; hours > 0; hours--) {
      node.ask(new Request.Take(node.id(), node.all(Job.class), 5000, hours * HOUR_MILLIS));
    }
    node.restart(QUEUE);
    node.pass(10);
    for (int hours = 0; hours < 4; hours++) {
      node.pass(HOUR_MILLIS);
      var taken =
          (Reply.Delivered) node.ask(new Request.Take(node.id(), node.all(Job.class), 9000, 0));
      assertThat(taken.taken().tuples()).hasSize(5000);
    }
  }

  @Test
  void aFullBacklogWhoseRuleThrowsIsParkedWithItsFirstErrorsWhole() {
    Program throwing =
        rules ->
            rules
                .rule("bill", rules.bag(Job.class, rules.ranged(1 << 30), Job::id))
                .fire((_, _) -> {
                  throw new IllegalStateException("no rate for this country");
                });
    var node = new SmallNode(throwing, "bill");
    long jobs = node.fill(Job::new);
    node.restart(throwing);
    assertThat(node.stats().parked()).isEqualTo(jobs);
    var parked = (Reply.ParkedTasks) node.ask(new Request.ListParked(1000));
    assertThat(parked.tasks().getFirst().error()).contains("no rate for this country");
    assertThat(parked.tasks().getLast().error()).isEqualTo("IllegalStateException...");
  }

  @Test
  void aBacklogThatOutgrowsItsRoomFinishesInOrderBesideItsConsumer() {
    Program pipeline =
        rules -> {
          var keys = rules.hashed(Long.class);
          var pages = rules.bag(Page.class, keys, Page::id);
          rules
              .rule("render", rules.bag(Job.class, keys, job -> job.id % 50_000))
              .fire((job, out) -> out.emit(pages, new Page(job.id, new byte[200])));
          rules.rule("print", pages).fire((page, _) -> fired.add(page.id));
        };
    var node = new SmallNode(pipeline, "render");
    long jobs = node.fill(Job::new);
    node.restart(pipeline);
    for (int i = 0; i < 1000 && fired.size() < jobs; i++) {
      node.pass(100);
    }
    assertThat(fired).hasSize((int) jobs);
    long[] due = LongStream.range(0, 50_000).toArray();
    for (long id : fired) {
      assertThat(id).isEqualTo(due[(int) (id % 50_000)]);
      due[(int) (id % 50_000)] += 50_000;
    }
  }

  @Test
  void tasksThatWaitOnTooManyKeysAllFireAsTheirInputsCome() {
    Program rides =
        rules -> {
          var ids = rules.hashed(Long.class);
          var keys = rules.bag(Key.class, ids, Key::id);
          rules
              .rule("match", rules.bag(Job.class, ids, Job::id))
              .with(
                  keys.takeAny(
                      job -> LongStream.range(0, 500).map(i -> job.id * 500 + i).boxed().toList()))
              .fire((job, _, _) -> fired.add(job.id));
        };
    var node = new SmallNode(rides);
    node.write(jobs(0, 1000));
    assertThat(node.stall()).isEmpty();
    assertThat(node.account().heldBytes()).isLessThan(node.account().limitBytes());
    node.write(List.of(new Key(999 * 500), new Key(0)));
    assertThat(fired).containsExactlyInAnyOrder(0L, 999L);
    assertThat(
            node.write(LongStream.range(0, 1000).<Record>mapToObj(i -> new Key(i * 500)).toList()))
        .isInstanceOf(Reply.Saved.class);
    assertThat(node.stall()).isEmpty();
    assertThat(fired).hasSize(1000);
  }

  private static Reply lease(SmallNode node, int most) {
    return node.ask(new Request.Take(node.id(), node.all(Job.class), most, HOUR_MILLIS));
  }

  private static List<Record> jobs(long first, int count) {
    return LongStream.range(first, first + count).<Record>mapToObj(Job::new).toList();
  }
}
