package blackboard.core.control;

import blackboard.wire.control.ClusterMap;
import blackboard.wire.control.ControlReply;
import blackboard.wire.control.MapDelta;
import blackboard.wire.space.SpaceSpec;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * All that the control group replicates. It never changes, so a leader that runs ahead of the
 * commit just keeps one of these for each proposal.
 *
 * @param history each space's last programs, and its {@link Lingering} ones, oldest first
 * @param jars the jar of every program in the history, unless it is lost
 * @param receipts the replies to the latest changes, oldest first
 */
record ControlState(
    ClusterMap map, List<SpaceSpec> history, List<KeptJar> jars, List<Receipt> receipts) {
  private static final int RECEIPTS_KEPT = 2048;

  record Jar(String program, byte[] bytes) {}

  record Receipt(long token, ControlReply reply) {}

  /** An entry of the control group's log. */
  sealed interface Entry {}

  /** Up to 0.4.0, the first entry. It has no room for a level. */
  record Founded(StoredMap map) implements Entry {}

  record Changed(MapDelta delta, Optional<Jar> jar, Optional<Receipt> receipt) implements Entry {}

  /** The map to go on from: the first, or one after this log may have lost entries. */
  record Adopted(ClusterMap map) implements Entry {}

  /** No call needs a space's lingering programs up to this revision any more. */
  record Forgotten(int space, int revision) implements Entry {}

  static ControlState founded(ClusterMap map) {
    return new ControlState(map, List.of(), List.of(), List.of());
  }

  ControlState apply(Changed change) {
    List<SpaceSpec> nextHistory = new ArrayList<>(history);
    for (MapDelta.Edit edit : change.delta().edits()) {
      if (edit instanceof MapDelta.AddSpace(ClusterMap.Space space)) {
        nextHistory.add(space.spec());
      } else if (edit instanceof MapDelta.ReviseSpace(SpaceSpec spec)) {
        if (!historyOf(spec.id()).getLast().program().equals(spec.program())) {
          nextHistory.add(spec);
          Lingering.bound(nextHistory, jars);
        }
      } else if (edit instanceof MapDelta.DropSpace(int space)) {
        nextHistory.removeIf(spec -> spec.id() == space);
      }
    }
    List<KeptJar> nextJars = new ArrayList<>(jars);
    if (change.jar().isPresent()) {
      KeptJar added = new KeptJar(change.jar().get());
      nextJars.removeIf(jar -> jar.program.equals(added.program));
      nextJars.add(added);
    }
    List<Receipt> nextReceipts = receipts;
    if (change.receipt().isPresent()) {
      int dropped = receipts.size() == RECEIPTS_KEPT ? 1 : 0;
      nextReceipts = new ArrayList<>(receipts.subList(dropped, receipts.size()));
      nextReceipts.add(change.receipt().get());
    }
    return new ControlState(
        map.apply(change.delta()), nextHistory, jarsOf(nextHistory, nextJars), nextReceipts);
  }

  ControlState apply(Forgotten forgotten) {
    List<SpaceSpec> nextHistory = new ArrayList<>(history);
    Lingering.in(history).getOrDefault(forgotten.space(), List.of()).stream()
        .filter(spec -> spec.revision() <= forgotten.revision())
        .forEach(nextHistory::remove);
    return new ControlState(map, nextHistory, jarsOf(nextHistory, jars), receipts);
  }

  private static List<KeptJar> jarsOf(List<SpaceSpec> history, List<KeptJar> jars) {
    Set<String> programs = history.stream().map(SpaceSpec::program).collect(Collectors.toSet());
    return jars.stream().filter(jar -> programs.contains(jar.program)).toList();
  }

  /** A program that only the lost entries brought has no jar here; see {@link LostJars}. */
  ControlState adopting(ClusterMap newer) {
    List<SpaceSpec> nextHistory = new ArrayList<>();
    for (ClusterMap.Space space : newer.spaces()) {
      List<SpaceSpec> earlier = new ArrayList<>(historyOf(space.spec().id()));
      // A map shows only the last of the lost revisions, and any before it may have been a deploy.
      map.space(space.spec().id())
          .map(ClusterMap.Space::spec)
          .filter(last ->
              space.spec().revision() - MapAfterLoss.skippedRevisions(map, newer)
                  > last.revision() + 1)
          .ifPresent(last -> earlier.add(ControlReply.History.gapAfter(last)));
      if (earlier.isEmpty() || !earlier.getLast().program().equals(space.spec().program())) {
        earlier.add(space.spec());
      }
      nextHistory.addAll(earlier);
    }
    Lingering.bound(nextHistory, jars);
    return new ControlState(newer, nextHistory, jars, receipts);
  }

  List<SpaceSpec> historyOf(int space) {
    return history.stream().filter(spec -> spec.id() == space).toList();
  }

  /** A replica that has applied an older release's entries may lack a program that only lingers. */
  boolean everyReplicaHas(String program) {
    Map<Integer, List<SpaceSpec>> lingering = Lingering.in(history);
    return jar(program).isPresent()
        && history.stream()
            .filter(spec -> spec.program().equals(program))
            .anyMatch(spec -> !lingering.getOrDefault(spec.id(), List.of()).contains(spec));
  }

  List<String> programsWithoutJar() {
    Set<String> kept = jars.stream().map(jar -> jar.program).collect(Collectors.toSet());
    return new ControlReply.History(history)
        .known().stream().map(SpaceSpec::program).filter(it -> !kept.contains(it)).toList();
  }

  Optional<Jar> jar(String program) {
    return jars.stream()
        .filter(jar -> jar.program.equals(program))
        .findFirst()
        .flatMap(KeptJar::read);
  }

  Optional<ControlReply> replyTo(long token) {
    return receipts.stream().filter(each -> each.token() == token).map(Receipt::reply).findFirst();
  }
}
