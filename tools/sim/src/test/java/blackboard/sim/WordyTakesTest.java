package blackboard.sim;

import static org.assertj.core.api.Assertions.assertThat;

import blackboard.api.Program;
import blackboard.client.Match;
import blackboard.client.transport.ReplyRoom;
import blackboard.wire.memory.Account;
import blackboard.wire.memory.Charge;
import blackboard.wire.memory.Use;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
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
}
