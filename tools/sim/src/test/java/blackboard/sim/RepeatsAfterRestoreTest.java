package blackboard.sim;

import static blackboard.sim.Timeline.MILLIS;
import static blackboard.sim.Timeline.SECONDS;
import static java.time.Duration.ZERO;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import blackboard.api.Program;
import blackboard.api.Rules;
import blackboard.client.AsyncSpace;
import blackboard.client.Backup;
import blackboard.client.Match;
import blackboard.client.Restore;
import blackboard.client.backup.Descent;
import blackboard.client.streams.Appender;
import blackboard.client.streams.Drainer;
import blackboard.wire.FormatLevel;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** After a restore, a repeat does just what the backup lacks of its call. */
class RepeatsAfterRestoreTest {
  private static final int PARTITIONS = 3;
  private static final Match<Entry> ANY = Match.of(Entry.class);

  record Entry(long id) {}

  record Flag(long id) {}

  record Book(boolean inRuns) implements Program {
    @Override
    public void define(Rules rules) {
      if (inRuns) rules.inRuns();
      var ids = rules.hashed(Long.class);
      rules.bag(Entry.class, ids, Entry::id);
      rules.table(Flag.class, ids, Flag::id);
    }
  }

  private Script script;
  private int copies;

  private AsyncSpace start(boolean inRuns) {
    script = new Script(3, PARTITIONS, new Book(inRuns));
    return script.space;
  }

  private CompletableFuture<byte[]> backUp(AsyncSpace space) {
    var file = new ByteArrayOutputStream();
    return Backup.save(script.clients.operator(), space.spec().name(), file)
        .thenApply(_ -> file.toByteArray());
  }

  private AsyncSpace restore(CompletableFuture<byte[]> backup, int partitions) {
    String name = "copy" + copies++;
    var file = new ByteArrayInputStream(script.await(backup));
    script.await(
        Restore.from(
            script.clients.operator(), file, Optional.of(name), OptionalInt.of(partitions)));
    return script.await(script.clients.operator().space(name));
  }

  private static List<Entry> entries(long from, long end) {
    return LongStream.range(from, end).mapToObj(Entry::new).toList();
  }

  private static CompletableFuture<?> write(AsyncSpace space, long number) {
    return space.once("write " + number).write(entries(5 * number, 5 * number + 5));
  }

  @ParameterizedTest
  @CsvSource({"false, 3", "false, 2", "false, 7", "true, 3", "true, 2", "true, 7"})
  void writesAroundABackupApplyOnce(boolean inRuns, int partitions) {
    AsyncSpace space = start(inRuns);
    var backups = new ArrayList<CompletableFuture<byte[]>>();
    for (int number = 0; number < 60; number++) {
      var _ = write(space, number);
      if (number == 30) backups.add(backUp(space));
      script.runFor(4 * MILLIS);
    }
    AsyncSpace copy = restore(backups.getFirst(), partitions);
    assertThat(script.await(copy.count(ANY))).isStrictlyBetween(0L, 300L);
    for (int next : List.of(4, PARTITIONS, 1)) {
      for (int number = 0; number < 60; number++) script.await(write(copy, number));
      assertThat(script.await(copy.readAll(ANY)))
          .containsExactlyInAnyOrderElementsOf(entries(0, 300));
      copy = restore(backUp(copy), next);
    }
  }

  private static CompletableFuture<Optional<Entry>> take(AsyncSpace space, long number) {
    return space.once("take " + number).take(number < 5 ? ANY.at(number) : ANY);
  }

  @ParameterizedTest
  @CsvSource({"false, 3", "false, 2", "false, 7", "true, 3", "true, 7"})
  void takesAroundABackupLoseNothing(boolean inRuns, int partitions) {
    AsyncSpace space = start(inRuns);
    script.await(space.write(entries(0, 100)));
    var backups = new ArrayList<CompletableFuture<byte[]>>();
    for (int number = 0; number < 50; number++) {
      var taking = take(space, number);
      if (number < 5) script.await(taking);
      if (number == 30) backups.add(backUp(space));
      script.runFor(6 * MILLIS);
    }
    AsyncSpace copy = restore(backups.getFirst(), partitions);
    var all = new ArrayList<Entry>();
    for (int number = 0; number < 50; number++)
      all.add(script.await(take(copy, number)).orElseThrow());
    all.addAll(script.await(copy.readAll(ANY)));
    assertThat(all).containsExactlyInAnyOrderElementsOf(entries(0, 100));
  }

  @ParameterizedTest
  @ValueSource(ints = {PARTITIONS, 2})
  void aKeyKeepsItsUseForItsTime(int partitions) {
    AsyncSpace space = start(false);
    List<Flag> flags = LongStream.range(0, 6).mapToObj(Flag::new).toList();
    script.await(space.once("one").write(new Entry(1)));
    flags.forEach(it -> remove(space, it));
    AsyncSpace copy = restore(backUp(space), partitions);
    script.await(copy.write(flags));
    flags.forEach(it -> remove(copy, it));
    assertThat(script.await(copy.count(Match.of(Flag.class)))).isEqualTo(flags.size());
    assertThatThrownBy(() -> script.await(copy.once("one").write(new Entry(2))))
        .hasMessageContaining("different request");
    script.runFor(670 * SECONDS);
    script.await(copy.once("one").write(new Entry(2)));
    assertThat(script.await(copy.readAll(ANY))).containsExactlyInAnyOrderElementsOf(entries(1, 3));
  }

  record Note(long id) {}

  record AnnotatedBook() implements Program {
    @Override
    public void define(Rules rules) {
      new Book(false).define(rules);
      rules.bag(Note.class, rules.hashed(Long.class), Note::id);
    }
  }

  @Test
  void aTakeFromBeforeADeployIsRepeatedWithoutItsProgram() {
    AsyncSpace space = start(false);
    script.await(space.write(entries(0, 5)));
    entries(0, 5).forEach(it -> script.await(take(space, it.id)));
    AsyncSpace copy = restore(backUp(script.deploy(new AnnotatedBook())), 7);
    entries(0, 5).forEach(it -> assertThat(script.await(take(copy, it.id))).contains(it));
  }

  private void remove(AsyncSpace space, Flag flag) {
    script.await(removing(space, flag));
  }

  private static CompletableFuture<?> removing(AsyncSpace space, Flag flag) {
    return space.once("remove " + flag).remove(Match.of(Flag.class).at(flag.id), 0);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void removalsAroundABackupApplyOnce(boolean inRuns) {
    AsyncSpace space = start(inRuns);
    List<Flag> flags = LongStream.range(0, 60).mapToObj(Flag::new).toList();
    script.await(space.write(flags));
    var backups = new ArrayList<CompletableFuture<byte[]>>();
    for (Flag flag : flags) {
      var _ = removing(space, flag);
      if (flag.id == 30) backups.add(backUp(space));
      script.runFor(4 * MILLIS);
    }
    AsyncSpace copy = restore(backups.getFirst(), 5);
    for (Flag flag : flags) remove(copy, flag);
    assertThat(script.await(copy.count(Match.of(Flag.class)))).isZero();
    script.await(copy.write(flags));
    for (int next : List.of(7, PARTITIONS)) {
      copy = restore(backUp(copy), next);
      for (Flag flag : flags) remove(copy, flag);
      assertThat(script.await(copy.count(Match.of(Flag.class)))).isEqualTo(flags.size());
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {PARTITIONS, 2})
  void aRepeatedLeaseGetsOneThatStands(int partitions) {
    AsyncSpace space = start(false);
    script.await(space.write(new Entry(1)));
    script.await(space.once("k").lease(ANY, Duration.ofMinutes(5), ZERO));
    AsyncSpace copy = restore(backUp(space), partitions);
    var again = script.await(copy.once("k").lease(ANY, Duration.ofMinutes(5), ZERO));
    script.await(copy.complete(again.orElseThrow().lease(), List.of()));
    assertThat(script.await(copy.count(ANY))).isZero();
  }

  @Test
  void allLeasesRunOutAfterARestoreIntoFewerPartitions() {
    AsyncSpace space = start(false);
    script.await(space.write(entries(0, 30)));
    AsyncSpace copy = restore(backUp(space), 1);
    for (int round = 0; round < 2; round++) {
      assertThat(script.await(copy.lease(ANY, 30, Duration.ofSeconds(1), ZERO))).hasSize(30);
      script.runFor(2 * SECONDS);
    }
  }

  private static CompletableFuture<?> append(Appender appender, long from, long end, int step) {
    long upTo = Math.min(end, from + step);
    Appender.Batch batch = appender.batch(from, upTo);
    entries(from, upTo).forEach(it -> batch.add(it.id, _ -> it));
    return upTo == end
        ? batch.save()
        : batch.save().thenCompose(_ -> append(appender, upTo, end, step));
  }

  @ParameterizedTest
  @CsvSource({"false, 3", "false, 5", "true, 3", "true, 2"})
  void aSourceGoesOnWhereItsBackupEnds(boolean inRuns, int partitions) {
    AsyncSpace space = start(inRuns);
    var appending = append(script.await(Appender.open(space, "log")), 0, 400, 10);
    var backups = new ArrayList<CompletableFuture<byte[]>>();
    for (int i = 0; i < 8; i++) {
      script.runFor(77 * MILLIS);
      backups.add(backUp(space));
    }
    script.await(appending);
    for (var backup : backups) {
      AsyncSpace copy = restore(backup, partitions);
      Appender successor = script.await(Appender.open(copy, "log"));
      script.await(append(successor, successor.savedBelow(), 400, 170));
      assertThat(script.await(copy.readAll(ANY)))
          .containsExactlyInAnyOrderElementsOf(entries(0, 400));
    }
  }

  @ParameterizedTest
  @CsvSource({"false, 0", "false, 1", "true, 0", "true, 4"})
  void anOpenBatchIsDrainedAgainOnlyIfItsHolderWasNotDoneWithIt(boolean inRuns, int done) {
    AsyncSpace space = start(inRuns);
    script.await(space.write(entries(0, 30)));
    script.finish();
    List<Record> open =
        script.await(new Drainer(space, "Entry", "sink", 2, 1000).after(0, 0)).tuples();
    AsyncSpace copy = restore(backUp(restore(backUp(space), PARTITIONS)), PARTITIONS);
    assertThat(script.await(Appender.descendsFrom(Descent.nameOf(space.open.partitions), copy)))
        .isTrue();
    assertThat(script.await(Appender.descendsFrom(Descent.ANY_SPACE, space))).isFalse();
    var next = script.await(new Drainer(copy, "Entry", "sink", 30, 1000).after(0, done));
    assertThat(next.tuples()).isNotEmpty().filteredOn(open::contains).hasSize(done == 0 ? 2 : 0);
  }

  /** A backup lacks the program that placed the saved part. */
  @ParameterizedTest
  @CsvSource({"false, 2", "true, 2", "true, 3"})
  void aSourceFinishesABatchThatWasSavedInPart(boolean deploys, int partitions) {
    script = new Script(6, 2, new Book(false));
    Appender first = script.await(Appender.open(script.space, "log"));
    List<Integer> away = script.placement(script.partition(1)).replicas();
    away.forEach(id -> script.cluster.node(id).kill());
    assertThatThrownBy(() -> script.await(append(first, 0, 30, 30)));
    away.forEach(id -> script.cluster.node(id).start());
    script.rest();
    assertThat(script.await(script.space.count(ANY))).isStrictlyBetween(0L, 30L);

    AsyncSpace original = deploys ? script.deploy(new AnnotatedBook()) : script.space;
    AsyncSpace copy = restore(backUp(restore(backUp(original), 2)), partitions);
    Appender successor = script.await(Appender.open(copy, "log"));
    script.await(append(successor, successor.savedBelow(), 30, 30));
    assertThat(script.await(copy.readAll(ANY))).containsExactlyInAnyOrderElementsOf(entries(0, 30));
  }

  @Test
  void aClusterThatMayGoBackRefusesTheBackup() {
    var backup = backUp(start(false));
    script.await(backup);
    script = new Script(3, PARTITIONS, new Book(false), FormatLevel.FLOOR);
    assertThatThrownBy(() -> restore(backup, PARTITIONS)).hasMessageContaining("cluster finalize");
  }
}
