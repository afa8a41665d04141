package blackboard.core.engine;

import static org.assertj.core.api.Assertions.assertThat;

import blackboard.api.Rules;
import blackboard.api.Slot;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A stall changes neither the order in which timers fire nor the wait that is reported. */
class TimerOrderTest {
  /** The first keys of partitions 0, 1 and 2. */
  private static final long HERE = 0;

  private static final long NEAR = 10;
  private static final long FAR = 20;

  /** Fires after its time, once the gate that it names exists. */
  record Alarm(long key, String name, long millis, long gate) {}

  /** Three rules want it: one at once, one after a second and one after a minute. */
  record Offer(long id, long eagerGate, long gate) {}

  /** Fires at an instant that has passed. */
  record Late(long key, String name, long epochMillis) {}

  record Plain(long key, String name) {}

  record Gate(long id) {}

  record Fired(long id, List<String> names) {}

  private final Engines engines = new Engines(3, TimerOrderTest::define);

  private static void define(Rules rules) {
    var ids = rules.ranged(30);
    var gates = rules.table(Gate.class, ids, Gate::id);
    var fired = rules.table(Fired.class, ids, Fired::id);
    var offers = rules.bag(Offer.class, ids, Offer::id);
    rules
        .rule("ring", rules.bag(Alarm.class, ids, Alarm::key))
        .after(alarm -> Duration.ofMillis(alarm.millis))
        .with(gates.existing(Alarm::gate))
        .with(fired.slot(_ -> HERE))
        .fire((alarm, _, log, _) -> note(log, alarm.name));
    rules
        .rule("minute", offers)
        .after(Duration.ofMinutes(1))
        .with(fired.slot())
        .fire((_, log, _) -> note(log, "minute"));
    rules
        .rule("second", offers)
        .after(Duration.ofSeconds(1))
        .with(gates.existing(Offer::gate))
        .with(fired.slot())
        .fire((_, _, log, _) -> note(log, "second"));
    rules
        .rule("late", rules.bag(Late.class, ids, Late::key))
        .at(it -> Instant.ofEpochMilli(it.epochMillis))
        .with(fired.slot(_ -> HERE))
        .fire((it, log, _) -> note(log, it.name));
    rules
        .rule("plain", rules.bag(Plain.class, ids, Plain::key))
        .with(fired.slot(_ -> HERE))
        .fire((it, log, _) -> note(log, it.name));
    rules.rule("eager", offers).with(gates.existing(Offer::eagerGate)).fire((_, _, _) -> {});
  }

  private static void note(Slot<Fired> log, String name) {
    List<String> before = log.exists() ? log.get().names : List.of();
    log.set(new Fired(HERE, Stream.concat(before.stream(), Stream.of(name)).toList()));
  }

  private void write(Record... tuples) {
    engines.write(tuples);
    engines.settle();
  }

  private void stall(long millis) {
    engines.millis += millis;
    engines.batch(0);
    engines.settle();
  }

  private List<String> fired() {
    return engines.read(Fired.class).stream().flatMap(log -> log.names.stream()).toList();
  }

  @ParameterizedTest
  @CsvSource({"1, 3, false", "1, 3, true", "9, 1, false", "9, 1, true"})
  void timersFireInTheOrderOfTheirTimesAndThenOfArrival(int keys, int gates, boolean failsOver) {
    write(new Gate(HERE), new Gate(NEAR), new Gate(FAR));
    var random = new Random(1);
    var alarms = new ArrayList<Alarm>();
    // A new leader needs several steps to find so many.
    for (int i = 0; i < 1500; i++) {
      long gate = NEAR * random.nextInt(gates);
      alarms.add(new Alarm(random.nextInt(keys), "a" + i, 1 + random.nextInt(200), gate));
    }
    write(alarms.toArray(Record[]::new));
    if (failsOver) engines.restart(0);
    stall(1000);

    alarms.sort(Comparator.comparingLong(Alarm::millis));
    assertThat(fired()).isEqualTo(alarms.stream().map(Alarm::name).toList());
  }

  @ParameterizedTest
  @ValueSource(longs = {HERE, NEAR})
  void theShorterOfTwoTimersGetsTheTuple(long gate) {
    write(new Gate(gate), new Offer(HERE, FAR, gate));
    stall(3_600_000);
    assertThat(fired()).containsExactly("second");
  }

  @Test
  void aTimerDoesNotWaitForAnUntimedRuleOfItsTrigger() {
    engines.stopped.add(2);
    write(new Gate(HERE), new Offer(HERE, FAR, HERE), new Alarm(1, "other", 5, HERE));
    stall(1500);
    assertThat(fired()).containsExactly("other", "second");
  }

  @ParameterizedTest
  @ValueSource(longs = {HERE, NEAR})
  void timersThatLackedAnInputHaveThePlacesOfTheirTriggers(long gate) {
    write(
        new Alarm(HERE, "first", 7, gate),
        new Alarm(HERE, "untimed", 0, gate),
        new Alarm(HERE, "last", 2, gate));
    stall(10);
    write(new Gate(gate));
    assertThat(fired()).containsExactly("first", "untimed", "last");
  }

  @ParameterizedTest
  @ValueSource(ints = {2, 9})
  void aPastInstantAndAnUntimedTriggerKeepTheirOrderAtTheirKey(int keys) {
    engines.setWallClock(1_000_000);
    stall(10);
    var random = new Random(keys);
    var triggers = new ArrayList<Record>();
    for (int i = 0; i < 200; i++) {
      long key = random.nextInt(keys);
      triggers.add(
          random.nextInt(3) == 0
              ? new Plain(key, "t" + i)
              : new Late(key, "t" + i, random.nextInt(1000)));
    }
    write(triggers.toArray(Record[]::new));
    List<String> fired = fired();
    assertThat(fired).hasSameSizeAs(triggers);
    for (Record one : triggers) {
      for (Record other : triggers) {
        if (one instanceof Late late && other instanceof Plain plain && late.key == plain.key) {
          assertThat(fired.indexOf(late.name) < fired.indexOf(plain.name))
              .as("%s fired before %s", late, plain)
              .isEqualTo(triggers.indexOf(late) < triggers.indexOf(plain));
        }
      }
    }
  }

  @Test
  void aWaitCountsFromWhenTheTimerCameDue() {
    engines.stopped.add(1);
    write(new Alarm(HERE, "slow", 25_000, NEAR));
    stall(25_501);
    assertThat(engines.oldestWaitMillis(0)).isEqualTo(500);
  }

  @Test
  void aWaitCountsFromWhenTheInputCame() {
    write(new Alarm(HERE, "blocked", 0, NEAR));
    engines.millis += 60_000;
    engines.write(new Gate(NEAR));
    engines.batch(1);
    engines.batch(0);
    engines.millis += 300;
    engines.batch(0);
    assertThat(engines.oldestWaitMillis(0)).isEqualTo(300);
  }
}
