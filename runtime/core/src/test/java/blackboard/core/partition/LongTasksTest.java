package blackboard.core.partition;

import static org.assertj.core.api.Assertions.assertThat;

import blackboard.api.Program;
import blackboard.api.Rules;
import blackboard.core.channel.Outgoing;
import blackboard.core.ledger.EntryHeader;
import blackboard.program.TupleType;
import blackboard.wire.Group;
import blackboard.wire.codec.Codec;
import blackboard.wire.space.Filter;
import blackboard.wire.space.Key;
import blackboard.wire.space.Lease;
import blackboard.wire.space.Reply;
import blackboard.wire.space.Request;
import blackboard.wire.space.RequestId;
import blackboard.wire.space.Tuple;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The time that a task takes is not taken off the timers and leases of its batch. */
class LongTasksTest {
  private static final long TASK_MILLIS = 3000;
  private static final long WAIT_MILLIS = 2000;

  record Slow(long id) {}

  record Offer(long id) {}

  record Job(long id) {}

  record Chore(long millis) {}

  private final Alone alone = new Alone((Program) this::define);
  private final Partition partition = new Partition(new Group(1, 0), Alone.SPEC, alone);
  private int calls;
  private int committed;
  private int lapsed;

  private void define(Rules rules) {
    var keys = rules.hashed(Long.class);
    var offers = rules.bag(Offer.class, keys, Offer::id);
    rules.bag(Job.class, keys, Job::id);
    rules
        .rule("think", rules.bag(Slow.class, keys, Slow::id))
        .fire((slow, out) -> {
          alone.pass(TASK_MILLIS);
          out.emit(offers, new Offer(slow.id()));
        });
    rules
        .rule("toil", rules.bag(Chore.class, keys, _ -> 0L))
        .fire((chore, _) -> alone.pass(chore.millis()));
    rules.rule("lapse", offers).after(Duration.ofMillis(WAIT_MILLIS)).fire((_, _) -> lapsed++);
  }

  @BeforeEach
  void lead() {
    partition.lead(alone);
    write(new Job(1));
    settle();
  }

  @Test
  void aTimerCountsFromTheEndOfTheTaskThatSetIt() {
    write(new Slow(1));
    settle();
    alone.pass(WAIT_MILLIS - 1);
    settle();
    assertThat(lapsed).isZero();
    alone.pass(2);
    settle();
    assertThat(lapsed).isOne();
  }

  @Test
  void aLeaseCountsFromTheEndOfItsBatch() {
    write(new Slow(1));
    Lease lease = lease();
    alone.pass(WAIT_MILLIS - 1);
    settle();
    assertThat(complete(lease)).isInstanceOf(Reply.Saved.class);
  }

  @Test
  void aCompletionThatMayHaveLainBehindATaskIsInTime() {
    Lease lease = lease();
    write(new Slow(1));
    step();
    assertThat(complete(lease)).isInstanceOf(Reply.Saved.class);
  }

  @Test
  void aCallThatIsSentBackForADateKeepsItsLease() {
    List<Lease> leases = List.of(lease(1), lease(2));
    for (int i = 0; i < 3; i++) write(new Slow(i));
    step();
    call(new Request.Renew(undated(), leases.subList(1, 2), WAIT_MILLIS));
    call(
        new Request.Complete(undated(), List.of(new Request.Completion(leases.get(0), List.of()))));
    assertThat(Outgoing.REPLIES.decode(alone.answers.getLast())).isInstanceOf(Reply.Redate.class);
    step();
    step();
    assertThat(leases).allMatch(lease -> complete(lease) instanceof Reply.Saved);
  }

  @Test
  void aLateCallThatIsSentBackKeepsNothing() {
    Lease lease = lease();
    write(new Slow(1));
    step();
    step();
    call(new Request.Renew(undated(), List.of(lease), WAIT_MILLIS));
    step();
    assertThat(complete(lease)).isInstanceOf(Reply.Lapsed.class);
  }

  private RequestId undated() {
    return new RequestId(new Key(2, 2), calls++, 0, 0, Optional.of(RequestId.Moment.UNKNOWN), 0);
  }

  private Lease lease(long job) {
    write(new Job(job));
    return lease();
  }

  @Test
  void oneThatComesAfterThatIsLate() {
    Lease lease = lease();
    write(new Slow(1));
    step();
    step();
    assertThat(complete(lease)).isInstanceOf(Reply.Lapsed.class);
  }

  @Test
  void aBatchEndsWithTheFirstLongTaskThoughManyQuickOnesCameBefore() {
    for (int i = 0; i < 300; i++) {
      write(new Chore(i < 200 ? 0 : TASK_MILLIS));
    }
    for (int i = 0; i < 110; i++) {
      long before = alone.nanos();
      step();
      assertThat((alone.nanos() - before) / 1_000_000).isLessThanOrEqualTo(TASK_MILLIS);
    }
    assertThat(alone.nanos() / 1_000_000).isEqualTo(100 * TASK_MILLIS);
  }

  @Test
  void leasesThatRunOutTogetherReturnInSeveralBatches() {
    int count = 100_000;
    TupleType type = alone.schema.type(Job.class);
    var jobs = new Filter(type.id(), Optional.empty(), List.of());
    for (int i = 0; i < count; i += 1000) {
      var some = Collections.nCopies(1000, new Tuple(type.id(), type.codec().encode(new Job(i))));
      ask(new Request.Write(id(), some));
    }
    assertThat(takeAll(jobs, WAIT_MILLIS)).isEqualTo(count + 1);
    int before = alone.entries.size();
    alone.pass(2 * WAIT_MILLIS);
    for (int i = 0; i < 100 && step() <= 1; i++) {
      alone.pass(1);
    }
    assertThat(alone.entries.stream().skip(before).map(EntryHeader::plainLength))
        .isNotEmpty()
        .allMatch(bytes -> bytes < 256 << 10);
    assertThat(takeAll(jobs, 0)).isEqualTo(count + 1);
  }

  private int takeAll(Filter filter, long leaseMillis) {
    call(new Request.Take(id(), filter, 100_000, leaseMillis));
    settle();
    var got = (Reply.Delivered) Outgoing.REPLIES.decode(alone.answers.getLast());
    int count = got.taken().tuples().size();
    return count == 0 ? 0 : count + takeAll(filter, leaseMillis);
  }

  private Lease lease() {
    var jobs = new Filter(alone.schema.type(Job.class).id(), Optional.empty(), List.of());
    var delivered = (Reply.Delivered) ask(new Request.Take(id(), jobs, 1, WAIT_MILLIS));
    return delivered.taken().leases().getFirst();
  }

  private Reply complete(Lease lease) {
    return ask(new Request.Complete(id(), List.of(new Request.Completion(lease, List.of()))));
  }

  private void write(Record tuple) {
    TupleType type = alone.schema.type(tuple.getClass());
    call(new Request.Write(id(), List.of(new Tuple(type.id(), type.codec().encode(tuple)))));
  }

  private Reply ask(Request request) {
    call(request);
    step();
    return Outgoing.REPLIES.decode(alone.answers.getLast());
  }

  private void call(Request request) {
    partition.call(alone.answers::add, Codec.of(Request.class).encode(request));
  }

  private RequestId id() {
    return new RequestId(new Key(1, 1), calls++, 0, 0);
  }

  private void settle() {
    for (int i = 0; i < 10; i++) {
      step();
    }
  }

  private long step() {
    long dueMillis = partition.step();
    for (; committed < alone.entries.size(); committed++) {
      partition.committed();
    }
    return dueMillis;
  }
}
