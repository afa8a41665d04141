package blackboard.sim;

import static blackboard.sim.ReplicaSnapshots.REPLIES;
import static blackboard.sim.ReplicaSnapshots.REQUESTS;

import blackboard.backup.Follower;
import blackboard.backup.Point;
import blackboard.backup.Replay;
import blackboard.backup.Target;
import blackboard.client.backup.BackupFile;
import blackboard.client.backup.Descent;
import blackboard.core.control.OperatorChanges;
import blackboard.core.ledger.Meta;
import blackboard.core.snapshot.Differences;
import blackboard.core.store.Store;
import blackboard.program.Layout;
import blackboard.wire.Group;
import blackboard.wire.codec.Codec;
import blackboard.wire.space.Content;
import blackboard.wire.space.Reply;
import blackboard.wire.space.Request;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.Function;

/**
 * Takes a full backup of each point that a follower saves, straight from the replicas and in no
 * time. The point's replay must be the same, byte for byte.
 */
final class FollowedPoints implements Follower.Listener {
  private static final Codec<BackupFile.Part> PARTS = Codec.of(BackupFile.Part.class);

  private record Truth(Point point, List<ByteBuffer> parts) {}

  final List<Point> points = new ArrayList<>();
  final List<Point> bases = new ArrayList<>();
  final List<String> setbacks = new ArrayList<>();

  /** How often the follower has found or brought the target up to date. */
  int turns;

  long resumedNanos;
  boolean isRestorable = true;

  private final World world;
  private final SimCluster cluster;
  private final List<Truth> truths = new ArrayList<>();

  FollowedPoints(World world, SimCluster cluster) {
    this.world = world;
    this.cluster = cluster;
  }

  @Override
  public void covered(long untilNanos, Optional<Point> saved) {
    turns++;
    saved.ifPresent(point -> {
      world.note(
          "the follower saves point %d, of version %d".formatted(point.number(), point.version()));
      points.add(point);
      try {
        truths.add(new Truth(point, fullBackupOf(point)));
      } catch (ReplicaSnapshots.UnavailableException _) {
        // The replicas that it was read from have gone since.
      }
    });
  }

  @Override
  public void resumed(long untilNanos) {
    resumedNanos = untilNanos;
  }

  @Override
  public void foundRestorable(boolean isSo) {
    isRestorable = isSo;
  }

  @Override
  public void addedBase(Point base) {
    bases.add(base);
  }

  @Override
  public void setback(String what) {
    world.note("the follower says: " + what);
    setbacks.add(what);
  }

  /** Returns how many points it has compared: all from a time on, whose replicas could be asked. */
  int check(Target target, long fromEpochMillis) {
    List<Truth> kept =
        truths.stream().filter(it -> it.point.epochMillis() >= fromEpochMillis).toList();
    for (Truth truth : kept) {
      var at = Optional.of(truth.point.instant());
      try (Replay replay = Replay.of(target, at, Runnable::run, it -> fail(truth, it))) {
        List<ByteBuffer> parts = new ArrayList<>();
        for (var part = replay.next(); !(part instanceof BackupFile.End); part = replay.next()) {
          parts.add(bytesOf(part));
        }
        if (replay.head().version() != truth.point.version() || !parts.equals(truth.parts)) {
          fail(truth, "it differs from a full backup of that version");
        }
        if (!OperatorChanges.nameOf(replay.head().jar()).equals(truth.point.spec().program())) {
          fail(truth, "it has another program's jar");
        }
      } catch (IOException | UncheckedIOException e) {
        fail(truth, e.toString());
      }
    }
    return kept.size();
  }

  private static void fail(Truth truth, String why) {
    throw new SimulationFailure(
        "point %d of a continuous backup is wrong: %s".formatted(truth.point.number(), why));
  }

  private List<ByteBuffer> fullBackupOf(Point point) {
    long version = point.version();
    List<Integer> types =
        Layout.decode(point.spec().layout()).types().stream().map(Layout.Type::id).toList();
    List<ByteBuffer> parts = new ArrayList<>();
    for (int partition = 0; partition < point.spec().partitions(); partition++) {
      Function<Request.Read, Reply> replica = replicaOf(point, partition);
      addPages(partition, after -> replica.apply(new Request.Export(version, types, after)), parts);
      addPages(partition, after -> replica.apply(new Request.ExportDoubts(version, after)), parts);
      addPages(partition, after -> replica.apply(new Request.ExportMemos(version, after)), parts);
    }
    parts.add(
        bytesOf(
            new BackupFile.Memos(
                0, Descent.from(Descent.nameOf(point.spec().id(), point.cluster())))));
    return parts;
  }

  private static void addPages(
      int partition, Function<Optional<Content.Cursor>, Reply> pages, List<ByteBuffer> parts) {
    Optional<Content.Cursor> after = Optional.empty();
    do {
      Reply page = pages.apply(after);
      if (page instanceof Reply.Exported(var contents, var next)) {
        parts.add(bytesOf(new BackupFile.Contents(contents)));
        after = next;
      } else {
        parts.add(bytesOf(new BackupFile.Memos(partition, ((Reply.Memos) page).memos())));
        after = ((Reply.Memos) page).next();
      }
    } while (after.isPresent());
  }

  /** Any one that has the point's state, which need not be the one that the follower asked. */
  private Function<Request.Read, Reply> replicaOf(Point point, int partition) {
    var group = new Group(point.spec().id(), partition);
    var probe =
        new Request.ExportDifference(
            point.version(),
            OptionalLong.of(point.stamps().get(partition)),
            Optional.empty(),
            Optional.empty());
    for (SimNode node : cluster.nodes()) {
      if (ask(node, group, probe).orElse(null) instanceof Reply.Difference first) {
        requireProgramOf(point, first);
        return request -> ask(node, group, request).orElseThrow();
      }
    }
    throw new ReplicaSnapshots.UnavailableException();
  }

  private static void requireProgramOf(Point point, Reply.Difference firstPage) {
    var rows = new Store();
    Differences.apply(firstPage.rows(), rows);
    int revision = Math.max(1, Meta.of(rows, 0).phase().revision());
    if (revision < point.spec().revision()) {
      throw new SimulationFailure(
          "a state of revision %d was saved with the program of %d"
              .formatted(revision, point.spec().revision()));
    }
  }

  private static Optional<Reply> ask(SimNode node, Group group, Request.Read request) {
    List<byte[]> answers = new ArrayList<>();
    node.replica(group).ifPresent(it -> it.read(answers::add, REQUESTS.encode(request)));
    return answers.stream().findFirst().map(REPLIES::decode);
  }

  private static ByteBuffer bytesOf(BackupFile.Part part) {
    return ByteBuffer.wrap(PARTS.encode(part));
  }
}
