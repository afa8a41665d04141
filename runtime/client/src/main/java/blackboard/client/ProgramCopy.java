package blackboard.client;

import static java.util.concurrent.CompletableFuture.completedFuture;

import blackboard.program.Schema;
import blackboard.wire.space.SpaceSpec;
import java.util.Arrays;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** A client's copy of a space's program, which is made again for each newer revision. */
final class ProgramCopy {
  private final Function<SpaceSpec, CompletableFuture<Schema>> maker;
  private int revision;
  private CompletableFuture<Types> types = new CompletableFuture<>();
  private volatile @Nullable Types last;

  ProgramCopy(Function<SpaceSpec, CompletableFuture<Schema>> maker) {
    this.maker = maker;
  }

  /** The program at this revision or a later one. Any thread may call this. */
  synchronized CompletableFuture<Types> at(SpaceSpec spec) {
    if (spec.revision() <= revision && !types.isCompletedExceptionally()) return types;
    revision = spec.revision();
    Types before = last;
    // Pausing a rule makes a revision too, and should not replace the classes that callers hold.
    boolean same =
        before != null
            && before.spec.program().equals(spec.program())
            && Arrays.equals(before.spec.layout(), spec.layout());
    CompletableFuture<Schema> schema =
        before != null && same ? completedFuture(before.schema) : maker.apply(spec);
    types = schema.thenApply(made -> keep(new Types(spec, made)));
    return types;
  }

  private synchronized Types keep(Types made) {
    if (last == null || made.spec.revision() >= last.spec.revision()) last = made;
    return made;
  }

  /** The newest that has been made. A space is handed out only once there is one. */
  Types last() {
    return Objects.requireNonNull(last);
  }
}
