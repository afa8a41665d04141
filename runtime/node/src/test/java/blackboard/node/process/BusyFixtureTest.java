package blackboard.node.process;

import static org.assertj.core.api.Assertions.assertThat;

import blackboard.api.Rules;
import blackboard.client.Backup;
import blackboard.client.Blackboard;
import blackboard.client.Deployment;
import blackboard.client.Events;
import blackboard.client.HomelessWrites;
import blackboard.client.Match;
import blackboard.client.Restore;
import blackboard.client.Space;
import blackboard.client.SpaceInfo;
import blackboard.client.Step;
import blackboard.node.Embedded;
import blackboard.node.process.Everything.Account;
import blackboard.node.process.Everything.Alarm;
import blackboard.node.process.Everything.Compounds;
import blackboard.node.process.Everything.Doomed;
import blackboard.node.process.Everything.Gate;
import blackboard.node.process.Everything.Grid;
import blackboard.node.process.Everything.Hop;
import blackboard.node.process.Everything.Hopped;
import blackboard.node.process.Everything.Job;
import blackboard.node.process.Everything.Latch;
import blackboard.node.process.Everything.Note;
import blackboard.node.process.Everything.Scalars;
import blackboard.node.process.Everything.Visitor;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.OptionalLong;
import java.util.Properties;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.FieldSource;

/**
 * Every build must go on from a node that each release stopped in mid-stride, with rows in every
 * tree of a partition, and restore the backups that it took meanwhile.
 */
@Timeout(120)
class BusyFixtureTest {
  /** By the format of their partitions: from 0.1.0 to 0.7.0. */
  static final List<String> FIXTURES =
      List.of(
          "busy-node-1.zip",
          "busy-node-2.zip",
          "busy-node-3.zip",
          "busy-node-4.zip",
          "busy-node-5.zip",
          "busy-node-6.zip",
          "busy-node-7.zip");

  private static final Duration PATIENCE = Duration.ofSeconds(60);
  private static final int CHAINS = 8;
  private static final int HOPS = 100;
  private static final int NOTES = 2000;
  private static final int SLEPT_MILLIS = 30_000;
  private static final Match<Job> TAKEN = Match.of(Job.class).at(2L);

  @TempDir Path folder;
  private final Properties tokens = new Properties();

  @ParameterizedTest
  @FieldSource("FIXTURES")
  void goesOnFromWhereItWasStopped(String fixture) throws IOException {
    unpack(fixture);
    try (Embedded embedded = Embedded.start(folder.resolve("data"))) {
      Blackboard cluster = embedded.client();
      assertThat(cluster.spaces()).extracting(SpaceInfo::name).containsExactly("all", "runs");
      Space all = cluster.space("all");
      assertFinishesWhole(all);

      assertThat(all.trace().stream().flatMap(List::stream))
          .filteredOn(event -> event instanceof Step.Fired task && task.rule().equals("hop"))
          .hasSize(CHAINS * HOPS);
      String timer = all.explain(Match.of(Alarm.class), 1).getFirst().reasons().getFirst();
      assertThat(Long.parseLong(timer.replaceAll("\\D", "")))
          .isBetween(Everything.ALARM.toMillis() / 2, Everything.ALARM.toMillis() - SLEPT_MILLIS);
      assertThat(all.discard(tokens.getProperty("parked"))).isTrue();

      assertThat(watched(all)).containsExactlyInAnyOrder(new Job(1, "leased"), new Job(2, "taken"));
      all.once("write").write(new Job(1, "leased"), new Job(2, "taken"));
      assertThat(all.once("take").take(TAKEN)).contains(new Job(2, "taken"));
      assertThat(all.take(Match.of(Job.class))).isEmpty();
      all.complete(tokens.getProperty("lease"), List.of(new Job(3, "done")));
      assertThat(all.readAll(Match.of(Job.class))).containsExactly(new Job(3, "done"));

      assertThat(cluster.find("runs").orElseThrow().pausedRules()).containsExactly("unlatch");
      cluster.pauseRule("runs", "unlatch", false);
      assertThat(cluster.space("runs").readAll(Match.of(Note.class))).containsExactly(new Note(2));
      assertThat(cluster.rollback("runs", OptionalInt.empty()).program())
          .isEqualTo(cluster.history("runs").getFirst().program());
    }
  }

  @ParameterizedTest
  @FieldSource("FIXTURES")
  void restoresItsBackups(String fixture) throws IOException {
    unpack(fixture);
    try (Embedded embedded = Embedded.start()) {
      Blackboard cluster = embedded.client();
      assertFinishesWhole(restore(cluster, "all"));
      assertThat(noteKeys(restore(cluster, "notes"))).isEqualTo(tokens.getProperty("notes"));
    }
  }

  public static class Paying extends Everything {
    /** A deploy that moved common values would be refused. */
    static final long RARE = 4711;

    record Payment(long id, long kind) {}

    @Override
    public void define(Rules rules) {
      super.define(rules);
      long shift = shift();
      var _ =
          rules.bag(
              Payment.class,
              rules.hashed(Long.class),
              it -> it.id() + (it.kind() == RARE ? shift : 0));
    }

    long shift() {
      return 0;
    }
  }

  public static class PayingElsewhere extends Paying {
    @Override
    long shift() {
      return 1;
    }
  }

  @Test
  void aWriteOfWhichItsKeysHomeNeverHeardIsNotAppliedAgainAfterADeploy() throws IOException {
    unpack("busy-node-3.zip");
    try (Embedded embedded = Embedded.start(folder.resolve("data"))) {
      Space before = embedded.deploy("all", new Paying(), Deployment.DEFAULT);
      Match<Paying.Payment> payments = Match.of(Paying.Payment.class);
      for (int id = 0; id < 20; id++) {
        HomelessWrites.write(before, "payment " + id, new Paying.Payment(id, Paying.RARE));
        assertThat(before.take(payments)).isPresent();
      }
      Space after = embedded.deploy("all", new PayingElsewhere(), Deployment.DEFAULT);
      for (int id = 0; id <= 20; id++) {
        after.once("payment " + id).write(new Paying.Payment(id, Paying.RARE));
      }

      assertThat(after.readAll(payments)).containsExactly(new Paying.Payment(20, Paying.RARE));
    }
  }

  /** Nothing in the data tells whether one of that release's own deploys has moved a keyed call. */
  @Test
  void repeatsAreSoughtAmongItsCallsThoughNoDeployFollowsTheUpgrade() throws IOException {
    unpack("busy-node-3.zip");
    try (Embedded embedded = Embedded.start(folder.resolve("data"))) {
      assertThat(HomelessWrites.soughtForMillis(embedded.client().space("all"))).isPositive();
    }
  }

  /** The part of {@link #write} that depends on timing, so that every build tries it. */
  @Test
  void aBackupUnderChurnHasWhatCameBeforeItAndNothingOfWhatCameAfter() throws IOException {
    try (Embedded embedded = Embedded.start()) {
      backUpUnderChurn(embedded);
    }
  }

  /** Each partition answers a poll by itself, so one poll may bring only some of the events. */
  private List<Job> watched(Space all) {
    List<Job> jobs = new ArrayList<>();
    String cursor = tokens.getProperty("watch");
    Events<Job> events;
    do {
      events = all.poll(cursor, Job.class, jobs.size() < 2 ? Duration.ofMinutes(1) : Duration.ZERO);
      jobs.addAll(events.tuples());
      cursor = events.cursor();
    } while (!events.tuples().isEmpty());
    return jobs;
  }

  private void unpack(String fixture) throws IOException {
    Fixtures.unpack(fixture, folder);
    try (var in = Files.newBufferedReader(folder.resolve("tokens"))) {
      tokens.load(in);
    }
  }

  private Space restore(Blackboard cluster, String name) throws IOException {
    Restore.from(folder.resolve(name + ".backup"), cluster, Optional.empty(), OptionalInt.empty());
    return cluster.space(name);
  }

  private static void assertFinishesWhole(Space all) {
    all.write(new Gate(63, 0));
    assertThat(all.await(PATIENCE).finished()).isTrue();
    long[] balances = new long[Everything.ACCOUNTS];
    for (Hop hop : chains()) {
      balances[(int) hop.from()]--;
      balances[(int) ((hop.from() + 17 * HOPS) % Everything.ACCOUNTS)]++;
    }
    assertThat(all.readAll(Match.of(Account.class)))
        .containsExactlyElementsOf(
            IntStream.range(0, balances.length)
                .mapToObj(i -> new Account(i, balances[i]))
                .toList());
    assertThat(all.scan(Match.of(Hopped.class)).mapToLong(Hopped::count).sum())
        .isEqualTo(CHAINS * HOPS);
    assertThat(all.readAll(Match.of(Gate.class))).containsExactly(new Gate(63, 1));
    assertThat(all.count(Match.of(Alarm.class))).isEqualTo(1);
    assertThat(all.parked(10).tasks())
        .singleElement()
        .satisfies(task -> assertThat(task.error()).contains("as planned"));
    assertThat(all.read(Match.of(Grid.class).at(1L)).orElseThrow().cells())
        .isEqualTo(grid(5).cells());
    assertThat(all.read(Match.of(Scalars.class).at("größe"))).contains(scalars());
    assertThat(all.readAll(Match.of(Compounds.class).at(compounds(0).key())))
        .usingRecursiveFieldByFieldElementComparator()
        .containsExactly(compounds(-1), compounds(7));
  }

  @Test
  @EnabledIfSystemProperty(named = "fixture.folder", matches = ".+")
  void write() throws IOException, InterruptedException {
    Path data = folder.resolve("data");
    try (Embedded embedded = Embedded.start(data)) {
      Blackboard cluster = embedded.client();
      Space all = embedded.deploy("all", new Everything(), new Deployment(OptionalInt.of(4), true));
      writeQuietThings(all);
      Thread.sleep(SLEPT_MILLIS + 2000);
      backUpUnderChurn(embedded);
      writeWaitingRun(embedded);
      Fixtures.fillLogUntilCheckpoints(embedded, data, 8);
      IntStream.rangeClosed(1, 5).forEach(step -> all.write(grid(step)));
      all.write(chains());
      Backup.save(cluster, "all", folder.resolve("all.backup"));
      while (all.count(Match.of(Hopped.class)) < Everything.ACCOUNTS) {
        // Each count opens a version, so some chunks come late.
      }
      var _ = all.async().freshVersion();
      Thread.sleep(2);
    }
    try (var out = Files.newBufferedWriter(folder.resolve("tokens"))) {
      tokens.store(out, null);
    }
    Fixtures.pack(folder, FIXTURES.getLast());
  }

  private void writeQuietThings(Space all) {
    all.write(LongStream.range(0, Everything.ACCOUNTS).mapToObj(id -> new Account(id, 0)).toList());
    all.write(new Visitor(0, 63), new Alarm(1), new Doomed(1));
    all.write(grid(0), scalars(), compounds(7), compounds(-1));
    tokens.put("watch", all.watch(Match.of(Job.class)));
    all.once("write").write(new Job(1, "leased"), new Job(2, "taken"));
    assertThat(all.once("take").take(TAKEN)).isPresent();
    tokens.put(
        "lease",
        all.lease(Match.of(Job.class), Duration.ofDays(1), Duration.ZERO).orElseThrow().lease());
    assertThat(all.await(PATIENCE).finished()).isTrue();
    tokens.put("parked", all.parked(1).tasks().getFirst().id());
  }

  /** How far the churn has come at a snapshot is up to chance, so the writer notes that. */
  private void backUpUnderChurn(Embedded embedded) throws IOException {
    Blackboard cluster = embedded.client();
    Space notes = embedded.deploy("notes", new Everything.InRuns(), Deployment.withPartitions(2));
    notes.write(LongStream.range(0, NOTES).mapToObj(Note::new).toList());
    churn(notes, 0).join();
    var saved = new AtomicBoolean();
    var steps =
        CompletableFuture.supplyAsync(
            () -> {
              long step = 1;
              do {
                churn(notes, step++).join();
              } while (!saved.get());
              churn(notes, step).join();
              return step;
            },
            Thread::startVirtualThread);
    try {
      Backup.save(cluster, "notes", folder.resolve("notes.backup"));
    } finally {
      saved.set(true);
    }
    long last = steps.join();
    cluster.drop("notes");
    Space copy = restore(cluster, "notes");
    // Each step moves a window of keys on by one, and a run may have ended in the middle of one.
    LongSummaryStatistics keys =
        copy.scan(Match.of(Note.class)).mapToLong(Note::key).summaryStatistics();
    assertThat(keys.getMin()).isBetween(1L, last);
    assertThat(keys.getCount())
        .isBetween(NOTES - 1L, NOTES + 1L)
        .isEqualTo(keys.getMax() - keys.getMin() + 1);
    tokens.put("notes", noteKeys(copy));
    cluster.drop("notes");
  }

  private static CompletableFuture<?> churn(Space notes, long step) {
    return CompletableFuture.allOf(
        notes.async().write(new Note(NOTES + step)),
        notes.async().remove(Match.of(Note.class).at(step), 0));
  }

  private static void writeWaitingRun(Embedded embedded) {
    embedded.deploy("runs", new Everything.InRuns(), Deployment.withPartitions(2));
    Space runs = embedded.deploy("runs", new Everything.InRunsAgain(), Deployment.DEFAULT);
    runs.write(new Note(1));
    embedded.client().pauseRule("runs", "unlatch", true);
    runs.write(new Latch(1));
    assertThat(runs.await(Duration.ofSeconds(1)).finished()).isFalse();
    runs.write(new Note(2));
    runs.remove(Match.of(Note.class).at(1L));
  }

  private static String noteKeys(Space notes) {
    return notes.scan(Match.of(Note.class)).map(Note::key).sorted().toList().toString();
  }

  private static List<Hop> chains() {
    return IntStream.range(0, CHAINS).mapToObj(i -> new Hop(7L * i, HOPS)).toList();
  }

  /** Each step changes words near and far from each other, by small, large and repeated amounts. */
  private static Grid grid(int step) {
    int[] cells = new int[1000];
    for (int i = 0; i < cells.length; i += 1 + i % 23) {
      cells[i] = step * (i % 3 == 0 ? 5 : i % 3 == 1 ? -i : 100_000 * i);
    }
    return new Grid(1, cells);
  }

  private static Scalars scalars() {
    return new Scalars("größe", true, (byte) -2, (short) -300, 'é', -70_000, 1L << 50, 1.5f, -0.1);
  }

  private static Compounds compounds(long row) {
    return new Compounds(
        new Everything.Place("CH", 41),
        row,
        Everything.Colour.GREEN,
        List.of(new Everything.Box(3), new Everything.Dot()),
        Optional.of("some"),
        OptionalInt.of(-4),
        OptionalLong.empty(),
        new String[] {"a", ""},
        new boolean[] {true, false},
        new byte[] {-1},
        new short[] {-2},
        new char[] {'é'},
        new long[] {Long.MIN_VALUE},
        new float[] {0.5f},
        new double[] {1e300});
  }
}
