package meridian.rules;

import java.util.List;
import java.util.stream.Stream;

/**
 * What a cell knows of its traffic beside the weights. No lookup reads it, and a cell has none
 * until a {@link Stamp} or an incident reaches it. Each array is by the slots in {@link
 * Shape.Edges}, or empty if all would be 0.
 *
 * @param endSeconds unsigned
 * @param observedMillis the latest so far; it outlasts the speed, so that no older one follows
 * @param alarmSecond when the cell's {@link Expiry} is due, which is no later than any end; or 0
 */
public record Annotations(
    long cell, int[] endSeconds, long[] observedMillis, long alarmSecond, List<Block> blocks) {
  /** The most that the two arrays take. */
  public static final int BYTES_PER_EDGE = Integer.BYTES + Long.BYTES;

  /** A negative slot has none. */
  public Stamp stamp(int slot) {
    return new Stamp(
        slot < 0 || slot >= endSeconds.length ? 0 : Integer.toUnsignedLong(endSeconds[slot]),
        slot < 0 || slot >= observedMillis.length ? 0 : observedMillis[slot]);
  }

  /** Whether a closed edge would stay so without its incidents. */
  public boolean isClosedByRow(long from, long to) {
    return blocks.stream().noneMatch(it -> it.from == from && it.to == to && !it.closedByRow);
  }

  /**
   * An edge that incidents close. If it exists, it has a {@link Closure} meanwhile.
   *
   * @param closedByRow whether that closure stays once they have all ended
   */
  public record Block(long from, long to, boolean closedByRow, List<Long> incidents) {
    Block with(long incident) {
      return new Block(
          from,
          to,
          closedByRow,
          Stream.concat(incidents.stream(), Stream.of(incident)).distinct().toList());
    }

    Block without(long incident) {
      return new Block(
          from, to, closedByRow, incidents.stream().filter(it -> it != incident).toList());
    }
  }
}
