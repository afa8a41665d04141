package blackboard.sim;

import static blackboard.check.Promise.ATOMIC;
import static blackboard.check.Promise.FRESH;
import static blackboard.check.Promise.ONCE;
import static blackboard.check.Promise.SERIAL;
import static java.util.concurrent.CompletableFuture.completedFuture;

import blackboard.check.Feature;
import blackboard.check.Session;
import blackboard.client.AsyncSpace;
import blackboard.program.Layout;
import blackboard.program.Schema;
import blackboard.program.TupleType;
import blackboard.wire.space.Found;
import blackboard.wire.space.SpaceSpec;
import blackboard.wire.space.TraceEvent;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/**
 * Backs up the busy space in mid-storm, and restores it beside itself. By its trace, the copy must
 * have begun with exactly the tuples that the replicas hold at the backup's version.
 */
record CopyAudit(World world, SimClients clients, Session session, ReplicaSnapshots snapshots) {
  private static final String COPY = "copy";

  private record Stored(int type, ByteBuffer bytes) {}

  CompletableFuture<?> run() {
    var backups = new Backups(world, clients);
    long acknowledged = session.acknowledgedVersion();
    return backups
        .save(snapshots.spec().name())
        .thenCompose(file -> {
          session.verdict.check(
              FRESH,
              file.version() >= acknowledged,
              () -> "a backup was older than a write to version " + acknowledged);
          List<Stored> truth;
          List<List<Stored>> queues;
          try {
            truth = truthAt(file.version());
            queues = queuesAt(file.version());
          } catch (ReplicaSnapshots.UnavailableException _) {
            return completedFuture(true);
          }
          return backups
              .restore(file, COPY)
              .thenCompose(_ -> clients.insist(() -> clients.operator().space(COPY)))
              .thenCompose(copy -> resumeAll(copy.storedSpec()).thenCompose(_ -> written(copy)))
              .thenAccept(written -> {
                queues.forEach(queue -> checkOrder(queue, written));
                compare(truth, written, file.waiting());
              })
              .thenCompose(_ -> backups.drop(COPY))
              .thenApply(_ -> true);
        });
  }

  private List<Stored> truthAt(long version) {
    List<Stored> truth = new ArrayList<>();
    for (TupleType type : session.any().schema().types()) {
      snapshots
          .scanAll(version, type.id(), false)
          .forEach(found -> truth.add(new Stored(type.id(), ByteBuffer.wrap(found.bytes()))));
    }
    return truth;
  }

  /** For each key, the tuples of all its plain bags in the order of their arrival. */
  private List<List<Stored>> queuesAt(long version) {
    record Queued(long row, Stored tuple) {}
    Map<List<Object>, List<Queued>> byKey = new LinkedHashMap<>();
    Schema schema = session.any().schema();
    for (TupleType type : schema.types()) {
      Layout.Type stored = schema.layout().types().get(type.id());
      if (stored.kind() == Layout.Kind.BAG) {
        for (Found found : snapshots.scanAll(version, type.id(), false)) {
          byKey
              .computeIfAbsent(
                  List.of(stored.keys(), found.position().key()), _ -> new ArrayList<>())
              .add(
                  new Queued(
                      found.position().row(),
                      new Stored(type.id(), ByteBuffer.wrap(found.bytes()))));
        }
      }
    }
    return byKey.values().stream()
        .map(all ->
            all.stream().sorted(Comparator.comparingLong(Queued::row)).map(Queued::tuple).toList())
        .toList();
  }

  private void checkOrder(List<Stored> queue, List<Stored> written) {
    List<Stored> left = new ArrayList<>(queue);
    for (Stored tuple : written) {
      if (!left.isEmpty() && left.getFirst().equals(tuple)) {
        left.removeFirst();
      }
    }
    session.verdict.check(SERIAL, left.isEmpty(), () -> "a restore changed the order at a key");
  }

  /** A paused rule would keep the copy's run from ending, and so its trace from being read. */
  private CompletableFuture<?> resumeAll(SpaceSpec copy) {
    return CompletableFuture.allOf(
        copy.pausedRules().stream()
            .map(rule -> clients.pause(copy, rule, false))
            .toArray(CompletableFuture<?>[]::new));
  }

  private CompletableFuture<List<Stored>> written(AsyncSpace copy) {
    return clients
        .insist(copy::storedTrace)
        .thenApply(trace -> {
          List<Stored> written = new ArrayList<>();
          for (TraceEvent event : trace.stream().flatMap(List::stream).toList()) {
            if (event instanceof TraceEvent.Wrote wrote) {
              written.add(new Stored(wrote.tuple().type(), ByteBuffer.wrap(wrote.tuple().bytes())));
            }
          }
          return written;
        });
  }

  private void compare(List<Stored> truth, List<Stored> written, long waiting) {
    long lost = truth.stream().filter(tuple -> !written.remove(tuple)).count();
    session.verdict.check(ATOMIC, lost == 0, () -> "a restore lost " + lost + " tuples");
    session.verdict.check(
        ONCE,
        written.size() <= waiting,
        () -> "a restore added " + (written.size() - waiting) + " tuples");
    world.coverage().count("backups: taken and restored under load");
    session.reach(Feature.RESTORE);
  }
}
