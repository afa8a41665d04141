package blackboard.node.process;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import blackboard.api.Program;
import blackboard.api.Rules;
import blackboard.backup.FolderTarget;
import blackboard.backup.Follower;
import blackboard.backup.Point;
import blackboard.backup.Replay;
import blackboard.client.Deployment;
import blackboard.client.Match;
import blackboard.client.Restore;
import blackboard.client.Space;
import blackboard.node.Embedded;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.concurrent.Executor;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;
import org.junit.jupiter.api.io.TempDir;

/**
 * Every build must open what 0.7.0 was the first to store: a continuous backup, a protected space
 * and rows that expire.
 */
@Timeout(120)
class Level7FixtureTest {
  private static final String FIXTURE = "followed-node-7.zip";
  private static final Duration PATIENCE = Duration.ofSeconds(60);
  private static final Instant SEEN = Instant.parse("2100-01-01T00:00:00Z");
  private static final Executor FILES = Thread::startVirtualThread;

  public record Session(long id, Instant seen) {}

  public record Ended(long id) {}

  public static class Sessions implements Program {
    @Override
    public void define(Rules rules) {
      var ids = rules.hashed(Long.class);
      var ended = rules.bag(Ended.class, ids, Ended::id);
      var _ =
          rules
              .table(Session.class, ids, Session::id)
              .expireAfter(Duration.ofDays(1), Session::seen, ended, it -> new Ended(it.id()));
    }
  }

  @TempDir Path folder;

  @Test
  void opensItsFolder() throws IOException {
    Fixtures.unpack(FIXTURE, folder);
    try (Embedded embedded = Embedded.start(folder.resolve("data"))) {
      assertThatThrownBy(() -> embedded.client().drop("s")).hasMessageContaining("protected");
      assertHasAndExpires(embedded, embedded.client().space("s"), 1, 60);
    }
  }

  @Test
  void restoresEachInstantOfItsContinuousBackup() throws IOException {
    Fixtures.unpack(FIXTURE, folder);
    var first = Instant.parse(Files.readString(folder.resolve("first")));
    try (Embedded embedded = Embedded.start()) {
      assertThat(restore(embedded, "first", Optional.of(first)).readAll(Match.of(Session.class)))
          .containsExactlyInAnyOrderElementsOf(sessions(0, 40));
      Space last = restore(embedded, "last", Optional.empty());
      last.once("first").write(sessions(0, 40));
      assertHasAndExpires(embedded, last, 1, 60);
    }
  }

  private Space restore(Embedded embedded, String name, Optional<Instant> at) throws IOException {
    try (Replay replay = Replay.of(target(), at, FILES, _ -> {})) {
      var wishes = new Restore.Wishes(Optional.of(name), OptionalInt.of(3), OptionalInt.empty());
      Restore.from(embedded.client().client(), replay, wishes).join();
    }
    return embedded.client().space(name);
  }

  private static void assertHasAndExpires(Embedded embedded, Space space, long from, long end) {
    assertThat(space.readAll(Match.of(Session.class)))
        .containsExactlyInAnyOrderElementsOf(sessions(from, end));
    for (int decade = 0; decade < 8; decade++) {
      embedded.advance(Duration.ofDays(3650));
    }
    for (long id = from; id < end; id++) {
      assertThat(space.take(Match.of(Ended.class).at(id), PATIENCE)).isPresent();
    }
    assertThat(space.count(Match.of(Session.class)) + space.count(Match.of(Ended.class))).isZero();
  }

  @Test
  @EnabledIfSystemProperty(named = "fixture.folder", matches = ".+")
  void write() throws IOException, InterruptedException {
    try (Embedded embedded = Embedded.start(folder.resolve("data"))) {
      Space space = embedded.deploy("s", new Sessions(), Deployment.withPartitions(2));
      embedded.client().protect("s", true);
      space.once("first").write(sessions(0, 40));
      var points = new LinkedBlockingQueue<Point>();
      var options = new Follower.Options(Duration.ofMillis(200), Duration.ofDays(1));
      Follower.start(embedded.client().client(), "s", target(), options, FILES, adding(points))
          .join();
      Instant first = Instant.ofEpochMilli(points.take().epochMillis());
      Files.writeString(folder.resolve("first"), first.toString());

      space.remove(Match.of(Session.class).at(0L));
      long version = space.write(sessions(40, 60)).version();
      while (points.take().version() < version) {
        // An earlier point may have only a part of the changes.
      }
    }
    Fixtures.pack(folder, FIXTURE);
  }

  private static Follower.Listener adding(LinkedBlockingQueue<Point> points) {
    return new Follower.Listener() {
      @Override
      public void covered(long untilNanos, Optional<Point> saved) {
        saved.ifPresent(points::add);
      }

      @Override
      public void addedBase(Point base) {}

      @Override
      public void setback(String what) {}
    };
  }

  private FolderTarget target() {
    return new FolderTarget(folder.resolve("followed"));
  }

  private static List<Session> sessions(long from, long end) {
    return LongStream.range(from, end).mapToObj(id -> new Session(id, SEEN)).toList();
  }
}
