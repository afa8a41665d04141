package blackboard.core.snapshot;

import blackboard.core.engine.reservations.Handovers;
import blackboard.core.engine.tuples.Ages;
import blackboard.core.engine.tuples.Arrival;
import blackboard.core.engine.tuples.Failure;
import blackboard.core.engine.tuples.Parcel;
import blackboard.core.engine.tuples.ParkedWrites;
import blackboard.core.engine.tuples.Spot;
import blackboard.core.engine.tuples.Trees;
import blackboard.core.engine.tuples.Tuples;
import blackboard.core.ledger.Meta;
import blackboard.core.ledger.Regrouped;
import blackboard.core.room.Surroundings;
import blackboard.core.store.Row;
import blackboard.core.store.Store;
import blackboard.core.verbs.Edit;
import blackboard.core.verbs.Leases;
import blackboard.core.verbs.Refusal;
import blackboard.core.verbs.Regrouping;
import blackboard.core.verbs.Returns;
import blackboard.core.verbs.Search;
import blackboard.wire.space.Content;
import blackboard.wire.space.Key;
import blackboard.wire.space.Position;
import blackboard.wire.space.Reply;
import blackboard.wire.space.Request;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.PriorityQueue;
import java.util.TreeSet;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One page of a partition's tuples and waiting writes, just as they lie. It runs no user code, so
 * it covers the types that the program has left out and the tuples that it cannot decode.
 */
public final class Exports {
  private static final int MAX_CONTENTS = 50_000;
  private static final Comparator<Key> KEY_ORDER =
      Comparator.comparingLong(Key::high).thenComparingLong(Key::low);
  private static final Comparator<Content.Cursor> CURSOR_ORDER =
      Comparator.comparing((Content.Cursor at) -> at.position().key(), KEY_ORDER)
          .thenComparingLong(at -> at.position().row())
          .thenComparingInt(Content.Cursor::tree);
  private static final Position START =
      new Position(new Key(Long.MIN_VALUE, Long.MIN_VALUE), Long.MIN_VALUE);
  private static final Content.Cursor END = endOf(new Key(Long.MAX_VALUE, Long.MAX_VALUE));

  private final Store state;
  private final boolean live;
  private final @Nullable Store older;
  private final List<Integer> types;
  private final long clockMillis;
  private final long nextNumber;
  private final List<Content> contents = new ArrayList<>();
  private long bytes;
  private int unchangedCount;
  private Optional<Content.Cursor> next = Optional.empty();

  /** With an {@code older} state, the rows that it has too are left out. */
  private Exports(Store state, boolean live, @Nullable Store older, List<Integer> types) {
    this.live = live;
    this.state = state;
    this.older = older;
    this.types = types;
    Meta meta = Meta.of(state, 0);
    clockMillis = meta.clockMillis();
    nextNumber = meta.nextNumber();
  }

  public static Reply page(Store snapshot, Request.Export request) {
    return new Exports(snapshot, false, null, request.types()).page(request.after());
  }

  /** The same without the stored tuples. */
  public static Reply pageOfWaiting(Store snapshot, Request.Export request) {
    return new Exports(snapshot, false, null, request.types()).page(request.after(), List.of());
  }

  /** For {@link #storedAt}. */
  public static Exports of(Store snapshot) {
    return new Exports(snapshot, false, null, List.of());
  }

  /** One tuple as a page would have it. */
  public Optional<Content> storedAt(Content.Place place) {
    Key key = place.position().key();
    long row = place.position().row();
    return Optional.ofNullable(state.get(Trees.tuples(place.type()), key.high(), key.low(), row))
        .map(tuple -> stored(place.type(), new Row(key.high(), key.low(), row, tuple)));
  }

  /**
   * No tuple enters a held space, so pages of its live state miss none, whoever serves them. They
   * begin with the rows that silent takers may yet give back.
   */
  public static Reply page(
      Store committed,
      Snapshots snapshots,
      Optional<Surroundings.Loaded> program,
      Request.ExportHeld request) {
    requireHeld(committed, program, request.revision());
    Snapshot since = snapshots.find(request.since());
    Store older = since == null ? null : program.map(since::state).orElse(null);
    return heldPage(committed, older, request);
  }

  private static void requireHeld(Store committed, Optional<Surroundings.Loaded> program, int at) {
    int revision = Meta.of(committed, 0).phase().revision();
    boolean isStopped = at == Request.ExportHeld.WITHOUT_PROGRAM && program.isEmpty();
    if (revision < at || Regrouped.isUnderWay(committed)) {
      throw new Refusal(Reply.Why.NOT_YET, "the partition is still draining for the deploy");
    }
    if (revision > at && !isStopped) {
      throw Refusal.invalid("the space changed while the deploy checked it; deploy again");
    }
    if (Handovers.any(committed)) {
      throw new Refusal(Reply.Why.NOT_YET, "a taker may yet give tuples back");
    }
  }

  /** Counts by the ages that the pages of a held space would tell. */
  public static Reply countOld(
      Store committed, Optional<Surroundings.Loaded> program, Request.CountOld request) {
    requireHeld(committed, program, request.revision());
    return new Exports(committed, true, null, List.of(request.type()))
        .countOld(request.type(), request.ageMillis());
  }

  private Reply countOld(int type, long ageMillis) {
    long[] waiting = {0};
    state.scan(
        Trees.INBOX,
        row -> {
          addWaiting(Edit.CODEC.decode(row.bytes()));
          waiting[0] += contents.size();
          contents.clear();
          return true;
        });
    long stored = state.rowCount(Trees.tuples(type));
    if (ageMillis == 0) return new Reply.OldTuples(stored + waiting[0], stored + waiting[0]);
    return new Reply.OldTuples(
        Ages.countArrivedBy(
            state, type, Regrouping.isPlainBag(state, type), clockMillis - ageMillis),
        stored + waiting[0]);
  }

  static Reply heldPage(Store committed, @Nullable Store older, Request.ExportHeld request) {
    return new Exports(committed, true, older, request.types()).page(request.after());
  }

  private Reply page(Optional<Content.Cursor> after) {
    return page(
        after,
        IntStream.rangeClosed(0, Trees.typeOf(state.treeCount()))
            .filter(types::contains)
            .mapToObj(Trees::tuples)
            .toList());
  }

  private Reply page(Optional<Content.Cursor> after, List<Integer> trees) {
    Optional<Content.Cursor> pastTakes =
        after.filter(last -> last.tree() != Trees.SESSIONS && last.tree() != Trees.META);
    Optional<Content.Cursor> inTuples = pastTakes.filter(last -> last.tree() != Trees.INBOX);
    if (live && pastTakes.isEmpty()) {
      long from = after.map(last -> last.position().row() + 1).orElse(0L);
      Key takes = Returns.LAPSED;
      state.scanAt(
          Trees.SESSIONS, takes.high(), takes.low(), from, row -> add(Trees.SESSIONS, row));
    }
    if (!live && pastTakes.isEmpty()) {
      addParkedWrites(after.map(Content.Cursor::position));
    }
    if (inTuples.isEmpty() && next.isEmpty()) {
      // Even those that the older state has, since its own export left most of them out.
      scan(Trees.INBOX, pastTakes, row -> add(Trees.INBOX, row));
    }
    if (older == null) {
      addTogether(trees, inTuples, END);
    } else {
      addChanged(trees, inTuples, older);
    }
    return new Reply.Exported(contents, next);
  }

  /** A deploy need not judge them, since each is checked when it is retried. */
  private void addParkedWrites(Optional<Position> after) {
    long lastType = after.map(it -> it.key().low()).orElse(Long.MIN_VALUE);
    for (int type : new TreeSet<>(types)) {
      if (type >= lastType && next.isEmpty()) {
        long from = type == lastType ? after.orElseThrow().row() + 1 : 0;
        new ParkedWrites(state).scan(type, from, this::add);
      }
    }
  }

  private boolean add(ParkedWrites.Write write) {
    Parcel row = write.row();
    Failure failure = new ParkedWrites(state).why(write);
    var why = new Content.Parked(failure.rule(), failure.error());
    contents.add(
        new Content.ParkedWrite(row.type(), new Position(row.key(), row.row()), row.bytes(), why));
    bytes += row.bytes().length + why.error().length();
    if (bytes >= Search.MAX_BYTES || contents.size() >= MAX_CONTENTS) {
      var at = new Position(new Key(Trees.META_PARKED_WRITES, row.type()), write.number());
      next = Optional.of(new Content.Cursor(Trees.META, at));
    }
    return next.isEmpty();
  }

  /**
   * Goes through all types at once, by key and row. Bags' rows are numbered as they arrive, so a
   * restore can keep the order of the triggers at a key, whatever their types.
   */
  private void addTogether(
      List<Integer> trees, Optional<Content.Cursor> after, Content.Cursor end) {
    var heads = new PriorityQueue<>(CURSOR_ORDER);
    for (int tree : trees) {
      scan(tree, after, row -> !heads.add(cursor(tree, row)));
    }
    heads.add(end);
    while (next.isEmpty() && !heads.element().equals(end)) {
      int tree = heads.element().tree();
      scanFrom(
          tree,
          heads.remove().position(),
          row -> {
            if (CURSOR_ORDER.compare(cursor(tree, row), heads.element()) > 0) {
              heads.add(cursor(tree, row));
              return false;
            }
            return addUnlessOld(tree, row);
          });
    }
  }

  private void scan(int tree, Optional<Content.Cursor> after, Store.Visitor visitor) {
    scanFrom(
        tree,
        after.map(Content.Cursor::position).orElse(START),
        row ->
            (after.isPresent() && CURSOR_ORDER.compare(cursor(tree, row), after.get()) <= 0)
                || visitor.visit(row));
  }

  private void scanFrom(int tree, Position from, Store.Visitor visitor) {
    state.scan(tree, from.key().high(), from.key().low(), from.row(), visitor);
  }

  /**
   * In the same order, since the next page's replica may lack the older state. A page ends after so
   * many keys or unchanged rows, even if it is still empty.
   */
  private void addChanged(List<Integer> trees, Optional<Content.Cursor> after, Store before) {
    Key first = after.map(Content.Cursor::position).orElse(START).key();
    var changed = new TreeSet<>(KEY_ORDER);
    for (int tree : trees) {
      state.differingKeys(
          tree,
          before,
          (high, low) -> {
            var key = new Key(high, low);
            if (KEY_ORDER.compare(key, first) >= 0
                && (changed.size() < MAX_CONTENTS || KEY_ORDER.compare(key, changed.last()) < 0)
                && changed.add(key)
                && changed.size() > MAX_CONTENTS) {
              changed.removeLast();
            }
          });
    }
    for (Key key : changed) {
      if (next.isEmpty()) {
        addTogether(trees, key.equals(first) ? after : Optional.of(before(key)), endOf(key));
      }
    }
    if (next.isEmpty() && changed.size() == MAX_CONTENTS) {
      next = Optional.of(endOf(changed.last()));
    }
  }

  private static Content.Cursor before(Key key) {
    return new Content.Cursor(Integer.MIN_VALUE, new Position(key, Long.MIN_VALUE));
  }

  private static Content.Cursor endOf(Key key) {
    return new Content.Cursor(Integer.MAX_VALUE, new Position(key, Long.MAX_VALUE));
  }

  /** Returns whether the page has room for more. */
  private boolean addUnlessOld(int tree, Row row) {
    if (older == null
        || !Arrays.equals(row.bytes(), older.get(tree, row.high(), row.low(), row.row()))) {
      return add(tree, row);
    }
    if (++unchangedCount >= MAX_CONTENTS) {
      next = Optional.of(cursor(tree, row));
    }
    return next.isEmpty();
  }

  private static Content.Cursor cursor(int tree, Row row) {
    return new Content.Cursor(tree, Search.position(row));
  }

  /** Returns whether the page has room for more. */
  private boolean add(int tree, Row row) {
    if (tree == Trees.INBOX) {
      addWaiting(Edit.CODEC.decode(row.bytes()));
    } else if (tree == Trees.SESSIONS) {
      for (Content away : Returns.awayRows(state, row.row(), types).toList()) {
        contents.add(away);
        bytes += away.bytes().length;
      }
    } else {
      contents.add(stored(Trees.typeOf(tree), row));
    }
    bytes += row.bytes().length;
    if (bytes >= Search.MAX_BYTES || contents.size() >= MAX_CONTENTS) {
      next = Optional.of(cursor(tree, row));
    }
    return next.isEmpty();
  }

  private Content stored(int type, Row row) {
    byte[] parked = state.get(Trees.parked(type), row.high(), row.low(), row.row());
    Arrival arrived = arrivalOf(type, row);
    Optional<Failure> failure = Optional.ofNullable(parked).map(Tuples.FAILURES::decode);
    bytes += parked == null ? 0 : parked.length;
    return new Content.Stored(
        type,
        placeOf(type, row),
        row.bytes(),
        failure.map(it -> new Content.Parked(it.rule(), it.error())),
        arrived == null
            ? ageWithoutTimer(type, row)
            : OptionalLong.of(clockMillis - arrived.millis()),
        Leases.stateOf(state, type, row),
        arrived == null ? Arrival.NO_NUMBER : arrived.number());
  }

  /** A deploy is told the age that a new timer would find. */
  private OptionalLong ageWithoutTimer(int type, Row row) {
    if (live && Regrouping.isPlainBag(state, type)) {
      return OptionalLong.of(clockMillis - Ages.arrivedMillis(state, row.row(), clockMillis));
    }
    return live && Regrouping.isMergedBag(state, type) ? OptionalLong.of(0) : OptionalLong.empty();
  }

  /** A merged bag's tuple that was on its way is the youngest. Parked ones date each other. */
  private @Nullable Arrival arrivalOf(int type, Row row) {
    Arrival noted = Arrival.of(state, type, row.high(), row.low(), row.row());
    boolean cameLate =
        noted == null
            && Regrouping.isMergedBag(state, type)
            && state.firstAt(Trees.parked(type), row.high(), row.low(), Long.MIN_VALUE) == null;
    return cameLate ? new Arrival(clockMillis, nextNumber) : noted;
  }

  /** A plain bag's tuple that was on its way gets the number that it would have got next. */
  private Position placeOf(int type, Row row) {
    Position place = Search.position(row);
    return row.row() >= Tuples.FIRST_LATE_ROW && Regrouping.isPlainBag(state, type)
        ? new Position(place.key(), nextNumber + row.row() - Tuples.FIRST_LATE_ROW)
        : place;
  }

  /**
   * A snapshot shows nothing of what clients did for a later run. Each partition, and even each
   * replica, may have frozen its inbox at another moment.
   */
  private void addWaiting(Edit edit) {
    if (!live && !undoesTake(edit)) {
      return;
    }
    Stream<Content> waiting =
        switch (edit) {
          case Edit.Add add -> add.parcels().stream().map(Exports::written);
          case Edit.Arrive sent -> sent.parcels().stream().map(Exports::written);
          case Edit.Complete done -> done.outputs().stream().map(it -> written(it.parcel()));
          case Edit.Reclaim _ -> Stream.empty();
          case Edit.GiveBack back -> back.parcels().stream().map(Exports::returned);
          case Edit.PutBack back -> back.parcelsDueIn(state).stream().map(Exports::returned);
          case Edit.Release _, Edit.Expire _ -> Stream.empty();
          case Edit.Remove(Spot spot, long row) ->
              Stream.of(
                  new Content.WaitingRemoval(
                      spot.type(), new Position(new Key(spot.high(), spot.low()), row)));
        };
    waiting.filter(content -> types.contains(content.type())).forEach(contents::add);
  }

  /** A late return does not: its take was final, and it is a write for a later run. */
  static boolean undoesTake(Edit edit) {
    return edit instanceof Edit.GiveBack || (edit instanceof Edit.PutBack back && !back.isLate());
  }

  private static Content written(Parcel parcel) {
    return new Content.WaitingTuple(parcel.type(), position(parcel), parcel.bytes());
  }

  private static Content returned(Parcel parcel) {
    return new Content.WaitingReturn(parcel.type(), position(parcel), parcel.bytes());
  }

  private static Position position(Parcel parcel) {
    return new Position(parcel.key(), parcel.row());
  }
}
