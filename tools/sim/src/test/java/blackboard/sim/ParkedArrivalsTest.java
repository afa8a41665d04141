package blackboard.sim;

import static org.assertj.core.api.Assertions.assertThat;

import blackboard.api.Program;
import blackboard.api.Rules;
import blackboard.client.AsyncSpace;
import blackboard.client.Backup;
import blackboard.client.BlackboardException.Unknown;
import blackboard.client.Client;
import blackboard.client.Match;
import blackboard.client.Parked;
import blackboard.client.Restore;
import blackboard.core.channel.Outgoing;
import blackboard.core.limits.Limits;
import blackboard.core.machine.Caller;
import blackboard.core.machine.Machine;
import blackboard.core.partition.Partition;
import blackboard.wire.codec.Codec;
import blackboard.wire.space.Reply;
import blackboard.wire.space.Request;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BooleanSupplier;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The tuples that a merge has parked come after the waiting one, in their order, and once. */
class ParkedArrivalsTest {
  record Word(long key, long row, String text) {}

  enum Merge {
    FAILING,
    JOINING,
    NONE
  }

  record Words(Merge merge) implements Program {
    @Override
    public void define(Rules rules) {
      var words = rules.bag(Word.class, rules.hashed(Long.class), Word::key);
      if (merge != Merge.NONE) {
        words.merge(
            Word::row,
            (waiting, arrived) -> {
              if (merge == Merge.FAILING) {
                throw new IllegalStateException("it fails");
              }
              return new Word(waiting.key, waiting.row, waiting.text + arrived.text);
            });
      }
    }
  }

  private final Script script = new Script(3, 1, new Words(Merge.FAILING));

  @ParameterizedTest
  @ValueSource(longs = {0, -1, Long.MIN_VALUE + (1L << 50)})
  void whenTheBagLosesItsMerge(long row) {
    write(script.space, row, "a", "b", "c");
    retryUnder(script.space, Merge.NONE);
    assertThat(take(script.space, 3)).containsExactly("a", "b", "c");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void alsoThoseThatAreOlderThanTheWaitingOne(boolean restored) {
    write(script.space, 0, "a", "b", "c");
    assertThat(take(script.space, 1)).containsExactly("a");
    write(script.space, 0, "d", "e");
    AsyncSpace space = restored ? copy() : script.space;
    retryUnder(space, Merge.NONE);
    assertThat(take(space, 4)).containsExactly("b", "c", "d", "e");
  }

  @Test
  void alsoWhenARetryHasMadeOneOfThemTheWaitingOne() {
    write(script.space, 0, "a", "b", "c");
    assertThat(take(script.space, 1)).containsExactly("a");
    script.await(script.space.unpark(Optional.empty(), false));
    retryUnder(script.space, Merge.NONE);
    assertThat(take(script.space, 2)).containsExactly("b", "c");
  }

  @Test
  void alsoWhenAnOlderOneWasRetriedInVain() {
    write(script.space, 0, "a", "b");
    assertThat(take(script.space, 1)).containsExactly("a");
    write(script.space, 0, "c");
    script.await(script.space.unpark(Optional.empty(), false));
    retryUnder(script.space, Merge.NONE);
    assertThat(take(script.space, 2)).containsExactly("b", "c");
  }

  @Test
  void alsoWithSeveralRowsAndAMergeThatComesBack() {
    write(script.space, 0, "a", "b");
    write(script.space, 1, "x", "y");
    assertThat(take(script.space, 1)).containsExactly("a");
    write(script.space, 0, "c");
    upgrade(script.space, Merge.NONE);
    upgrade(script.space, Merge.FAILING);
    retryUnder(script.space, Merge.NONE);
    assertThat(take(script.space, 4)).containsSubsequence("b", "c").containsSubsequence("x", "y");
  }

  @Test
  void alsoThoseThatAreParkedAfterARestore() {
    // The copy's numbers start again from 0, so the original's must be higher.
    write(script.space, 0, "a", "x", "x", "x", "x");
    script.await(script.space.unpark(Optional.empty(), true));
    write(script.space, 0, "b", "c", "d", "e");
    AsyncSpace copy = copy();
    write(copy, 0, "f", "g");
    retryUnder(copy, Merge.JOINING);
    assertThat(script.await(copy.readAll(Match.of(Word.class))))
        .containsExactly(new Word(1, 0, "abcdefg"));
  }

  @Test
  void alsoOneThatWasRetriedInVain() {
    write(script.space, 0, "a", "b", "c");
    Parked.Task oldest = script.await(script.space.parked(1)).tasks().getFirst();
    script.await(script.space.unpark(Optional.of(oldest.id()), false));
    retryUnder(script.space, Merge.JOINING);
    assertThat(script.readAll(Word.class)).containsExactly(new Word(1, 0, "abc"));
  }

  @Test
  void aWatchSeesNoneAgainAsItIsRetried() {
    String cursor = script.await(script.space.watch(Match.of(Word.class)));
    write(script.space, 0, "a", "b");
    retryUnder(script.space, Merge.JOINING);
    assertThat(script.await(script.space.poll(cursor, Word.class, Duration.ZERO)).tuples())
        .extracting(Word::text)
        .containsExactly("a", "b");
  }

  @Test
  void aDiscardThatOnlySomePartitionsHaveMadeIsNotRefused() {
    var refused = new AtomicBoolean();
    Script wide =
        new Script(
            3,
            4,
            new Words(Merge.FAILING),
            Limits.forHeap(1L << 30),
            (_, machine) -> onUnpark(machine, () -> !refused.getAndSet(true)));
    List<Word> words = LongStream.range(0, 80).mapToObj(it -> new Word(it / 2, 0, "")).toList();
    wide.await(wide.space.write(words));
    var discard = wide.space.unpark(Optional.empty(), true);
    wide.runFor(Timeline.SECONDS);
    assertThat(wide.await(wide.space.parked(40)).tasks()).hasSizeBetween(1, 39);
    assertThat(discard.exceptionNow()).isInstanceOf(Unknown.class);
  }

  @Test
  void manyAreRetriedInPagesAndEachOnce() {
    var calls = new AtomicInteger();
    Script paged =
        new Script(
            3,
            1,
            new Words(Merge.FAILING),
            Limits.forHeap(1L << 30),
            (_, machine) -> onUnpark(machine, () -> calls.incrementAndGet() < 0));
    List<Word> words =
        LongStream.range(0, 9001).mapToObj(it -> new Word(1, 0, "" + it % 10)).toList();
    paged.await(paged.space.write(words));
    assertThat(paged.await(paged.space.unpark(Optional.empty(), false))).isEqualTo(9000);
    assertThat(calls.get()).isGreaterThan(2);
    paged.await(paged.clients.upgradeJudged(paged.spec.id(), new Words(Merge.JOINING)));
    paged.finish();
    assertThat(paged.await(paged.space.unpark(Optional.empty(), false))).isEqualTo(9000);
    assertThat(paged.readAll(Word.class))
        .containsExactly(new Word(1, 0, "0123456789".repeat(900) + "0"));
  }

  private static Machine onUnpark(Machine machine, BooleanSupplier refuses) {
    if (!(machine instanceof Partition)) {
      return machine;
    }
    return PlantedBugsTest.replace(
        Machine.class,
        machine,
        "call",
        call -> {
          var caller = (Caller) call[0];
          var body = (byte[]) call[1];
          if (Codec.of(Request.class).decode(body) instanceof Request.Unpark
              && refuses.getAsBoolean()) {
            caller.answer(Outgoing.REPLIES.encode(new Reply.Refused(Reply.Why.INVALID, "no")));
          } else {
            machine.call(caller, body);
          }
        });
  }

  private void write(AsyncSpace space, long row, String... texts) {
    for (String text : texts) {
      script.await(space.write(new Word(1, row, text)));
    }
  }

  private List<String> take(AsyncSpace space, int most) {
    return script.await(space.take(Match.of(Word.class), most, Duration.ZERO)).stream()
        .map(Word::text)
        .toList();
  }

  private AsyncSpace copy() {
    Client client = script.clients.operator();
    var file = new ByteArrayOutputStream();
    script.await(Backup.save(client, "test", file));
    var in = new ByteArrayInputStream(file.toByteArray());
    script.await(Restore.from(client, in, Optional.of("copy"), OptionalInt.empty()));
    return script.await(client.space("copy")).within(Duration.ofSeconds(50));
  }

  private void retryUnder(AsyncSpace space, Merge merge) {
    upgrade(space, merge);
    script.await(space.unpark(Optional.empty(), false));
  }

  private void upgrade(AsyncSpace space, Merge merge) {
    script.await(script.clients.upgradeJudged(space.storedSpec().id(), new Words(merge)));
    assertThat(script.await(space.await(Duration.ofSeconds(50))).finished()).isTrue();
  }
}
