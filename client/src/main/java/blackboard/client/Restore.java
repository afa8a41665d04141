package blackboard.client;

import blackboard.client.BlackboardException.Reason;
import blackboard.client.BlackboardException.Refused;
import blackboard.wire.control.ControlRequest;
import blackboard.wire.program.Layout;
import blackboard.wire.program.Programs;
import blackboard.wire.program.RuleDef;
import blackboard.wire.space.Position;
import blackboard.wire.space.Request;
import blackboard.wire.space.SpaceSpec;
import blackboard.wire.space.Tuple;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.concurrent.CompletableFuture;

/**
 * Makes a new space from a {@link Backup}. Its rules are paused until all the tuples are back, so
 * no task sees part of the state. Its versions go on from the backup's.
 */
public final class Restore {
  private static final int WRITES_IN_FLIGHT = 16;
  private static final Duration PATIENCE = Duration.ofMinutes(5);

  private final Blackboard cluster;
  private final BackupFile.Head head;
  private final AsyncSpace space;
  private final ArrayDeque<CompletableFuture<?>> inFlight = new ArrayDeque<>();
  private boolean resumed;
  private long tuples;
  private long waiting;

  private Restore(Blackboard cluster, BackupFile.Head head, String name) {
    this.cluster = cluster;
    this.head = head;
    this.space = cluster.space(name).async().within(PATIENCE);
  }

  /**
   * Checks the whole file, then restores it. If that fails, the new space is dropped again.
   *
   * @param name empty for the name that it had
   * @param partitions empty for the count that it had
   */
  public static Backup.Summary from(
      Path file, Blackboard cluster, Optional<String> name, OptionalInt partitions)
      throws IOException {
    List<BackupFile.Head> heads = new ArrayList<>();
    BackupFile.read(
        file,
        part -> {
          if (part instanceof BackupFile.Head head) heads.add(head);
        });
    BackupFile.Head head = heads.getFirst();
    String space = name.orElse(head.spec().name());
    create(cluster, head, space, partitions.orElse(head.spec().partitions()));
    try {
      var restore = new Restore(cluster, head, space);
      BackupFile.read(file, restore::apply);
      restore.resume();
      restore.drain(0);
      return new Backup.Summary(space, head.version(), restore.tuples, restore.waiting);
    } catch (IOException | RuntimeException e) {
      try {
        cluster.drop(space);
      } catch (BlackboardException alsoFailed) {
        throw new IOException(
            "%s; %s is only partly restored and must be dropped: %s"
                .formatted(e.getMessage(), space, alsoFailed.getMessage()),
            e);
      }
      throw e;
    }
  }

  private static void create(
      Blackboard cluster, BackupFile.Head head, String name, int partitions) {
    if (partitions < 1) throw new Refused(Reason.INVALID, "a space needs at least one partition");
    if (cluster.find(name).isPresent()) {
      throw new Refused(
          Reason.INVALID, "the space " + name + " exists; drop it, or restore under another name");
    }
    SpaceSpec old = head.spec();
    List<String> rules =
        Programs.load(head.jar(), Layout.decode(old.layout())).rules().stream()
            .map(RuleDef::name)
            .toList();
    cluster.revise(token ->
        new ControlRequest.CreateSpace(
            token,
            name,
            partitions,
            old.traced(),
            head.version(),
            head.jar(),
            old.layout(),
            rules));
  }

  private void apply(BackupFile.Part part) {
    switch (part) {
      case BackupFile.Head _, BackupFile.End _ -> {}
      case BackupFile.Tuples(int type, List<byte[]> encoded) -> {
        write(encoded.stream().map(bytes -> new Tuple(type, bytes)).toList());
        tuples += encoded.size();
      }
      case BackupFile.WaitingWrite(List<Tuple> written) -> {
        resume();
        write(written);
        waiting += written.size();
      }
      case BackupFile.WaitingRemoval(int type, Position position) -> {
        resume();
        int partition = space.types().partitionOf(space.types().bind(type).type(), position.key());
        OpenSpace open = space.open;
        track(
            open.client.onLoop(() ->
                open.writes.inTurn(
                    partition, id -> new Request.Remove(id, type, position), space.timeoutMillis)));
        waiting++;
      }
    }
  }

  /** The bytes go back as they were, with any fields that only a rolled-back program knew. */
  private void write(List<Tuple> encoded) {
    Batch batch = space.types().batchOfEncoded(encoded);
    OpenSpace open = space.open;
    track(open.client.onLoop(() -> open.writes.write(batch, space.timeoutMillis)));
  }

  private void track(CompletableFuture<?> change) {
    inFlight.add(change);
    drain(WRITES_IN_FLIGHT);
  }

  private void drain(int leaving) {
    while (inFlight.size() > leaving) Futures.await(inFlight.removeFirst());
  }

  private void resume() {
    if (resumed) return;
    resumed = true;
    drain(0);
    // In a space that works in runs, the last tuples are still waiting for one.
    Futures.await(space.freshVersion());
    SpaceSpec spec = space.spec();
    List<String> rules =
        spec.pausedRules().stream()
            .filter(rule -> !head.spec().pausedRules().contains(rule))
            .toList();
    for (String rule : rules)
      cluster.revise(token -> new ControlRequest.PauseRule(token, spec.id(), rule, false));
  }
}
