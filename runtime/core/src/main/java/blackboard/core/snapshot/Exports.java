package blackboard.core.snapshot;

import blackboard.core.engine.Failure;
import blackboard.core.engine.Parcel;
import blackboard.core.engine.Spot;
import blackboard.core.engine.Trees;
import blackboard.core.engine.Tuples;
import blackboard.core.ledger.Meta;
import blackboard.core.room.Surroundings;
import blackboard.core.store.Row;
import blackboard.core.store.Store;
import blackboard.core.verbs.Edit;
import blackboard.core.verbs.Leases;
import blackboard.core.verbs.Refusal;
import blackboard.core.verbs.Search;
import blackboard.wire.codec.Codec;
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
import java.util.TreeSet;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One page of a partition's tuples and waiting writes, just as they lie. It runs no user code, so
 * it covers the types that the program has left out and the tuples that it cannot decode.
 */
public final class Exports {
  private static final int MAX_CONTENTS = 50_000;
  private static final Codec<Long> MILLIS = Codec.of(Long.class);
  private static final Comparator<Key> KEY_ORDER =
      Comparator.comparingLong(Key::high).thenComparingLong(Key::low);
  private static final Position START =
      new Position(new Key(Long.MIN_VALUE, Long.MIN_VALUE), Long.MIN_VALUE);

  private final Store state;
  private final boolean live;
  private final @Nullable Store older;
  private final List<Integer> types;
  private final long clockMillis;
  private final List<Content> contents = new ArrayList<>();
  private long bytes;
  private Optional<Content.Cursor> next = Optional.empty();

  /** With an {@code older} state, the rows that it has too are left out. */
  private Exports(Store state, boolean live, @Nullable Store older, List<Integer> types) {
    this.live = live;
    this.state = state;
    this.older = older;
    this.types = types;
    clockMillis = Meta.of(state, 0).clockMillis();
  }

  public static Reply page(Store snapshot, Request.Export request) {
    return new Exports(snapshot, false, null, request.types()).page(request.after());
  }

  /** No tuple enters a held space, so pages of its live state miss none, whoever serves them. */
  public static Reply page(
      Store committed,
      Snapshots snapshots,
      Surroundings.Loaded program,
      Request.ExportHeld request) {
    int revision = Meta.of(committed, 0).phase().revision();
    if (revision < request.revision()) {
      throw new Refusal(Reply.Why.NOT_YET, "the partition is still draining for the deploy");
    }
    if (revision > request.revision()) {
      throw Refusal.invalid("the space changed while the deploy checked it; deploy again");
    }
    Snapshot since = snapshots.find(request.since());
    Store older = since == null ? null : since.state(program);
    return new Exports(committed, true, older, request.types()).page(request.after());
  }

  private Reply page(Optional<Content.Cursor> after) {
    var trees = new TreeSet<>(List.of(Trees.INBOX));
    for (int type = Trees.typeOf(state.treeCount()); type >= 0; type--) {
      if (types.contains(type)) {
        trees.add(Trees.tuples(type));
      }
    }
    for (int tree : trees.tailSet(after.map(Content.Cursor::tree).orElse(0))) {
      Optional<Position> last = after.filter(it -> it.tree() == tree).map(Content.Cursor::position);
      scan(
          tree,
          last.orElse(START),
          row -> (last.isPresent() && last.get().equals(Search.position(row))) || add(tree, row));
      if (next.isPresent()) {
        break;
      }
    }
    return new Reply.Exported(contents, next);
  }

  private void scan(int tree, Position from, Store.Visitor visitor) {
    Store before = older;
    if (before == null) {
      state.scan(tree, from.key().high(), from.key().low(), from.row(), visitor);
      return;
    }
    var changed = new TreeSet<>(KEY_ORDER);
    state.differingKeys(tree, before, (high, low) -> changed.add(new Key(high, low)));
    for (Key key : changed.tailSet(from.key())) {
      state.scanAt(
          tree,
          key.high(),
          key.low(),
          key.equals(from.key()) ? from.row() : Long.MIN_VALUE,
          row ->
              Arrays.equals(row.bytes(), before.get(tree, row.high(), row.low(), row.row()))
                  || visitor.visit(row));
      if (next.isPresent()) {
        return;
      }
    }
  }

  /** Returns whether the page has room for more. */
  private boolean add(int tree, Row row) {
    if (tree == Trees.INBOX) {
      addWaiting(Edit.CODEC.decode(row.bytes()));
    } else {
      addStored(Trees.typeOf(tree), row);
    }
    bytes += row.bytes().length;
    if (bytes >= Search.MAX_BYTES || contents.size() >= MAX_CONTENTS) {
      next = Optional.of(new Content.Cursor(tree, Search.position(row)));
    }
    return next.isEmpty();
  }

  private void addStored(int type, Row row) {
    byte[] parked = state.get(Trees.parked(type), row.high(), row.low(), row.row());
    byte[] arrived = state.get(Trees.arrived(type), row.high(), row.low(), row.row());
    Optional<Failure> failure = Optional.ofNullable(parked).map(Tuples.FAILURES::decode);
    bytes += parked == null ? 0 : parked.length;
    contents.add(
        new Content.Stored(
            type,
            Search.position(row),
            row.bytes(),
            failure.map(it -> new Content.Parked(it.rule(), it.error())),
            arrived == null
                ? OptionalLong.empty()
                : OptionalLong.of(clockMillis - MILLIS.decode(arrived)),
            Leases.stateOf(state, type, row)));
  }

  private void addWaiting(Edit edit) {
    Stream<Content> waiting =
        switch (edit) {
          case Edit.Add add -> add.parcels().stream().map(Exports::written);
          // A snapshot has the triggers of the tasks that sent them, or is older than those.
          case Edit.Arrive sent ->
              live ? sent.parcels().stream().map(Exports::written) : Stream.empty();
          case Edit.Complete done -> done.outputs().stream().map(it -> written(it.parcel()));
          case Edit.GiveBack back ->
              back.parcels().stream()
                  .map(it -> new Content.WaitingReturn(it.type(), position(it), it.bytes()));
          case Edit.Remove(Spot spot, long row) ->
              Stream.of(
                  new Content.WaitingRemoval(
                      spot.type(), new Position(new Key(spot.high(), spot.low()), row)));
        };
    waiting.filter(content -> types.contains(content.type())).forEach(contents::add);
  }

  private static Content written(Parcel parcel) {
    return new Content.WaitingTuple(parcel.type(), position(parcel), parcel.bytes());
  }

  private static Position position(Parcel parcel) {
    return new Position(parcel.key(), parcel.row());
  }
}
