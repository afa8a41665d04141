package blackboard.sim;

import static blackboard.sim.Timeline.MILLIS;
import static blackboard.sim.Timeline.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatNullPointerException;

import blackboard.api.Program;
import blackboard.api.Rules;
import blackboard.client.AsyncSpace;
import blackboard.client.BlackboardException.Refused;
import blackboard.client.BlackboardException.Unknown;
import blackboard.client.Leased;
import blackboard.client.Match;
import blackboard.client.takes.Handover;
import blackboard.core.machine.Caller;
import blackboard.core.machine.Machine;
import blackboard.wire.codec.Codec;
import blackboard.wire.space.Reply;
import blackboard.wire.space.Request;
import blackboard.wire.space.Timings;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A tuple reaches its taker, or is back as it was, and nothing has acted on its absence. */
@SuppressWarnings("SameNameButDifferent") // A client's own records have the program's names.
class HandoversTest {
  record Event(long id, long key) {}

  record Count(long key, long events) {}

  record Sum(long key, long amount) {}

  record Job(long key, long number) {}

  record Gate(long key, String passed) {}

  record Alarm(long key) {}

  record Mail(long box, long number) {}

  record Erase(long id, long key) {}

  record Office(boolean inRuns) implements Program {
    @Override
    public void define(Rules rules) {
      if (inRuns) {
        rules.inRuns();
      }
      var keys = rules.hashed(Long.class);
      var counts = rules.table(Count.class, keys, Count::key);
      var gates = rules.table(Gate.class, keys, Gate::key);
      var sums =
          rules
              .bag(Sum.class, keys, Sum::key)
              .merge((a, b) -> new Sum(a.key(), a.amount() + b.amount()));
      rules.bag(Mail.class, keys, Mail::box);
      rules
          .rule("count", rules.bag(Event.class, keys, Event::id))
          .with(counts.slot(Event::key))
          .fire((event, count, out) -> {
            count.set(new Count(event.key(), count.orElse(new Count(0, 0)).events() + 1));
            out.emit(sums, new Sum(event.key(), 1));
          });
      rules
          .rule("pass", rules.bag(Job.class, keys, Job::key).inOrder())
          .with(gates.existing(Job::key))
          .fire(
              (job, gate, _) -> gate.set(new Gate(job.key(), gate.get().passed() + job.number())));
      rules
          .rule("erase", rules.bag(Erase.class, keys, Erase::id))
          .with(counts.slot(Erase::key))
          .fire((_, count, _) -> count.remove());
      rules
          .rule("ring", rules.bag(Alarm.class, keys, Alarm::key))
          .after(Duration.ofSeconds(20))
          .fire((_, _) -> {});
    }
  }

  /** A worker's own record, which is stricter than the program's. */
  static final class Picky {
    private Picky() {}

    record Mail(long box, long number) {
      Mail {
        if (number < 0) throw new IllegalArgumentException("a negative number");
      }
    }

    record Count(long key, long events) {
      Count {
        if (events > 0) throw new IllegalArgumentException("not mine");
      }
    }

    record Alarm(long key) {
      Alarm {
        if (key > 0) throw new IllegalArgumentException("not mine");
      }
    }
  }

  private static final Duration MINUTE = Duration.ofMinutes(1);
  private static final long LONG_CUT_NANOS = (Timings.KEEP_REPLY_MILLIS + 60_000) * MILLIS;

  /** So many moments of cancelling, spread from a take's start until a little after its end. */
  private static final int MOMENTS = 24;

  private Script script = new Script(3, 3, new Office(false));
  private AsyncSpace taker = openTaker();

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void noTaskActsOnTheAbsenceOfARowOrOfAMergedTuple(boolean inRuns) {
    begin(inRuns);
    for (int key = 1; key <= MOMENTS; key++) {
      script.await(script.space.write(new Count(key, 100), new Sum(key, 100)));
      long counted = takeOrCancel(at(Count.class, key), key).map(Count::events).orElse(0L);
      script.await(script.space.write(new Event(key, key)));
      long summed = takeOrCancel(at(Sum.class, key), key).map(Sum::amount).orElse(0L);
      script.await(script.space.write(new Event(-key, key)));
      script.finish();

      assertThat(counted + read(Count.class, key).orElseThrow().events()).isEqualTo(102);
      assertThat(summed + read(Sum.class, key).orElseThrow().amount()).isEqualTo(102);
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aRowThatIsRemovedAfterACancelledTakeStaysRemoved(boolean inRuns) {
    begin(inRuns);
    for (int key = 1; key <= MOMENTS; key++) {
      script.await(script.space.write(new Count(key, 100)));
      var _ = takeOrCancel(at(Count.class, key), key);
      script.await(script.space.remove(at(Count.class, key), 0));
    }
    script.runFor(10 * SECONDS);

    assertThat(script.readAll(Count.class)).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void noReadMissesATupleWhoseTakeWasCancelled(boolean inRuns) {
    begin(inRuns);
    for (int key = 1; key <= MOMENTS; key++) {
      for (Record tuple : List.of(new Mail(key, 1), new Count(key, 1), new Sum(key, 1))) {
        script.await(script.space.write(tuple));
        Match<? extends Record> match = at(tuple.getClass(), key);
        int left = takeOrCancel(match, key).isPresent() ? 0 : 1;

        var counted = script.space.count(match);
        var read = script.space.readAll(match);
        assertThat(script.await(counted)).isEqualTo(left);
        assertThat(script.await(read)).hasSize(left);
      }
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aTupleKeepsItsPlaceAndItsCountOfDeliveries(boolean inRuns) {
    begin(inRuns);
    for (int key = 1; key <= MOMENTS; key++) {
      script.await(script.space.write(new Job(key, 1), new Job(key, 2), new Job(key, 3)));
      Match<Job> first = at(Job.class, key).where(Job::number, 1L);
      assertThat(leaseAndRelease(first)).isEqualTo(1);
      if (takeOrCancel(first, key).isEmpty()) {
        assertThat(leaseAndRelease(first)).isEqualTo(2);
        script.await(script.space.write(new Gate(key, "")));
        script.finish();
        assertThat(read(Gate.class, key)).contains(new Gate(key, "123"));
      }
    }
  }

  @Test
  void noYoungerTriggerOvertakesOneThatIsAwayAndNoAwaitEndsWithoutIt() {
    script.await(script.space.write(new Job(1, 1), new Job(1, 2)));
    Runnable mend = takeUnheardAndCancel(at(Job.class, 1));
    script.await(script.space.write(new Gate(1, "")));
    var finished = script.space.await(MINUTE);
    script.runFor(200 * MILLIS);
    assertThat(finished).isNotDone();
    mend.run();
    script.await(finished);

    assertThat(read(Gate.class, 1)).contains(new Gate(1, "12"));
  }

  @Test
  void aNewLeaderStillHoldsTheKey() {
    script.await(script.space.write(new Count(1, 100)));
    Runnable mend = takeUnheardAndCancel(at(Count.class, 1));
    var type = script.space.type("Count");
    script.leader(script.partition(type.partitionOf(type.key(1L), 3))).kill();
    script.await(script.space.write(new Event(1, 1), new Event(2, 1), new Event(3, 1)));
    script.runFor(500 * MILLIS);
    mend.run();
    script.runFor(10 * SECONDS);

    assertThat(read(Count.class, 1)).contains(new Count(1, 103));
  }

  @Test
  void aTakerThatIsNeverHeardFromAgainHoldsNothingUpForLong() {
    script.await(script.space.write(new Count(1, 100)));
    var _ = takeUnheardAndCancel(at(Count.class, 1));
    var written = script.space.write(new Count(1, 7));
    script.runFor(4 * SECONDS);

    assertThat(written).isCompleted();
    assertThat(script.readAll(Count.class)).containsExactly(new Count(1, 7));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aHolderThatIsSlowToDecideStillReturnsItsTupleInTime(boolean inRuns) {
    begin(inRuns);
    var held = holdARow();
    held.prolong();
    script.await(script.space.write(new Event(1, 1)));
    var counted = script.space.within(MINUTE).count(Match.of(Count.class));
    script.runFor(40 * SECONDS);
    held.keep(0);

    assertThat(script.await(counted)).isOne();
    script.finish();
    assertThat(read(Count.class, 1)).contains(new Count(1, 101));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aNewRevisionThatWaitsForASlowHolderStopsNoOtherRule(boolean isCounted) {
    var held = holdARow();
    held.prolong();
    if (isCounted) {
      var _ = script.space.within(MINUTE).count(Match.of(Count.class));
    }
    var spec = script.await(script.clients.pause(script.spec, "ring", true));
    for (long key = 2; key < 22; key++) {
      script.await(script.space.write(new Event(key, key)));
      script.runFor(SECONDS);
      assertThat(read(Count.class, key)).contains(new Count(key, 1));
    }
    held.keep(0);

    script.await(script.clients.operator().awaitRevision(spec));
    assertThat(read(Count.class, 1)).contains(new Count(1, 100));
  }

  @Test
  void aHolderThatNeverDecidesDoesNotStopTheSpaceForGood() {
    var _ = holdARow();

    assertThat(script.await(script.space.within(MINUTE).count(Match.of(Count.class)))).isZero();
  }

  @Test
  void aHolderThatDiesWhileItProlongsHoldsNothingUpForLong() {
    holdARow().prolong();
    script.runFor(10 * SECONDS);
    var _ = muteTaker();
    var written = script.space.write(new Count(1, 7));
    script.runFor(4500 * MILLIS);

    assertThat(written).isCompleted();
  }

  @Test
  void aHandoverDoesNotRunOutWhileItsTakeIsBeingCommitted() {
    script.await(taker.write(new Count(1, 100)));
    script.runFor(2 * SECONDS);
    script.cluster.nodes().forEach(SimNode::hangDisk);
    var take = taker.take(at(Count.class, 1));
    script.runFor(3500 * MILLIS);
    assertThat(take.cancel(false)).isTrue();
    var removed = script.space.remove(at(Count.class, 1), 0);
    script.runFor(100 * MILLIS);
    script.cluster.nodes().forEach(SimNode::mendDisk);
    script.await(removed);
    script.runFor(10 * SECONDS);

    assertThat(script.readAll(Count.class)).isEmpty();
  }

  @Test
  void aTakeWhoseReplyIsLostGivesBackAfterACutThatOutlastsOtherReplies() {
    script.await(taker.write(new Count(1, 100)));
    Runnable mend = deafenTaker();
    var take = taker.take(at(Count.class, 1));
    script.runFor(100 * MILLIS);
    Runnable unmute = muteTaker();
    script.runFor(LONG_CUT_NANOS);
    assertThat(take).isCompletedExceptionally();
    mend.run();
    unmute.run();
    script.runFor(20 * SECONDS);

    assertThat(script.readAll(Count.class)).containsExactly(new Count(1, 100));
  }

  @Test
  void aCancelledTakeGivesBackAfterACutOfOverAnHour() {
    assertThat(rowsAfterCancelAndCut(Duration.ofMinutes(70))).containsExactly(new Count(1, 100));
  }

  private List<Count> rowsAfterCancelAndCut(Duration cut) {
    script.await(script.space.write(new Count(1, 100)));
    Runnable mend = takeUnheardAndCancel(at(Count.class, 1));
    Runnable unmute = muteTaker();
    script.runFor(cut.toNanos());
    mend.run();
    unmute.run();
    script.runFor(20 * SECONDS);
    return script.readAll(Count.class);
  }

  /** A return that gets through before the cut must not count again once its reply is swept. */
  @ParameterizedTest
  @CsvSource({"false, false", "true, false", "false, true", "true, true"})
  void heldTuplesGoBackOnceAfterSuchACut(boolean firstGetsThrough, boolean inParts) {
    script.await(taker.write(new Mail(1, 1), new Mail(1, 2)));
    var held = script.await(taker.takeFor(at(Mail.class, 1), 2, Optional.empty(), Duration.ZERO));
    Runnable mend = firstGetsThrough ? deafenTaker() : muteTaker();
    if (inParts) held.offer(1);
    held.keep(0);
    script.runFor(100 * MILLIS);
    Runnable unmute = muteTaker();
    script.runFor(LONG_CUT_NANOS);
    mend.run();
    unmute.run();
    script.runFor(20 * SECONDS);

    // A late return is a new write, and the part that was not on offer went first.
    assertThat(script.readAll(Mail.class))
        .extracting(Mail::number)
        .isEqualTo(inParts ? List.of(2L, 1L) : List.of(1L, 2L));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aLateReturnUndoesNoRemovalAndNoWrite(boolean inRuns) {
    begin(inRuns);
    script.await(
        script.space.write(LongStream.range(0, 20).mapToObj(key -> new Count(key, 100)).toList()));
    var held = new ArrayList<Handover<Count>>();
    for (long key = 0; key < 20; key++) {
      var take = taker.takeFor(at(Count.class, key), 1, Optional.empty(), Duration.ZERO);
      held.add(script.await(take));
      if (inRuns) held.getLast().stopProlonging();
    }
    Runnable unmute = muteTaker();
    held.forEach(it -> it.keep(0));
    script.await(script.space.remove(at(Count.class, 2), 0));
    script.await(script.space.write(new Count(1, 7), new Count(3, 7), new Count(4, 7)));
    assertThat(script.await(script.space.take(at(Count.class, 3)))).contains(new Count(3, 7));
    script.await(script.space.remove(at(Count.class, 4), 0));
    // Some of these tasks run at the row's partition, and the others borrow its key.
    script.await(
        script.space.write(LongStream.range(5, 20).mapToObj(key -> new Erase(0, key)).toList()));
    script.finish();
    unmute.run();
    script.runFor(20 * SECONDS);

    assertThat(script.readAll(Count.class))
        .containsExactlyInAnyOrder(new Count(0, 100), new Count(1, 7));
  }

  @ParameterizedTest
  @CsvSource({"false, false", "false, true", "true, false", "true, true"})
  void aWatchReportsAReturnOnlyIfReadsCouldMissTheTuple(boolean inRuns, boolean isLate) {
    begin(inRuns);
    script.await(script.space.write(new Count(1, 100)));
    String cursor = script.await(script.space.watch(Match.of(Count.class)));
    script.finish();
    cursor = script.await(script.space.poll(cursor, Count.class, Duration.ZERO)).cursor();
    var held = script.await(taker.takeFor(at(Count.class, 1), 1, Optional.empty(), Duration.ZERO));
    Runnable unmute = muteTaker();
    held.keep(0);
    script.runFor(isLate ? 10 * SECONDS : 0);
    unmute.run();
    script.runFor(10 * SECONDS);

    assertThat(script.readAll(Count.class)).hasSize(1);
    assertThat(script.await(script.space.poll(cursor, Count.class, Duration.ZERO)).tuples())
        .hasSize(isLate ? 1 : 0);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aFullQueueRefusesNothingThatSettlesATake(boolean cancels) {
    var swallowed = new ArrayList<Reply>();
    var refused = new HashSet<String>();
    script =
        new Script(
            3,
            1,
            new Office(true),
            4L << 20,
            (_, it) -> losingFirstHandover(it, swallowed, refused));
    taker = openTaker();
    script.await(taker.write(new Count(1, 100)));
    var take = taker.take(at(Count.class, 1));
    SimNode leader = script.leader(script.partition(0));
    script.world.timeline().runUntil(() -> !swallowed.isEmpty(), 10 * SECONDS);
    Runnable mend = deafenTaker();
    if (cancels) assertThat(take.cancel(false)).isTrue();
    leader.kill();
    // These wait for the next run, which waits for the take.
    var crowd =
        Stream.generate(() -> script.space.unpark(Optional.empty(), false)).limit(1000).toList();
    script.world.timeline().runUntil(() -> !refused.isEmpty(), 10 * SECONDS);
    mend.run();
    script.runFor(Timings.HANDOVER_MILLIS / 2 * MILLIS);

    assertThat(refused).containsExactly("Unpark");
    assertThat(crowd).as("a run before the take could lapse").anyMatch(CompletableFuture::isDone);
    assertThat(take).isDone();
    assertThat(script.readAll(Count.class)).hasSize(cancels ? 1 : 0);
  }

  @Test
  void ofTwoLateReturnsOfARowTheLaterTakesCounts() {
    var first = holdARow();
    Runnable unmute = muteTaker();
    first.keep(0);
    script.await(script.space.write(new Count(1, 7)));
    var second =
        script.await(script.space.takeFor(at(Count.class, 1), 1, Optional.empty(), Duration.ZERO));
    second.stopProlonging();
    script.runFor(10 * SECONDS);
    unmute.run();
    script.runFor(20 * SECONDS);
    second.keep(0);
    script.runFor(SECONDS);

    assertThat(script.readAll(Count.class)).containsExactly(new Count(1, 7));
  }

  private Runnable muteTaker() {
    List<String> nodes = script.cluster.nodes().stream().map(SimNode::address).toList();
    return script.world.network().cut(List.of("taker"), nodes);
  }

  private Handover<Count> holdARow() {
    script.await(script.space.write(new Count(1, 100)));
    return script.await(taker.takeFor(at(Count.class, 1), 1, Optional.empty(), Duration.ZERO));
  }

  @Test
  void aTakeThatEndsAsUnknownGivesBackWhatItTook() {
    script.await(script.space.write(new Mail(1, 1), new Mail(1, 2)));
    script.await(taker.write(new Mail(1, 3)));
    Runnable mend = deafenTaker();
    var take = taker.within(Duration.ofSeconds(2)).take(at(Mail.class, 1));
    assertThat(Depot.failureOf(script, take)).isInstanceOf(Unknown.class);
    var later = taker.within(MINUTE).write(new Mail(1, 4));
    script.runFor(10 * SECONDS);
    mend.run();
    script.await(later);
    script.runFor(10 * SECONDS);

    assertThat(script.readAll(Mail.class)).extracting(Mail::number).containsExactly(2L, 3L, 4L, 1L);
  }

  @Test
  void aTakerThatRefusesATupleDoesNotPutOffItsTimer() {
    script.await(script.space.write(new Alarm(1)));
    for (int second = 0; second < 15; second++) {
      assertThat(Depot.failureOf(script, taker.take(at(Picky.Alarm.class, 1))))
          .isInstanceOf(Refused.class);
      script.runFor(SECONDS);
    }
    script.runFor(7 * SECONDS);

    assertThat(script.readAll(Alarm.class)).isEmpty();
  }

  @Test
  void aKeyedTakeLeavesARowThatChangedToOneThatItRefuses() {
    var hasLooked = new AtomicBoolean();
    var looks =
        new Interception(request -> {
          if (request instanceof Request.Peek peek && !peek.bare()) hasLooked.set(true);
          return Optional.empty();
        });
    script = new Script(3, 3, new Office(false), 1L << 30, looks);
    taker = openTaker();
    script.await(taker.write(new Count(1, 100)));
    Match<Picky.Count> row = at(Picky.Count.class, 1);
    assertThat(Depot.failureOf(script, taker.once("calm").take(row))).isInstanceOf(Refused.class);
    assertThat(read(Count.class, 1)).contains(new Count(1, 100));

    script.await(taker.write(new Count(1, 0)));
    hasLooked.set(false);
    var take = taker.once("overtaken").take(row);
    assertThat(script.world.timeline().runUntil(hasLooked::get, SECONDS)).isTrue();
    Runnable unmute = muteTaker();
    script.await(script.space.write(new Count(1, 100)));
    unmute.run();
    assertThat(Depot.failureOf(script, take)).isInstanceOf(Refused.class);
    assertThat(read(Count.class, 1)).contains(new Count(1, 100));
  }

  @Test
  void aTakeThatRefusesARowEndsThoughTheRowKeepsChanging() {
    script.await(script.space.write(new Count(1, 100)));
    var take = taker.take(at(Picky.Count.class, 1));
    int events = 0;
    while (!take.isDone() && events < 8000) {
      var _ = script.space.write(new Event(events++, 1));
      script.runFor(MILLIS / 4);
    }

    assertThat(events).isLessThan(8000);
    assertThat(Depot.failureOf(script, take)).isInstanceOf(Refused.class);
    script.runFor(SECONDS);
    assertThat(read(Count.class, 1)).contains(new Count(1, 100 + events));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void takesAndLeasesPassOverWhatTheirRecordRefuses(boolean inRuns) {
    begin(inRuns);
    script.await(
        script.space.write(LongStream.range(-40, 10).mapToObj(n -> new Mail(n & 3, n)).toList()));
    Match<Picky.Mail> any = Match.of(Picky.Mail.class);
    var got = new ArrayList<Long>();
    for (int i = 0; i < 5; i++) {
      got.add(script.await(taker.take(any)).orElseThrow().number());
      got.add(script.await(taker.lease(any, MINUTE, Duration.ZERO)).orElseThrow().tuple().number());
    }
    assertThat(got).hasSize(10).doesNotHaveDuplicates();
    assertThat(Depot.failureOf(script, taker.take(any))).hasMessageContaining("a negative number");

    var waiting = taker.take(any, MINUTE);
    script.runFor(SECONDS);
    script.await(script.space.write(new Mail(0, 10)));
    assertThat(script.await(waiting)).contains(new Picky.Mail(0, 10));
    assertThat(leaseAndRelease(at(Mail.class, 0))).as("deliveries that reached somebody").isOne();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aTakePassesOverMoreTuplesThanACallCanName(boolean inRuns) {
    begin(inRuns);
    script.await(
        script.space.write(LongStream.range(-53_000, 1).mapToObj(n -> new Mail(1, n)).toList()));
    Match<Picky.Mail> any = Match.of(Picky.Mail.class);
    assertThat(script.await(taker.take(any))).contains(new Picky.Mail(1, 0));

    if (inRuns) {
      assertThat(Depot.failureOf(script, taker.take(any)))
          .hasMessageContaining("a negative number");
    } else {
      var waiting = taker.lease(any, MINUTE, MINUTE);
      script.runFor(5 * SECONDS);
      script.await(script.space.write(new Mail(2, 1)));
      assertThat(script.await(waiting).orElseThrow().tuple()).isEqualTo(new Picky.Mail(2, 1));
    }
    assertThat(script.await(script.space.count(at(Mail.class, 1)))).isEqualTo(53_000);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aTupleThatIsSetDownHoldsUpOnlyItsRivals(boolean inRuns) {
    begin(inRuns);
    script.await(script.space.write(new Mail(1, 1), new Mail(1, 2)));
    var held = script.await(taker.takeFor(at(Mail.class, 1), 1, Optional.empty(), Duration.ZERO));
    held.prolong();
    held.setDown();
    script.runFor(10 * SECONDS);

    assertThat(script.await(script.space.count(Match.of(Mail.class)))).isEqualTo(2);
    var spec = script.await(script.clients.pause(script.spec, "ring", true));
    script.await(script.clients.operator().awaitRevision(spec));
    assertThat(script.await(script.space.take(at(Mail.class, 1)))).contains(new Mail(1, 2));
    var rival = script.space.take(at(Mail.class, 1));
    script.runFor(5 * SECONDS);
    assertThat(rival).isNotDone();

    assertThat(script.await(held.pickUp())).isTrue();
    held.keep(1);
    assertThat(script.await(rival)).isEmpty();
    assertThat(script.readAll(Mail.class)).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void whatIsSetDownIsNotPickedUpIfAnyOfItHasChanged(boolean inRuns) {
    begin(inRuns);
    var rows = LongStream.range(0, 60).mapToObj(key -> new Count(key, 100)).toList();
    script.await(script.space.write(rows));
    var held =
        script.await(taker.takeFor(Match.of(Count.class), 12, Optional.empty(), Duration.ZERO));
    assertThat(held.tuples()).hasSizeGreaterThan(1);
    held.setDown();
    script.await(script.space.write(new Event(1, held.tuples().getLast().key())));
    script.finish();

    assertThat(script.await(held.pickUp())).isFalse();
    held.keep(0);
    assertThat(script.readAll(Count.class).stream().mapToLong(Count::events).sum()).isEqualTo(6001);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void whatIsSetDownGoesToARivalOnceItsHolderLeaves(boolean dies) {
    var held = holdARow();
    held.setDown();
    var rival = script.space.take(at(Count.class, 1), MINUTE);
    script.runFor(2 * SECONDS);
    assertThat(rival).isNotDone();
    if (dies) {
      var _ = muteTaker();
    } else {
      held.keep(0);
    }
    script.runFor(dies ? 10 * SECONDS : SECONDS);

    assertThat(rival).isCompletedWithValue(Optional.of(new Count(1, 100)));
  }

  @Test
  void aNullKeyIsNotEveryKey() {
    assertThatNullPointerException().isThrownBy(() -> Match.of(Mail.class).at(noKey()));
  }

  @SuppressWarnings("NullAway")
  private static Object noKey() {
    return null;
  }

  private void begin(boolean inRuns) {
    if (inRuns) {
      script = new Script(3, 3, new Office(true));
      taker = openTaker();
    }
  }

  private AsyncSpace openTaker() {
    var clients = new SimClients("taker", script.world, script.cluster);
    return script.await(clients.operator().space("test"));
  }

  /** Returns as soon as the take has its tuple, or its future has been cancelled. */
  private <T extends Record> Optional<T> takeOrCancel(Match<T> match, int moment) {
    script.finish();
    script.await(script.space.write(new Gate(-1, "")));
    long began = script.world.timeline().nanos();
    script.await(taker.take(at(Gate.class, -1)));
    long usualNanos = script.world.timeline().nanos() - began;
    script.finish();

    CompletableFuture<Optional<T>> take = taker.take(match);
    script.runFor(usualNanos * moment / (MOMENTS - 4));
    return take.cancel(false) ? Optional.empty() : take.join();
  }

  /** The take is made, and its reply does not arrive until the result is run. */
  private Runnable takeUnheardAndCancel(Match<? extends Record> match) {
    script.await(
        taker.write(LongStream.range(100, 120).mapToObj(box -> new Mail(box, 0)).toList()));
    Runnable mend = deafenTaker();
    var take = taker.take(match);
    script.runFor(100 * MILLIS);
    assertThat(take.cancel(false)).isTrue();
    return mend;
  }

  private static Machine losingFirstHandover(
      Machine machine, List<Reply> swallowed, Set<String> refused) {
    return PlantedBugsTest.replace(
        Machine.class,
        machine,
        "call",
        call -> {
          Caller caller = (Caller) call[0];
          Consumer<Object[]> answer =
              body -> {
                Reply reply = Codec.of(Reply.class).decode((byte[]) body[0]);
                if (reply instanceof Reply.Refused it && it.why() == Reply.Why.BUSY) {
                  refused.add(
                      Codec.of(Request.class).decode((byte[]) call[1]).getClass().getSimpleName());
                }
                if (reply instanceof Reply.Handed && swallowed.isEmpty()) {
                  swallowed.add(reply);
                } else {
                  caller.answer((byte[]) body[0]);
                }
              };
          machine.call(
              PlantedBugsTest.replace(Caller.class, caller, "answer", answer), (byte[]) call[1]);
        });
  }

  private Runnable deafenTaker() {
    List<String> nodes = script.cluster.nodes().stream().map(SimNode::address).toList();
    return script.world.network().cut(nodes, List.of("taker"));
  }

  private int leaseAndRelease(Match<? extends Record> match) {
    Leased<?> leased = script.await(script.space.lease(match, MINUTE, MINUTE)).orElseThrow();
    script.await(script.space.renew(leased.lease(), Duration.ZERO));
    return leased.deliveries();
  }

  private <T extends Record> Optional<T> read(Class<T> type, long key) {
    return script.await(script.space.readAll(at(type, key))).stream().findFirst();
  }

  private static <T extends Record> Match<T> at(Class<T> type, long key) {
    return Match.of(type).at(key);
  }
}
