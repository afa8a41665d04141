package meridian.graph;

import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.lang.foreign.MemorySegment;

/** An array outside the heap, which starts as zeros. Each is used either for ints or for longs. */
public record Column(MemorySegment bytes) {
  public int intAt(long index) {
    return bytes.getAtIndex(JAVA_INT, index);
  }

  public long longAt(long index) {
    return bytes.getAtIndex(JAVA_LONG, index);
  }

  public void setInt(long index, int value) {
    bytes.setAtIndex(JAVA_INT, index, value);
  }

  public void setLong(long index, long value) {
    bytes.setAtIndex(JAVA_LONG, index, value);
  }

  int[] ints(long from, int count) {
    return bytes.asSlice(4 * from, 4L * count).toArray(JAVA_INT);
  }

  long[] longs(long from, int count) {
    return bytes.asSlice(8 * from, 8L * count).toArray(JAVA_LONG);
  }
}
