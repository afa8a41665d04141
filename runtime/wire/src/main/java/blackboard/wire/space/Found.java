package blackboard.wire.space;

/** An encoded tuple and where it lies. */
public record Found(Position position, byte[] bytes) {}
