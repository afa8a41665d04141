package blackboard.check;

import blackboard.api.InPlace;
import blackboard.api.Rows;
import blackboard.program.TupleType;
import blackboard.wire.codec.Outline;
import java.util.function.Function;

/** What {@link InPlace} means, with no patches: each change reads and stores the whole row. */
record WholeRow(TupleType type, Rows<Object> rows, long row) implements InPlace<Object> {
  WholeRow {
    var _ = rows.find(row).orElseThrow();
  }

  private Object now() {
    return rows.find(row).orElseThrow();
  }

  @Override
  public Object outline() {
    byte[] bytes = type.codec().encode(now());
    return new Outline(type.codec(), bytes, 0, bytes.length).value();
  }

  @Override
  public Ints ints(Function<Object, int[]> array) {
    return new Ints() {
      @Override
      public int length() {
        return array.apply(now()).length;
      }

      @Override
      public int get(int index) {
        return array.apply(now())[index];
      }

      @Override
      public void set(int index, int value) {
        Object changed = now();
        array.apply(changed)[index] = value;
        rows.put(changed);
      }

      @Override
      public void copyTo(int first, int[] into, int count) {
        System.arraycopy(array.apply(now()), first, into, 0, count);
      }
    };
  }

  @Override
  public Longs longs(Function<Object, long[]> array) {
    return new Longs() {
      @Override
      public int length() {
        return array.apply(now()).length;
      }

      @Override
      public long get(int index) {
        return array.apply(now())[index];
      }

      @Override
      public void set(int index, long value) {
        Object changed = now();
        array.apply(changed)[index] = value;
        rows.put(changed);
      }
    };
  }
}
