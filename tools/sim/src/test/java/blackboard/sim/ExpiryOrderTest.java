package blackboard.sim;

import static blackboard.sim.Timeline.MILLIS;
import static blackboard.sim.Timeline.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import blackboard.api.Program;
import blackboard.api.Rules;
import blackboard.client.Match;
import blackboard.program.Schema;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A row expires only after all that was confirmed before its deadline has taken effect. */
class ExpiryOrderTest {
  /** Each key has a partition of its own, and with tiers the last two are in the second. */
  private static final int KEYS = 4;

  private static final long EARLY = 0;
  private static final long HERE = 2;

  /** A task reserves this key first, and so waits for it without holding the row. */
  private static final long BESIDE = 1;

  private static final Duration AGE = Duration.ofSeconds(2);

  record Hold(long key, long id, Instant renewed) {}

  record Lapsed(long key, long id) {}

  /** It goes to the row's key, and there replaces the row. */
  record Renewal(long key, Hold hold) {}

  /** It first needs a row of another partition. */
  record Touch(long key, Hold hold) {}

  record Log(long key) {}

  record Hop(long key, int left) {}

  enum Pace {
    FREE,
    RUNS,
    TIERS,
    TIERS_IN_ANY_ORDER
  }

  enum Touches {
    PLAIN,
    MERGED,
    BY_PRIORITY
  }

  record Holds(Pace pace, Touches touching) implements Program {
    @Override
    public void define(Rules rules) {
      if (pace == Pace.RUNS) rules.inRuns();
      var tiers = pace.compareTo(Pace.TIERS) >= 0 ? rules.inTiers(1, 1) : null;
      if (tiers != null && pace == Pace.TIERS_IN_ANY_ORDER) tiers.inAnyOrder();
      var keys = tiers == null ? rules.ranged(KEYS) : tiers.across(KEYS);
      var holds = rules.table(Hold.class, keys, Hold::key, Hold::id);
      var lapsed = rules.bag(Lapsed.class, keys, Lapsed::key);
      holds.expireAfter(AGE, Hold::renewed, lapsed, it -> new Lapsed(it.key, it.id));
      var renewals = rules.bag(Renewal.class, keys, Renewal::key);
      rules
          .rule("pass on", renewals)
          .when(it -> it.key != HERE)
          .fire((it, out) -> out.emit(renewals, new Renewal(HERE, it.hold)));
      rules
          .rule("renew", renewals)
          .when(it -> it.key == HERE)
          .with(holds.rows())
          .fire((it, rows, _) -> rows.put(it.hold));
      var touches = rules.bag(Touch.class, keys, Touch::key);
      if (touching == Touches.MERGED) touches.merge((_, later) -> later);
      var touch = rules.rule("touch", touches);
      (touching == Touches.BY_PRIORITY ? touch.priority(_ -> 1) : touch)
          .with(rules.table(Log.class, keys, Log::key).slot(_ -> BESIDE))
          .with(holds.rows(_ -> HERE))
          .fire((it, _, rows, _) -> rows.put(it.hold));
      var hops = rules.bag(Hop.class, keys, Hop::key);
      rules
          .rule("hop", hops)
          .fire((hop, out) -> {
            if (hop.left > 0) out.emit(hops, new Hop(hop.key ^ 1, hop.left - 1));
          });
    }
  }

  private Script script;
  private Instant deadline;

  /** Rows 1 and 2 are to be saved, and row 3 is not. */
  private void start(Pace pace, Touches touching) {
    script = new Script(5, KEYS, new Holds(pace, touching));
    Instant now = now();
    deadline = now.plus(AGE);
    script.await(
        script.space.write(new Hold(HERE, 1, now), new Hold(HERE, 2, now), new Hold(HERE, 3, now)));
    script.finish();
  }

  private Instant now() {
    return Instant.ofEpochMilli(script.clients.process.epochMillis());
  }

  private Hold renewed(long id) {
    return new Hold(HERE, id, now().plusSeconds(3600));
  }

  private long write(Record tuple) {
    return script.await(script.space.write(tuple)).version();
  }

  /** Keeps a run open at a key's tier until well after the deadline. */
  private void holdRunAt(long key) {
    long run = write(new Hop(key, 3000));
    while (write(new Log(EARLY)) <= run) script.runFor(10 * MILLIS);
  }

  private void assertOnlyTheThirdLapses() {
    assertThat(now()).as("when all was confirmed").isBefore(deadline);
    script.runFor(5 * SECONDS);
    assertOnlyTheThirdHasLapsed();
  }

  private void assertOnlyTheThirdHasLapsed() {
    script.finish();
    script.runFor(5 * SECONDS);
    assertThat(script.readAll(Lapsed.class)).containsExactly(new Lapsed(HERE, 3));
  }

  @ParameterizedTest
  @CsvSource({"RUNS,2", "TIERS,0", "TIERS,2", "TIERS_IN_ANY_ORDER,0", "TIERS_IN_ANY_ORDER,2"})
  void itWaitsForWritesAndRemovals(Pace pace, long busyKey) {
    start(pace, Touches.PLAIN);
    holdRunAt(busyKey);
    write(renewed(1));
    script.await(script.space.remove(Match.of(Hold.class).at(HERE), 2));
    assertOnlyTheThirdLapses();
  }

  @ParameterizedTest
  @CsvSource({"RUNS,2", "TIERS,0", "TIERS,2", "TIERS_IN_ANY_ORDER,0", "TIERS_IN_ANY_ORDER,2"})
  void inRunsItWaitsForTriggersAnywhere(Pace pace, long busyKey) {
    start(pace, Touches.PLAIN);
    holdRunAt(busyKey);
    write(new Renewal(HERE, renewed(1)));
    write(new Renewal(EARLY, renewed(2)));
    assertOnlyTheThirdLapses();
  }

  @ParameterizedTest
  @EnumSource(Touches.class)
  void withoutRunsItWaitsForTheTriggersAtItsKey(Touches touching) {
    touchDuringAnOutage(touching, HERE);
    assertOnlyTheThirdHasLapsed();
  }

  record Hit(long key) {}

  /**
   * With two keys to a partition. A hit waits for an hour at its row's key, and a touch needs a row
   * of another partition.
   */
  record Bookings() implements Program {
    @Override
    public void define(Rules rules) {
      var keys = rules.ranged(2 * KEYS);
      var holds =
          rules.table(Hold.class, keys, Hold::key, Hold::id).expireAfter(AGE, Hold::renewed);
      rules
          .rule("book", rules.bag(Hit.class, keys, Hit::key).merge((_, later) -> later))
          .after(Duration.ofHours(1))
          .with(holds.rows())
          .fire((_, _, _) -> {});
      rules
          .rule("touch", rules.bag(Touch.class, keys, Touch::key))
          .with(rules.table(Log.class, keys, Log::key).slot(_ -> 2 * BESIDE))
          .fire((_, _, _) -> {});
    }
  }

  @Test
  void aTriggerThatCannotFireKeepsNoRowWhileAnotherRulesTaskIsUnderWay() {
    script = new Script(5, KEYS, new Bookings());
    script.finish();
    Runnable heal =
        takeMajority(
            script.placement(script.partition((int) BESIDE)).replicas().stream()
                .map(script.cluster::node)
                .toList());
    var hold = new Hold(2 * HERE, 1, now());
    write(new Hit(hold.key));
    write(new Touch(hold.key + 1, hold));
    write(hold);
    script.runFor(10 * SECONDS);
    assertThat(script.await(script.space.readAll(Match.of(Hold.class).at(hold.key)))).isEmpty();
    heal.run();
  }

  /** Each hop reads the rows of one key, for as long as its own is there. */
  record Readers() implements Program {
    @Override
    public void define(Rules rules) {
      var keys = rules.ranged(KEYS);
      var holds =
          rules.table(Hold.class, keys, Hold::key, Hold::id).expireAfter(AGE, Hold::renewed);
      var hops = rules.bag(Hop.class, keys, Hop::key);
      rules
          .rule("read", hops)
          .with(holds.rows(_ -> HERE))
          .fire((hop, rows, out) -> {
            if (rows.find(hop.left).isPresent()) out.emit(hops, hop);
          });
    }
  }

  @Test
  void rowsThatOtherPartitionsKeepReadingExpireAllTheSame() {
    script = new Script(5, KEYS, new Readers());
    script.await(
        script.space.write(new Hold(HERE, 1, now()), new Hold(HERE, 2, now()), renewed(3)));
    script.await(script.space.write(new Hop(0, 1), new Hop(1, 2), new Hop(3, 1)));
    script.runFor(5 * SECONDS);
    assertThat(script.await(script.space.readAll(Match.of(Hold.class).at(HERE))))
        .extracting(Hold::id)
        .containsExactly(3L);
  }

  @ParameterizedTest
  @EnumSource(Touches.class)
  void withoutRunsItWaitsForATriggerAtAnotherKeyWhoseRuleNamesTheRow(Touches touching) {
    touchDuringAnOutage(touching, EARLY);
    assertOnlyTheThirdHasLapsed();
  }

  /** The trigger's partition answers, and its task waits behind a long line at its key. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void itWaitsForSuchATriggerInABacklog(boolean leaderDies) {
    start(Pace.FREE, Touches.PLAIN);
    write(renewed(2));
    SimNode far = script.leader(script.partition((int) BESIDE));
    Runnable heal = script.world.network().delay(far.process().address(), 400 * MILLIS);
    var touches = new ArrayList<Touch>();
    for (int i = 0; i < 3000; i++) touches.add(new Touch(EARLY, renewed(2)));
    touches.add(new Touch(EARLY, renewed(1)));
    script.await(script.space.write(touches));
    assertThat(now()).isBefore(deadline);
    if (leaderDies) script.leader(script.partition((int) EARLY)).kill();
    script.runFor(5 * SECONDS);
    heal.run();
    assertOnlyTheThirdHasLapsed();
  }

  /** The rule that would renew the row has no trigger yet. */
  @Test
  void knownIssueWithoutRunsItPassesATriggerThatOnlyLeadsToARenewal() {
    start(Pace.FREE, Touches.PLAIN);
    script.await(
        script
            .clients
            .pause(script.spec, "pass on", true)
            .thenCompose(script.clients.operator()::awaitRevision));
    write(new Renewal(EARLY, renewed(1)));
    assertThat(now()).isBefore(deadline);
    script.runFor(5 * SECONDS);
    assertThat(script.readAll(Lapsed.class)).contains(new Lapsed(HERE, 1));
  }

  private void touchDuringAnOutage(Touches touching, long triggersKey) {
    start(Pace.FREE, touching);
    write(renewed(2));
    List<SimNode> beside =
        script.placement(script.partition((int) BESIDE)).replicas().stream()
            .map(script.cluster::node)
            .toList();
    Runnable heal = takeMajority(beside);
    write(new Touch(triggersKey, renewed(1)));
    assertThat(now()).isBefore(deadline);
    script.runFor(5 * SECONDS);
    heal.run();
  }

  /** Takes a partition's majority, and leaves the row's partition its own. */
  private Runnable takeMajority(List<SimNode> replicas) {
    var needed = script.placement(script.partition((int) HERE));
    List<SimNode> victims =
        replicas.stream()
            .filter(it -> it.id() != needed.leader())
            .sorted(Comparator.comparing(it -> needed.replicas().contains(it.id())))
            .limit(2)
            .toList();
    victims.forEach(SimNode::kill);
    return () -> victims.forEach(SimNode::start);
  }

  @ParameterizedTest
  @EnumSource(Pace.class)
  void itWaitsForTheTriggersOfAPausedRule(Pace pace) {
    start(pace, Touches.PLAIN);
    write(renewed(2));
    script.await(
        script
            .clients
            .pause(script.spec, "renew", true)
            .thenCompose(script.clients.operator()::awaitRevision));
    write(new Renewal(HERE, renewed(1)));
    assertThat(now()).isBefore(deadline);
    script.runFor(5 * SECONDS);
    script.await(script.clients.pause(script.spec, "renew", false));
    assertOnlyTheThirdHasLapsed();
  }

  /** So no task holds the bag's key while a row arrives there. */
  @Test
  void noRuleMayReadAllOfTheBagThatRowsGoTo() {
    Program program =
        rules -> {
          var keys = rules.ranged(KEYS);
          var lapsed = rules.bag(Lapsed.class, keys, Lapsed::key);
          rules
              .table(Hold.class, keys, Hold::key, Hold::id)
              .expireAfter(AGE, Hold::renewed, lapsed, it -> new Lapsed(it.key, it.id));
          rules
              .rule("look", rules.bag(Log.class, keys, Log::key))
              .with(lapsed.all(_ -> HERE))
              .fire((_, _, _) -> {});
        };
    assertThatThrownBy(() -> Schema.of(program, null)).hasMessageContaining("reads with all()");
  }
}
