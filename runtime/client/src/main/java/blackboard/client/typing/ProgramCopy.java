package blackboard.client.typing;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import blackboard.client.BlackboardException.Reason;
import blackboard.client.transport.Futures;
import blackboard.program.Schema;
import blackboard.wire.space.SpaceSpec;
import java.util.Arrays;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * A client's copy of a space's program, which is made again for each newer revision. If one does
 * not load, the nodes may have found the same, so the one that they still run can stand in.
 */
public final class ProgramCopy {
  private final Function<SpaceSpec, CompletableFuture<Schema>> maker;
  private final @Nullable Supplier<CompletableFuture<SpaceSpec>> running;
  private int revision;
  private CompletableFuture<Types> types = new CompletableFuture<>();
  private volatile @Nullable Types last;

  public ProgramCopy(Function<SpaceSpec, CompletableFuture<Schema>> maker) {
    this(maker, null);
  }

  /** With a way to ask which revision the space runs. */
  public ProgramCopy(
      Function<SpaceSpec, CompletableFuture<Schema>> maker,
      @Nullable Supplier<CompletableFuture<SpaceSpec>> running) {
    this.maker = maker;
    this.running = running;
  }

  /** The program at this revision or a later one, or its stand-in. Any thread may call this. */
  public synchronized CompletableFuture<Types> at(SpaceSpec spec) {
    if (spec.revision() > revision || types.isCompletedExceptionally()) {
      revision = spec.revision();
      types = make(spec).exceptionallyCompose(failure -> standIn(spec, failure));
    } else if (running != null
        && types.state() == Future.State.SUCCESS
        && types.resultNow().spec.revision() < revision) {
      // The space may have switched since. Until it does, another load would be wasted.
      SpaceSpec ran = types.resultNow().spec;
      types = running.get().exceptionally(_ -> ran).thenCompose(this::make);
    }
    return types;
  }

  private CompletableFuture<Types> standIn(SpaceSpec spec, Throwable failure) {
    if (running == null || !Futures.isRefusal(failure, Reason.INVALID))
      return failedFuture(failure);
    return running
        .get()
        .exceptionally(_ -> spec)
        .thenCompose(
            runs -> runs.program().equals(spec.program()) ? failedFuture(failure) : make(runs));
  }

  private CompletableFuture<Types> make(SpaceSpec spec) {
    Types before = last;
    // Pausing a rule makes a revision too, and should not replace the classes that callers hold.
    boolean same =
        before != null
            && before.spec.program().equals(spec.program())
            && Arrays.equals(before.spec.layout(), spec.layout());
    CompletableFuture<Schema> schema =
        before != null && same ? completedFuture(before.schema) : maker.apply(spec);
    return schema.thenApply(made -> keep(new Types(spec, made)));
  }

  private synchronized Types keep(Types made) {
    if (last == null || made.spec.revision() >= last.spec.revision()) last = made;
    return made;
  }

  /** The newest that has been made. A space is handed out only once there is one. */
  public Types last() {
    return Objects.requireNonNull(last);
  }
}
