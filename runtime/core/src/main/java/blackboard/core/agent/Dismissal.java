package blackboard.core.agent;

import blackboard.wire.control.ClusterMap;
import blackboard.wire.control.MemberStanding;

/**
 * The news that a node is no member.
 *
 * @param draining whether it knew that it was to leave
 * @param map the last that it had
 */
public record Dismissal(MemberStanding standing, boolean draining, ClusterMap map) {}
