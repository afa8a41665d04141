package blackboard.wire.space;

/** An encoded tuple with the id of its type. */
public record Tuple(int type, byte[] bytes) {}
