package meridian.rules;

import blackboard.api.Packed;

/**
 * The names of some vertices, in the order of their ids in the input file.
 *
 * @param ids empty if they follow one another without a gap
 */
public record IdPage(long page, @Packed long[] ids, @Packed long[] vertices) {}
