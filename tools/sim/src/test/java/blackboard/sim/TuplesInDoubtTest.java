package blackboard.sim;

import static blackboard.sim.Timeline.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import blackboard.client.AsyncSpace;
import blackboard.client.Backup;
import blackboard.client.BlackboardException.Refused;
import blackboard.client.InDoubt;
import blackboard.client.Match;
import blackboard.client.Restore;
import blackboard.client.Stats;
import blackboard.client.takes.Handover;
import blackboard.sim.HandoversTest.Count;
import blackboard.sim.HandoversTest.Event;
import blackboard.sim.HandoversTest.Mail;
import blackboard.sim.HandoversTest.Office;
import blackboard.sim.HandoversTest.Sum;
import blackboard.wire.memory.Charge;
import blackboard.wire.memory.Use;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A taken tuple is delivered, back in the space, or listed. */
class TuplesInDoubtTest {
  private static final List<Record> ONE_OF_EACH =
      List.of(new Mail(1, 1), new Count(2, 100), new Sum(3, 100));

  private Script script = new Script(3, 3, new Office(false));
  private AsyncSpace taker = openTaker();
  private boolean keyed;

  /** Whether the space works in runs, and whether the takes have idempotency keys. */
  static Stream<Arguments> kinds() {
    return Stream.of(false, true)
        .flatMap(inRuns -> Stream.of(Arguments.of(inRuns, false), Arguments.of(inRuns, true)));
  }

  @ParameterizedTest
  @MethodSource("kinds")
  void aDeadTakersTuplesOutlastTimeAndLeadersAndGoBackOnce(boolean inRuns, boolean keyed) {
    begin(inRuns, keyed);
    holdAll(ONE_OF_EACH).forEach(Handover::leaveInDoubt);
    script.leader(script.partition(0)).kill();
    script.runFor(Duration.ofMinutes(keyed ? 20 : 70).toNanos());

    assertThat(listed(script.space)).containsExactlyInAnyOrderElementsOf(ONE_OF_EACH);
    assertThat(script.await(script.space.stats()).stream().mapToLong(Stats::inDoubt).sum())
        .isEqualTo(3);
    assertThat(stored(script.space)).isEmpty();
    assertThat(returnAll(script.space)).isEqualTo(new InDoubt.Resolved(3, 0));
    assertThat(returnAll(script.space)).isEqualTo(new InDoubt.Resolved(0, 0));
    assertThat(stored(script.space)).containsExactlyElementsOf(ONE_OF_EACH);
    assertThat(listed(script.space)).isEmpty();
  }

  @Test
  void theyStayListedWhileTheirNodesCouldNotHoldTheirTasks() {
    begin(false, false);
    holdAll(ONE_OF_EACH).forEach(Handover::leaveInDoubt);
    script.runFor(10 * SECONDS);
    List<Charge> others =
        script.cluster.nodes().stream().map(it -> it.memory().open(Use.TUPLES)).toList();
    others.forEach(it -> it.set(script.cluster.node(1).memory().limitBytes() / 100 * 95));
    script.runFor(SECONDS);
    assertThatThrownBy(() -> returnAll(script.space)).hasMessageContaining("has no room");

    others.forEach(Charge::close);
    script.runFor(SECONDS);
    assertThat(returnAll(script.space)).isEqualTo(new InDoubt.Resolved(3, 0));
  }

  @ParameterizedTest
  @MethodSource("kinds")
  void whatIsConfirmedSoonOrLateIsNotListedOrBackedUp(boolean inRuns, boolean keyed) {
    begin(inRuns, keyed);
    List<Handover<?>> late = holdAll(ONE_OF_EACH);
    holdAll(List.of(new Mail(7, 7))).getFirst().keep(1);
    script.runFor(10 * SECONDS);
    assertThat(listed(script.space)).hasSize(3);
    late.forEach(it -> it.keep(1));
    script.runFor(SECONDS);

    assertThat(listed(script.space)).isEmpty();
    assertThat(listed(copy(3))).isEmpty();
    assertThat(stored(script.space)).isEmpty();
  }

  @ParameterizedTest
  @MethodSource("kinds")
  void aBackupHasThemEvenIfItBeginsDuringTheTake(boolean inRuns, boolean keyed) {
    begin(inRuns, keyed);
    holdAll(ONE_OF_EACH).forEach(Handover::leaveInDoubt);

    for (int partitions : List.of(1, 3, 5)) {
      AsyncSpace copy = copy(partitions);
      assertThat(listed(copy)).containsExactlyInAnyOrderElementsOf(ONE_OF_EACH);
      assertThat(returnAll(copy)).isEqualTo(new InDoubt.Resolved(3, 0));
      assertThat(stored(copy)).containsExactlyElementsOf(ONE_OF_EACH);
      script.runFor(5 * SECONDS);
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aBackupLeavesOutAKeyedTakeThatIsConfirmedJustAfterItsSnapshot(boolean inRuns) {
    begin(inRuns, true);
    List<Handover<?>> held = holdAll(ONE_OF_EACH);
    var file = new ByteArrayOutputStream();
    var saved = Backup.save(script.clients.operator(), "test", file);
    script.runFor(SECONDS);
    held.get(0).keep(1);
    held.get(1).keep(1);
    script.await(saved);

    assertThat(listed(restore(file, 3))).containsExactly(ONE_OF_EACH.get(2));
  }

  @ParameterizedTest
  @MethodSource("kinds")
  void aReturnUndoesNoWriteAndNoRemovalAndLeavesSuchRowsListed(boolean inRuns, boolean keyed) {
    begin(inRuns, keyed);
    holdAll(List.of(new Count(1, 100), new Count(2, 100))).forEach(Handover::leaveInDoubt);
    script.await(script.space.write(new Count(1, 7)));
    script.await(script.space.remove(Match.of(Count.class).at(2L), 0));
    script.runFor(10 * SECONDS);

    for (AsyncSpace space : List.of(copy(2), script.space)) {
      assertThat(returnAll(space)).isEqualTo(new InDoubt.Resolved(0, 2));
      InDoubt.Item first = script.await(space.inDoubt(1)).tuples().getFirst();
      assertThat(first.obstacle()).isPresent();
      assertThat(Depot.failureOf(script, space.resolveInDoubt(Optional.of(first.id()), false)))
          .isInstanceOf(Refused.class);
      assertThat(script.await(space.resolveInDoubt(Optional.of(first.id()), true)).count()).isOne();
      assertThat(listed(space)).hasSize(1);
      assertThat(stored(space)).containsExactly(new Count(1, 7));
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aTakerThatGivesBackAfterTheOperatorDoublesNothing(boolean inRuns) {
    begin(inRuns, false);
    List<Handover<?>> held = holdAll(ONE_OF_EACH);
    script.runFor(10 * SECONDS);
    var _ = returnAll(script.space);
    held.forEach(it -> it.keep(0));
    script.runFor(SECONDS);

    assertThat(stored(script.space)).containsExactlyElementsOf(ONE_OF_EACH);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aTakeThatAsksAgainDoesNotGetWhatTheOperatorHasReturned(boolean keyed) {
    begin(false, keyed);
    script.await(taker.write(new Mail(1, 1), new Mail(1, 2)));
    Runnable mend = () -> {};
    var take =
        takerOf("job")
            .within(Duration.ofMinutes(1))
            .takeFor(Match.of(Mail.class).at(1L), 2, Optional.empty(), Duration.ZERO);
    if (keyed) {
      script.await(take).leaveInDoubt();
    } else {
      List<String> nodes = script.cluster.nodes().stream().map(SimNode::address).toList();
      mend = script.world.network().cut(nodes, List.of("taker"));
    }
    script.runFor(10 * SECONDS);
    String first = script.await(script.space.inDoubt(1)).tuples().getFirst().id();
    script.await(script.space.resolveInDoubt(Optional.of(first), false));
    mend.run();
    Handover<Mail> got =
        script.await(
            keyed
                ? takerOf("job")
                    .takeFor(Match.of(Mail.class).at(1L), 2, Optional.empty(), Duration.ZERO)
                : take);
    got.keep(1);
    script.runFor(SECONDS);

    assertThat(got.tuples()).containsExactly(new Mail(1, 2));
    assertThat(stored(script.space)).containsExactly(new Mail(1, 1));
    assertThat(listed(script.space)).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({"false, false", "false, true", "true, false", "true, true"})
  void afterARestoreIntoAnotherCountEitherTheRepeatOrTheOperatorHasATuple(
      boolean inRuns, boolean operatorIsFirst) {
    begin(inRuns, true);
    holdAll(ONE_OF_EACH).forEach(Handover::leaveInDoubt);
    AsyncSpace copy = copy(7);
    var handled = new ArrayList<Record>();
    if (operatorIsFirst) assertThat(returnAll(copy).count()).isEqualTo(3);
    for (Record it : ONE_OF_EACH) {
      script.await(copy.take(Match.of(it.getClass()))).ifPresent(handled::add);
      script.await(copy.once(it.toString()).take(Match.of(it.getClass()))).ifPresent(handled::add);
    }
    script.runFor(SECONDS);

    assertThat(handled).containsExactlyElementsOf(ONE_OF_EACH);
    assertThat(listed(copy)).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({"false, 0", "false, 1", "true, 0", "true, 1"})
  void aHolderThatCannotTellYetHoldsNothingUpAndDecidesLater(boolean inRuns, int kept) {
    begin(inRuns, false);
    Handover<?> held = holdAll(List.of(new Count(1, 100))).getFirst();
    held.doubt();
    var counted = script.space.count(Match.of(Count.class));
    script.runFor(SECONDS / 2);
    assertThat(counted).isCompletedWithValue(0L);
    assertThat(listed(script.space)).hasSize(1);
    held.keep(kept);
    script.runFor(SECONDS);

    assertThat(listed(script.space)).isEmpty();
    assertThat(stored(script.space)).hasSize(1 - kept);
  }

  @Test
  void whatWentBackBeforeTheTakerDiedIsNotListedThoughItsClientWentOn() {
    script.await(taker.write(new Mail(1, 1), new Mail(1, 2), new Mail(1, 3)));
    var held =
        script.await(
            taker.takeFor(Match.of(Mail.class).at(1L), 3, Optional.empty(), Duration.ZERO));
    held.offer(1);
    script.runFor(2 * SECONDS);
    held.leaveInDoubt();
    script.runFor(10 * SECONDS);

    assertThat(listed(script.space)).containsExactly(new Mail(1, 1));
    assertThat(stored(script.space)).containsExactly(new Mail(1, 2), new Mail(1, 3));
  }

  @ParameterizedTest
  @MethodSource("kinds")
  void manyAreListedBackedUpAndReturnedInPages(boolean inRuns, boolean keyed) {
    begin(inRuns, keyed);
    List<Mail> all = LongStream.range(0, 2500).mapToObj(it -> new Mail(1, it)).toList();
    script.await(taker.write(all));
    script
        .await(
            takerOf("all")
                .takeFor(Match.of(Mail.class).at(1L), 2500, Optional.empty(), Duration.ZERO))
        .leaveInDoubt();
    script.runFor(10 * SECONDS);

    assertThat(listed(copy(2))).containsExactlyElementsOf(all);
    assertThat(returnAll(script.space).count()).isEqualTo(2500);
    assertThat(stored(script.space)).containsExactlyElementsOf(all);
  }

  @Test
  void aWatchSeesAReturnedRowThatATaskOfTheSameRunReplaces() {
    begin(true, false);
    int returned = 0;
    for (long key = 0; key < 10; key++) {
      holdAll(List.of(new Count(key, 100))).forEach(Handover::leaveInDoubt);
      script.runFor(10 * SECONDS);
      String cursor = script.await(script.space.watch(Match.of(Count.class)));
      var resolved = script.space.resolveInDoubt(Optional.empty(), false);
      // The return waits for a run first, and the event must come just as that ends.
      script.await(script.space.freshVersion());
      script.runFor(key * Timeline.MILLIS);
      script.await(script.space.write(new Event(key, key)));
      script.await(resolved);
      script.finish();
      if (script.readAll(Count.class).contains(new Count(key, 101))) {
        returned++;
        assertThat(script.await(script.space.poll(cursor, Count.class, Duration.ZERO)).tuples())
            .containsExactly(new Count(key, 100), new Count(key, 101));
      }
      script.await(script.space.take(Match.of(Count.class), 10, Duration.ZERO));
    }
    assertThat(returned).isPositive();
  }

  private void begin(boolean inRuns, boolean keyed) {
    this.keyed = keyed;
    if (inRuns) {
      script = new Script(3, 3, new Office(true));
      taker = openTaker();
    }
  }

  private AsyncSpace openTaker() {
    return script.await(
        new SimClients("taker", script.world, script.cluster).operator().space("test"));
  }

  private AsyncSpace takerOf(String key) {
    return (keyed ? taker.once(key) : taker).within(Duration.ofMinutes(1));
  }

  /** Writes and takes each tuple, and says nothing more of it. */
  private List<Handover<?>> holdAll(List<? extends Record> tuples) {
    script.await(taker.write(tuples));
    var takes =
        tuples.stream()
            .map(it ->
                takerOf(it.toString())
                    .takeFor(Match.of(it.getClass()), 1, Optional.empty(), Duration.ZERO)
                    .<Handover<?>>thenApply(held -> {
                      held.stopProlonging();
                      return held;
                    }))
            .toList();
    return takes.stream().map(script::await).toList();
  }

  private List<Record> listed(AsyncSpace space) {
    return script.await(space.inDoubt(AsyncSpace.MAX_PAGE)).tuples().stream()
        .map(InDoubt.Item::tuple)
        .toList();
  }

  private List<Record> stored(AsyncSpace space) {
    return Stream.of(Mail.class, Count.class, Sum.class)
        .<Record>flatMap(type -> script.await(space.readAll(Match.of(type))).stream())
        .toList();
  }

  private InDoubt.Resolved returnAll(AsyncSpace space) {
    return script.await(space.resolveInDoubt(Optional.empty(), false));
  }

  private AsyncSpace copy(int partitions) {
    var file = new ByteArrayOutputStream();
    script.await(Backup.save(script.clients.operator(), "test", file));
    return restore(file, partitions);
  }

  private AsyncSpace restore(ByteArrayOutputStream file, int partitions) {
    var client = script.clients.operator();
    String name = "copy" + partitions;
    script.await(
        Restore.from(
            client,
            new ByteArrayInputStream(file.toByteArray()),
            Optional.of(name),
            OptionalInt.of(partitions)));
    return script.await(client.space(name));
  }
}
