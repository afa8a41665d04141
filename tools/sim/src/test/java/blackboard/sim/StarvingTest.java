package blackboard.sim;

import static blackboard.sim.Timeline.MILLIS;
import static org.assertj.core.api.Assertions.assertThat;

import blackboard.api.Program;
import blackboard.api.Rules;
import blackboard.client.Match;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Old tasks that a hot key wakes in vain, over and over, keep nothing else from its turn. */
class StarvingTest {
  private static final long PLENTY = 1L << 40;

  record Account(long id, long balance) {}

  record Transfer(long from, long to, long amount, boolean repeats) {}

  /** Its task has no inputs. */
  record Notice(long at, long to) {}

  record Sent(long to) {}

  /** Ten accounts lie on each of five partitions. The test is one that cannot be indexed. */
  record Paying() implements Program {
    @Override
    public void define(Rules rules) {
      var ids = rules.ranged(50);
      var accounts = rules.table(Account.class, ids, Account::id);
      var sent = rules.bag(Sent.class, ids, Sent::to);
      var transfers = rules.bag(Transfer.class, ids, Transfer::from);
      rules
          .rule("notify", rules.bag(Notice.class, ids, Notice::at))
          .fire((it, out) -> out.emit(sent, new Sent(it.to)));
      rules
          .rule("transfer", transfers)
          .with(accounts.existing(Transfer::from))
          .with(accounts.existing(Transfer::to))
          .when((it, from, _) -> Long.compare(from.get().balance, it.amount) >= 0)
          .fire((it, from, to, out) -> {
            from.set(new Account(it.from, from.get().balance - it.amount));
            to.set(new Account(it.to, to.get().balance + it.amount));
            if (it.repeats) {
              out.emit(transfers, it);
            } else {
              out.emit(sent, new Sent(it.to));
            }
          });
    }
  }

  private final Script script = new Script(3, 5, new Paying());

  /** The payer is on the account's partition, or on one that reserves it from afar. */
  @ParameterizedTest
  @CsvSource({"1, 1", "1, 11", "1, 41", "3, 1", "3, 21"})
  void aTaskPassesOlderOnesThatNeedOtherPartitions(int older, long payer) {
    script.await(
        script.space.write(
            LongStream.range(0, 50).mapToObj(id -> new Account(id, PLENTY)).toList()));
    for (long i = 1; i <= older; i++) {
      script.await(script.space.write(new Transfer(0, 10 * i, 4 * PLENTY, false)));
    }
    script.finish();
    script.await(script.space.write(new Transfer(payer, 0, 1, true)));
    for (Record younger : List.of(new Transfer(0, 40, 5, false), new Notice(0, 40))) {
      script.await(script.space.write(younger));
      assertThat(
              script.await(script.space.take(Match.of(Sent.class).at(40L), Duration.ofSeconds(2))))
          .as("%s", younger)
          .isPresent();
    }
  }

  @Test
  void aWriteWaitsOnlyForTheTasksAtItsKey() {
    script.await(script.space.write(new Account(0, 0), new Account(1, PLENTY)));
    script.await(
        script.space.write(Collections.nCopies(20_000, new Transfer(0, 1, PLENTY, false))));
    script.await(script.space.write(new Transfer(2, 1, 5, false)));
    script.finish();
    script.await(script.space.write(new Transfer(1, 0, 1, true)));
    var written = script.space.write(new Account(2, 5));
    script.world.timeline().runUntil(written::isDone, 200 * MILLIS);
    assertThat(written).isCompleted();
  }
}
