package blackboard.wire.space;

/**
 * What a wait had yet to reach when its time was up. It covers every write that was acknowledged
 * before that wait began, so a repeat need wait for nothing later.
 *
 * @param isQuestion whether the number is of a question about the end, and not of a version
 */
public record KeptGoal(boolean isQuestion, long number) {}
