package blackboard.core.log;

/**
 * One entry of a group's log. The body is shared, not copied, and must never change.
 *
 * @param kind from 0 to 255; storage gives it no meaning
 */
public record Entry(long term, int kind, byte[] body) {}
