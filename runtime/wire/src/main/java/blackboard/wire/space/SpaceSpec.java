package blackboard.wire.space;

import java.util.List;

/**
 * What the control group holds about a space. Every change makes a new revision.
 *
 * @param revision from 1
 * @param program the SHA-256 of the program's jar, in hex
 * @param layout the encoded {@code Layout}: the ids and fields of its tuple types
 * @param firstVersion 0, unless it goes on from a backup, or above a dropped space of its name
 * @param pausedRules the stored form of its {@link #pauses}
 */
public record SpaceSpec(
    int id,
    String name,
    int partitions,
    boolean traced,
    long firstVersion,
    int revision,
    String program,
    byte[] layout,
    List<String> pausedRules) {
  /** Ends the name of a space that is not whole yet. No user can choose such a name. */
  public static final String RESTORING = " (being restored)";

  public boolean isRestoring() {
    return name.endsWith(RESTORING);
  }

  /** How a node's report begins if it cannot load this revision's program. */
  public String loadFailure() {
    return "revision %d of %s does not load".formatted(revision, name);
  }

  public SpaceSpec withLayout(byte[] other) {
    return new SpaceSpec(
        id, name, partitions, traced, firstVersion, revision, program, other, pausedRules);
  }

  public Pauses pauses() {
    return Pauses.decode(pausedRules);
  }

  public boolean isHeld() {
    return Pauses.isHeld(pausedRules);
  }
}
