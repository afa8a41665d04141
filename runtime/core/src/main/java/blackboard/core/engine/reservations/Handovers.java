package blackboard.core.engine.reservations;

import blackboard.core.engine.tuples.Context;
import blackboard.core.engine.tuples.Parcel;
import blackboard.core.engine.tuples.Spot;
import blackboard.core.engine.tuples.Trees;
import blackboard.core.engine.tuples.Vacancies;
import blackboard.core.store.Row;
import blackboard.core.store.Store;
import blackboard.program.TupleType;
import blackboard.wire.codec.Codec;
import blackboard.wire.codec.Since;
import blackboard.wire.space.Key;
import blackboard.wire.space.Position;
import blackboard.wire.space.RequestId;
import blackboard.wire.space.Timings;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The takes whose tuples have left the store, and may yet come back. Until a taker says whether it
 * keeps them, nothing acts on their absence: the keys at which that could show are reserved, the
 * take's version does not close, and its run does not begin. journal/handing-over.md has the
 * reasons.
 *
 * <p>What arrives at a merged tuple's key meanwhile is stored unmerged, and folded in afterwards. A
 * merge need not be associative.
 *
 * <p>They are stored beside the reservations, and a new leader gives each its full time again.
 */
public final class Handovers {
  /**
   * A stored handover, with the version, type and id of its take and the keys that it holds.
   *
   * @param rows where its tuples lay, if they are a table's and it keeps no doubts
   * @param keepsDoubts whether its tuples are in doubt if it lapses
   * @param returned if so, those that have gone back
   */
  public record Stored(
      long version,
      int type,
      List<Spot> spots,
      List<Position> rows,
      Key session,
      long sequence,
      @Since(7) boolean keepsDoubts,
      @Since(7) List<Position> returned) {}

  private static final class Open {
    Stored stored;
    final long kind;
    final Locks.@Nullable Claim claim;

    /** Its taker hears of it only once so many entries of this term have committed. */
    long entryCount;

    /** With the present one. */
    int turnsLeft;

    Open(Stored stored, long kind, Locks.@Nullable Claim claim) {
      this.stored = stored;
      this.kind = kind;
      this.claim = claim;
    }
  }

  /**
   * Time is counted in turns, each from the end of the last. So a leader that was itself stopped
   * still hears what its takers have said meanwhile.
   */
  private record Turn(long handover, long endMillis) {}

  private static final int TURNS = 3;
  private static final Codec<Stored> STORED = Codec.of(Stored.class);
  private static final Codec<Parcel> PARCELS = Codec.of(Parcel.class);

  /**
   * In {@link Trees#RESERVATIONS}: in place of a partition. Then comes one of two kinds or, for an
   * arrival that waits, the complement of its handover's number.
   */
  private static final long TAKERS = -1;

  private static final long FREE_RUNNING = 3;
  private static final long BEFORE_RUN = 4;

  private final Context context;
  private final Locks locks;
  private final boolean inRuns;
  private final Consumer<Parcel> arrive;
  private final Map<Long, Open> open = new LinkedHashMap<>();
  private final Map<Spot, Long> holders = new HashMap<>();

  /** Only the leader that admits a run serves takes before it, so these need not be stored. */
  private final Set<Spot> heldBeforeRun = new HashSet<>();

  private final ArrayDeque<Turn> turns = new ArrayDeque<>();
  private final List<Open> unproposed = new ArrayList<>();
  private boolean wasHeldUp;

  /** To be made before anything else queues for keys. */
  public Handovers(Context context, Locks locks, boolean inRuns, Consumer<Parcel> arrive) {
    this.arrive = arrive;
    this.context = context;
    this.locks = locks;
    this.inRuns = inRuns;
    for (long kind : List.of(FREE_RUNNING, BEFORE_RUN)) {
      context.store.scanAt(
          Trees.RESERVATIONS,
          TAKERS,
          kind,
          0,
          row -> {
            index(row.row(), kind, STORED.decode(row.bytes()));
            return true;
          });
    }
  }

  /**
   * Whether a take holds the keys of such tuples. At those of other bags, the rest may be taken and
   * fired meanwhile, as beside a leased one.
   */
  public static boolean holdsKeysOf(TupleType type) {
    return !type.isBag() || type.guarded() || type.merge() != null || type.keepsOrder();
  }

  /** Whether a run's writes and tasks must wait. */
  public static boolean holdsRun(Store store) {
    return oldest(store, BEFORE_RUN) != null;
  }

  /** Whether the version before this one must not close. */
  public static boolean anyBeforeVersion(Store store, long version) {
    Row oldest = oldest(store, FREE_RUNNING);
    return oldest != null && STORED.decode(oldest.bytes()).version < version;
  }

  /** Whether one that began before a {@link Context#newNumber} is open. */
  public static boolean anyBeforeNumber(Store store, long number) {
    Row oldest = oldest(store, FREE_RUNNING);
    return oldest != null && oldest.row() < number;
  }

  /** Whether any is open, in a space of either kind. */
  public static boolean any(Store store) {
    return holdsRun(store) || oldest(store, FREE_RUNNING) != null;
  }

  public static boolean anyArrivals(Store store) {
    return !arrivals(store, 1).isEmpty();
  }

  /** The arrivals that wait for handovers, in their order at each key. */
  public static List<Parcel> arrivals(Store store) {
    return arrivals(store, Integer.MAX_VALUE);
  }

  private static List<Parcel> arrivals(Store store, int most) {
    var parcels = new ArrayList<Parcel>();
    store.scan(
        Trees.RESERVATIONS,
        row ->
            row.high() == TAKERS
                && row.low() < 0
                && parcels.add(PARCELS.decode(row.bytes()))
                && parcels.size() < most);
    return parcels;
  }

  private static @Nullable Row oldest(Store store, long kind) {
    return store.firstAt(Trees.RESERVATIONS, TAKERS, kind, 0);
  }

  /** Returns its number. The keys must be free, or held by the take itself. */
  public long begin(long version, int type, Collection<Spot> spots, RequestId take) {
    long number = context.newNumber();
    long kind = inRuns ? BEFORE_RUN : FREE_RUNNING;
    List<Spot> held = inRuns ? List.of() : List.copyOf(spots);
    if (inRuns) {
      heldBeforeRun.addAll(spots);
    }
    var stored =
        new Stored(
            version, type, held, List.of(), take.session(), take.sequence(), true, List.of());
    context.store.put(Trees.RESERVATIONS, TAKERS, kind, number, STORED.encode(stored));
    index(number, kind, stored);
    return number;
  }

  /** In runs, whether other takes must keep off a key. */
  public boolean holdsBeforeRun(Spot spot) {
    return !heldBeforeRun.isEmpty() && heldBeforeRun.contains(spot);
  }

  public Optional<Stored> find(long handover) {
    return Optional.ofNullable(open.get(handover)).map(it -> it.stored);
  }

  public boolean anyOfType(IntPredicate type) {
    return open.values().stream().anyMatch(it -> type.test(it.stored.type));
  }

  /** Stores a merged bag's arrival if a handover holds its key, and returns whether it did. */
  public boolean keepsBack(Parcel parcel) {
    Long holder = holders.isEmpty() ? null : holders.get(parcel.spot());
    if (holder != null) {
      context.store.put(
          Trees.RESERVATIONS, TAKERS, ~holder, context.newNumber(), PARCELS.encode(parcel));
    }
    return holder != null;
  }

  /** Notes that some tuples of an open one have gone back. */
  public void returned(long handover, List<Position> more) {
    Open it = Objects.requireNonNull(open.get(handover));
    Stored was = it.stored;
    List<Position> all = Stream.concat(was.returned.stream(), more.stream()).toList();
    it.stored =
        new Stored(
            was.version,
            was.type,
            was.spots,
            was.rows,
            was.session,
            was.sequence,
            was.keepsDoubts,
            all);
    context.store.put(Trees.RESERVATIONS, TAKERS, it.kind, handover, STORED.encode(it.stored));
  }

  /** Gives one its full time again, if it is open. */
  public void prolong(long handover) {
    Open it = open.get(handover);
    if (it != null) {
      it.turnsLeft = TURNS + 1;
    }
  }

  /** Says that all which have begun are in the first so many entries of this term. */
  public void proposed(long entryCount) {
    unproposed.forEach(it -> it.entryCount = entryCount);
    unproposed.clear();
  }

  /** Ends one, if it is open. Whatever goes back must be back by now. */
  public void end(long handover) {
    Open ended = open.remove(handover);
    if (open.isEmpty()) {
      heldBeforeRun.clear();
    }
    if (ended != null) {
      context.store.remove(Trees.RESERVATIONS, TAKERS, ended.kind, handover);
      if (ended.claim != null) {
        ended.stored.spots.forEach(holders::remove);
        letIn(handover);
        locks.release(ended.claim);
      }
    }
  }

  private void letIn(long handover) {
    Row row;
    while ((row = context.store.firstAt(Trees.RESERVATIONS, TAKERS, ~handover, 0)) != null) {
      Parcel parcel = PARCELS.decode(row.bytes());
      context.store.remove(Trees.RESERVATIONS, TAKERS, ~handover, row.row());
      arrive.accept(parcel);
    }
  }

  /**
   * Ends those whose takers have said nothing in time, and returns when to look again.
   *
   * @param isHeldUp whether replies cannot leave. One may be a taker's, so all start afresh after.
   * @param committedCount of this term's entries
   */
  public long expire(boolean isHeldUp, long committedCount, BiConsumer<Long, Stored> onLapse) {
    boolean startsAfresh = wasHeldUp && !isHeldUp;
    wasHeldUp = isHeldUp;
    if (isHeldUp) {
      return Long.MAX_VALUE;
    }
    if (startsAfresh) {
      turns.clear();
      open.forEach(this::startAfresh);
    }
    while (!turns.isEmpty()) {
      Turn turn = turns.element();
      Open it = open.get(turn.handover);
      if (it != null && turn.endMillis > context.clockMillis) {
        return turn.endMillis;
      }
      turns.remove();
      if (it != null && committedCount < it.entryCount) {
        startAfresh(turn.handover, it);
      } else if (it != null && --it.turnsLeft > 0) {
        startTurn(turn.handover);
      } else if (it != null) {
        onLapse.accept(turn.handover, it.stored);
        it.stored.rows.forEach(at -> Vacancies.note(context, it.stored.type, at, turn.handover));
        end(turn.handover);
      }
    }
    return Long.MAX_VALUE;
  }

  private void index(long number, long kind, Stored stored) {
    var it = new Open(stored, kind, stored.spots.isEmpty() ? null : locks.seize(stored.spots));
    open.put(number, it);
    unproposed.add(it);
    stored.spots.forEach(spot -> holders.put(spot, number));
    startAfresh(number, it);
  }

  private void startAfresh(long handover, Open it) {
    it.turnsLeft = TURNS;
    startTurn(handover);
  }

  private void startTurn(long handover) {
    turns.add(new Turn(handover, context.nowMillis() + Timings.HANDOVER_MILLIS / TURNS));
  }
}
