package blackboard.sim;

import static blackboard.sim.Timeline.MILLIS;
import static blackboard.sim.Timeline.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import blackboard.api.Program;
import blackboard.api.Rules;
import blackboard.client.AsyncSpace;
import blackboard.client.Match;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A retried tuple must not undo what a newer one has done, in a bag that asks for order. */
class InOrderTest {
  record Word(long key, String text) {}

  record Line(long key, String text, boolean broken) {}

  record Appending(boolean ordered) implements Program {
    @Override
    public void define(Rules rules) {
      var keys = rules.hashed(Long.class);
      var lines = rules.table(Line.class, keys, Line::key);
      var words = rules.bag(Word.class, keys, Word::key);
      rules
          .rule("append", ordered ? words.inOrder() : words)
          .with(words.gather())
          .with(lines.existing(Word::key))
          .fire((first, all, slot, _) -> {
            if (slot.get().broken()) {
              throw new IllegalStateException("broken");
            }
            var text = new StringBuilder(slot.get().text());
            all.forEach(word -> text.append(word.text()));
            slot.set(new Line(first.key(), text.toString(), false));
          });
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void laterTuplesWaitBehindAParkedOneOnlyIfTheBagSaysSo(boolean ordered) {
    Script script = new Script(3, 3, new Appending(ordered));
    script.await(script.space.write(new Line(1, "", true), new Word(1, "a")));
    script.finish();
    script.await(script.space.write(new Line(1, "", false), new Line(2, "", false)));
    script.await(script.space.write(new Word(1, "b"), new Word(1, "c"), new Word(2, "x")));
    script.finish();
    assertThat(texts(script)).containsExactlyInAnyOrder(ordered ? "" : "bc", "x");

    script.await(script.space.unpark(Optional.empty(), false));
    script.finish();
    assertThat(texts(script)).containsExactlyInAnyOrder(ordered ? "abc" : "bca", "x");
  }

  record Counting() implements Program {
    @Override
    public void define(Rules rules) {
      var keys = rules.hashed(Long.class);
      rules
          .rule("append", rules.bag(Word.class, keys, Word::key).inOrder())
          .with(rules.table(Line.class, keys, Line::key).existing(Word::key))
          .fire((word, slot, _) -> {
            if (slot.get().broken()) {
              throw new IllegalStateException("broken");
            }
            slot.set(new Line(word.key(), slot.get().text() + word.text().charAt(0), false));
          });
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aKeyFlowsAgainThoughTuplesArriveBetweenThePagesOfARetryOrDiscard(boolean discards) {
    Script script = new Script(3, 1, new Counting());
    script.await(script.space.write(new Line(1, "", true)));
    for (int i = 0; i < 30; i++) {
      script.await(script.space.write(new Word(1, "o".repeat(500_000))));
    }
    script.finish();
    script.await(script.space.write(new Line(1, "", false)));
    var replica = script.leader(script.partition(0)).replica(script.partition(0)).orElseThrow();
    script.runFor(SECONDS);
    long entries = replica.committedCount();
    var unparked = script.space.unpark(Optional.empty(), discards);
    // Its first page is the next entry, and what is parked before that may be discarded too.
    while (replica.committedCount() == entries && !unparked.isDone()) script.runFor(MILLIS);
    int fed = 0;
    while (!unparked.isDone()) {
      script.await(script.space.write(new Word(1, "n")));
      fed++;
    }
    script.finish();
    assertThat(fed).isGreaterThan(1);
    assertThat(script.await(script.space.parked(1)).tasks()).isEmpty();
    long dropped = discards ? script.await(unparked) : 0;
    assertThat(dropped).as("only what came before the first page").isEqualTo(discards ? 30 : 0);
    assertThat(texts(script))
        .containsExactly(("o".repeat(30) + "n".repeat(fed)).substring((int) dropped));
  }

  /** Expected to fail: each page also takes what has been parked since the one before. */
  @Test
  void knownIssueARetryOfAllLastsAsLongAsAFeedOutrunsIt() {
    assertThat(doesARetryEndBesideAFeed(SECONDS)).isTrue();
    assertThat(doesARetryEndBesideAFeed(25 * MILLIS)).isFalse();
  }

  /** The backlog is two pages, and the operator is far away. It has the time for eight. */
  private static boolean doesARetryEndBesideAFeed(long gapNanos) {
    Script script = new Script(3, 1, new Counting());
    var feeder = new SimClients("feeder", script.world, script.cluster);
    AsyncSpace feed = script.await(feeder.operator().space("test"));
    var word = new Word(1, "o".repeat(500_000));
    script.await(feed.write(new Line(1, "", true)));
    for (int i = 0; i < 12; i++) script.await(feed.write(word));
    script.finish();
    script.await(feed.write(new Line(1, "", false)));
    script.world.network().delay(script.clients.process.address(), 500 * MILLIS);

    var retry = script.space.unpark(Optional.empty(), false);
    for (long fed = 0; fed < 4 * SECONDS && !retry.isDone(); fed += gapNanos) {
      var _ = feed.write(word);
      script.runFor(gapNanos);
    }
    boolean hasEnded = retry.isDone();
    script.await(retry);
    return hasEnded;
  }

  record Fetch(long from, long key) {}

  record Fetching() implements Program {
    @Override
    public void define(Rules rules) {
      var keys = rules.hashed(Long.class);
      var words = rules.bag(Word.class, keys, Word::key).inOrder();
      rules
          .rule("refuse", words)
          .when(word -> word.text().equals("bad"))
          .fire((_, _) -> {
            throw new IllegalStateException("bad");
          });
      rules
          .rule("fetch", rules.bag(Fetch.class, keys, Fetch::from))
          .with(words.take(Fetch::key))
          .fire((_, _, _) -> {});
    }
  }

  @Test
  void neitherAClientNorATaskOnAnyPartitionTakesATupleFromBehindAParkedOne() {
    Script script = new Script(3, 3, new Fetching());
    List<Word> behind = Collections.nCopies(20, new Word(1, "later"));
    script.await(script.space.write(new Word(1, "bad")));
    script.finish();
    script.await(script.space.write(behind));
    script.await(
        script.space.write(LongStream.range(0, 20).mapToObj(i -> new Fetch(i, 1)).toList()));
    script.finish();
    assertThat(script.readAll(Fetch.class)).hasSize(20);
    assertThat(script.await(script.space.take(Match.of(Word.class)))).isEmpty();

    script.await(script.space.unpark(Optional.empty(), true));
    script.finish();
    assertThat(script.readAll(Word.class)).isEmpty();
  }

  @Test
  void aTakeThatWaitsGetsWhatADiscardFreesAtOnce() {
    Script script = new Script(3, 3, new Fetching());
    script.await(script.space.write(new Word(1, "bad"), new Word(1, "later")));
    script.finish();
    var taken = script.space.take(Match.of(Word.class).at(1L), Duration.ofSeconds(40));
    script.runFor(Timeline.SECONDS);
    script.await(script.space.unpark(Optional.empty(), true));
    script.runFor(Timeline.SECONDS);
    assertThat(taken).isCompletedWithValue(Optional.of(new Word(1, "later")));
  }

  private static List<String> texts(Script script) {
    return script.await(script.space.readAll(Match.of(Line.class))).stream()
        .map(Line::text)
        .toList();
  }
}
