package meridian.index;

import java.util.List;

/**
 * Traffic rows as tuples to write, in this order. Equal rows always give equal tuples.
 *
 * @param tupleOfRow for each row, the index of the tuple that holds it, or -1 if it is rejected
 */
public record TrafficBatch(List<Record> tuples, int[] tupleOfRow, List<Rejection> rejections) {
  /** A row that is left out, counting from 0. */
  public record Rejection(int row, String reason) {}
}
