package blackboard.sim;

import blackboard.check.Checkers;
import blackboard.check.Ending;
import blackboard.check.Session;
import blackboard.program.Schema;
import blackboard.program.TupleType;
import blackboard.wire.space.Found;
import blackboard.wire.space.Key;
import blackboard.wire.space.Patch;
import blackboard.wire.space.Position;
import blackboard.wire.space.Reply;
import blackboard.wire.space.Request;
import blackboard.wire.space.SpaceSpec;
import blackboard.wire.space.TraceEvent;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;

/**
 * Reads whole snapshots straight from the replicas while the storm goes on. Every replica that has
 * a version must give the same bytes; the version must be what a serial replay of its own trace
 * gives; and the changes since the last one, as a mirror fetches them, must lead to it.
 */
final class SnapshotAudit {
  /** A few rows, so that pages end inside keys. */
  private static final int FETCH_BYTES = 300;

  private record Shelf(int partition, int type) {}

  private record Snapshot(long version, Map<Shelf, Map<Position, ByteBuffer>> rows) {}

  private final World world;
  private final ReplicaSnapshots snapshots;
  private final SpaceSpec spec;
  private final List<Schema> revisions;
  private final Session session;
  private Optional<Snapshot> last = Optional.empty();

  SnapshotAudit(World world, ReplicaSnapshots snapshots, List<Schema> revisions, Session session) {
    this.world = world;
    this.snapshots = snapshots;
    this.spec = snapshots.spec();
    this.revisions = revisions;
    this.session = session;
  }

  void check(long version) {
    try {
      Snapshot snapshot = new Snapshot(version, new HashMap<>());
      List<Record> tuples = new ArrayList<>();
      List<List<TraceEvent>> trace = new ArrayList<>();
      for (int partition = 0; partition < spec.partitions(); partition++) {
        trace.add(readTrace(partition, version));
        for (TupleType type : revisions.getLast().types()) {
          Shelf shelf = new Shelf(partition, type.id());
          Map<Position, ByteBuffer> rows = new HashMap<>();
          List<Found> all = snapshots.scan(partition, version, type.id(), false);
          if (revisions.getLast().program() instanceof RandomProgram random && random.indexed()) {
            new IndexAudit(world, snapshots, partition, version)
                .check(revisions.getLast(), type, all);
          }
          for (Found found : all) {
            rows.put(found.position(), ByteBuffer.wrap(found.bytes()));
            tuples.add((Record) type.codec().decode(found.bytes()));
          }
          snapshot.rows.put(shelf, rows);
        }
      }
      if (spec.traced()) {
        Checkers.checkSnapshot(
            new Ending(revisions, tuples, List.of(), Optional.of(trace), false), session.verdict);
        world.coverage().count("snapshots: replayed in mid-run");
      }
      Optional<Snapshot> older = last;
      last = Optional.of(snapshot);
      older.ifPresent(it -> checkChanges(it, snapshot));
    } catch (ReplicaSnapshots.UnavailableException _) {
      world.coverage().count("snapshots: no replica had the version");
    }
  }

  private void checkChanges(Snapshot older, Snapshot newer) {
    for (int partition = 0; partition < spec.partitions(); partition++) {
      for (TupleType type : revisions.getLast().types()) {
        Shelf shelf = new Shelf(partition, type.id());
        if (!type.isBag() && !follow(shelf, older, newer.version).equals(newer.rows.get(shelf))) {
          throw new SimulationFailure(
              "the changes of %s from version %d do not give %d"
                  .formatted(shelf, older.version, newer.version));
        }
      }
    }
    world.coverage().count("snapshots: followed by their changes");
  }

  private List<Reply.Row> fetch(Shelf shelf, Key key, long since, long version) {
    var rows = new ArrayList<Reply.Row>();
    for (var rest = Optional.of(new Reply.NextRow(Long.MIN_VALUE, 0)); rest.isPresent(); ) {
      int mostBytes = Math.max(FETCH_BYTES, rest.get().bytes());
      var fetch =
          new Request.Fetch(
              version, version, since, shelf.type, List.of(key), rest.get().row(), mostBytes);
      // Whether a row comes as a patch depends on what the replica still has, so any one is asked.
      byte[] reply = world.dice().pick(snapshots.ask(shelf.partition, fetch));
      var page = (Reply.Fetched) ReplicaSnapshots.REPLIES.decode(reply);
      rows.addAll(page.keys().getFirst());
      rest = page.rest();
    }
    return rows;
  }

  private Map<Position, ByteBuffer> follow(Shelf shelf, Snapshot older, long version) {
    Map<Position, ByteBuffer> before = older.rows.getOrDefault(shelf, Map.of());
    Map<Position, ByteBuffer> rows = new HashMap<>(before);
    var changes = new Request.Changes(version, older.version, shelf.type);
    for (Key key : ((Reply.Changed) snapshots.agreed(shelf.partition, changes)).keys()) {
      rows.keySet().removeIf(position -> position.key().equals(key));
      for (Reply.Row row : fetch(shelf, key, older.version, version)) {
        Position position = new Position(key, row.row());
        byte[] bytes = row.bytes();
        if (row.patch()) {
          ByteBuffer old = before.getOrDefault(position, ByteBuffer.allocate(0)).duplicate();
          byte[] oldBytes = new byte[old.remaining()];
          old.get(oldBytes);
          bytes = Patch.apply(oldBytes, bytes);
          world.coverage().count("snapshots: row fetched as a patch");
        }
        rows.put(position, ByteBuffer.wrap(bytes));
      }
    }
    return rows;
  }

  private List<TraceEvent> readTrace(int partition, long version) {
    List<TraceEvent> events = new ArrayList<>();
    for (OptionalLong from = OptionalLong.of(0); from.isPresent(); ) {
      var page =
          (Reply.Traced)
              snapshots.agreed(partition, new Request.ScanTrace(version, from.getAsLong()));
      events.addAll(page.events());
      from = page.next();
    }
    return events;
  }
}
