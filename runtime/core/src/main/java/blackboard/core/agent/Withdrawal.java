package blackboard.core.agent;

import static blackboard.core.limits.HostTimings.HUNG_DISK_MILLIS;
import static blackboard.core.limits.HostTimings.LONGEST_ABSENCE_MILLIS;
import static blackboard.core.limits.HostTimings.LONGEST_RECOVERY_MILLIS;
import static blackboard.core.limits.HostTimings.SHORTEST_ABSENCE_MILLIS;

import blackboard.core.health.Health;
import blackboard.core.host.Host;
import java.util.Optional;

/**
 * Decides whether this node is <i>unfit</i>: whether its groups are better off without it. An unfit
 * node withdraws, and to the others it is then dead. So elections, rebuilding and drains need no
 * case for it. Its process stays, to say what is wrong and to return once that has passed.
 */
final class Withdrawal {
  /** A group is without a leader for a moment after any death, this node's included. */
  private static final int SURVEYS_UNTIL_NEEDED = 2;

  private final int self;
  private final NodeParts parts;
  private final Host host;
  private final PartnerSurvey partners;
  private long wellMillis;
  private long sinceReturnMillis = LONGEST_RECOVERY_MILLIS;
  private int absenceMillis;
  private int leaderlessSurveys;

  Withdrawal(int self, NodeParts parts, Host host, PartnerSurvey partners) {
    this.self = self;
    this.parts = parts;
    this.host = host;
    this.partners = partners;
  }

  void tick(int millis) {
    if (host.withdrawal().isEmpty()) {
      sinceReturnMillis += millis;
      // One that has returned for an election stays until that is over.
      if (sinceReturnMillis >= HUNG_DISK_MILLIS) {
        host.diskHangsAlone().ifPresent(this::withdraw);
      }
      return;
    }
    wellMillis = host.diskHang().isPresent() ? 0 : wellMillis + millis;
    if (wellMillis > absenceMillis) {
      rejoin("its disk works again");
    } else {
      partners.askIfDue(this::rejoinIfNeeded);
    }
  }

  private void withdraw(String why) {
    // A node may seem well only because it does nothing, so each relapse doubles its absence.
    absenceMillis =
        sinceReturnMillis < LONGEST_RECOVERY_MILLIS
            ? Math.clamp(2L * absenceMillis, SHORTEST_ABSENCE_MILLIS, LONGEST_ABSENCE_MILLIS)
            : 0;
    wellMillis = 0;
    leaderlessSurveys = 0;
    parts.events().log("this node is unfit, and withdraws as if it were dead: " + why);
    host.withdraw(why);
  }

  private void rejoinIfNeeded(Health health) {
    Optional<Health.GroupHealth> leaderless =
        health.groups().stream().filter(this::needsThisNode).findFirst();
    leaderlessSurveys = leaderless.isPresent() ? leaderlessSurveys + 1 : 0;
    if (leaderlessSurveys >= SURVEYS_UNTIL_NEEDED) {
      rejoin(health.map().describe(leaderless.orElseThrow().group()) + " has no leader without it");
    }
  }

  /** With a disk that hangs, all that it can do for a group is to say that it has no replica. */
  private boolean needsThisNode(Health.GroupHealth group) {
    boolean awaitsOnlyItsWord =
        group.consulted().contains(self)
            && group.answering().containsAll(group.voters())
            && !host.isOpen(group.group());
    return group.leader() == 0
        && (awaitsOnlyItsWord || (group.placement().holds(self) && host.diskHang().isEmpty()));
  }

  private void rejoin(String why) {
    if (host.withdrawal().isPresent()) {
      sinceReturnMillis = 0;
      parts.events().log("this node takes part again: " + why);
      host.rejoin();
    }
  }
}
