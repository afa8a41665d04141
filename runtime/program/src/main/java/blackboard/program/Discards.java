package blackboard.program;

import blackboard.wire.space.SpaceSpec;
import java.util.Optional;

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

  private static Optional<String> launchersObjection(TupleType type) {
    return type.recordClass().getName().equals(System.getProperty(NEVER_DISCARD))
        ? Optional.of(
            "a failed %s cannot be discarded, since the program's answers would be wrong without it. Retry it, or load the program's data again"
                .formatted(type.name()))
        : Optional.empty();
  }
}
