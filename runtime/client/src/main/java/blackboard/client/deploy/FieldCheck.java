package blackboard.client.deploy;

import static java.util.concurrent.CompletableFuture.completedFuture;

import blackboard.client.BlackboardException.Reason;
import blackboard.client.BlackboardException.Refused;
import blackboard.client.Internal;
import blackboard.client.context.ClientContext;
import blackboard.program.FieldKinds;
import blackboard.program.FieldKinds.Doubt;
import blackboard.program.Layout;
import blackboard.program.Schema;
import blackboard.program.error.ProgramException;
import blackboard.wire.space.SpaceSpec;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/**
 * Holds a program that is new to a space to {@link FieldKinds}. The space's own programs are
 * fetched only where its layout leaves a doubt.
 */
@Internal
public final class FieldCheck {
  private FieldCheck() {}

  /** For a caller's own copy of the deployed program. */
  public static CompletableFuture<Schema> ofCopy(
      ClientContext client, SpaceSpec spec, Schema copy) {
    return of(client, spec, copy, () -> client.download(spec).thenApply(List::of));
  }

  /**
   * Gives the program back, unless it would misread a stored field.
   *
   * @param present the program of {@code spec}, if that loads
   */
  static CompletableFuture<Schema> of(
      ClientContext client,
      SpaceSpec spec,
      Schema program,
      Supplier<CompletableFuture<List<Schema>>> present) {
    List<Doubt> doubts = FieldKinds.doubts(program, Layout.decode(spec.layout()));
    if (doubts.isEmpty()) return completedFuture(program);
    return present
        .get()
        .thenCompose(known ->
            doubts.stream().allMatch(doubt -> doubt.knownTo(known).isPresent())
                ? completedFuture(known)
                : newestFirst(client, spec))
        .thenApply(witnesses -> {
          try {
            doubts.forEach(doubt -> doubt.settle(witnesses));
            return program;
          } catch (ProgramException e) {
            throw new Refused(Reason.INVALID, String.valueOf(e.getMessage()));
          }
        });
  }

  private static CompletableFuture<List<Schema>> newestFirst(ClientContext client, SpaceSpec spec) {
    return client
        .onLoop(() -> client.open(spec).past.allBut(_ -> false, client.settings.timeoutMillis()))
        .thenApply(all -> all.reversed().stream().map(types -> types.schema).toList());
  }
}
