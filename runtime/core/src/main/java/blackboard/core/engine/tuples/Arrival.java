package blackboard.core.engine.tuples;

import blackboard.core.store.Store;
import blackboard.wire.codec.Codec;
import blackboard.wire.codec.Input;
import blackboard.wire.codec.Output;
import org.jspecify.annotations.Nullable;

/**
 * A row of {@link Trees#arrived}: when a tuple arrived, and in which place.
 *
 * @param number one of its partition's, or {@link #NO_NUMBER}. Only a merged bag's tuples need it,
 *     since a plain bag's rows are such numbers. It is stored from level 7 on.
 */
public record Arrival(long millis, long number) {
  public static final long NO_NUMBER = 0;

  private static final Codec<Long> LONGS = Codec.of(Long.class);

  public static Arrival decode(byte[] bytes) {
    var in = new Input(bytes);
    long millis = LONGS.read(in);
    return new Arrival(millis, in.hasRemaining() ? LONGS.read(in) : NO_NUMBER);
  }

  public static @Nullable Arrival of(Store store, int type, long high, long low, long row) {
    byte[] bytes = store.get(Trees.arrived(type), high, low, row);
    return bytes == null ? null : decode(bytes);
  }

  public void save(Store store, int type, long high, long low, long row) {
    var out = new Output();
    LONGS.write(millis, out);
    if (number != NO_NUMBER) {
      LONGS.write(number, out);
    }
    store.put(Trees.arrived(type), high, low, row, out.toArray());
  }
}
