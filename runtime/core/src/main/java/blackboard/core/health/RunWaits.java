package blackboard.core.health;

import static java.util.stream.Collectors.groupingBy;

import blackboard.core.limits.HostTimings;
import blackboard.wire.control.ClusterMap;
import blackboard.wire.control.Symptoms;
import blackboard.wire.control.Symptoms.AwaitedRun;
import blackboard.wire.space.SpaceSpec;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;

/** How long the leaders of each space have waited for its oldest run. */
public final class RunWaits {
  private final ClusterMap map;
  private final Map<String, List<AwaitedRun>> bySpace;

  RunWaits(ClusterMap map, Collection<Symptoms> symptoms) {
    this.map = map;
    bySpace =
        symptoms.stream()
            .flatMap(each -> each.runs().stream())
            .collect(groupingBy(AwaitedRun::space));
  }

  /** This is 0 if nothing waits for a run, or the space does not work in runs. */
  public long millis(String space) {
    return longest(space).map(AwaitedRun::millis).orElse(0L);
  }

  public boolean anyStalled() {
    return stalled().findAny().isPresent();
  }

  List<String> problems() {
    return stalled().map(this::describe).toList();
  }

  private Stream<SpaceSpec> stalled() {
    return map.spaces().stream()
        .map(ClusterMap.Space::spec)
        .filter(spec -> millis(spec.name()) >= HostTimings.STALLED_RUN_MILLIS);
  }

  private Stream<AwaitedRun> of(String space) {
    return bySpace.getOrDefault(space, List.of()).stream();
  }

  private Optional<AwaitedRun> longest(String space) {
    return of(space).max(Comparator.comparingLong(AwaitedRun::millis));
  }

  private String describe(SpaceSpec spec) {
    AwaitedRun longest = longest(spec.name()).orElseThrow();
    // Only the coordinator gives a reason.
    String why =
        of(spec.name())
            .map(AwaitedRun::why)
            .filter(each -> !each.isEmpty())
            .findFirst()
            .orElse("partition " + longest.partition() + " has work for it");
    return "space %s has waited %d s for run %d to end: %s"
        .formatted(spec.name(), longest.millis() / 1000, longest.run(), why);
  }
}
