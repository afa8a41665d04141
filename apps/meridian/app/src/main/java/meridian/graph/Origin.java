package meridian.graph;

import java.util.OptionalLong;

/**
 * A standing origin: times are measured from its nearest member.
 *
 * @param vertices the members, by their ids in the input file, without repeats
 * @param limit the greatest time that counts as reachable, inclusive; empty for none
 */
public record Origin(String name, long[] vertices, OptionalLong limit) {}
