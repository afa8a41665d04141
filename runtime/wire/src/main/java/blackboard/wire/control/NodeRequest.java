package blackboard.wire.control;

import blackboard.wire.Group;
import blackboard.wire.codec.Since;
import java.util.List;
import java.util.Optional;

/**
 * A call to one node, which answers from what it has, without a majority. Any of them may get
 * {@link NodeReply.Refused}.
 */
public sealed interface NodeRequest {
  /**
   * Gets {@link NodeReply.Whole}, or {@link NodeReply.Deltas}, which are empty if the node has
   * nothing newer.
   *
   * @param have the version of the caller's map, or 0 if it has none
   */
  record GetMap(long have) implements NodeRequest {}

  /** The jar of a space's present revision. Gets {@link NodeReply.Jar}. */
  record GetJar(String program) implements NodeRequest {}

  /** Gets {@link NodeReply.Status}. */
  record GetStatus() implements NodeRequest {}

  /** Gets {@link NodeReply.Diagnosis}. */
  @Since(value = 5, anyLevel = true)
  record Diagnose() implements NodeRequest {}

  /**
   * From a child in the tree: a sign of life, and {@link GetMap} that waits a moment for news. One
   * that is no member gets {@link NodeReply.Verdict}.
   */
  record Follow(long cluster, Incarnation from, long have) implements NodeRequest {
    public int node() {
      return from.node();
    }

    public String address() {
      return from.address();
    }
  }

  /** From a node that is starting. Gets {@link NodeReply.Verdict}. */
  record Introduce(long cluster, Incarnation from) implements NodeRequest {}

  /**
   * A node's call to the control group, to be passed up the tree. Gets {@link NodeReply.Forwarded}.
   *
   * @param hops how many nodes have passed it on
   */
  record Forward(int hops, ControlRequest request) implements NodeRequest {}

  /**
   * From a node that should lead these groups and is ready to, to their leader. Gets {@link
   * NodeReply.Noted}.
   */
  record WantLead(int node, List<Group> groups) implements NodeRequest {}

  /**
   * The operator's word that some nodes are gone for good: this node's replicas of these groups
   * stop waiting for them. With no nodes, it only accepts a loss. Gets {@link NodeReply.Status}.
   *
   * @param risky those of the groups that may lose commits
   * @param running the addresses of the nodes that have answered the operator. They may have a
   *     later map than this node, and be missing from its own.
   */
  record Abandon(List<Integer> nodes, List<BestLog> groups, List<Group> risky, List<String> running)
      implements NodeRequest {}

  /** Where the latest log among a group's survivors ends. */
  record BestLog(Group group, long lastTerm, long lastIndex, Optional<Heir> heir) {
    public BestLog(Group group, long lastTerm, long lastIndex) {
      this(group, lastTerm, lastIndex, Optional.empty());
    }
  }

  /**
   * The node that goes on alone from the best log, since no election among that log's voters can
   * succeed: the group has moved on from them.
   *
   * @param at where the group should be
   */
  record Heir(int node, Placement at) {}

  /** Loads a program and drops it again. Gets {@link NodeReply.Noted} if it loads. */
  record TryProgram(byte[] jar, byte[] layout) implements NodeRequest {}

  /**
   * Sets memory aside for this node's replicas of a space, until they have taken up the revision
   * after a hold. Gets {@link NodeReply.Noted} or {@link NodeReply.NoRoom}.
   *
   * @param growthBytes by partition
   */
  record Reserve(int space, int heldRevision, List<Long> growthBytes) implements NodeRequest {}

  /** Gets {@link NodeReply.Levels}. */
  @Since(value = 5, anyLevel = true)
  record GetLevels() implements NodeRequest {}

  /** Gets {@link NodeReply.Security}. */
  @Since(value = 5, anyLevel = true)
  record GetSecurity() implements NodeRequest {}

  /**
   * Shows that large frames pass both ways. Gets {@link NodeReply.Echoed} with the same bytes, or a
   * refusal from a node of 0.4.0.
   */
  @Since(value = 5, anyLevel = true)
  record Echo(byte[] padding) implements NodeRequest {}

  /**
   * From a leader that needs every voter, to one that may have no room to catch up. Gets {@link
   * NodeReply.Noted} once the replica has durably stopped counting, or a refusal, as from 0.4.0.
   */
  @Since(value = 5, anyLevel = true)
  record Abstain(Group group, int leader, long term, long reachedEpoch) implements NodeRequest {}

  /** From a node that is stopping. Gets {@link NodeReply.StopToken}. */
  @Since(5)
  record IssueStopToken(int node) implements NodeRequest {}

  /**
   * From a node that has found a token in its folder. Gets {@link NodeReply.Redeemed}.
   *
   * @param claim names the asking process
   */
  @Since(5)
  record RedeemStopToken(int node, long token, long claim) implements NodeRequest {}

  /** Gets {@link NodeReply.Intact}. */
  @Since(value = 5, anyLevel = true)
  record GetIntact() implements NodeRequest {}

  /** Gets {@link NodeReply.Waiting} from a node that knows of no cluster. */
  @Since(value = 5, anyLevel = true)
  record GetWaiting() implements NodeRequest {}

  /**
   * The operator's word to start a cluster. Gets {@link NodeReply.Noted} once the node has begun.
   *
   * @param bootId that of the node's folder, so that a late copy does nothing to an emptied one
   */
  @Since(value = 5, anyLevel = true)
  record Create(long bootId) implements NodeRequest {}

  /** Gets {@link NodeReply.WallClock}. */
  @Since(value = 6, anyLevel = true)
  record GetWallClock() implements NodeRequest {}

  /**
   * From a service that judges tokens itself. Gets {@link NodeReply.OwnersDigest}.
   *
   * @param service drawn at random by its process
   * @param have the version of the map that it judges by
   * @param leaseMillis how long it would go on doing that without hearing from any node
   */
  @Since(6)
  record ServiceBeat(long service, long have, @Since(7) long leaseMillis) implements NodeRequest {
    public static final long MOST_LEASE_MILLIS = 7 * 24 * 3_600_000L;
  }

  /** Gets {@link NodeReply.Services}. */
  @Since(6)
  record GetServices() implements NodeRequest {}
}
