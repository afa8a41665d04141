package blackboard.core.agent;

import static blackboard.core.limits.HostTimings.CHORE_MILLIS;
import static blackboard.core.limits.HostTimings.HUNG_DISK_MILLIS;
import static blackboard.core.limits.HostTimings.LONGEST_ABSENCE_MILLIS;
import static blackboard.core.limits.HostTimings.LONGEST_RECOVERY_MILLIS;
import static blackboard.core.limits.HostTimings.SHORTEST_ABSENCE_MILLIS;

import blackboard.core.health.Capacities;
import blackboard.core.health.Health;
import blackboard.core.host.Host;
import blackboard.wire.Group;
import blackboard.wire.control.NodeStatus;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * Decides whether this node is <i>unfit</i>: whether its groups are better off without it. An unfit
 * node withdraws, and to the others it is then dead. So elections, rebuilding and drains need no
 * case for it. Its process stays, to say what is wrong and to return once that has passed.
 *
 * <p>A node whose disk hangs acknowledges nothing anyway, and goes at once. One that lacks room
 * still counts towards majorities, so it first makes sure that its partners can do without it.
 */
final class Withdrawal {
  /** A group is without a leader for a moment after any death, this node's included. */
  private static final int SURVEYS_UNTIL_NEEDED = 2;

  /** All nodes may be full for days, so one that must stay asks ever less often, down to this. */
  private static final int LONGEST_ASKING_GAP_MILLIS = 10_000;

  private static final String TOO_SMALL =
      "its replicas have outgrown it; give it as much heap and disk as its partners have";

  private final int self;
  private final NodeParts parts;
  private final Host host;
  private final Overload overload;
  private final PartnerSurvey partners;

  private long fullMillis;
  private long untilLookMillis;
  private boolean leaving;

  /** Whether the last survey showed no room for this node to return to. */
  private boolean lacksRoom;

  private long wellMillis;
  private long sinceReturnMillis = LONGEST_RECOVERY_MILLIS;
  private boolean returnedForElection;
  private int absenceMillis;
  private int leaderlessSurveys;

  Withdrawal(int self, NodeParts parts, Host host, Overload overload, PartnerSurvey partners) {
    this.self = self;
    this.parts = parts;
    this.host = host;
    this.overload = overload;
    this.partners = partners;
  }

  /** Whether it is about to withdraw, and so holds back no leader any longer. */
  boolean isLeaving() {
    return leaving;
  }

  void tick(int millis) {
    if (host.withdrawal().isPresent()) {
      considerReturning(millis);
      return;
    }
    sinceReturnMillis += millis;
    // One that has returned for an election stays until that is over.
    if ((!returnedForElection || sinceReturnMillis >= HUNG_DISK_MILLIS) && !leaving) {
      host.diskHangsAlone().ifPresentOrElse(why -> leave(why, false), () -> lookAtRoom(millis));
    }
  }

  private void lookAtRoom(int millis) {
    boolean isNews = fullMillis == 0 && parts.storage().full().isPresent();
    fullMillis += fullMillis > 0 ? millis : 0;
    untilLookMillis -= millis;
    if (untilLookMillis > 0 && !isNews) {
      return;
    }
    fullMillis = overload.isNearlyFull() ? Math.max(1, fullMillis) : 0;
    untilLookMillis = Math.clamp(fullMillis / 4, CHORE_MILLIS, LONGEST_ASKING_GAP_MILLIS);
    if (fullMillis > 0) {
      partners.askIfDue(this::leaveIfSpare);
    }
  }

  private void leaveIfSpare(Health health, NodeStatus own) {
    var capacities = new Capacities(health, own);
    if (host.withdrawal().isEmpty()
        && !leaving
        && overload.isNearlyFull()
        && capacities.isSpare(node -> !host.reachable(node))) {
      lackOfRoom(capacities).ifPresent(why -> leave(why, true));
    }
  }

  private Optional<String> lackOfRoom(Capacities capacities) {
    Optional<String> disk = parts.storage().full().filter(_ -> !capacities.wouldShrink());
    return disk.isEmpty() && capacities.isTooSmall() ? Optional.of(TOO_SMALL) : disk;
  }

  /** Its leaders would go on heeding its allowances for a while, so it first takes those back. */
  private void leave(String why, boolean forRoom) {
    leaving = true;
    lacksRoom = forRoom;
    host.reviewRoom();
    // It hangs up as soon as that has left, since the entries that follow need not fit.
    parts.network().atEndOfTurn(() -> parts.network().execute(() -> withdraw(why)));
  }

  private void withdraw(String why) {
    // A node may seem well only because it does nothing, so each relapse doubles its absence.
    absenceMillis =
        sinceReturnMillis < LONGEST_RECOVERY_MILLIS
            ? Math.clamp(2L * absenceMillis, SHORTEST_ABSENCE_MILLIS, LONGEST_ABSENCE_MILLIS)
            : 0;
    leaving = false;
    fullMillis = 0;
    wellMillis = 0;
    leaderlessSurveys = 0;
    parts.events().log("this node is unfit, and withdraws as if it were dead: " + why);
    host.withdraw(why);
  }

  private void considerReturning(int millis) {
    wellMillis = lacksRoom || host.diskHang().isPresent() ? 0 : wellMillis + millis;
    if (wellMillis > absenceMillis) {
      rejoin("it can store its replicas again", leaderlessSurveys > 0);
    } else {
      partners.askIfDue(this::review);
    }
  }

  private void review(Health health, NodeStatus own) {
    if (host.withdrawal().isEmpty()) {
      return;
    }
    Optional<String> lack = lackOfRoom(new Capacities(health, own));
    lacksRoom = lack.isPresent();
    if (lack.filter(TOO_SMALL::equals).isPresent()) {
      host.catchUpByImages();
    }
    // A leader that this node cannot ask may still have followers.
    Set<Group> led =
        health.nodes().values().stream()
            .flatMap(node -> node.replicas().stream())
            .filter(replica -> replica.leader() != 0)
            .map(NodeStatus.Replica::group)
            .collect(Collectors.toSet());
    Optional<Health.GroupHealth> needy =
        health.groups().stream()
            .filter(group -> !led.contains(group.group()) && couldHelp(group))
            .findFirst();
    leaderlessSurveys = needy.isPresent() ? leaderlessSurveys + 1 : 0;
    if (leaderlessSurveys >= SURVEYS_UNTIL_NEEDED) {
      rejoin(
          health.map().describe(needy.orElseThrow().group()) + " has no leader without it", true);
    }
  }

  /** With a disk that hangs, all that it can do for a group is to say that it has no replica. */
  private boolean couldHelp(Health.GroupHealth group) {
    boolean awaitsOnlyItsWord =
        group.consulted().contains(self)
            && group.answering().containsAll(group.voters())
            && !host.isOpen(group.group());
    return awaitsOnlyItsWord || (group.placement().holds(self) && host.diskHang().isEmpty());
  }

  private void rejoin(String why, boolean forElection) {
    returnedForElection = forElection;
    sinceReturnMillis = 0;
    parts.events().log("this node takes part again: " + why);
    host.rejoin();
  }
}
