package meridian.rules;

import blackboard.api.Packed;
import java.util.List;

/**
 * The roads at a cell's nodes, as a driver knows them. Only a map has these, and traffic never
 * changes them. A node has one <i>arm</i> for each loaded segment that ends at it, so a junction is
 * whole in one row even where its edges are kept in several cells.
 *
 * @param firstArm where each native's arms begin, and last their count; a node's copies have none
 * @param neighbours the node at the far end of each arm, as an index among the natives, which the
 *     {@code outsiders} follow
 * @param outsiders the ids of the neighbours that are natives of other cells
 * @param arms for each arm, the index of its way above {@link #FLAG_BITS} of flags
 * @param bearings the direction of each arm, in degrees clockwise from north
 * @param traits the class and the flags of each way
 * @param signs for each way, {@link #SIGNS_PER_WAY} indexes among the {@code texts}
 */
public record Streets(
    long cell,
    @Packed int[] firstArm,
    @Packed int[] neighbours,
    @Packed long[] outsiders,
    @Packed int[] arms,
    @Packed int[] bearings,
    @Packed long[] wayIds,
    @Packed int[] traits,
    @Packed int[] signs,
    List<String> texts) {
  /** A car may leave the node by this arm. */
  public static final int OUT = 1;

  /** A car may come to the node by this arm. */
  public static final int IN = 2;

  /** The way lists the neighbour after the node. */
  public static final int FORWARD = 4;

  public static final int FLAG_BITS = 3;

  /** They are its name, its number, its destinations and its exit's number. */
  public static final int SIGNS_PER_WAY = 4;
}
