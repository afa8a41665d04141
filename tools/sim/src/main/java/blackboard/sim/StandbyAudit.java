package blackboard.sim;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import blackboard.backup.Promoter;
import blackboard.backup.Replay;
import blackboard.backup.Standby;
import blackboard.check.Session;
import blackboard.client.BlackboardException.Reason;
import blackboard.client.Restore;
import blackboard.client.backup.BackupFile;
import blackboard.client.transport.Futures;
import blackboard.wire.control.Promotion;
import blackboard.wire.space.Content;
import blackboard.wire.space.Key;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;

/**
 * Keeps a paused standby beside the followed space, through the storm. Once promoted, it must have
 * the tuples of the target's newest point, in their order.
 */
final class StandbyAudit {
  private static final String NAME = "standby";

  private record Queue(int type, Key key) {}

  private record Held(ByteBuffer bytes, Optional<Content.Parked> parked) {}

  private final World world;
  private final SimClients clients;
  private final SimTarget target;
  private final Backups backups;
  private final CompletableFuture<?> promoted;

  /** From then on the standby must not end before its promotion. */
  private boolean hasStarted;

  StandbyAudit(World world, SimClients clients, SimTarget target) {
    this.world = world;
    this.clients = clients;
    this.target = target;
    backups = new Backups(world, clients);
    promoted = standBy();
  }

  private CompletableFuture<Boolean> standBy() {
    Dice dice = world.dice();
    OptionalInt partitions =
        dice.nextBoolean() ? OptionalInt.empty() : OptionalInt.of(dice.nextInt(1, 5));
    var wishes =
        new Restore.Wishes(
            Optional.of(NAME),
            partitions,
            OptionalInt.empty(),
            Optional.empty(),
            true,
            world::note);
    return Futures.either(
        Standby.run(
            clients.operator(),
            target,
            wishes,
            clients.process,
            Runnable::run,
            (_, _) -> {
              hasStarted = true;
              world.coverage().count("backups: points sent to a standby");
            }),
        _ -> completedFuture(true),
        failure ->
            !hasStarted
                    && (Session.isPassing(failure)
                        || Futures.cause(failure) instanceof UncheckedIOException)
                ? clients
                    .sleep(200)
                    .thenCompose(_ -> clients.insist(clients.operator()::currentMap))
                    .thenCompose(
                        map -> map.space(NAME).isPresent() ? completedFuture(true) : standBy())
                : failedFuture(failure));
  }

  /** Comes once the follower has stopped. */
  CompletableFuture<Boolean> promoteAndJudge() {
    return Futures.all(List.of(promote(), promoted.thenApply(_ -> true)))
        .thenCompose(_ -> judge())
        .thenCompose(_ -> backups.drop(NAME))
        .thenApply(_ -> true);
  }

  private CompletableFuture<Boolean> promote() {
    return Futures.either(
        Promoter.promote(clients.operator(), NAME, Promotion.CAUGHT_UP, 5000),
        _ -> completedFuture(true),
        failure ->
            Session.isPassing(failure) || Futures.isRefusal(failure, Reason.NOT_FOUND)
                ? promote()
                : failedFuture(failure));
  }

  private CompletableFuture<Boolean> judge() {
    List<Content> expected = new ArrayList<>();
    try (Replay replay = Replay.of(target, Optional.empty(), Runnable::run, world::note)) {
      for (var part = replay.next(); !(part instanceof BackupFile.End); part = replay.next()) {
        if (part instanceof BackupFile.Contents(var some)) expected.addAll(some);
      }
      // A tuple on its way back is in its bag after the first run.
      if (expected.stream().anyMatch(Content.WaitingReturn.class::isInstance)) {
        return completedFuture(true);
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return backups
        .save(NAME)
        .thenApply(file -> {
          List<Content> found = contentsOf(file.bytes());
          if (found.size() != expected.size() || !queuesOf(found).equals(queuesOf(expected))) {
            throw new SimulationFailure(
                "a promoted standby differs from its point: %d contents, and not %d"
                    .formatted(found.size(), expected.size()));
          }
          world.coverage().count("backups: a standby was promoted and compared");
          return true;
        });
  }

  private static List<Content> contentsOf(byte[] backup) {
    var file = new BackupFile.Reader(new ByteArrayInputStream(backup), "the standby's backup");
    List<Content> contents = new ArrayList<>();
    for (var part = file.next(); !(part instanceof BackupFile.End); part = file.next()) {
      if (part instanceof BackupFile.Contents(var some)) contents.addAll(some);
    }
    return contents;
  }

  private static Map<Queue, List<Held>> queuesOf(List<Content> contents) {
    return contents.stream()
        .filter(Content.Stored.class::isInstance)
        .map(Content.Stored.class::cast)
        .sorted(Comparator.comparingLong(it -> it.position().row()))
        .collect(
            Collectors.groupingBy(
                it -> new Queue(it.type(), it.position().key()),
                Collectors.mapping(
                    it -> new Held(ByteBuffer.wrap(it.bytes()), it.parked()),
                    Collectors.toList())));
  }
}
