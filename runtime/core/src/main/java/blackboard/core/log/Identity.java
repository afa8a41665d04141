package blackboard.core.log;

/** Whose data a folder holds. */
public record Identity(long cluster, int node) {}
