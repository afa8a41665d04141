package blackboard.node.verbs;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import blackboard.api.Program;
import blackboard.api.Rules;
import blackboard.client.Blackboard;
import blackboard.client.BlackboardException;
import blackboard.client.BlackboardException.Reason;
import blackboard.client.BlackboardException.Refused;
import blackboard.client.Events;
import blackboard.client.Leased;
import blackboard.client.Match;
import blackboard.client.Page;
import blackboard.client.Parked;
import blackboard.client.Saved;
import blackboard.client.Space;
import blackboard.node.verbs.Workshop.Divide;
import blackboard.node.verbs.Workshop.Hop;
import blackboard.node.verbs.Workshop.Line;
import blackboard.node.verbs.Workshop.Note;
import blackboard.node.verbs.Workshop.Stock;
import blackboard.node.verbs.Workshop.Total;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.StringJoiner;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class ClientTest extends OnCluster {
  private static final Match<Note> NOTES = Match.of(Note.class);

  public static final class Inbox implements Program {
    public record Texts(long id) {}

    @Override
    public void define(Rules rules) {
      var notes = rules.bag(Note.class, rules.hashed(Long.class), Note::id);
      rules.query(
          Texts.class,
          (asked, snapshot) -> {
            var texts = new StringJoiner(" ");
            snapshot.at(notes, asked.id()).forEach(note -> texts.add(note.text()));
            return texts.toString();
          });
    }
  }

  @Test
  void aQuerySeesABagsTuplesAtOneKeyOldestFirst() {
    Space space = deploy(new Inbox());
    space.write(new Note(1, "c"), new Note(2, "other"), new Note(1, "a"), new Note(1, "a"));
    assertThat(space.query(new Inbox.Texts(1), String.class)).isEqualTo("c a a");

    space.take(NOTES.where(Note::id, 1L));
    assertThat(space.query(new Inbox.Texts(1), String.class)).isEqualTo("a a");
    assertThat(space.query(new Inbox.Texts(3), String.class)).isEmpty();
  }

  /** It lasts long enough to pin its version, which only the client's loop may then unpin. */
  @Test
  void aSlowQueryEndsOnTheClientsLoop() {
    Space space = deploy(new Inbox());
    space.write(new Note(1, "a"));
    var late = CompletableFuture.delayedExecutor(1, TimeUnit.SECONDS);
    assertThat(space.async().query(new Inbox.Texts(1), String.class, late).join()).isEqualTo("a");
  }

  @Test
  void readsCountsAndRemovesByKeyAndByField() {
    Space space = deploy(new Workshop());
    space.write(notes(0, 1000));
    space.write(new Stock(1, 5), new Line(7, 2, "nut"), new Line(7, 1, "bolt"));

    assertThat(space.read(NOTES.where(Note::id, 13L))).contains(new Note(13, "note 3"));
    assertThat(space.read(NOTES.where(Note::id, 13L).where(Note::text, "other"))).isEmpty();
    assertThat(space.count(NOTES.where(Note::text, "note 3"))).isEqualTo(100);
    assertThat(space.query(new Total(0, 3), Long.class)).isEqualTo(5);
    Match<Line> order = Match.of(Line.class).where(Line::order, 7L);
    assertThat(space.readAll(order)).extracting(Line::item).containsExactly("bolt", "nut");
    space.remove(order, 1);
    assertThat(space.readAll(order)).extracting(Line::item).containsExactly("nut");
    assertThatThrownBy(() -> space.remove(NOTES.where(Note::id, 1L)))
        .isInstanceOf(Refused.class)
        .hasMessageContaining("take");
  }

  @Test
  void aRareMatchIsFoundAmongManyWhereverItLiesAndWheneverItArrives() {
    Space space = deploy(new Workshop());
    space.write(notes(0, 60_000));
    Match<Note> rare = NOTES.where(Note::text, "rare");
    assertThat(space.take(rare)).isEmpty();
    for (long id : new long[] {59_999, -1, 30_000, -2, -3, -4}) {
      CompletableFuture<Optional<Note>> waiting = space.async().take(rare, LONG);
      space.write(new Note(id, "rare"));
      assertThat(waiting.join()).contains(new Note(id, "rare"));
    }
    space.write(new Note(59_999, "rare"));
    assertThat(space.readAll(rare)).containsExactly(new Note(59_999, "rare"));
    assertThat(space.take(rare)).contains(new Note(59_999, "rare"));
    List<Note> last =
        LongStream.range(300_000, 300_100).mapToObj(id -> new Note(id, "rare")).toList();
    space.write(last);
    var racing = last.stream().map(_ -> space.async().within(LONG).take(rare, LONG)).toList();
    assertThat(racing.stream().map(take -> take.join().orElseThrow()))
        .containsExactlyInAnyOrderElementsOf(last);
    assertThat(space.count(NOTES)).isEqualTo(60_000);
  }

  @Test
  void pagesShowOneStateThroughWritesAndANodesDeath() {
    Space space = deploy(new Workshop());
    space.write(notes(0, 1000));
    Page<Note> page = space.page(NOTES, 70, Optional.empty());
    List<Note> seen = new ArrayList<>(page.tuples());
    for (int i = 0; i < 20; i++) {
      space.write(notes(5000 + i, 5001 + i));
      space.take(NOTES, 30, Duration.ZERO);
      space.freshVersion();
    }
    nodes.kill(1);
    try (Blackboard other = connect()) {
      while (page.next().isPresent()) {
        page = other.space(space.spec().name()).page(NOTES, 70, page.next());
        seen.addAll(page.tuples());
      }
    }
    restart(1);
    assertThat(seen).containsExactlyInAnyOrderElementsOf(notes(0, 1000));
  }

  @Test
  void aTupleOnItsWayIsNeverMissed() {
    Space space = deploy(new Workshop());
    for (long id = 0; id < 50; id++) {
      space.write(new Hop(id, id, 1));
      // Either the trigger or its output exists at every moment, and the trigger goes first.
      boolean waiting = space.count(Match.of(Hop.class)) > 0;
      assertThat(space.take(NOTES.where(Note::id, id), waiting ? LONG : Duration.ZERO)).isPresent();
    }
  }

  @Test
  void racingTakersGetEachTupleOnceWhileANodeIsKilled() {
    Space space = deploy(new Workshop());
    space.write(notes(0, 1500));
    var taken = new ConcurrentLinkedQueue<Note>();
    List<CompletableFuture<Boolean>> takers =
        Stream.generate(() ->
                inBackground(() -> {
                  for (var note = space.take(NOTES); note.isPresent(); note = space.take(NOTES))
                    taken.add(note.get());
                  return true;
                }))
            .limit(4)
            .toList();
    restart(2);
    takers.forEach(CompletableFuture::join);
    assertThat(taken).containsExactlyInAnyOrderElementsOf(notes(0, 1500));
  }

  @Test
  void writesToAKeyStayInOrderPastAPausedLeader() {
    Space space = deploy(new Workshop());
    List<CompletableFuture<Saved>> writes = new ArrayList<>();
    for (int i = 0; i < 3000; i++) {
      writes.add(space.async().write(new Note(i % 12, "" + i)));
      if (i % 100 == 0 && i < 1000) writes.getLast().join();
      if (i == 1000) nodes.pause(3);
    }
    writes.forEach(CompletableFuture::join);
    nodes.resume(3);
    for (long key = 0; key < 12; key++) {
      assertThat(
              space.readAll(NOTES.where(Note::id, key)).stream()
                  .map(note -> Integer.valueOf(note.text())))
          .hasSize(250)
          .isSorted();
    }
    nodes.awaitHealthy(LONG);
  }

  @Test
  void aCallRepeatedUnderItsKeyAppliesOnceFromAnyClient() {
    Space space = deploy(new Workshop());
    try (Blackboard other = connect()) {
      Space again = other.space(space.spec().name());
      List<Note> many = notes(0, 200_000);
      assertThat(space.once("w").write(many).versions())
          .isEqualTo(again.once("w").write(many).versions());
      assertThatThrownBy(() -> again.once("w").write(notes(0, 1)))
          .isInstanceOf(Refused.class)
          .hasMessageContaining("different request");
      for (int i = 0; i < 20; i++) {
        var first = space.once("t" + i).async().take(NOTES);
        assertThat(again.once("t" + i).take(NOTES)).isPresent().isEqualTo(first.join());
      }
      assertThat(space.count(NOTES)).isEqualTo(200_000 - 20);

      Match<Note> late = NOTES.where(Note::id, -1L);
      assertThat(space.once("none").take(late)).isEmpty();
      var waiting = space.once("waited").async().take(late, LONG);
      space.write(new Note(-1, "a"), new Note(-1, "b"));
      assertThat(waiting.join())
          .contains(new Note(-1, "a"))
          .isEqualTo(again.once("waited").take(late, LONG));
      assertThat(again.once("none").take(late)).isEmpty();
      assertThat(space.readAll(late)).containsExactly(new Note(-1, "b"));
    }
  }

  @Test
  void aDeadOrTimedOutWaiterConsumesNothing() {
    Space space = deploy(new Workshop());
    try (Blackboard doomed = connect()) {
      Space waiting = doomed.space(space.spec().name());
      var _ = waiting.async().take(NOTES, LONG);
      assertThat(waiting.take(NOTES, Duration.ofMillis(100))).isEmpty();
    }
    space.write(notes(0, 5));
    for (int i = 0; i < 5; i++) assertThat(space.take(NOTES)).isPresent();

    for (int i = 0; i < 100; i++) {
      var racing = space.async().take(NOTES, Duration.ofMillis(i % 5));
      space.write(notes(i, i + 1));
      assertThat(racing.join().or(() -> space.take(NOTES))).contains(notes(i, i + 1).getFirst());
    }
    assertThat(space.count(NOTES)).isZero();
  }

  @Test
  void aLeaseIsCompletedOnceOrReturnsItsTuple() {
    Space space = deploy(new Workshop());
    space.write(new Note(1, "job"));
    Leased<Note> stale = space.lease(NOTES, Duration.ofMillis(100), LONG).orElseThrow();
    Leased<Note> held = space.lease(NOTES, LONG, LONG).orElseThrow();
    assertThat(space.take(NOTES)).isEmpty();
    assertThatThrownBy(() -> space.complete(stale.lease(), notes(7, 8)))
        .isInstanceOfSatisfying(
            Refused.class, refused -> assertThat(refused.reason()).isEqualTo(Reason.EXPIRED));
    space.complete(held.lease(), notes(2, 4));
    space.complete(held.lease(), notes(2, 4));
    assertThat(space.readAll(NOTES)).containsExactlyInAnyOrderElementsOf(notes(2, 4));
  }

  @Test
  void aWatchHasNoGapOrRepeatThroughFiveKills() {
    Space space = deploy(new Workshop());
    String cursor = space.watch(NOTES);
    var writer =
        inBackground(() -> {
          for (int round = 0; round < 5; round++) {
            int node = 1 + round % 3;
            var killing =
                inBackground(() -> {
                  restart(node);
                  return true;
                });
            for (long id = round * 2000L; id < (round + 1) * 2000L; id += 10)
              space.write(notes(id, id + 10));
            killing.join();
          }
          return true;
        });
    List<Note> seen = new ArrayList<>();
    while (seen.size() < 10_000 && !writer.isCompletedExceptionally()) {
      Events<Note> events = space.poll(cursor, Note.class, Duration.ofSeconds(1));
      seen.addAll(events.tuples());
      cursor = events.cursor();
    }
    writer.join();
    assertThat(space.poll(cursor, Note.class, Duration.ZERO).tuples()).isEmpty();
    assertThat(seen.stream().sorted(Comparator.comparingLong(Note::id)).toList())
        .isEqualTo(notes(0, 10_000));
    space.unwatch(cursor);
  }

  @Test
  void failedTasksAreListedRetriedAndDiscarded() {
    Space space = deploy(new Workshop());
    space.write(new Divide(1, 0), new Divide(2, 0), new Divide(3, 5));
    assertThat(space.await(LONG).parked()).isEqualTo(2);
    Parked.Task task = space.parked(10).tasks().getFirst();
    assertThat(task.error()).contains("by zero");
    assertThat(space.explain(Match.of(Divide.class), 10)).hasSize(2);
    assertThat(space.discard(task.id())).isTrue();
    assertThat(space.retryAll()).isEqualTo(1);
    assertThat(space.await(LONG).parked()).isEqualTo(1);
  }

  @Test
  void withoutAMajorityAWriteNamesTheMissingNodes() {
    Space space = deploy(new Workshop());
    nodes.kill(List.of(2, 3));
    try {
      assertThatThrownBy(() -> space.within(Duration.ofSeconds(5)).write(new Stock(1, 1)))
          .isInstanceOf(BlackboardException.class)
          .hasMessageMatching("partition \\d of space\\d+ is not available: .*2.*3.*");
      assertThat(space.await(Duration.ZERO).finished()).isFalse();
    } finally {
      nodes.up();
      nodes.awaitHealthy(LONG);
    }
  }

  @Test
  void aWriteThatThePartitionRefusesDoesNotFailThoseSentWithIt() {
    Space space = deploy(new Workshop());
    Space lax = cluster.space(space.spec().name(), new Lax());
    var writes =
        IntStream.range(0, 50)
            .mapToObj(i -> lax.async().write(new Lax.Line(1, i == 25 ? -1 : i, "")))
            .toList();
    assertThatThrownBy(writes.get(25)::join).hasCauseInstanceOf(Refused.class);
    IntStream.range(0, 50).filter(i -> i != 25).forEach(i -> writes.get(i).join());
    assertThat(space.count(Match.of("Line"))).isEqualTo(49);
  }

  @Test
  void aWaiterLearnsThatItsSpaceWasDropped() {
    Space space = deploy(new Workshop());
    var waiting = space.async().take(NOTES, Duration.ofDays(1));
    cluster.drop(space.spec().name());
    assertThatThrownBy(waiting::join).hasMessageContaining("dropped");
  }

  @Test
  void aRecordThatOnlyLooksLikeTheProgramsIsRefused() {
    record Part(long count, String name) {}
    Space space = deploy(new Workshop());
    assertThatThrownBy(() -> space.write(new Part(1, "a")))
        .isInstanceOf(Refused.class)
        .hasMessageContaining("has the fields [long count, String name]");
  }
}
