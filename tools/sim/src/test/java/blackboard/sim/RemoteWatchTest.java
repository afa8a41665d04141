package blackboard.sim;

import static org.assertj.core.api.Assertions.assertThat;

import blackboard.api.Program;
import blackboard.api.Rules;
import blackboard.client.Match;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** A watch hears of every change, also when the task that makes it runs on another partition. */
class RemoteWatchTest {
  private static final long HERE = 1;
  private static final long THERE = 99;
  private static final int TASKS = 100;

  record Add(long to) {}

  record Total(long id, long value, int[] ballast) {}

  record Raise(long to, long number) {}

  record Clear(long to) {}

  record Alarm(long id, long number) {}

  record Counting(int ballast) implements Program {
    @Override
    public void define(Rules rules) {
      var keys = rules.ranged(100);
      var totals = rules.table(Total.class, keys, Total::id);
      var alarms = rules.bag(Alarm.class, keys, Alarm::id);
      int size = ballast;
      rules
          .rule("add", rules.bag(Add.class, keys, _ -> HERE))
          .with(totals.slot(Add::to))
          .fire((add, total, _) -> {
            long before = total.orElse(new Total(0, 0, new int[0])).value();
            total.set(new Total(add.to(), before + 1, new int[size]));
          });
      rules
          .rule("raise", rules.bag(Raise.class, keys, _ -> HERE))
          .with(alarms.all(Raise::to))
          .fire((raise, _, out) -> out.emit(alarms, new Alarm(raise.to(), raise.number())));
      rules
          .rule("clear", rules.bag(Clear.class, keys, _ -> HERE))
          .with(alarms.take(Clear::to))
          .fire((_, _, _) -> {});
    }
  }

  @Test
  void everyValueOfARowIsSeenInOrder() {
    for (int ballast : List.of(0, 2000)) {
      Script script = new Script(3, 2, new Counting(ballast));
      String cursor = script.await(script.space.watch(Match.of(Total.class).at(THERE)));
      script.await(
          script.space.write(LongStream.range(0, TASKS).mapToObj(_ -> new Add(THERE)).toList()));
      script.finish();

      assertThat(script.await(script.space.poll(cursor, Total.class, Duration.ZERO)).tuples())
          .extracting(Total::value)
          .isEqualTo(LongStream.rangeClosed(1, TASKS).boxed().toList());
    }
  }

  @Test
  void aTupleThatIsAddedAndTakenAtOnceIsSeenAndNotKept() {
    Script script = new Script(3, 2, new Counting(0));
    String cursor = script.await(script.space.watch(Match.of(Alarm.class).at(THERE)));
    var steps = new ArrayList<Record>();
    for (int number = 0; number < TASKS; number++) {
      steps.addAll(List.of(new Raise(THERE, number), new Clear(THERE)));
    }
    steps.add(new Raise(THERE, TASKS));
    script.await(script.space.write(steps));
    script.finish();

    List<Alarm> seen = script.await(script.space.poll(cursor, Alarm.class, Duration.ZERO)).tuples();
    assertThat(seen).hasSize(TASKS + 1).doesNotHaveDuplicates();
    assertThat(script.readAll(Alarm.class)).containsExactly(seen.getLast());
  }
}
