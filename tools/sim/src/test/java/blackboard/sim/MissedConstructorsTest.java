package blackboard.sim;

import static blackboard.sim.Timeline.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import blackboard.api.Program;
import blackboard.api.Rules;
import blackboard.client.AsyncSpace;
import blackboard.client.Completion;
import blackboard.client.Leased;
import blackboard.client.Match;
import blackboard.client.Saved;
import blackboard.client.idempotency.TupleSource;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** A client that has missed a deploy must not let the old constructor change a tuple. */
@SuppressWarnings("SameNameButDifferent") // A type keeps its name through an upgrade.
class MissedConstructorsTest {
  record Capped() implements Program {
    record Pay(long id, long cents) {
      Pay {
        cents = Math.min(cents, 100);
      }
    }

    @Override
    public void define(Rules rules) {
      rules.bag(Pay.class, rules.hashed(Long.class), Pay::id);
    }
  }

  record Free() implements Program {
    record Pay(long id, long cents) {}

    @Override
    public void define(Rules rules) {
      rules.bag(Pay.class, rules.hashed(Long.class), Pay::id);
    }
  }

  private static final Duration MINUTE = Duration.ofMinutes(1);
  private static final Match<Record> ANY = Match.of("Pay");
  private static final Free.Pay PAY = new Free.Pay(0, 5000);

  private final Script script = new Script(3, 3, new Capped());
  private final AsyncSpace behind = open("behind");

  @Test
  void aTake() {
    script.await(upgrade().write(PAY));

    assertThat(script.await(behind.take(ANY.at(0L)))).contains(PAY);
  }

  @Test
  void aLeaseThatWaits() {
    var lease = behind.lease(ANY.at(0L), MINUTE, MINUTE);
    script.await(upgrade().write(PAY));

    assertThat(script.await(lease).map(Leased::tuple)).contains(PAY);
  }

  @Test
  void aPollThatWaits() {
    var poll = behind.poll(script.await(behind.watch(ANY)), Record.class, MINUTE);
    script.await(upgrade().write(PAY));

    assertThat(script.await(poll).tuples()).containsExactly(PAY);
  }

  @Test
  void aText() {
    AsyncSpace present = upgrade();
    script.await(write(behind, text(0, 1)));

    assertThat(script.await(present.readAll(ANY))).containsExactly(PAY);
  }

  @Test
  void aTextUnderAKeyAndItsRepeat() {
    AsyncSpace present = upgrade();
    script.await(write(behind.once("k"), text(0, 1)));
    script.await(write(present.once("k"), text(0, 1)));

    assertThat(script.await(present.readAll(ANY))).containsExactly(PAY);
  }

  @Test
  void theTextOfACompletion() {
    script.await(behind.write(new Capped.Pay(7, 1)));
    String lease = script.await(behind.lease(ANY, MINUTE, MINUTE)).orElseThrow().lease();
    AsyncSpace present = upgrade();
    script.await(
        behind.completeOneFrom(earlier ->
            List.of(new Completion(lease, text(0, 1).under(earlier.orElseGet(behind::schema))))));

    assertThat(script.await(present.read(ANY.at(0L), MINUTE))).contains(PAY);
  }

  @Test
  void aCallersOwnOlderRecordIsStillWritten() {
    AsyncSpace present = upgrade();
    script.await(behind.write(new Capped.Pay(0, 5000)));

    assertThat(script.await(present.readAll(ANY))).containsExactly(new Free.Pay(0, 100));
  }

  @Test
  void textsThatDeploysOvertakeAreSavedWholeAndOnce() {
    List<CompletableFuture<Saved>> writes = new ArrayList<>();
    var spec = script.spec;
    for (int round = 0; round < 6; round++) {
      var deploy = script.clients.upgrade(spec, round % 2 == 0 ? new Free() : new Capped());
      for (int i = 0; i < 100; i++) {
        AsyncSpace space = i % 4 == 0 ? behind.once("k" + writes.size()) : behind;
        writes.add(write(space, text(8L * writes.size(), 8)));
        script.runFor(SECONDS / 500);
      }
      spec = script.await(deploy);
      writes.forEach(script::await);
    }

    assertThat(script.await(behind.readAll(Match.of(Free.Pay.class))))
        .extracting(Free.Pay::id)
        .doesNotHaveDuplicates()
        .hasSize(8 * writes.size());
  }

  private static CompletableFuture<Saved> write(AsyncSpace space, TupleSource text) {
    return space.writeFrom(() -> text.under(space.schema()), text);
  }

  private static TupleSource text(long firstId, int count) {
    return program ->
        LongStream.range(firstId, firstId + count)
            .<Record>mapToObj(id ->
                program.program() instanceof Free
                    ? new Free.Pay(id, 5000)
                    : new Capped.Pay(id, 5000))
            .toList();
  }

  /** It is over before an idle client asks for the map again. */
  private AsyncSpace upgrade() {
    script.await(script.clients.upgrade(script.spec, new Free()));
    AsyncSpace present = open("present");
    while (script.await(present.stats()).stream().anyMatch(it -> it.revision() < 2)) {
      script.runFor(SECONDS / 100);
    }
    return present;
  }

  private AsyncSpace open(String name) {
    return script.await(
        new SimClients(name, script.world, script.cluster).operator().space("test"));
  }
}
