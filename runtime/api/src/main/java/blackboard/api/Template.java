package blackboard.api;

/**
 * One input of a rule. Its keys come from the trigger alone, so they are known before the body
 * runs.
 *
 * @param <T> the rule's trigger
 * @param <A> what the body receives
 */
public interface Template<T, A> {}
