package blackboard.sim;

import static org.assertj.core.api.Assertions.assertThat;

import blackboard.api.Program;
import blackboard.client.BlackboardException.Reason;
import blackboard.client.Match;
import blackboard.client.takes.Handover;
import blackboard.client.transport.ReplyRoom;
import blackboard.wire.memory.Account;
import blackboard.wire.memory.Charge;
import blackboard.wire.memory.Use;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.junit.jupiter.api.Test;

class WordyTakesTest {
  enum State {
    WAITING_FOR_THE_SECOND_APPROVAL_OF_THE_REGIONAL_OFFICE_AFTER_THE_CUSTOMER_HAS_CHANGED_THE_ADDRESS_OF_DELIVERY_FOR_THE_THIRD_TIME_IN_ONE_WEEK
  }

  record Report(long id, List<State> states) {}

  @Test
  void aKeyedTakeBringsNoMoreThanItsServerCanWriteAsText() {
    Program store = rules -> rules.bag(Report.class, rules.hashed(Long.class), Report::id);
    var script = new Script(1, 1, store);
    State state = State.values()[0];
    var report = new Report(1, Collections.nCopies(1000, state));
    script.await(script.space.write(Collections.nCopies(1000, report)));
    var memory = new Account(96 << 20);
    try (Charge charge = memory.open(Use.REPLIES)) {
      var server = script.space.charging(new ReplyRoom(memory, charge)).once("batch");
      List<Report> taken = script.await(server.take(Match.of(Report.class), 1000, Duration.ZERO));

      assertThat(1000L * taken.size() * state.name().length())
          .isBetween(1L, memory.readersRoomBytes() / 2);
    }
  }

  @Test
  void oneTupleThatIsTooMuchForItsServerStaysWhereItIs() {
    Program store = rules -> rules.bag(Report.class, rules.hashed(Long.class), Report::id);
    var script = new Script(1, 1, store);
    State state = State.values()[0];
    script.await(script.space.write(new Report(1, Collections.nCopies(1_000_000, state))));
    Function<Long, CompletableFuture<Handover<Report>>> takeAtServerOf =
        heapBytes -> {
          var memory = new Account(heapBytes);
          var room = new ReplyRoom(memory, memory.open(Use.REPLIES));
          return script
              .space
              .charging(room)
              .once("batch")
              .takeFor(
                  Match.of(Report.class),
                  1,
                  Optional.empty(),
                  Duration.ZERO,
                  _ -> room.measure(1_000_000L * state.name().length()));
        };

    for (int attempt = 0; attempt < 2; attempt++) {
      assertThat(Depot.failureOf(script, takeAtServerOf.apply(96L << 20)).reason())
          .isEqualTo(Reason.TOO_LARGE);
      assertThat(script.await(script.space.count(Match.of(Report.class)))).isOne();
    }
    assertThat(script.await(takeAtServerOf.apply(1L << 30)).tuples()).hasSize(1);
  }
}
