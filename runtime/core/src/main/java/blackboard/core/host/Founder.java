package blackboard.core.host;

/**
 * One of a new group's first voters.
 *
 * @param bootId what the node's storage reported as its boot id before the group was thought of, or
 *     0 if unknown. While it is unchanged the node cannot have forgotten anything about the group,
 *     so its replica starts sure.
 */
public record Founder(int node, long bootId) {}
