package blackboard.core.control;

import blackboard.wire.access.Grant;
import blackboard.wire.control.ClusterMap;
import blackboard.wire.control.ControlReply;
import blackboard.wire.control.ControlRequest;
import blackboard.wire.control.MapDelta;
import blackboard.wire.control.Member;
import blackboard.wire.space.Pauses;
import blackboard.wire.space.SpaceSpec;
import java.util.HexFormat;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;

/**
 * Puts changes into words for the log. Only the leader that was asked knows by whom, and it may
 * fail before the commit. So it logs the request first, and each replica logs what is then made.
 */
final class Audit {
  private Audit() {}

  static String request(ControlRequest.Change change, ControlState before) {
    return "asks for change %s, which %s".formatted(name(change.token()), deed(change, before));
  }

  /** The lines for an entry that has committed. */
  static Stream<String> made(ControlState.Changed entry, ClusterMap before) {
    Stream<String> asked =
        entry.receipt().map(it -> "change %s is made".formatted(name(it.token()))).stream();
    Stream<String> unasked =
        entry.delta().edits().stream()
            .filter(_ -> entry.receipt().isEmpty())
            .flatMap(edit -> unasked(edit, before).stream());
    return Stream.of(asked, unasked, endedRights(entry.delta(), before))
        .flatMap(lines -> lines)
        .distinct()
        .map(what -> "audit: %s (map %d)".formatted(what, before.version() + 1))
        // An address must not be able to begin a line of its own.
        .map(line -> line.replaceAll("\\p{Cc}", "?"));
  }

  private static Stream<String> endedRights(MapDelta delta, ClusterMap before) {
    // A restored space gets its name in a revision.
    if (delta.edits().stream()
        .noneMatch(it -> it instanceof MapDelta.AddSpace || it instanceof MapDelta.ReviseSpace)) {
      return Stream.of();
    }
    Set<Grant> kept = Set.copyOf(before.apply(delta).grants().all());
    return before.grants().all().stream()
        .filter(it -> !kept.contains(it))
        .map(it -> it.holder() + " was for a dropped space, and does not hold for the new one");
  }

  private static Optional<String> unasked(MapDelta.Edit edit, ClusterMap before) {
    return switch (edit) {
      case MapDelta.PutMember(Member now) -> {
        Optional<String> was = before.member(now.id()).map(Member::address);
        yield was.equals(Optional.of(now.address()))
            ? Optional.empty()
            : Optional.of(
                "node %d %s %s"
                    .formatted(now.id(), was.isEmpty() ? "joins at" : "moves to", now.address()));
      }
      case MapDelta.RemoveMember(int node) -> Optional.of("node %d leaves".formatted(node));
      case MapDelta.Expel it -> Optional.of("node %d is removed".formatted(it.node()));
      case MapDelta.DropSpace(int id) ->
          Optional.of(space(id, before) + " is dropped, as abandoned");
      case MapDelta.ReviseSpace(var spec) ->
          Optional.of("an abandoned hold of %s ends".formatted(space(spec.id(), before)));
      default -> Optional.empty();
    };
  }

  private static String name(long token) {
    return HexFormat.of().toHexDigits((int) token);
  }

  /**
   * Says what a change does.
   *
   * @param before the state without it
   */
  static String describe(ControlRequest.Change change, ControlState before, ControlReply reply) {
    String revision =
        reply instanceof ControlReply.Deployed(var spec, long _)
            ? "revision %d, program %.12s, ".formatted(spec.revision(), spec.program())
            : "";
    return "%s (%smap %d)".formatted(deed(change, before), revision, before.map().version() + 1);
  }

  private static String deed(ControlRequest.Change change, ControlState before) {
    ClusterMap map = before.map();
    return switch (change) {
      case ControlRequest.CreateSpace it -> "creates the space " + it.name();
      case ControlRequest.StartRestore it -> "starts to restore the space " + it.space().name();
      case ControlRequest.StartRestoreWith it -> "starts to restore the space " + it.space().name();
      case ControlRequest.FinishRestore it -> "finishes restoring " + space(it.space(), map);
      case ControlRequest.FinishRenamedRestore it -> "finishes restoring " + space(it.space(), map);
      case ControlRequest.UpgradeSpace it -> upgrade(it, before);
      case ControlRequest.Revise it -> "fences " + space(it.space(), map);
      case ControlRequest.PauseRule it when it.rule().equals(Pauses.holdsName()) ->
          (it.paused() ? "holds " : "lets go of ") + space(it.space(), map);
      case ControlRequest.PauseRule it ->
          "%s the rule '%s' of %s"
              .formatted(it.paused() ? "pauses" : "resumes", it.rule(), space(it.space(), map));
      case ControlRequest.ResumeAll it -> "resumes the rules of " + space(it.space(), map);
      case ControlRequest.Replicate it ->
          "gives %s %d replicas".formatted(space(it.space(), map), it.replicas());
      case ControlRequest.RetireSpace it -> "drops " + space(it.space(), map);
      case ControlRequest.DropSpace it ->
          (map.space(it.space()).isPresent() ? "drops " : "frees the name of ")
              + space(it.space(), map);
      case ControlRequest.Protect it ->
          (it.isProtected() ? "protects " : "ends the protection of ") + space(it.space(), map);
      case ControlRequest.Promote it -> "promotes " + space(it.space(), map);
      case ControlRequest.Drain it ->
          (it.draining() ? "drains nodes " : "stops draining nodes ") + it.nodes();
      case ControlRequest.Remove it -> "removes nodes " + it.nodes();
      case ControlRequest.RaiseLevel it -> "finalizes the upgrade to " + it.level();
      case ControlRequest.AddToken it ->
          "adds %s, with %s".formatted(it.grant().holder(), it.grant().rights());
      case ControlRequest.RevokeToken it -> "revokes the token " + it.name();
    };
  }

  /** A rollback is the same request as a deploy, and is known by what it does. */
  private static String upgrade(ControlRequest.UpgradeSpace change, ControlState before) {
    String space = space(change.space(), before.map());
    String program = OperatorChanges.nameOf(change.jar());
    List<SpaceSpec> history = before.historyOf(change.space());
    int last = history.stream().map(SpaceSpec::program).toList().lastIndexOf(program);
    return last < 0 || last == history.size() - 1
        ? "deploys to " + space
        : "rolls %s back to the program of revision %d"
            .formatted(space, history.get(last).revision());
  }

  private static String space(int id, ClusterMap map) {
    return "the space "
        + map.space(id).map(it -> it.spec().name()).or(() -> map.nameOf(id)).orElse("#" + id);
  }
}
