package blackboard.wire.space;

/** The right to settle one tuple that was taken for a limited time. */
public record Lease(int partition, int type, Position position, long token) {}
