package blackboard.wire.space;

import blackboard.wire.codec.Since;
import java.util.List;
import java.util.Optional;

/**
 * What the control group holds about a space. Every change makes a new revision.
 *
 * @param revision from 1
 * @param program the SHA-256 of the program's jar, in hex
 * @param layout the encoded {@code Layout}: the ids and fields of its tuple types
 * @param firstVersion 0, unless it goes on from a backup, or above a dropped space of its name
 * @param pausedRules the stored form of its {@link #pauses}
 * @param passesPausedTimers whether runs end without the tasks of paused timed rules. It is so from
 *     a paused restore until no rule is paused.
 * @param restoredPauses present if it was restored with all its rules paused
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
    List<String> pausedRules,
    @Since(7) boolean passesPausedTimers,
    @Since(8) Optional<RestoredPauses> restoredPauses) {
  /** Ends the name of a space that is not whole yet. No user can choose such a name. */
  public static final String RESTORING = " (being restored)";

  /** How many revisions a control group skips when it may have lost some. */
  public static final int LEAP = 1000;

  public SpaceSpec(
      int id,
      String name,
      int partitions,
      boolean traced,
      long firstVersion,
      int revision,
      String program,
      byte[] layout,
      List<String> pausedRules) {
    this(
        id,
        name,
        partitions,
        traced,
        firstVersion,
        revision,
        program,
        layout,
        pausedRules,
        false,
        Optional.empty());
  }

  /** Whether a loss of the control group was accepted after an earlier revision was made. */
  public boolean hasLeaptSince(int earlier) {
    return isLeap(earlier, revision);
  }

  /** The same between any two revisions. */
  public static boolean isLeap(int earlier, int later) {
    return later - earlier > LEAP / 2;
  }

  /** Its name once any restore has finished. */
  public String finalName() {
    return name.replace(RESTORING, "");
  }

  public boolean isRestoring() {
    return name.endsWith(RESTORING);
  }

  /** How a node's report begins if it cannot load this revision's program. */
  public String loadFailure() {
    return "revision %d of %s does not load".formatted(revision, name);
  }

  public SpaceSpec withLayout(byte[] other) {
    return new SpaceSpec(
        id,
        name,
        partitions,
        traced,
        firstVersion,
        revision,
        program,
        other,
        pausedRules,
        passesPausedTimers,
        restoredPauses);
  }

  public SpaceSpec untraced() {
    return new SpaceSpec(
        id,
        name,
        partitions,
        false,
        firstVersion,
        revision,
        program,
        layout,
        pausedRules,
        passesPausedTimers,
        restoredPauses);
  }

  public SpaceSpec withPauses(List<String> names, Optional<RestoredPauses> restored) {
    // A restore's pause ends with the last paused rule. It also holds a program without rules.
    boolean hasNone = pauses().rules().isEmpty();
    boolean passes =
        passesPausedTimers
            && !names.isEmpty()
            && restored.filter(RestoredPauses::isLifted).isEmpty();
    return new SpaceSpec(
        id,
        name,
        partitions,
        traced,
        firstVersion,
        revision,
        program,
        layout,
        names,
        passes,
        restored.filter(it -> !names.isEmpty() || (hasNone && !it.isLifted())));
  }

  public boolean isPausedByRestore() {
    return restoredPauses.filter(it -> !it.isLifted()).isPresent();
  }

  /** All that a copy is made with. It is the same for revisions that only began or ended a hold. */
  public SpaceSpec settings() {
    return new SpaceSpec(
        id,
        name,
        partitions,
        traced,
        firstVersion,
        0,
        program,
        layout,
        pauses().rules(),
        passesPausedTimers,
        restoredPauses);
  }

  public Pauses pauses() {
    return Pauses.decode(pausedRules);
  }

  public boolean isHeld() {
    return Pauses.isHeld(pausedRules);
  }
}
