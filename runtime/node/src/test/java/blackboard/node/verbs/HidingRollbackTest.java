package blackboard.node.verbs;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import blackboard.api.Program;
import blackboard.api.Rules;
import blackboard.client.Blackboard;
import blackboard.client.BlackboardException.Refused;
import blackboard.client.Deployment;
import blackboard.client.Match;
import blackboard.client.Space;
import blackboard.node.Embedded;
import java.time.Duration;
import java.util.OptionalInt;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A rollback past a conversion. */
class HidingRollbackTest {
  @AutoClose static final Embedded embedded = Embedded.start();

  record Payment(long id, int euros) {}

  record PaymentV2(long id, long cents) {}

  static class InEuros implements Program {
    @Override
    public void define(Rules rules) {
      rules.bag(Payment.class, rules.hashed(Long.class), Payment::id);
    }
  }

  static class InCents implements Program {
    @Override
    public void define(Rules rules) {
      var ids = rules.hashed(Long.class);
      var payments = rules.bag(PaymentV2.class, ids, PaymentV2::id);
      rules
          .rule("convert", rules.bag(Payment.class, ids, Payment::id))
          .fire((old, out) -> out.emit(payments, new PaymentV2(old.id, old.euros * 100L)));
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void itIsRefusedUntilTheTuplesAreGoneOrTheCallerInsists(boolean insists) {
    Blackboard cluster = embedded.client();
    Space first = embedded.deploy(new InEuros());
    String name = first.spec().name();
    String inEuros = first.spec().program();
    first.write(new Payment(1, 5));
    Space space = embedded.deploy(name, new InCents(), Deployment.DEFAULT);
    assertThat(space.await(Duration.ofMinutes(1)).finished()).isTrue();
    var converted = Match.of(PaymentV2.class);

    assertThatThrownBy(() -> cluster.rollback(name, OptionalInt.empty()))
        .isInstanceOf(Refused.class)
        .hasMessageContainingAll("PaymentV2[id=1, cents=500]", "--hide-tuples");
    if (insists) {
      assertThat(cluster.rollbackHidingTuples(name, OptionalInt.empty()).program())
          .isEqualTo(inEuros);
      cluster.rollback(name, OptionalInt.empty());
    }
    assertThat(cluster.space(name).take(converted)).contains(new PaymentV2(1, 500));
    assertThat(cluster.rollback(name, OptionalInt.empty()).program()).isEqualTo(inEuros);
  }
}
