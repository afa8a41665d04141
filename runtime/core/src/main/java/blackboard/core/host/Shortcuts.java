package blackboard.core.host;

import blackboard.core.mesh.Links;
import blackboard.core.mesh.PeerMessage.Invitation;
import blackboard.wire.FormatChange;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntPredicate;

/**
 * Opens direct links between the nodes of a large cluster that exchange posts run after run, since
 * a relay is one more machine that can hold each of them up. Posts go by the relay until the link
 * is open, and it closes like any other once it is unused.
 *
 * <p>A handshake takes time from the loops at both ends. So one end invites and the other dials,
 * and each does so only a few times a second. See journal/shortcuts-past-relays.md.
 */
final class Shortcuts {
  /**
   * A node that has lately posted to more only accepts invitations. Where all talk to all, the
   * relays' shared frames are worth more than the hop.
   */
  private static final int MOST_ADDRESSEES = 48;

  private static final int TURN_MILLIS = 500;
  private static final int OPENINGS_PER_TURN = 3;

  /** A node is a regular if it was posted to in this many of the last 64 turns. */
  private static final int REGULAR_TURNS = 2;

  /** Longer than the dial that an invitation brings should take to arrive. */
  private static final int TURNS_BETWEEN_INVITATIONS = 3;

  private static final class Use {
    final int node;

    /** A bit for each turn with a post, the present one lowest. */
    long turns;

    long invitedTurn = -TURNS_BETWEEN_INVITATIONS;

    Use(int node) {
      this.node = node;
    }

    boolean isRegular() {
      return Long.bitCount(turns) >= REGULAR_TURNS;
    }
  }

  private final Owner owner;
  private final Links links;
  private final Map<Integer, Use> uses = new LinkedHashMap<>();
  private int sinceTurnMillis;
  private long turn;
  private int openingsLeft = OPENINGS_PER_TURN;

  Shortcuts(Owner owner, Links links) {
    this.owner = owner;
    this.links = links;
  }

  void notePostTo(int node) {
    if (owner.isLargeCluster() && !links.isCrowded()) {
      uses.computeIfAbsent(node, Use::new).turns |= 1;
    }
  }

  /** Whether posts to a node go past its relays now. */
  boolean leadTo(int node) {
    Use use = uses.get(node);
    return use != null && use.isRegular() && links.isOpen(node) && links.isLively(node);
  }

  /**
   * Returns the nodes to which an {@link Invitation} is due.
   *
   * @param isHindered whether the way to a node leads through one that limps
   */
  List<Integer> tick(int millis, IntPredicate isHindered) {
    sinceTurnMillis += millis;
    if (sinceTurnMillis < TURN_MILLIS) {
      return List.of();
    }
    sinceTurnMillis %= TURN_MILLIS;
    turn++;
    openingsLeft = OPENINGS_PER_TURN;
    List<Use> invited = mayOpen() ? toInvite(isHindered) : List.of();
    invited.forEach(use -> use.invitedTurn = turn);
    openingsLeft -= invited.size();
    uses.values().forEach(use -> use.turns <<= 1);
    uses.values().removeIf(use -> use.turns == 0);
    return invited.stream().map(use -> use.node).toList();
  }

  void accept(Invitation invitation) {
    int node = invitation.node();
    if (mayOpen() && !links.linked().contains(node) && owner.address(node).isPresent()) {
      openingsLeft--;
      links.send(node, StandbyLinks.KNOCK);
    }
  }

  private List<Use> toInvite(IntPredicate isHindered) {
    // One opening is kept for an invitation from another, or two that invite could not meet.
    return uses.values().stream()
        .filter(use -> use.isRegular() && (use.turns & 1) != 0)
        .filter(use -> !links.linked().contains(use.node))
        .filter(use -> turn - use.invitedTurn >= TURNS_BETWEEN_INVITATIONS)
        .filter(use -> uses.size() <= MOST_ADDRESSEES || isHindered.test(use.node))
        .sorted(Comparator.comparingLong(use -> use.invitedTurn))
        .limit(OPENINGS_PER_TURN - 1)
        .toList();
  }

  private boolean mayOpen() {
    return openingsLeft > 0
        && owner.level().has(FormatChange.SHORTCUTS)
        && links.hasRoomForAnother()
        && !links.beatsSlowly()
        && !links.isSwamped();
  }
}
