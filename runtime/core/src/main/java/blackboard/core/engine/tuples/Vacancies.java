package blackboard.core.engine.tuples;

import blackboard.core.store.Store;
import blackboard.wire.codec.Input;
import blackboard.wire.codec.Output;
import blackboard.wire.space.Position;
import blackboard.wire.space.Timings;
import java.util.OptionalLong;

/**
 * The rows of tables whose takers fell silent, and that nobody has removed since. Only these may
 * come back late. A write needs no note: its row stays, or goes by a removal.
 *
 * <p>Each is a row of {@link Trees#SESSIONS} with its take's number. {@link ParkedWrites} use the
 * same notes.
 */
public final class Vacancies {
  /** Keeps the keys of types apart, and from those of sessions. */
  private static final long SPREAD = 0x9E3779B97F4A7C15L;

  private Vacancies() {}

  public static void note(Context context, int type, Position at, long handover) {
    long endMillis = context.clockMillis + Timings.KEEP_LAPSED_TAKE_MILLIS;
    note(context.store, type, at, handover, endMillis);
  }

  /** For a row in doubt. The note lasts until {@link #drop}, or a removal. */
  public static void keep(Store store, int type, Position at, long take) {
    note(store, type, at, take, Timings.KEEP_FOR_GOOD_MILLIS);
  }

  public static void drop(Store store, int type, Position at, long take) {
    if (isLeftBy(store, type, at, take)) {
      forget(store, type, at.key().high(), at.key().low(), at.row());
    }
  }

  private static void note(Store store, int type, Position at, long handover, long endMillis) {
    var row = new Output();
    row.varLong(endMillis - Timings.KEEP_REPLY_MILLIS);
    row.varLong(handover);
    store.put(Trees.SESSIONS, high(type, at.key().high()), at.key().low(), at.row(), row.toArray());
  }

  /** Whether the last thing that removed a row was this handover's take. */
  public static boolean isLeftBy(Store store, int type, Position at, long handover) {
    return numberAt(store, type, at).equals(OptionalLong.of(handover));
  }

  public static OptionalLong numberAt(Store store, int type, Position at) {
    byte[] row = store.get(Trees.SESSIONS, high(type, at.key().high()), at.key().low(), at.row());
    if (row == null) {
      return OptionalLong.empty();
    }
    var in = new Input(row);
    long _ = in.varLong();
    return OptionalLong.of(in.varLong());
  }

  /** For every removal of a table's row, also of one that is not there. */
  public static void forget(Store store, int type, long high, long low, long row) {
    store.remove(Trees.SESSIONS, high(type, high), low, row);
  }

  private static long high(int type, long high) {
    return high ^ (SPREAD * (type + 1));
  }
}
