package meridian.rules;

import blackboard.api.Packed;

/**
 * A cell's natives as the user knows them. Without coordinates, all arrays but the ids are empty.
 *
 * @param boxes west, south, east and north of each child's subtree, and last of this cell's
 * @param speeds the greatest loaded speed in each of those subtrees, in metres per unit of weight
 */
public record Places(
    long cell,
    @Packed long[] ids,
    @Packed int[] longitudes,
    @Packed int[] latitudes,
    int[] boxes,
    float[] speeds) {}
