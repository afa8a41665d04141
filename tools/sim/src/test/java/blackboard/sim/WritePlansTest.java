package blackboard.sim;

import static blackboard.sim.Timeline.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import blackboard.api.Program;
import blackboard.api.Rules;
import blackboard.client.AsyncSpace;
import blackboard.client.BlackboardException.Reason;
import blackboard.client.BlackboardException.Refused;
import blackboard.client.Saved;
import blackboard.client.idempotency.TupleSource;
import blackboard.core.limits.Limits;
import blackboard.program.Schema;
import blackboard.program.error.ProgramException;
import blackboard.wire.FormatLevel;
import blackboard.wire.space.Reply;
import blackboard.wire.space.Request;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * A repeat of a keyed write follows what its first attempt decided, whatever was deployed since.
 */
class WritePlansTest {
  /** A deploy that moved common values would be refused. */
  private static final long RARE = 4711;

  private static final int PARTITIONS = 7;

  record Payment(long id, long kind) {}

  record Paid(long id) {}

  /** The shift says where the rare payments go. */
  record Bank(long shift) implements Program {
    @Override
    public void define(Rules rules) {
      var ids = rules.hashed(Long.class);
      var paid = rules.bag(Paid.class, ids, Paid::id);
      rules
          .rule(
              "pay", rules.bag(Payment.class, ids, it -> it.id() + (it.kind() == RARE ? shift : 0)))
          .fire((payment, out) -> out.emit(paid, new Paid(payment.id())));
    }
  }

  /** Stands for a text that the first program reads, and the second refuses or reads otherwise. */
  record Text(boolean isRefused, boolean isLaterPart) implements TupleSource {
    @Override
    public List<Record> under(Schema program) {
      boolean isFirst = program.program().equals(new Bank(0));
      if (!isFirst && isRefused) throw new Refused(Reason.INVALID, "its constructor threw");
      return payments(50, isFirst ? RARE : 1);
    }

    @Override
    public OptionalLong fingerprint() {
      return OptionalLong.of(1);
    }
  }

  private Script script = new Script(3, PARTITIONS, new Bank(0));

  private static List<Record> payments(int count, long kind) {
    return LongStream.range(0, count).<Record>mapToObj(id -> new Payment(id, kind)).toList();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 50, 60_000})
  void aWriteThatHasMovedNeedsNoEarlierProgram(int count) {
    Saved first = script.await(script.space.once("k").write(payments(count, RARE)));
    AsyncSpace space = deployForOneWhoCannotLoadTheOthers();

    assertThat(script.await(space.once("k").write(payments(count, RARE))).versions())
        .isEqualTo(first.versions());
    assertPaidOnce(count);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void norDoesATextThatIsNowReadOtherwiseOrRefused(boolean isRefused) {
    var text = new Text(isRefused, false);
    Saved first = script.await(write(script.space, text));
    AsyncSpace space = deployForOneWhoCannotLoadTheOthers();

    assertThat(script.await(write(space, text)).versions()).isEqualTo(first.versions());
    assertPaidOnce(50);
  }

  @Test
  void norDoesFinishingAWriteThatWasSavedInPart() {
    var writes = new AtomicInteger();
    var full = new Reply.Refused(Reply.Why.FULL, "no room");
    var refuseThree =
        new Interception(it ->
            it instanceof Request.Write && writes.getAndIncrement() < 3
                ? Optional.of(full)
                : Optional.empty());
    script = new Script(3, PARTITIONS, new Bank(0), Limits.forHeap(1L << 30), refuseThree);
    Depot.failureOf(script, script.space.once("k").write(payments(50, RARE)));
    script.finish();
    assertThat(script.readAll(Paid.class)).hasSizeBetween(1, 49);
    AsyncSpace space = deployForOneWhoCannotLoadTheOthers();

    Saved finished = script.await(space.once("k").write(payments(50, RARE)));
    assertThat(script.await(space.once("k").write(payments(50, RARE))).versions())
        .isEqualTo(finished.versions());
    assertPaidOnce(50);
  }

  @Test
  void aWriteOfAsManyOtherTuplesIsStillRefused() {
    script.await(script.space.once("k").write(payments(50, RARE)));
    script.finish();
    AsyncSpace space = script.deploy(new Bank(1));

    assertThat(Depot.failureOf(script, space.once("k").write(payments(50, 1))))
        .hasMessageContaining("a different request");
  }

  @Test
  void aLargePlanLastsWhileItsRepeatIsRetried() {
    AsyncSpace patient = script.space.within(Duration.ofMinutes(5));
    script.await(patient.once("k").write(payments(2000, RARE)));
    script.runFor(590 * SECONDS);
    List<String> nodes = script.cluster.nodes().stream().map(SimNode::address).toList();
    Runnable mend = script.world.network().cut(List.of(script.clients.process.address()), nodes);
    var repeat = patient.once("k").write(payments(2000, RARE));
    script.runFor(200 * SECONDS);
    mend.run();

    script.await(repeat);
    assertPaidOnce(2000);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void withoutAPlanALaterPartIsKnownByTheProgramThatReadIt(boolean isRefused) {
    script = new Script(3, PARTITIONS, new Bank(0), FormatLevel.FLOOR);
    var text = new Text(isRefused, true);
    AsyncSpace space = script.deploy(new Bank(1));
    Saved first = script.await(space.once("k").writeMoreFrom(payments(50, RARE), text));

    assertThat(script.await(write(space, text)).versions()).isEqualTo(first.versions());
    assertPaidOnce(50);
  }

  private static CompletableFuture<Saved> write(AsyncSpace space, Text text) {
    return space.once("k").writeFrom(() -> text.under(space.schema()), text);
  }

  private AsyncSpace deployForOneWhoCannotLoadTheOthers() {
    script.finish();
    var _ = script.deploy(new Bank(1));
    var client =
        new SimClients(
            "blind",
            script.world,
            script.cluster,
            (jar, layout) -> {
              Schema schema = script.cluster.load(jar, layout);
              if (schema.program().equals(new Bank(1))) return schema;
              throw new ProgramException("it cannot start", new OutOfMemoryError());
            });
    return script.await(client.operator().space("test"));
  }

  private void assertPaidOnce(int count) {
    script.finish();
    assertThat(script.readAll(Paid.class)).hasSize(count).doesNotHaveDuplicates();
  }
}
