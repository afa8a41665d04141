package blackboard.sim;

import static blackboard.sim.Timeline.MILLIS;
import static blackboard.sim.Timeline.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import blackboard.api.Program;
import blackboard.api.Rules;
import blackboard.client.AsyncSpace;
import blackboard.client.BlackboardException.Refused;
import blackboard.client.InDoubt;
import blackboard.client.Match;
import blackboard.client.takes.Handover;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A tuple that comes back from doubt is a new write, which gives way to all that came since. */
class LateReturnsTest {
  record Offer(long key) {}

  record Charge(long key, long number) {}

  record Log(long key, String text) {}

  record Purse(long key, long cents) {}

  record Work(long key, long rounds) {}

  record Shop(boolean inRuns, boolean merges) implements Program {
    static final Duration OFFER_TIME = Duration.ofSeconds(8);

    @Override
    public void define(Rules rules) {
      if (inRuns) rules.inRuns();
      var keys = rules.hashed(Long.class);
      rules.bag(Offer.class, keys, Offer::key).expireAfter(OFFER_TIME);
      rules.bag(Charge.class, keys, Charge::key).leasedInOrder();
      var logs = rules.bag(Log.class, keys, Log::key);
      if (merges) logs.merge((a, b) -> new Log(a.key(), a.text() + b.text()));
      rules.table(Purse.class, keys, Purse::key);
      var work = rules.bag(Work.class, keys, Work::key);
      rules
          .rule("work", work)
          .fire((it, out) -> {
            if (it.rounds() > 0) out.emit(work, new Work(it.key() + 1, it.rounds() - 1));
          });
    }
  }

  private Script script = new Script(3, 3, new Shop(false, true));

  @ParameterizedTest
  @CsvSource({"false, false", "false, true", "true, false", "true, true"})
  void itHasItsWholeLifeAheadAndComesLastAtItsKey(boolean inRuns, boolean byTaker) {
    begin(inRuns);
    List<Handover<?>> held = List.of(doubt(new Offer(1)), doubt(new Charge(1, 1)));
    script.await(script.space.write(new Charge(1, 2)));
    String lease =
        script
            .await(script.space.lease(Match.of(Charge.class), Duration.ofHours(1), Duration.ZERO))
            .orElseThrow()
            .lease();
    script.runFor(2 * Shop.OFFER_TIME.toNanos());
    if (byTaker) held.forEach(it -> script.await(it.keepNone()));
    else returnAll();
    script.runFor(Shop.OFFER_TIME.toNanos() / 2);

    assertThat(script.readAll(Offer.class)).hasSize(1);
    script.await(script.space.complete(lease, List.of()));
    assertThat(script.readAll(Charge.class)).containsExactly(new Charge(1, 1));
    script.runFor(Shop.OFFER_TIME.toNanos());
    assertThat(script.readAll(Offer.class)).isEmpty();
  }

  @Test
  void inRunsItPassesNoConfirmedWriteOrRemoval() {
    begin(true);
    doubt(new Purse(1, 900));
    doubt(new Purse(2, 900));
    for (InDoubt.Item row : listed()) {
      long key = ((Purse) row.tuple()).key();
      script.await(script.space.write(new Work(0, 100)));
      script.runFor(20 * MILLIS);
      if (key == 1) script.await(script.space.write(new Purse(1, 5)));
      else script.await(script.space.remove(Match.of(Purse.class).at(key), 0));
      assertThat(Depot.failureOf(script, script.space.resolveInDoubt(Optional.of(row.id()), false)))
          .isInstanceOf(Refused.class);
    }
    assertThat(listed()).hasSize(2);
    assertThat(script.readAll(Purse.class)).containsExactly(new Purse(1, 5));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void oneThatWouldPassANewerTupleOfItsRowIsRefused(boolean inRuns) {
    begin(inRuns);
    List.of("a", "b", "c").forEach(it -> doubt(new Log(1, it)));
    script.await(script.space.write(new Log(1, "d")));

    assertThat(
            Depot.failureOf(
                script, script.space.resolveInDoubt(Optional.of(listed().getFirst().id()), false)))
        .isInstanceOf(Refused.class)
        .hasMessageContaining("newer");
    assertThat(returnAll()).isEqualTo(new InDoubt.Resolved(3, 0));
    assertThat(script.readAll(Log.class)).containsExactly(new Log(1, "abcd"));
  }

  @ParameterizedTest
  @CsvSource({"false, false", "false, true", "true, false", "true, true"})
  void itWaitsForATakerWhoHasANewerTupleOfItsRow(boolean inRuns, boolean keyed) {
    begin(inRuns);
    doubt(new Log(1, "a"));
    String id = listed().getFirst().id();
    script.await(script.space.write(new Log(1, "b")));
    Handover<Log> newer =
        script.await(
            (keyed ? script.space.once("key") : script.space)
                .takeFor(Match.of(Log.class), 1, Optional.empty(), Duration.ZERO));
    var returned = script.space.resolveInDoubt(Optional.of(id), false).handle((_, _) -> true);
    script.runFor(SECONDS);
    newer.keep(0);
    script.await(returned);
    script.runFor(5 * SECONDS);
    returnAll();

    assertThat(script.readAll(Log.class)).containsExactly(new Log(1, "ab"));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void manyPagesOfABagThatHasGainedAMergeKeepTheirOrder(boolean inRuns) {
    script = new Script(3, 3, new Shop(inRuns, false));
    List<Log> all = LongStream.range(0, 2500).mapToObj(it -> new Log(1, it + ",")).toList();
    script.await(script.space.write(all));
    script
        .await(script.space.takeFor(Match.of(Log.class), 2500, Optional.empty(), Duration.ZERO))
        .leaveInDoubt();
    script.runFor(10 * SECONDS);
    AsyncSpace merging = script.deploy(new Shop(inRuns, true));

    assertThat(script.await(merging.resolveInDoubt(Optional.empty(), false)))
        .isEqualTo(new InDoubt.Resolved(2500, 0));
    assertThat(script.await(merging.readAll(Match.of(Log.class))))
        .containsExactly(new Log(1, all.stream().map(Log::text).collect(Collectors.joining())));
  }

  @Test
  void returnsByIdTakeNoRoom() {
    List<Charge> all = LongStream.range(0, 300).mapToObj(it -> new Charge(1, it)).toList();
    script.await(script.space.write(all));
    script
        .await(
            script
                .space
                .once("key")
                .takeFor(Match.of(Charge.class), 300, Optional.empty(), Duration.ZERO))
        .leaveInDoubt();
    script.runFor(10 * SECONDS);
    long before = storedBytes();
    listed().forEach(it -> script.await(script.space.resolveInDoubt(Optional.of(it.id()), false)));

    assertThat(script.readAll(Charge.class)).containsExactlyElementsOf(all);
    assertThat(storedBytes()).isLessThan(before);
  }

  private void begin(boolean inRuns) {
    if (inRuns) script = new Script(3, 3, new Shop(true, true));
  }

  /** Writes a tuple and takes it, and says nothing more of it. */
  private Handover<?> doubt(Record tuple) {
    script.await(script.space.write(tuple));
    Handover<?> held =
        script.await(
            script.space.takeFor(Match.of(tuple.getClass()), 1, Optional.empty(), Duration.ZERO));
    held.doubt();
    script.runFor(SECONDS);
    return held;
  }

  private List<InDoubt.Item> listed() {
    return script.await(script.space.inDoubt(AsyncSpace.MAX_PAGE)).tuples();
  }

  private InDoubt.Resolved returnAll() {
    return script.await(script.space.resolveInDoubt(Optional.empty(), false));
  }

  private long storedBytes() {
    return script.await(script.space.stats()).stream().mapToLong(it -> it.sizeBytes()).sum();
  }
}
