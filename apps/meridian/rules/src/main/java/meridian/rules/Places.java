package meridian.rules;

/**
 * A cell's natives as the user knows them. Without coordinates, all arrays but the ids are empty.
 *
 * @param boxes west, south, east and north of each child's subtree, and last of this cell's
 * @param speeds the greatest loaded speed in each of those subtrees, in metres per unit of weight
 */
public record Places(
    long cell, long[] ids, int[] longitudes, int[] latitudes, int[] boxes, float[] speeds) {}
