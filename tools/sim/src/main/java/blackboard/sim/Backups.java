package blackboard.sim;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import blackboard.check.Session;
import blackboard.client.Backup;
import blackboard.client.BlackboardException.Refused;
import blackboard.client.Restore;
import blackboard.client.deploy.Dropping;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.concurrent.CompletableFuture;

/** Backs up, restores and drops as an operator would, trying again until it is done. */
record Backups(World world, SimClients clients) {
  record File(long version, long waiting, byte[] bytes) {}

  CompletableFuture<File> save(String name) {
    return clients.insist(() -> {
      var out = new ByteArrayOutputStream();
      return Backup.save(clients.operator(), name, out)
          .thenApply(saved -> new File(saved.version(), saved.waiting(), out.toByteArray()));
    });
  }

  /** Half of the time into another count of partitions. */
  CompletableFuture<Boolean> restore(File file, String name) {
    Dice dice = world.dice();
    OptionalInt partitions =
        dice.nextBoolean() ? OptionalInt.empty() : OptionalInt.of(dice.nextInt(1, 5));
    return restore(file, name, partitions, false);
  }

  /** {@code uncertain} once an attempt has ended as unknown, since that may yet make the space. */
  CompletableFuture<Boolean> restore(
      File file, String name, OptionalInt partitions, boolean uncertain) {
    var in = new ByteArrayInputStream(file.bytes);
    return Restore.from(clients.operator(), in, Optional.of(name), partitions)
        .thenApply(_ -> true)
        .exceptionallyCompose(failure -> {
          if (!uncertain && !Session.isPassing(failure)) {
            return failedFuture(failure);
          }
          world.note("a restore failed: " + failure);
          world.coverage().count("backups: a restore failed");
          boolean mayExist = uncertain || !(failure.getCause() instanceof Refused);
          return exists(name)
              .thenCompose(exists -> {
                if (exists && !mayExist) {
                  throw new SimulationFailure("a restore was refused, and left its space", failure);
                }
                return exists
                    ? completedFuture(true)
                    : clients
                        .sleep(500)
                        .thenCompose(_ -> restore(file, name, partitions, mayExist));
              });
        });
  }

  CompletableFuture<?> drop(String name) {
    return clients.insist(() ->
        clients
            .operator()
            .currentMap()
            .thenCompose(map ->
                map.space(name).isPresent() || map.roll().remains(name).isPresent()
                    ? Dropping.of(clients.operator(), name, false)
                    : completedFuture(map)));
  }

  private CompletableFuture<Boolean> exists(String name) {
    return clients
        .insist(clients.operator()::currentMap)
        .thenApply(it -> it.space(name).isPresent());
  }
}
