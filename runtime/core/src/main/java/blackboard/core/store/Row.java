package blackboard.core.store;

/** One row of a tree. Its bytes must not be changed. */
public record Row(long high, long low, long row, byte[] bytes) {}
