package blackboard.program;

import blackboard.wire.space.SpaceSpec;
import java.util.List;
import java.util.Optional;
import java.util.ServiceLoader;

/** Says whose parked tasks a revision of a program lets go. */
public final class Discards {
  /** A service that names bags which count as {@code neverDiscard} without having declared it. */
  public interface Undeclared {
    boolean protects(String recordClass);
  }

  private static final List<Undeclared> UNDECLARED =
      ServiceLoader.load(Undeclared.class, Discards.class.getClassLoader()).stream()
          .map(ServiceLoader.Provider::get)
          .toList();

  private Discards() {}

  /** A revision that has left a type out cannot tell what its tasks are worth, so it objects. */
  public static Optional<String> objection(Schema schema, int typeId) {
    TupleType type = schema.type(typeId);
    return type == null
        ? Optional.of(
            "the program has left %s out, and only one that has it can tell if its tasks may be discarded; deploy that first"
                .formatted(schema.layout().types().get(typeId).name()))
        : type.whyNoDiscard().or(() -> undeclaredObjection(type));
  }

  /** The same for a revision in a space's history, which may be that of a backup. */
  public static Optional<String> objection(SpaceSpec spec, Schema schema, int type) {
    return DiscardableBags.of(spec).types().contains(type)
        ? Optional.empty()
        : objection(schema, type);
  }

  /** Whether a revision can tell about a type, so that no earlier one need be asked. */
  public static boolean canTell(SpaceSpec spec, Schema schema, int type) {
    return schema.type(type) != null || objection(spec, schema, type).isEmpty();
  }

  private static Optional<String> undeclaredObjection(TupleType type) {
    return UNDECLARED.stream().anyMatch(it -> it.protects(type.recordClass().getName()))
        ? Optional.of(
            "a failed %s cannot be discarded, since the program's answers would be wrong without it. Retry it, or load the program's data again"
                .formatted(type.name()))
        : Optional.empty();
  }
}
