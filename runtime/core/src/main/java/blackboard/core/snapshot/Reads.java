package blackboard.core.snapshot;

import blackboard.core.engine.tuples.Trees;
import blackboard.core.engine.tuples.Tuples;
import blackboard.core.ledger.Meta;
import blackboard.core.room.Surroundings;
import blackboard.core.store.Row;
import blackboard.core.store.Store;
import blackboard.core.verbs.DoubtList;
import blackboard.core.verbs.Memos;
import blackboard.core.verbs.Refusal;
import blackboard.core.verbs.Search;
import blackboard.wire.codec.Codec;
import blackboard.wire.space.Found;
import blackboard.wire.space.Key;
import blackboard.wire.space.Position;
import blackboard.wire.space.Reply;
import blackboard.wire.space.Request;
import blackboard.wire.space.TraceEvent;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Answers one read of a snapshot, on a reader's thread. */
public final class Reads {
  private static final Codec<TraceEvent> EVENTS = Codec.of(TraceEvent.class);

  /** A page ends after so many tuples were looked at, so that a rare match cannot hog a thread. */
  private static final int MAX_EXAMINED = 500_000;

  /** Past this a mirror is not told which keys changed, and takes it that any may have. */
  static final int MOST_CHANGED_KEYS = 500_000;

  private final Snapshots snapshots;
  private final Surroundings.Loaded program;
  private long replyBytes;
  private long examined;
  private @Nullable Row lastSeen;

  public Reads(Snapshots snapshots, Surroundings.Loaded program) {
    this.snapshots = snapshots;
    this.program = program;
  }

  public Reply answer(Request.Read read) {
    if (read instanceof Request.Pin pin) {
      snapshots.pin(pin.version(), pin.holder(), pin.millis());
      if (pin.millis() <= 0 || pin.isAnchor()) {
        return new Reply.Version(pin.version(), 0);
      }
    }
    Store state = snapshots.get(snapshots.versionFor(read)).state(program);
    return switch (read) {
      case Request.Pin pin -> new Reply.Version(pin.version(), Tuples.parkedCount(state));
      case Request.Scan scan -> scan(state, scan);
      case Request.Count count -> count(state, count);
      case Request.Changes changes -> changes(state, changes);
      case Request.Fetch fetch -> fetch(state, fetch);
      case Request.Export export -> Exports.page(state, export);
      case Request.ExportDoubts export -> new DoubtList(state).export(export);
      case Request.ExportMemos export -> Memos.page(state, export);
      case Request.ExportDifference export ->
          Differences.page(
              state,
              export
                  .since()
                  .map(it -> snapshots.get(it.version()).state(program))
                  .orElseGet(Store::new),
              export);
      case Request.ScanTrace trace -> {
        var events = new ArrayList<TraceEvent>();
        OptionalLong next =
            page(state, Trees.TRACE, trace.from(), b -> events.add(EVENTS.decode(b)));
        yield new Reply.Traced(events, next);
      }
    };
  }

  private Reply scan(Store state, Request.Scan scan) {
    var search = new Search(program.schema(), scan.filter(), scan.takeable());
    scan.fit().ifPresent(search::narrowTo);
    int most = Math.clamp(scan.most(), 1, Search.MAX_TUPLES);
    int mostBytes = Math.clamp(scan.mostBytes(), 1, Search.MAX_BYTES);
    var found = new ArrayList<Found>();
    boolean[] more = {false};
    search.candidates(
        state,
        scan.after(),
        row -> {
          more[0] = found.size() >= most || replyBytes >= mostBytes || examined++ >= MAX_EXAMINED;
          if (more[0]) {
            return false;
          }
          if (search.matches(state, row)) {
            if (scan.ahead() && !found.isEmpty() && row.bytes().length > scan.mostBytes()) {
              more[0] = true;
              return false;
            }
            more[0] = scan.most() == Request.Scan.FIRST_PLACE;
            found.add(more[0] ? new Found(Search.position(row), new byte[0]) : Search.found(row));
            replyBytes += found.getLast().bytes().length;
          }
          lastSeen = row;
          return !more[0];
        });
    if (found.isEmpty()) {
      search.refuseIfAnyWasUnreadable();
    } else if (scan.ahead() && found.getFirst().bytes().length > scan.mostBytes()) {
      return new Reply.TooLarge(found.getFirst().bytes().length);
    }
    Optional<Position> next = Optional.ofNullable(more[0] ? lastSeen : null).map(search::cursorOf);
    return new Reply.Page(found, next, Meta.of(state, 0).phase().revision());
  }

  private Reply count(Store state, Request.Count count) {
    var search = new Search(program.schema(), count.filter(), false);
    if (search.key.isEmpty() && count.filter().fields().isEmpty()) {
      return new Reply.Counted(state.rowCount(Trees.tuples(search.type.id())));
    }
    return new Reply.Counted(search.count(state));
  }

  private Reply changes(Store state, Request.Changes changes) {
    int tree = Trees.tuples(Search.storedType(program.schema(), changes.type()).id());
    Store older = snapshots.get(changes.since()).state(program);
    List<Key> keys = differingKeys(state, older, tree);
    if (keys.size() > MOST_CHANGED_KEYS) {
      throw new Refusal(
          Reply.Why.DROPPED, "too many keys have changed since version " + changes.since());
    }
    return new Reply.Changed(keys);
  }

  /** It stops at one more than {@link #MOST_CHANGED_KEYS}. */
  static List<Key> differingKeys(Store state, Store older, int tree) {
    var keys = new ArrayList<Key>();
    state.differingKeys(
        tree,
        older,
        (high, low) -> {
          var key = new Key(high, low);
          if (keys.size() <= MOST_CHANGED_KEYS && (keys.isEmpty() || !keys.getLast().equals(key))) {
            keys.add(key);
          }
        });
    return keys;
  }

  private Reply fetch(Store state, Request.Fetch fetch) {
    int tree = Trees.tuples(Search.storedType(program.schema(), fetch.type()).id());
    Snapshot since = fetch.since() < 0 ? null : snapshots.find(fetch.since());
    Store older = since == null ? new Store() : since.state(program);
    int mostBytes = Math.min(fetch.mostBytes(), Search.MAX_BYTES);
    var page = new RowPage(state, older, tree, mostBytes, fetch.mostBytes());
    var keys = new ArrayList<List<Reply.Row>>();
    for (Key key : fetch.keys()) {
      keys.add(page.read(key, keys.isEmpty() ? fetch.fromRow() : Long.MIN_VALUE));
      if (page.rest().isPresent()) {
        break;
      }
    }
    return new Reply.Fetched(keys, page.rest());
  }

  /** Reads a numbered tree from a row on, and returns where the next page starts. */
  private OptionalLong page(Store state, int tree, long from, Consumer<byte[]> reader) {
    OptionalLong[] next = {OptionalLong.empty()};
    state.scanAt(
        tree,
        0,
        0,
        from,
        row -> {
          if (replyBytes >= Search.MAX_BYTES) {
            next[0] = OptionalLong.of(row.row());
            return false;
          }
          replyBytes += row.bytes().length;
          reader.accept(row.bytes());
          return true;
        });
    return next[0];
  }
}
