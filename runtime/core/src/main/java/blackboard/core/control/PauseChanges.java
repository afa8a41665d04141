package blackboard.core.control;

import blackboard.wire.space.Pauses;
import blackboard.wire.space.RestoredPauses;
import blackboard.wire.space.SpaceSpec;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.TreeSet;
import java.util.stream.Stream;

/** Gives a space with the pauses that an operator's request leaves it. */
final class PauseChanges {
  private PauseChanges() {}

  static SpaceSpec set(SpaceSpec old, String rule, boolean isPaused) {
    Optional<RestoredPauses> restored =
        old.restoredPauses()
            .map(it ->
                rule.equals(Pauses.holdsName()) || (isPaused && it.isLifted())
                    ? it
                    : new RestoredPauses(it.isLifted(), with(it.kept(), rule, isPaused)));
    return old.withPauses(with(old.pausedRules(), rule, isPaused), restored);
  }

  /** A repeat lifts no more than the first did, and a deploy's hold stays. */
  static SpaceSpec resumeAll(SpaceSpec old) {
    List<String> kept = old.restoredPauses().map(RestoredPauses::kept).orElse(List.of());
    return old.withPauses(
        old.pausedRules().stream()
            .filter(it -> kept.contains(it) || it.equals(Pauses.holdsName()))
            .toList(),
        old.restoredPauses().map(_ -> new RestoredPauses(true, kept)));
  }

  /** Ends a deploy's hold, and pauses these rules too. */
  static SpaceSpec afterDeploy(SpaceSpec old, List<String> newRules) {
    return old.withPauses(
        Stream.concat(old.pauses().rules().stream(), newRules.stream())
            .distinct()
            .sorted()
            .toList(),
        old.restoredPauses());
  }

  private static List<String> with(Collection<String> names, String name, boolean isIn) {
    var changed = new TreeSet<>(names);
    var _ = isIn ? changed.add(name) : changed.remove(name);
    return List.copyOf(changed);
  }
}
