package blackboard.client;

import java.util.List;

/**
 * What a watch has seen.
 *
 * @param tuples in order of arrival within each partition
 * @param cursor goes on after them, from any client; using it lets the cluster forget them
 */
public record Events<T>(List<T> tuples, String cursor) {}
