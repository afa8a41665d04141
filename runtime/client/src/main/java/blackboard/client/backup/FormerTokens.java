package blackboard.client.backup;

import blackboard.client.BlackboardException.Reason;
import blackboard.client.BlackboardException.Refused;
import blackboard.wire.access.Grant;
import blackboard.wire.access.Grants;
import blackboard.wire.control.ClusterMap;
import blackboard.wire.control.SpentVersions;
import java.util.List;
import java.util.Optional;
import java.util.stream.Collectors;

/** Whether the tokens of a dropped space hold for a backup that is restored under its name. */
public final class FormerTokens {
  private FormerTokens() {}

  /**
   * They do for a backup of that very space, and not for one that had another name. Of any other
   * only the operator knows whose it is, so the restore is refused.
   *
   * @param shownToken that of the caller, who may be one of their holders
   */
  public static boolean hold(
      ClusterMap map, String name, BackupFile.Head head, Optional<String> shownToken) {
    if (!head.spec().name().equals(name)) return false;
    List<Grant> former =
        map.tokens().stream().filter(it -> it.spaces().contains(Grant.dropped(name))).toList();
    boolean isOfDroppedSpace =
        head.cluster() == map.cluster()
            && SpentVersions.Name.of(head.spec()).end() == map.roll().spent().end(name);
    boolean isHeir =
        shownToken.map(map.grants()::judge).orElse(null) instanceof Grants.Admitted(Grant own)
            && former.stream().anyMatch(it -> it.digest().equals(own.digest()));
    if (former.isEmpty() || isOfDroppedSpace || isHeir) return true;
    throw new Refused(
        Reason.INVALID,
        ("the space %s that was dropped last had tokens (%s), and this backup may be of another."
                + " Restore with --keep-tokens to let them in, or with --no-keep-tokens to shut them out")
            .formatted(name, former.stream().map(Grant::name).collect(Collectors.joining(", "))));
  }
}
