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
