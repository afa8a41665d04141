package blackboard.core.control;

import blackboard.wire.control.ClusterMap;
import blackboard.wire.control.ControlReply;
import blackboard.wire.control.MapDelta;
import blackboard.wire.space.SpaceSpec;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/**
 * All that the control group replicates. It never changes, so a leader that runs ahead of the
 * commit just keeps one of these for each proposal.
 *
 * @param history each space's last programs, oldest first
 * @param jars the jar of every program in the history
 * @param receipts the replies to the latest changes, oldest first
 */
record ControlState(
    ClusterMap map, List<SpaceSpec> history, List<KeptJar> jars, List<Receipt> receipts) {
  private static final int PROGRAMS_KEPT = 10;
  private static final int RECEIPTS_KEPT = 2048;

  record Jar(String program, byte[] bytes) {}

  record Receipt(long token, ControlReply reply) {}

  /** An entry of the control group's log. */
  sealed interface Entry {}

  record Founded(StoredMap map) implements Entry {}

  record Changed(MapDelta delta, Optional<Jar> jar, Optional<Receipt> receipt) implements Entry {}

  /** The map to go on from, after this log may have lost entries. */
  record Adopted(ClusterMap map) implements Entry {}

  static ControlState founded(ClusterMap map) {
    return new ControlState(map, List.of(), List.of(), List.of());
  }

  ControlState apply(Changed change) {
    List<SpaceSpec> nextHistory = new ArrayList<>(history);
    for (MapDelta.Edit edit : change.delta().edits()) {
      if (edit instanceof MapDelta.AddSpace(ClusterMap.Space space)) {
        nextHistory.add(space.spec());
      } else if (edit instanceof MapDelta.ReviseSpace(SpaceSpec spec)) {
        List<SpaceSpec> earlier = historyOf(spec.id());
        if (!earlier.getLast().program().equals(spec.program())) {
          nextHistory.add(spec);
          if (earlier.size() == PROGRAMS_KEPT) {
            nextHistory.remove(earlier.getFirst());
          }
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
    nextJars.removeIf(
        jar -> nextHistory.stream().noneMatch(spec -> spec.program().equals(jar.program)));
    List<Receipt> nextReceipts = receipts;
    if (change.receipt().isPresent()) {
      int dropped = receipts.size() == RECEIPTS_KEPT ? 1 : 0;
      nextReceipts = new ArrayList<>(receipts.subList(dropped, receipts.size()));
      nextReceipts.add(change.receipt().get());
    }
    return new ControlState(map.apply(change.delta()), nextHistory, nextJars, nextReceipts);
  }

  /** A program that only the lost entries brought has its jar on the nodes, and none here. */
  ControlState adopting(ClusterMap newer) {
    List<SpaceSpec> nextHistory = new ArrayList<>();
    for (ClusterMap.Space space : newer.spaces()) {
      List<SpaceSpec> earlier = new ArrayList<>(historyOf(space.spec().id()));
      if (earlier.isEmpty() || !earlier.getLast().program().equals(space.spec().program())) {
        earlier.add(space.spec());
      }
      nextHistory.addAll(
          earlier.subList(Math.max(0, earlier.size() - PROGRAMS_KEPT), earlier.size()));
    }
    return new ControlState(newer, nextHistory, jars, receipts);
  }

  List<SpaceSpec> historyOf(int space) {
    return history.stream().filter(spec -> spec.id() == space).toList();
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
