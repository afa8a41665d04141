package blackboard.core.engine.tuples;

import blackboard.core.store.Row;
import blackboard.core.store.Store;
import blackboard.program.RuleDef;
import blackboard.program.Schema;
import blackboard.program.TupleType;
import blackboard.wire.codec.Codec;
import java.util.ArrayList;
import java.util.LongSummaryStatistics;
import java.util.OptionalLong;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the ages of tuples for which no rule waits, since a deploy may add one that does. A plain
 * bag's rows are numbered as they arrive, so a few <i>marks</i> date them all: each says that all
 * lower numbers had been drawn by some time. An age may come out too small, and never too large.
 */
public final class Ages {
  private static final Codec<Long> MILLIS = Codec.of(Long.class);
  private static final long MARK_MILLIS = 1000;
  private static final long THIN_MILLIS = 60_000;

  /** Marks are thinned out as they grow old, until an age may be short by one part in so many. */
  private static final int PRECISION = 50;

  private final Context context;
  private final Store store;

  /** The trees that show whether there are such tuples; until the program is known, a guess. */
  private int[] bags;

  private int[] timed;

  /** A restore's rows keep their numbers, and so may arrive in any order. */
  private boolean isRestoring;

  /** As of the last entry. */
  private long number;

  private long millis;

  public Ages(Context context) {
    this.context = context;
    store = context.store;
    number = context.nextNumber;
    millis = context.clockMillis;
    bags = ofAllTypes(Trees::tuples);
    timed = ofAllTypes(Trees::arrived);
  }

  private int[] ofAllTypes(IntUnaryOperator tree) {
    return IntStream.rangeClosed(0, Trees.typeOf(store.treeCount())).map(tree).toArray();
  }

  /** The latest time at which a plain bag's row can have arrived. */
  public static long arrivedMillis(Context context, long row) {
    Row mark = markAfter(context.store, row);
    return mark == null ? context.nowMillis() : MILLIS.decode(mark.bytes());
  }

  /** The same in the state after an entry of some time. */
  public static long arrivedMillis(Store state, long row, long savedMillis) {
    Row mark = markAfter(state, row);
    return mark == null ? savedMillis : MILLIS.decode(mark.bytes());
  }

  private static @Nullable Row markAfter(Store store, long row) {
    return store.firstAt(Trees.META, Trees.META_MARKS, 0, row + 1);
  }

  /**
   * The latest time at which a bag's oldest dated tuple can have arrived. It walks the whole bag.
   *
   * @param savedMillis the time of the entry that led to this state
   */
  public static OptionalLong firstArrival(Store state, TupleType bag, long savedMillis) {
    if (bag.merge() != null) {
      var dates = new LongSummaryStatistics();
      state.scan(
          Trees.arrived(bag.id()),
          row -> {
            dates.accept(Arrival.decode(row.bytes()).millis());
            return true;
          });
      return dates.getCount() == 0 ? OptionalLong.empty() : OptionalLong.of(dates.getMin());
    } else if (state.isEmpty(Trees.tuples(bag.id()))) {
      return OptionalLong.empty();
    }
    return OptionalLong.of(
        arrivedMillis(state, state.lowestRow(Trees.tuples(bag.id())), savedMillis));
  }

  /** How many of a bag's tuples had surely arrived by an earlier time. */
  public static long countArrivedBy(Store state, int bag, boolean isPlain, long millis) {
    long[] count = {0};
    state.scan(
        Trees.arrived(bag),
        row -> {
          count[0] += Arrival.decode(row.bytes()).millis() <= millis ? 1 : 0;
          return true;
        });
    int tuples = Trees.tuples(bag);
    long[] firstYoung = {Long.MIN_VALUE};
    state.scanAt(
        Trees.META,
        Trees.META_MARKS,
        0,
        0,
        mark -> {
          if (MILLIS.decode(mark.bytes()) > millis) return false;
          firstYoung[0] = mark.row();
          return true;
        });
    if (isPlain
        && state.rowCount(tuples) > state.rowCount(Trees.arrived(bag))
        && state.lowestRow(tuples) < firstYoung[0]) {
      state.scan(
          tuples,
          row -> {
            if (row.row() < firstYoung[0]
                && !state.contains(Trees.arrived(bag), row.high(), row.low(), row.row())) {
              count[0]++;
            }
            return true;
          });
    }
    return count[0];
  }

  /** Called for each entry. The first of a second marks the one before, so none is made for it. */
  public void noteEntry() {
    long now = context.nowMillis();
    if (isRestoring) {
      for (Row mark; (mark = markAfter(store, -1)) != null; ) {
        store.remove(Trees.META, Trees.META_MARKS, 0, mark.row());
      }
    } else if (now / MARK_MILLIS != millis / MARK_MILLIS
        && mayMatter()
        && !store.contains(Trees.META, Trees.META_MARKS, 0, number)) {
      store.put(Trees.META, Trees.META_MARKS, 0, number, MILLIS.encode(millis));
    }
    if (now / THIN_MILLIS != millis / THIN_MILLIS) {
      thinOut(now);
    }
    number = context.nextNumber;
    millis = now;
  }

  private void thinOut(long now) {
    var marks = new ArrayList<Row>();
    store.scanAt(Trees.META, Trees.META_MARKS, 0, 0, marks::add);
    long keptMillis = 0;
    for (int i = 0; i + 1 < marks.size(); i++) {
      long nextMillis = MILLIS.decode(marks.get(i + 1).bytes());
      if (nextMillis - keptMillis <= (now - nextMillis) / PRECISION) {
        store.remove(Trees.META, Trees.META_MARKS, 0, marks.get(i).row());
      } else {
        keptMillis = MILLIS.decode(marks.get(i).bytes());
      }
    }
  }

  public void noteRestoring(boolean isUnderWay) {
    isRestoring = isUnderWay;
  }

  public void use(Schema schema) {
    bags =
        schema.layout().types().stream()
            .filter(type -> type.kind().isBag())
            .mapToInt(type -> Trees.tuples(type.id()))
            .toArray();
    timed =
        schema.rules().stream()
            .filter(RuleDef::isTimed)
            .mapToInt(rule -> Trees.tuples(rule.trigger().id()))
            .toArray();
  }

  /** Whether a rule waits for the age of a stored tuple, even of one that is parked or paused. */
  public boolean matter() {
    return holdsAny(timed);
  }

  /** Whether a tuple is stored that a deploy could give a timer. */
  public boolean mayMatter() {
    return holdsAny(bags);
  }

  private boolean holdsAny(int[] trees) {
    for (int tree : trees) {
      if (!store.isEmpty(tree)) {
        return true;
      }
    }
    return false;
  }
}
