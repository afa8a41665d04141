package blackboard.node.verbs;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import blackboard.client.Backup;
import blackboard.client.Deployment;
import blackboard.client.Match;
import blackboard.client.Mirror;
import blackboard.client.MirrorView;
import blackboard.client.Restore;
import blackboard.client.Space;
import blackboard.node.Embedded;
import blackboard.node.verbs.Shelves.Shelf;
import blackboard.wire.space.Timings;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.OptionalLong;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The mirror and backups, which both must show one state of a space that keeps changing. */
class SnapshotsTest extends OnCluster {
  /** Writes random moves until it is closed, and keeps each under the run that it got. */
  private static final class Feed implements AutoCloseable {
    final List<Map.Entry<Long, Shelves.Move>> saved =
        Collections.synchronizedList(new ArrayList<>());
    private final AtomicBoolean running = new AtomicBoolean(true);
    private final CompletableFuture<Boolean> writer;

    Feed(Space space) {
      var random = new SplittableRandom(1);
      writer =
          inBackground(() -> {
            while (running.get()) {
              List<Shelves.Move> moves = Shelves.randomMoves(random, 10);
              long[] runs = space.write(moves).versions();
              for (int i = 0; i < runs.length; i++) saved.add(Map.entry(runs[i], moves.get(i)));
            }
            return true;
          });
    }

    /** A digest of the shelves after a run. */
    long expected(long run) {
      return saved.stream()
          .filter(entry -> entry.getKey() <= run)
          .map(Map.Entry::getValue)
          .mapToLong(SnapshotsTest::digest)
          .sum();
    }

    @Override
    public void close() {
      running.set(false);
      writer.join();
    }
  }

  private static long weight(long shelf, int slot) {
    return ((shelf * Shelves.SLOTS + slot + 1) * 0x9E3779B97F4A7C15L) >>> 20;
  }

  private static long digest(Shelves.Move move) {
    return move.amount() * (weight(move.shelf(), move.slot()) - weight(move.then(), move.slot()));
  }

  private static long digest(Stream<Shelf> shelves) {
    return shelves
        .mapToLong(shelf ->
            IntStream.range(0, Shelves.SLOTS)
                .mapToLong(slot -> shelf.slots()[slot] * weight(shelf.id(), slot))
                .sum())
        .sum();
  }

  private static Map.Entry<Long, Long> observe(MirrorView view) {
    return Map.entry(
        view.version(),
        digest(
            LongStream.range(0, Shelves.SHELVES)
                .mapToObj(id -> view.get(Shelf.class, id))
                .filter(Objects::nonNull)));
  }

  @Test
  void everyViewIsExactlyOneRunThroughEvictionAndAKill() {
    Space space = deploy(new Shelves());
    long small = 2 << 20;
    var seen = new ConcurrentHashMap<Map.Entry<Long, Long>, Boolean>();
    var feed = new Feed(space);
    try (feed;
        Mirror roomy = space.mirror(1 << 30, List.of(Shelf.class));
        Mirror tight = space.mirror(small, List.of(Shelf.class))) {
      var reading = new AtomicBoolean(true);
      var readers =
          Stream.of(roomy, roomy, tight, tight)
              .map(mirror ->
                  inBackground(() -> {
                    while (reading.get()) {
                      seen.put(mirror.latest().compute(SnapshotsTest::observe).join(), true);
                      LockSupport.parkNanos(1_000_000);
                    }
                    return true;
                  }))
              .toList();
      roomy.atLeast(100, LONG).join();
      restart(1);
      roomy.atLeast(roomy.fresh(LONG).join().version() + 100, LONG).join();
      reading.set(false);
      readers.forEach(CompletableFuture::join);
      assertThat(tight.sizeBytes()).isLessThan(2 * small);
    }
    assertThat(seen).hasSizeGreaterThan(10);
    seen.keySet()
        .forEach(view ->
            assertThat(view.getValue())
                .as("run " + view.getKey())
                .isEqualTo(feed.expected(view.getKey())));
  }

  @Test
  void aReaderSlowerThanVersionsAreKeptStillEndsOnOneRun() {
    var random = new SplittableRandom(3);
    var digests = new ConcurrentSkipListMap<Long, Long>();
    try (Embedded node = Embedded.start();
        Mirror mirror =
            node.deploy("slow", new Shelves(), Deployment.withPartitions(PARTITIONS))
                .mirror(1 << 30, List.of(Shelf.class))) {
      Space space = node.client().space("slow", new Shelves());
      Runnable sixRuns =
          () -> {
            for (int i = 0; i < 6; i++) {
              Shelves.Move move = Shelves.randomMoves(random, 1).getFirst();
              long run = space.write(move).version();
              digests.put(run, digest(move));
              mirror.atLeast(run, LONG).join();
            }
          };
      var seen =
          mirror
              .latest()
              .compute(view -> {
                // A miss, which ends the attempt that may not wait.
                view.get(Shelf.class, 0);
                sixRuns.run();
                node.advance(Duration.ofMillis(2 * Timings.KEEP_VERSION_MILLIS));
                sixRuns.run();
                return observe(view);
              })
              .join();
      assertThat(seen.getValue())
          .isEqualTo(
              digests.headMap(seen.getKey(), true).values().stream().mapToLong(d -> d).sum());
    }
  }

  @Test
  void aMirrorsMissesAreServedPastADeadNodeAndItEndsWithItsSpace() {
    Space space = deploy(new Shelves());
    space.write(Shelves.randomMoves(new SplittableRandom(2), 1000));
    long expected = digest(space.scan(Match.of(Shelf.class)));
    try (Mirror mirror = space.mirror(1 << 30, List.of(Shelf.class))) {
      nodes.kill(1);
      assertThat(observe(mirror.latest()).getValue()).isEqualTo(expected);
      restart(1);
      cluster.drop(space.spec().name());
      assertThatThrownBy(() -> mirror.atLeast(Long.MAX_VALUE, LONG).join())
          .hasMessageContaining("dropped");
    }
  }

  @Test
  void aMirrorFollowsAFreeRunningSpaceUnasked() {
    Space space = deploy(new Workshop());
    try (Mirror mirror = space.mirror(1 << 20, List.of(Workshop.Stock.class))) {
      for (long count = 0; count < 20; count++) {
        long version = space.write(new Workshop.Stock(1, count)).version();
        assertThat(mirror.atLeast(version, LONG).join().get(Workshop.Stock.class, 1))
            .isEqualTo(new Workshop.Stock(1, count));
      }
    }
  }

  @Test
  void aViewGivesAllTheRowsAtAKeyOfAnyType() {
    Space space = deploy(new Workshop());
    var nut = new Workshop.Line(7, 2, "nut");
    var bolt = new Workshop.Line(7, 1, "bolt");
    var shape = new Workshop.Square(2);
    space.write(
        nut,
        bolt,
        new Workshop.Part(
            "washer", Workshop.Colour.RED, shape, new long[0], List.of(), OptionalLong.empty()));
    try (Mirror mirror = space.mirror(1 << 20, List.of(Workshop.Line.class, Workshop.Part.class))) {
      MirrorView view = mirror.fresh(LONG).join();
      assertThat(view.at(Workshop.Line.class, 7)).containsExactly(bolt, nut);
      assertThat(view.at(Workshop.Line.class, 7).range(2, 3)).containsExactly(nut);
      assertThat(view.at(Workshop.Part.class, "washer"))
          .map(Workshop.Part::shape)
          .containsExactly(shape);
      assertThat(view.at(Workshop.Part.class, "screw")).isEmpty();
    }
  }

  @Test
  void aBackupOfBouncingTuplesEndsOnTheExactCountElsewhere(@TempDir Path folder)
      throws IOException {
    // Each count must be exact. A fast machine needs more hops before a backup catches some.
    long hops = 1500;
    while (tasksRunAfterRestoring(hops, folder.resolve(hops + ".backup")) == 0) hops *= 4;
  }

  private static long tasksRunAfterRestoring(long hops, Path file) throws IOException {
    Space space = deploy(new Workshop());
    space.write(LongStream.range(0, 3).mapToObj(id -> new Workshop.Hop(id, id, hops)).toList());
    Backup.save(cluster, space.spec().name(), file);
    cluster.drop(space.spec().name());

    try (Embedded elsewhere = Embedded.start()) {
      Restore.from(file, elsewhere.client(), Optional.of("copy"), OptionalInt.of(11));
      Space copy = elsewhere.client().space("copy");
      assertThat(copy.await(LONG).finished()).isTrue();
      assertThat(copy.query(new Workshop.Total(0, Workshop.STOCKS), Long.class))
          .isEqualTo(3 * hops);
      assertThat(copy.count(Match.of(Workshop.Note.class))).isEqualTo(3);
      return copy.stats().stream()
          .flatMap(stats -> stats.rules().stream())
          .mapToLong(rule -> rule.fired())
          .sum();
    }
  }

  @Test
  void aBackupUnderLoadHoldsJustItsRun(@TempDir Path folder) throws IOException {
    Space space = deploy(new Shelves());
    Path file = folder.resolve("shelves.backup");
    Backup.Summary summary;
    var feed = new Feed(space);
    try (feed) {
      space.latestVersion(20, LONG);
      summary = Backup.save(cluster, space.spec().name(), file);
    }
    Restore.from(file, cluster, Optional.of("restored"), OptionalInt.of(2));
    Space copy = cluster.space("restored");
    long restored = digest(copy.scan(Match.of(Shelf.class)));
    assertThat(copy.freshVersion().version()).isGreaterThanOrEqualTo(summary.version());
    assertThat(restored).isEqualTo(feed.expected(summary.version()));
  }

  @Test
  void aBackupReplacesTheFileBehindALinkAndNeverAPipe(@TempDir Path folder) throws Exception {
    String name = deploy(new Workshop()).spec().name();
    Path vault = Files.createDirectory(folder.resolve("vault"));
    Path link = Files.createSymbolicLink(folder.resolve("link"), Path.of("vault/notes.backup"));
    Backup.save(cluster, name, link);
    long emptyBytes = Files.size(vault.resolve("notes.backup"));
    cluster.space(name).write(notes(0, 1000));
    Backup.save(cluster, name, link);
    assertThat(link).isSymbolicLink();
    assertThat(Files.size(vault.resolve("notes.backup"))).isGreaterThan(emptyBytes);

    Path pipe = folder.resolve("pipe");
    assertThat(new ProcessBuilder("mkfifo", pipe.toString()).start().waitFor()).isZero();
    assertThatThrownBy(() -> Backup.save(cluster, name, pipe)).hasMessageContaining("is a pipe");
    Path loop = Files.createSymbolicLink(folder.resolve("loop"), Path.of("loop"));
    assertThatThrownBy(() -> Backup.save(cluster, name, loop)).hasMessageContaining("to no file");
  }

  @Test
  void aDamagedBackupIsRefusedBeforeAnythingIsMade(@TempDir Path folder) throws IOException {
    Space space = deploy(new Workshop());
    space.write(notes(0, 1000));
    Path file = folder.resolve("notes.backup");
    Backup.save(cluster, space.spec().name(), file);
    byte[] whole = Files.readAllBytes(file);
    byte[] flipped = whole.clone();
    flipped[whole.length - 100] ^= 1;
    for (byte[] bad :
        List.of(flipped, Arrays.copyOf(whole, whole.length - 9), "a,b\n".getBytes(UTF_8))) {
      Files.write(file, bad);
      assertThatThrownBy(
              () -> Restore.from(file, cluster, Optional.of("broken"), OptionalInt.empty()))
          .hasMessageContaining("notes.backup");
    }
    assertThat(cluster.find("broken")).isEmpty();
  }
}
