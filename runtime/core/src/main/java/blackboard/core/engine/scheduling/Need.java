package blackboard.core.engine.scheduling;

import blackboard.core.engine.tuples.Spot;

/**
 * A key that a task names.
 *
 * @param partition the key's owner
 * @param input the template that names it, or -1 for the trigger itself
 * @param most how many of its tuples the task can use
 */
public record Need(Spot spot, int partition, int input, int most) {}
