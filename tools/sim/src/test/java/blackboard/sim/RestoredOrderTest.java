package blackboard.sim;

import static org.assertj.core.api.Assertions.assertThat;

import blackboard.api.Program;
import blackboard.api.Rules;
import blackboard.client.AsyncSpace;
import blackboard.client.Backup;
import blackboard.client.Client;
import blackboard.client.Match;
import blackboard.client.Restore;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The triggers at a key keep their order through a backup, whatever their types. */
class RestoredOrderTest {
  private static final int KEYS = 5;

  record Open(long key) {}

  record Add(long key, long amount) {}

  record Scale(long key, long factor) {}

  record Value(long key, long value) {}

  /** Nothing fires at a key until it has a value. */
  record Sums() implements Program {
    @Override
    public void define(Rules rules) {
      var keys = rules.hashed(Long.class);
      var values = rules.table(Value.class, keys, Value::key);
      rules
          .rule("add", rules.bag(Add.class, keys, Add::key))
          .with(values.existing(Add::key))
          .fire((add, slot, _) -> slot.set(new Value(add.key, slot.get().value + add.amount)));
      rules
          .rule("scale", rules.bag(Scale.class, keys, Scale::key))
          .with(values.existing(Scale::key))
          .fire((by, slot, _) -> slot.set(new Value(by.key, slot.get().value * by.factor)));
      rules
          .rule("open", rules.bag(Open.class, keys, Open::key))
          .with(values.slot())
          .fire((open, slot, _) -> slot.set(new Value(open.key, 0)));
    }
  }

  /** The larger count makes several pages. */
  @ParameterizedTest
  @ValueSource(ints = {40, 60_000})
  void aCopyEndsAsItsOriginalWould(int triggers) {
    Script script = new Script(3, 1, new Sums(), 8L << 30);
    var random = new Random(triggers);
    long[] expected = new long[KEYS];
    List<Record> waiting = new ArrayList<>();
    for (int i = 0; i < triggers; i++) {
      int key = random.nextInt(KEYS);
      boolean adds = random.nextBoolean();
      waiting.add(adds ? new Add(key, i) : new Scale(key, 3));
      expected[key] = adds ? expected[key] + i : expected[key] * 3;
    }
    script.await(script.space.write(waiting));
    AsyncSpace copy = copy(script, triggers, 3);
    for (int key = 0; key < KEYS; key++) {
      script.await(copy.write(new Open(key)));
    }
    assertThat(script.await(copy.await(Duration.ofSeconds(50))).finished()).isTrue();
    assertThat(script.await(copy.readAll(Match.of(Value.class))))
        .hasSize(KEYS)
        .allSatisfy(it -> assertThat(it.value).isEqualTo(expected[(int) it.key]));
  }

  record Queue() implements Program {
    @Override
    public void define(Rules rules) {
      rules.bag(Add.class, rules.hashed(Long.class), Add::key).index().sortedBy(Add::amount);
    }
  }

  @Test
  void equalValuesOfAnOrderStayOldestFirst() {
    Script script = new Script(3, 1, new Queue());
    List<Add> written = new Random(1).longs(100, 0, 30).mapToObj(key -> new Add(key, 1)).toList();
    script.await(script.space.write(written));
    AsyncSpace copy = copy(script, written.size(), 1);
    var newest = new Add(-1, 1);
    script.await(copy.write(newest));

    assertThat(script.await(copy.readAll(Match.of(Add.class).orderBy("amount"))))
        .isEqualTo(Stream.concat(written.stream(), Stream.of(newest)).toList());
  }

  record MergedQueue() implements Program {
    @Override
    public void define(Rules rules) {
      rules.bag(Add.class, rules.hashed(Long.class), Add::key).merge((_, next) -> next);
    }
  }

  @Test
  void equalValuesAreOldestFirstOnceTheirBagHasLostItsMerge() {
    Script script = new Script(3, 1, new MergedQueue());
    List<Add> written = new Random(1).longs(30).mapToObj(key -> new Add(key, 1)).toList();
    for (Add add : written) {
      script.await(script.space.write(add));
      script.runFor(Duration.ofMillis(2).toNanos());
    }
    AsyncSpace plain = script.deploy(new Queue());
    script.finish();

    for (AsyncSpace space : List.of(plain, copy(script, written.size(), 1))) {
      assertThat(script.await(space.readAll(Match.of(Add.class).orderBy("amount"))))
          .isEqualTo(written);
    }
  }

  record Unindexed() implements Program {
    @Override
    public void define(Rules rules) {
      rules.bag(Add.class, rules.hashed(Long.class), Add::key);
    }
  }

  record Consumed() implements Program {
    @Override
    public void define(Rules rules) {
      var adds = rules.bag(Add.class, rules.hashed(Long.class), Add::key).merge((_, next) -> next);
      rules.rule("add", adds).fire((_, _) -> {});
    }
  }

  /** What happens between one write of equal values and the read of them. */
  enum Meanwhile {
    NOTHING,
    THE_INDEX_COMES_LATER,
    THE_MERGE_COMES_LATER,
    A_RESTORE,
    A_CANCELLED_TAKE
  }

  @ParameterizedTest
  @EnumSource
  void oneWritesEqualValuesKeepTheirOrderOnceTheirBagHasLostItsMerge(Meanwhile event) {
    Script script =
        new Script(
            3, 1, event == Meanwhile.THE_MERGE_COMES_LATER ? new Queue() : new MergedQueue());
    List<Add> written = new Random(1).longs(30).mapToObj(key -> new Add(key, 1)).toList();
    script.await(script.space.write(written));
    String name = "test";
    switch (event) {
      case NOTHING -> {}
      case THE_INDEX_COMES_LATER -> script.deploy(new Unindexed());
      case THE_MERGE_COMES_LATER -> script.deploy(new MergedQueue());
      case A_RESTORE -> name = copy(script, written.size(), 1).spec().name();
      case A_CANCELLED_TAKE -> cancelATake(script, written.get(7));
    }
    Client client = script.clients.operator();
    int id = script.await(client.space(name)).spec().id();
    script.await(client.awaitRevision(script.await(script.clients.upgradeJudged(id, new Queue()))));

    AsyncSpace plain =
        script.await(new SimClients("late", script.world, script.cluster).operator().space(name));
    assertThat(script.await(plain.readAll(Match.of(Add.class).orderBy("amount"))))
        .isEqualTo(written);
  }

  private static void cancelATake(Script script, Add tuple) {
    Runnable mend =
        script
            .world
            .network()
            .cut(
                script.cluster.nodes().stream().map(SimNode::address).toList(),
                List.of(script.clients.process.address()));
    var take = script.space.take(Match.of(Add.class).at(tuple.key));
    script.runFor(Duration.ofMillis(100).toNanos());
    take.cancel(true);
    mend.run();
    script.runFor(Duration.ofSeconds(5).toNanos());
  }

  @Test
  void soDoThoseThatWaitedForAPausedRule() {
    Script script = new Script(3, 1, new Consumed());
    script.await(script.clients.pause(script.spec, "add", true));
    script.runFor(Duration.ofSeconds(1).toNanos());
    List<Add> written = new Random(1).longs(30).mapToObj(key -> new Add(key, 1)).toList();
    script.await(script.space.write(written));

    AsyncSpace plain = script.deploy(new Queue());
    assertThat(script.await(plain.readAll(Match.of(Add.class).orderBy("amount"))))
        .isEqualTo(written);
  }

  private static AsyncSpace copy(Script script, int tuples, int partitions) {
    Client client = script.clients.operator();
    var file = new ByteArrayOutputStream();
    assertThat(script.await(Backup.save(client, "test", file)).tuples()).isEqualTo(tuples);
    script.await(
        Restore.from(
            client,
            new ByteArrayInputStream(file.toByteArray()),
            Optional.of("copy"),
            OptionalInt.of(partitions)));

    return script.await(client.space("copy"));
  }
}
