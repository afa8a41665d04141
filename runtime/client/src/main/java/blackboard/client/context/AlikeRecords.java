package blackboard.client.context;

import static java.util.concurrent.CompletableFuture.completedFuture;

import blackboard.client.typing.ProgramCopy;
import blackboard.client.typing.Types;
import blackboard.program.RecordChecks;
import blackboard.wire.space.SpaceSpec;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/** Remembers which of a caller's records check just what the deployed program's do. */
public final class AlikeRecords {
  private final ClientContext client;
  private final ProgramCopy downloaded;
  private final Map<Class<?>, CompletableFuture<Boolean>> known = new HashMap<>();
  private String program = "";

  AlikeRecords(ClientContext client, ProgramCopy downloaded) {
    this.client = client;
    this.downloaded = downloaded;
  }

  /** False if that cannot be found out. Any thread may ask. */
  public synchronized CompletableFuture<Boolean> isAlike(Types.Binding own, SpaceSpec spec) {
    if (!program.equals(spec.program())) known.clear();
    program = spec.program();
    CompletableFuture<Boolean> answer = known.get(own.recordClass());
    if (answer == null || answer.isCompletedExceptionally()) {
      answer = downloaded.at(spec).thenCompose(deployed -> compare(own, spec, deployed));
      known.put(own.recordClass(), answer);
    }
    return answer.exceptionally(_ -> false);
  }

  private CompletableFuture<Boolean> compare(Types.Binding own, SpaceSpec spec, Types deployed) {
    if (!deployed.spec.program().equals(spec.program())) return completedFuture(false);
    Class<?> theirs = deployed.bind(own.type().id()).recordClass();
    if (theirs.equals(own.recordClass())) return completedFuture(true);
    CompletableFuture<Optional<byte[]>> jar =
        RecordChecks.needsJar(theirs)
            ? client.jar(spec).thenApply(Optional::of)
            : completedFuture(Optional.empty());
    return jar.thenApplyAsync(
        it -> RecordChecks.areAlike(own.recordClass(), theirs, it), client.background);
  }
}
