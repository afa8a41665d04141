package blackboard.core.room;

/** What a user can do about a full memory. Each reason for one ends in these words. */
public final class Remedy {
  public static final String USUAL = "take tuples out, add a node or raise -Xmx";

  /**
   * The outputs that fill the memory belong to the run, and nobody may take them before it ends.
   */
  private static final String IN_RUNS =
      "raise -Xmx, add nodes, or deploy rules that consume more or store less;"
          + " takes help too, unless a run has stopped for room";

  private Remedy() {}

  public static String forSpace(Surroundings space) {
    return space.program().filter(it -> it.schema().inRuns()).isPresent() ? IN_RUNS : USUAL;
  }

  /** A node's reason, as it applies to one space. */
  public static String fit(String reason, Surroundings space) {
    return reason.replace(USUAL, forSpace(space));
  }
}
