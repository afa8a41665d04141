package blackboard.sim;

import static org.assertj.core.api.Assertions.assertThat;

import blackboard.api.Program;
import blackboard.api.Rule;
import blackboard.api.Rules;
import blackboard.api.Table;
import java.util.List;
import java.util.function.ToLongFunction;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** One partition's emits fire in their order at a key, by whichever ways they reach their bags. */
class EmitOrderTest {
  private static final int KEYS = 12;

  /** Emits a tuple to one bag for each letter. */
  record Say(long key, String letters) {}

  /** The same, but only it may emit to the bag that is read with {@code all}. */
  record Swear(long key, String letters) {}

  /** Its task runs as it arrives. */
  record Plain(long key) {}

  record Tested(long key) {}

  record Whole(long key) {}

  record Gift(long key) {}

  /** Waits for a gift at a key. */
  record Wish(long key) {}

  record Heard(long key, String letters) {}

  record Speaking() implements Program {
    @Override
    public void define(Rules rules) {
      var keys = rules.ranged(KEYS);
      var heard = rules.table(Heard.class, keys, Heard::key);
      var says = rules.bag(Say.class, keys, _ -> 0L);
      var plain = rules.bag(Plain.class, keys, Plain::key);
      var tested = rules.bag(Tested.class, keys, Tested::key);
      var whole = rules.bag(Whole.class, keys, Whole::key);
      var gifts = rules.bag(Gift.class, keys, Gift::key);
      rules
          .rule("wish", rules.bag(Wish.class, keys, _ -> 0L))
          .with(gifts.take(Wish::key))
          .fire((_, _, _) -> {});
      hear(rules.rule("plain", plain), heard, Plain::key, "p");
      hear(rules.rule("tested", tested).when(it -> it.key() >= 0), heard, Tested::key, "t");
      hear(rules.rule("whole", whole), heard, Whole::key, "w");
      rules
          .rule("say", says)
          .fire((say, out) -> {
            for (char letter : say.letters().toCharArray()) {
              if (letter == 'p') {
                out.emit(plain, new Plain(say.key()));
              } else {
                out.emit(tested, new Tested(say.key()));
              }
            }
          });
      rules
          .rule("swear", rules.bag(Swear.class, keys, _ -> 0L))
          .with(whole.all(Swear::key))
          .fire((swear, _, out) -> {
            for (char letter : swear.letters().toCharArray()) {
              if (letter == 'p') {
                out.emit(plain, new Plain(swear.key()));
              } else {
                out.emit(whole, new Whole(swear.key()));
              }
            }
            out.emit(gifts, new Gift(swear.key()));
            out.emit(says, new Say(swear.key(), "p"));
          });
    }

    private static <T> void hear(
        Rule<T> rule, Table<Long, Heard> heard, ToLongFunction<T> key, String letter) {
      rule.with(heard.slot())
          .fire((it, slot, _) -> {
            String before = slot.exists() ? slot.get().letters() : "";
            slot.set(new Heard(key.applyAsLong(it), before + letter));
          });
    }
  }

  private final Script script = new Script(3, 3, new Speaking());

  @ParameterizedTest
  @ValueSource(strings = {"p t", "pt", "pptp ttp"})
  void aTupleThatMustBeTestedOvertakesNoneThatRunsOnArrival(String words) {
    for (long key = 0; key < KEYS; key++) {
      long at = key;
      script.await(
          script.space.write(Stream.of(words.split(" ")).map(it -> new Say(at, it)).toList()));
    }
    assertHeardEverywhere(words.replace(" ", ""));
  }

  /** Each ends with one more letter, from a later task of the same batch. */
  @ParameterizedTest
  @ValueSource(strings = {"w", "wp", "pwpwp"})
  void norIsOneOvertakenWhoseBagARoundHolds(String word) {
    script.await(
        script.space.write(LongStream.range(0, KEYS).mapToObj(it -> new Swear(it, word)).toList()));
    assertHeardEverywhere(word + "p");
  }

  @Test
  void aTupleThatARoundEmitsToAKeyThatItHoldsWakesItsTasks() {
    long far = KEYS - 1;
    script.await(
        script.space.write(new Wish(far), new Swear(far, "w"), new Swear(far, "w"), new Wish(far)));
    script.finish();
    assertThat(script.readAll(Wish.class)).isEmpty();
  }

  private void assertHeardEverywhere(String letters) {
    script.finish();
    List<String> heard = script.readAll(Heard.class).stream().map(Heard::letters).toList();
    assertThat(heard).hasSize(KEYS).containsOnly(letters);
  }
}
