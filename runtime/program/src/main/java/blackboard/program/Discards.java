package blackboard.program;

import blackboard.wire.space.SpaceSpec;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/** Says whose parked tasks a revision of a program lets go. */
public final class Discards {
  /**
   * This system property names the class of a bag that counts as {@code neverDiscard}, for a
   * program that 0.4.0 deployed and that so could not declare it.
   */
  public static final String NEVER_DISCARD = "blackboard.neverDiscard";

  private Discards() {}

  /** A revision that has left a type out cannot tell what its tasks are worth, so it objects. */
  public static Optional<String> objection(Schema schema, int typeId) {
    TupleType type = schema.type(typeId);
    return type == null
        ? Optional.of(
            "the program has left %s out, and only one that has it can tell if its tasks may be discarded; deploy that first"
                .formatted(schema.layout().types().get(typeId).name()))
        : type.whyNoDiscard().or(() -> launchersObjection(type));
  }

  /** That of the latest revision in a history that knows a type. The history is oldest first. */
  public static CompletableFuture<Optional<String>> lastObjection(
      List<SpaceSpec> history, int type, Function<SpaceSpec, CompletableFuture<Schema>> load) {
    if (DiscardableBags.of(history.getLast()).types().contains(type)) {
      return CompletableFuture.completedFuture(Optional.empty());
    }
    return load.apply(history.getLast())
        .thenCompose(schema ->
            schema.type(type) != null || history.size() == 1
                ? CompletableFuture.completedFuture(objection(schema, type))
                : lastObjection(history.subList(0, history.size() - 1), type, load));
  }

  private static Optional<String> launchersObjection(TupleType type) {
    return type.recordClass().getName().equals(System.getProperty(NEVER_DISCARD))
        ? Optional.of(
            "a failed %s cannot be discarded, since the program's answers would be wrong without it. Retry it, or load the program's data again"
                .formatted(type.name()))
        : Optional.empty();
  }
}
