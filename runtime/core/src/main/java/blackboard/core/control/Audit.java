package blackboard.core.control;

import blackboard.wire.control.ClusterMap;
import blackboard.wire.control.ControlReply;
import blackboard.wire.control.ControlRequest;
import blackboard.wire.space.Pauses;

/** Puts an operator's change into words for the log. */
final class Audit {
  private Audit() {}

  /**
   * Says what a change does.
   *
   * @param before the map without it
   */
  static String describe(ControlRequest.Change change, ClusterMap before, ControlReply reply) {
    String revision =
        reply instanceof ControlReply.Deployed(var spec, long _)
            ? "revision %d, program %.12s, ".formatted(spec.revision(), spec.program())
            : "";
    return "%s (%smap %d)".formatted(deed(change, before), revision, before.version() + 1);
  }

  private static String deed(ControlRequest.Change change, ClusterMap map) {
    return switch (change) {
      case ControlRequest.CreateSpace it -> "creates the space " + it.name();
      case ControlRequest.StartRestore it -> "starts to restore the space " + it.space().name();
      case ControlRequest.FinishRestore it -> "finishes restoring " + space(it.space(), map);
      case ControlRequest.UpgradeSpace it -> "deploys to " + space(it.space(), map);
      case ControlRequest.Revise it -> "fences " + space(it.space(), map);
      case ControlRequest.PauseRule it when it.rule().equals(Pauses.holdsName()) ->
          (it.paused() ? "holds " : "lets go of ") + space(it.space(), map);
      case ControlRequest.PauseRule it ->
          "%s the rule '%s' of %s"
              .formatted(it.paused() ? "pauses" : "resumes", it.rule(), space(it.space(), map));
      case ControlRequest.Replicate it ->
          "gives %s %d replicas".formatted(space(it.space(), map), it.replicas());
      case ControlRequest.RetireSpace it -> "drops " + space(it.space(), map);
      case ControlRequest.DropSpace it ->
          (map.space(it.space()).isPresent() ? "drops " : "frees the name of ")
              + space(it.space(), map);
      case ControlRequest.Drain it ->
          (it.draining() ? "drains nodes " : "stops draining nodes ") + it.nodes();
      case ControlRequest.Remove it -> "removes nodes " + it.nodes();
      case ControlRequest.RaiseLevel it -> "finalizes the upgrade to " + it.level();
      case ControlRequest.AddToken it ->
          "adds %s, with %s".formatted(it.grant().holder(), it.grant().rights());
      case ControlRequest.RevokeToken it -> "revokes the token " + it.name();
    };
  }

  private static String space(int id, ClusterMap map) {
    return "the space "
        + map.space(id).map(it -> it.spec().name()).or(() -> map.nameOf(id)).orElse("#" + id);
  }
}
