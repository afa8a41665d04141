package blackboard.client;

/**
 * Stands for a tuple in a write on behalf of someone who knows only its first fields. In the row
 * that it replaces, the later ones stay as they are.
 *
 * @param fields at least as many as the type began with
 */
public record Partial(Record tuple, int fields) {}
