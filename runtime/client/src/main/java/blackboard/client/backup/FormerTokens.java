package blackboard.client.backup;

import blackboard.client.BlackboardException.Reason;
import blackboard.client.BlackboardException.Refused;
import blackboard.wire.FormatChange;
import blackboard.wire.access.Grant;
import blackboard.wire.access.Grants;
import blackboard.wire.control.ClusterMap;
import blackboard.wire.control.ControlRequest;
import blackboard.wire.control.SpentVersions;
import java.util.List;
import java.util.Optional;
import java.util.stream.Collectors;

/** Whether the tokens of a dropped space hold for a backup that is restored under its name. */
public final class FormerTokens {
  private FormerTokens() {}

  /**
   * What becomes of them.
   *
   * @param shutsOut whether all but the caller's go, as soon as the restore starts. They could
   *     otherwise read the hidden space, or promote it.
   */
  public record Fate(boolean allHold, boolean shutsOut) {
    /** The request that ends the restore. */
    public ControlRequest.Change finish(long token, int space) {
      return allHold
          ? new ControlRequest.FinishRestore(token, space)
          : new ControlRequest.FinishRenamedRestore(token, space, shutsOut);
    }
  }

  /**
   * Unless the operator has said, they hold for a backup of that very space, and for any that one
   * of their holders restores. Of another backup of that name only the operator knows whose it is,
   * so the restore is refused.
   *
   * @param shownToken that of the caller, who may be one of their holders
   */
  public static Fate fate(
      ClusterMap map,
      String name,
      BackupFile.Head head,
      Optional<Boolean> keeps,
      Optional<String> shownToken) {
    List<Grant> former =
        map.tokens().stream().filter(it -> it.spaces().contains(Grant.dropped(name))).toList();
    boolean isHeir =
        shownToken.map(map.grants()::judge).orElse(null) instanceof Grants.Admitted(Grant own)
            && former.stream().anyMatch(it -> it.digest().equals(own.digest()));
    if (keeps.orElseGet(() -> hold(map, name, head, former, isHeir))) {
      return new Fate(true, false);
    }
    boolean canShutOut = map.level().has(FormatChange.SHUTTING_OUT_TOKENS);
    if (keeps.isPresent() && isHeir && former.size() > 1 && !canShutOut) {
      throw new Refused(
          Reason.INVALID,
          "your own token named the dropped space, so the last release would let all its tokens in;"
              + " restore with other credentials, or run 'blackboard cluster finalize' first");
    }
    return new Fate(false, canShutOut && (keeps.isPresent() || !isHeir));
  }

  private static boolean hold(
      ClusterMap map, String name, BackupFile.Head head, List<Grant> former, boolean isHeir) {
    if (!head.spec().name().equals(name)) return false;
    boolean isOfDroppedSpace =
        head.cluster() == map.cluster()
            && SpentVersions.Name.of(head.spec()).end() == map.roll().spent().end(name);
    if (former.isEmpty() || isOfDroppedSpace || isHeir) return true;
    throw new Refused(
        Reason.INVALID,
        ("the space %s that was dropped last had tokens (%s), and this backup may be of another."
                + " Restore with --keep-tokens to let them in, or with --no-keep-tokens to shut them out")
            .formatted(name, former.stream().map(Grant::name).collect(Collectors.joining(", "))));
  }
}
