package blackboard.sim;

import static org.assertj.core.api.Assertions.assertThat;

import blackboard.api.Program;
import blackboard.api.Rules;
import blackboard.client.AsyncSpace;
import blackboard.client.Backup;
import blackboard.client.BlackboardException.Refused;
import blackboard.client.Restore;
import blackboard.client.parked.Unparking;
import blackboard.wire.FormatLevel;
import blackboard.wire.space.Reply;
import blackboard.wire.space.Reply.Unparked.Rest;
import blackboard.wire.space.Request;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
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
    "7,  NONE, LOOSE, false",
    "8,  NONE, GUARDED, false",
    "7,  NONE, LOOSE, true",
    "8,  NONE, GUARDED, true",
    "7,  LOOSE, GUARDED, true",
    "8,  GUARDED, LOOSE, true"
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
    var call = new Unparking(behind.context, behind.types()).unpark(Optional.empty(), discards);
    if (discards && after == Payments.GUARDED) {
      assertThat(Depot.failureOf(script, call))
          .isInstanceOf(Refused.class)
          .hasMessageContaining("money would vanish");
      assertThat(script.await(present.parked(1)).total()).isEqualTo(2 * EACH);
    } else {
      assertThat(script.await(call)).isEqualTo(2 * EACH);
    }
  }

  private static Script leaveOut(Payments payments, FormatLevel level) {
    var script = new Script(3, 1, new Office(payments), level);
    script.await(script.space.write(LongStream.range(0, EACH).mapToObj(Payment::new).toList()));
    script.finish();
    var _ = script.deploy(new Office(Payments.NONE));
    script.finish();
    return script;
  }

  @ParameterizedTest
  @CsvSource({"LOOSE", "GUARDED"})
  void aLeaderJudgesALeftOutBagForAClientThatDoesNot(Payments payments) {
    Script script = leaveOut(payments, FormatLevel.FLOOR);
    var open = script.space.open;
    var call =
        open.client.onLoop(() ->
            open.partitions.change(
                0,
                id -> new Request.Unpark(id, 1, Optional.empty(), true, Optional.empty()),
                Reply.Unparked.class,
                30_000));

    assertJudgedAs(payments, script, call.thenApply(Reply.Unparked::count));
  }

  @ParameterizedTest
  @CsvSource({"LOOSE", "GUARDED"})
  void theCopyOfACopyKnowsWhetherALeftOutBagMayGo(Payments payments) {
    Script script = leaveOut(payments, FormatLevel.NEWEST);
    var client = script.clients.operator();
    String name = "test";
    for (int partitions = 1; partitions <= 2; partitions++) {
      var file = new ByteArrayOutputStream();
      script.await(Backup.save(client, name, file));
      name = "copy" + partitions;
      script.await(
          Restore.from(
              client,
              new ByteArrayInputStream(file.toByteArray()),
              Optional.of(name),
              OptionalInt.of(partitions)));
    }

    assertJudgedAs(payments, script, discardAll(script.await(client.space(name))));
  }

  private static void assertJudgedAs(
      Payments payments, Script script, CompletableFuture<Long> call) {
    if (payments == Payments.GUARDED) {
      assertThat(Depot.failureOf(script, call))
          .isInstanceOf(Refused.class)
          .hasMessageContaining("Payment");
    } else {
      assertThat(script.await(call)).isEqualTo(EACH);
    }
  }

  private static CompletableFuture<Long> discardAll(AsyncSpace space) {
    return new Unparking(space.context, space.types()).unpark(Optional.empty(), true);
  }

  record MergedMemos() implements Program {
    @Override
    public void define(Rules rules) {
      var memos =
          rules.bag(Memo.class, rules.hashed(Long.class), Memo::id).merge((_, next) -> next);
      rules.rule("note", memos).fire((_, _) -> Office.fail());
    }
  }

  @Test
  void aMergedBagKeepsWhatItParksBetweenThePagesOfADiscard() {
    var script = new Script(3, 1, new MergedMemos());
    script.await(script.space.write(LongStream.range(0, 4200).mapToObj(Memo::new).toList()));
    script.finish();
    var rest = dropPage(script, Optional.empty());
    assertThat(rest).isPresent();
    // Some are merged into tuples that were parked before.
    var later = LongStream.range(4100, 4400).mapToObj(Memo::new).toList();
    script.await(script.space.write(later));
    script.finish();

    assertThat(dropPage(script, rest)).isEmpty();
    assertThat(script.readAll(Memo.class)).containsExactlyInAnyOrderElementsOf(later);
  }

  private static Optional<Rest> dropPage(Script script, Optional<Rest> rest) {
    var open = script.space.open;
    return script
        .await(
            open.client.onLoop(() ->
                open.partitions.change(
                    0,
                    id -> new Request.Unpark(id, 0, Optional.empty(), true, rest),
                    Reply.Unparked.class,
                    30_000)))
        .rest();
  }
}
