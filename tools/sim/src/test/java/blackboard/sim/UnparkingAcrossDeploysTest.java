package blackboard.sim;

import static org.assertj.core.api.Assertions.assertThat;

import blackboard.api.Program;
import blackboard.api.Rules;
import blackboard.client.AsyncSpace;
import blackboard.client.BlackboardException.Refused;
import blackboard.client.parked.Unparking;
import blackboard.wire.FormatLevel;
import java.util.Optional;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A client that has missed a deploy retries and discards as one that has heard of it. */
class UnparkingAcrossDeploysTest {
  private static final int EACH = 6;

  record Memo(long id) {}

  record Payment(long id) {}

  enum Payments {
    NONE,
    LOOSE,
    GUARDED
  }

  record Office(Payments payments) implements Program {
    @Override
    public void define(Rules rules) {
      var ids = rules.hashed(Long.class);
      rules.rule("note", rules.bag(Memo.class, ids, Memo::id)).fire((_, _) -> fail());
      if (payments == Payments.NONE) return;
      var bag = rules.bag(Payment.class, ids, Payment::id);
      if (payments == Payments.GUARDED) bag.neverDiscard("money would vanish");
      rules.rule("pay", bag).fire((_, _) -> fail());
    }

    private static void fail() {
      throw new IllegalStateException("not yet");
    }
  }

  @ParameterizedTest
  @CsvSource({
    "5, NONE, LOOSE, false",
    "6, NONE, GUARDED, false",
    "5, NONE, LOOSE, true",
    "6, NONE, GUARDED, true",
    "5, LOOSE, GUARDED, true",
    "6, GUARDED, LOOSE, true"
  })
  void allMeansAllOrNone(int level, Payments before, Payments after, boolean discards) {
    var script = new Script(3, 3, new Office(before), new FormatLevel(level));
    var client = new SimClients("behind", script.world, script.cluster).operator();
    AsyncSpace behind = script.await(client.space("test"));
    AsyncSpace present = script.deploy(new Office(after));
    script.await(present.write(LongStream.range(0, EACH).mapToObj(Memo::new).toList()));
    script.await(present.write(LongStream.range(0, EACH).mapToObj(Payment::new).toList()));
    script.finish();
    assertThat(behind.open.partitions.savedRevision()).isOne();

    // The space itself would first fetch the map, and no node here has missed the deploy.
    var call = new Unparking(behind, behind.types()).unpark(Optional.empty(), discards);
    if (discards && after == Payments.GUARDED) {
      assertThat(Depot.failureOf(script, call))
          .isInstanceOf(Refused.class)
          .hasMessageContaining("money would vanish");
      assertThat(script.await(present.parked(1)).total()).isEqualTo(2 * EACH);
    } else {
      assertThat(script.await(call)).isEqualTo(2 * EACH);
    }
  }
}
