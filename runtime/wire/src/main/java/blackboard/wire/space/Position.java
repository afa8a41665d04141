package blackboard.wire.space;

/** Where a tuple lies among those of its type in a partition. Scans follow this order. */
public record Position(Key key, long row) {}
