package blackboard.core.verbs;

import blackboard.core.engine.tuples.Context;
import blackboard.core.engine.tuples.Trees;
import blackboard.core.engine.tuples.Vacancies;
import blackboard.core.ledger.Meta;
import blackboard.core.store.Row;
import blackboard.core.store.Store;
import blackboard.program.Layout;
import blackboard.program.Schema;
import blackboard.wire.codec.Codec;
import blackboard.wire.space.Away;
import blackboard.wire.space.Content;
import blackboard.wire.space.DoubtId;
import blackboard.wire.space.Key;
import blackboard.wire.space.Position;
import blackboard.wire.space.Reply;
import blackboard.wire.space.Request;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;

/**
 * A partition's tuples in doubt. One leaves the list only if its taker confirms it, if it is back
 * in the space, or if an operator discards it. No rule, read or deploy sees them.
 * journal/tuples-in-doubt.md has the reasons.
 */
public record DoubtList(Store store) {
  private static final Codec<Long> COUNTS = Codec.of(Long.class);
  private static final int MOST_PER_PAGE = 1000;

  record Entry(DoubtId id, Doubt doubt) {}

  /** The entries of one reply, and where the next begins if there are more. */
  record Page(List<Entry> entries, Optional<DoubtId> next) {}

  public long count() {
    byte[] stored = store.get(Trees.META, Trees.META_DOUBT_COUNT, 0, 0);
    return stored == null ? 0 : COUNTS.decode(stored);
  }

  DoubtId add(Doubt doubt) {
    long take = doubt.take().number();
    long[] index = {0};
    store.scanBack(
        Trees.META,
        Trees.META_DOUBTS,
        take,
        Long.MAX_VALUE,
        last -> {
          if (last.high() == Trees.META_DOUBTS && last.low() == take) index[0] = last.row() + 1;
          return false;
        });
    var id = new DoubtId(take, index[0]);
    put(id, doubt);
    addToCount(1);
    return id;
  }

  void put(DoubtId id, Doubt doubt) {
    store.put(Trees.META, Trees.META_DOUBTS, id.take(), id.index(), Doubt.CODEC.encode(doubt));
  }

  Optional<Entry> find(DoubtId id) {
    return Optional.ofNullable(store.get(Trees.META, Trees.META_DOUBTS, id.take(), id.index()))
        .map(bytes -> new Entry(id, Doubt.CODEC.decode(bytes)));
  }

  List<Entry> of(long take, Key session) {
    var entries = new ArrayList<Entry>();
    store.scanAt(Trees.META, Trees.META_DOUBTS, take, 0, row -> entries.add(entryOf(row)));
    entries.removeIf(it -> !it.doubt.take().session().equals(session));
    return entries;
  }

  boolean hasAnyOf(long take) {
    return store.firstAt(Trees.META, Trees.META_DOUBTS, take, 0) != null;
  }

  void forEach(Consumer<Entry> action) {
    store.scan(
        Trees.META,
        Trees.META_DOUBTS,
        0,
        0,
        row -> {
          if (row.high() == Trees.META_DOUBTS) action.accept(entryOf(row));
          return row.high() == Trees.META_DOUBTS;
        });
  }

  Page page(DoubtId first, DoubtId last, int most, long mostBytes) {
    var entries = new ArrayList<Entry>();
    var next = new ArrayList<DoubtId>();
    long[] bytes = {0};
    store.scan(
        Trees.META,
        Trees.META_DOUBTS,
        first.take(),
        first.index(),
        row -> {
          if (row.high() != Trees.META_DOUBTS
              || row.low() > last.take()
              || (row.low() == last.take() && row.row() > last.index())) {
            return false;
          }
          if (entries.size() >= Math.min(most, MOST_PER_PAGE) || bytes[0] >= mostBytes) {
            next.add(new DoubtId(row.low(), row.row()));
            return false;
          }
          bytes[0] += row.bytes().length;
          return entries.add(entryOf(row));
        });
    return new Page(entries, next.stream().findAny());
  }

  /** With a take's last tuple, what stood for its reply may go too. */
  void remove(Entry entry, Sessions sessions) {
    Doubt doubt = entry.doubt;
    store.remove(Trees.META, Trees.META_DOUBTS, entry.id.take(), entry.id.index());
    addToCount(-1);
    Vacancies.drop(store, doubt.type(), doubt.tuple().position(), entry.id.take());
    if (!hasAnyOf(entry.id.take())) {
      sessions.unpin(doubt.take().session(), doubt.take().sequence());
    }
  }

  /** For a snapshot: a tuple that was taken in its version, and fell into doubt afterwards. */
  public void addLate(Row late, Schema schema) {
    Doubt doubt = Doubt.CODEC.decode(late.bytes());
    var _ = add(doubt);
    noteVacancy(doubt, schema.layout());
  }

  void noteVacancy(Doubt doubt, Layout layout) {
    if (!layout.types().get(doubt.type()).kind().isBag()) {
      Vacancies.keep(store, doubt.type(), doubt.tuple().position(), doubt.take().number());
    }
  }

  /** A restored tuple has no place in its bag's order, and its age starts anew. */
  static void restore(Content.InDoubt saved, Layout layout, Context context) {
    var tuple = new Away(saved.position(), saved.bytes());
    long takenMillis = context.clockMillis - saved.ageMillis();
    var doubt = new Doubt(saved.take(), saved.type(), tuple, takenMillis, saved.reachedNobody());
    var list = new DoubtList(context.store);
    var _ = list.add(doubt);
    if (!saved.wasRemoved()) {
      list.noteVacancy(doubt, layout);
    }
    context.nextNumber = Math.max(context.nextNumber, saved.take().number() + 1);
  }

  Reply list(Request.ListDoubts request, Schema schema, Context context) {
    List<Reply.Doubt> listed =
        page(request.first(), DoubtId.LAST, request.most(), Search.MAX_BYTES).entries.stream()
            .map(it ->
                new Reply.Doubt(
                    it.id,
                    it.doubt.asContent(store, context.clockMillis),
                    it.doubt.wayBack(schema, context)))
            .toList();
    return new Reply.Doubts(listed, count());
  }

  /** A backup also has the keyed takes that its snapshot has not seen confirmed. They come last. */
  public Reply export(Request.ExportDoubts request) {
    Position from =
        request
            .after()
            .map(Content.Cursor::position)
            .orElse(new Position(new Key(Trees.META_DOUBTS, 0), 0));
    List<Doubt> doubts;
    Optional<Position> next;
    if (from.key().high() == Trees.META_DOUBTS) {
      Page page =
          page(
              new DoubtId(from.key().low(), from.row()),
              DoubtId.LAST,
              MOST_PER_PAGE,
              Search.MAX_BYTES);
      doubts = page.entries.stream().map(Entry::doubt).toList();
      next =
          page.next
              .map(it -> new Position(new Key(Trees.META_DOUBTS, it.take()), it.index()))
              .or(() -> UnconfirmedTakes.firstFrom(store, 0));
    } else {
      doubts = UnconfirmedTakes.doubtsOf(store, from.row());
      next = UnconfirmedTakes.firstFrom(store, from.row() + 1);
    }
    long clockMillis = Meta.of(store, 0).clockMillis();
    return new Reply.Exported(
        doubts.stream().<Content>map(it -> it.asContent(store, clockMillis)).toList(),
        next.map(it -> new Content.Cursor(Trees.META, it)));
  }

  private static Entry entryOf(Row row) {
    return new Entry(new DoubtId(row.low(), row.row()), Doubt.CODEC.decode(row.bytes()));
  }

  private void addToCount(long more) {
    long count = count() + more;
    if (count == 0) {
      store.remove(Trees.META, Trees.META_DOUBT_COUNT, 0, 0);
    } else {
      store.put(Trees.META, Trees.META_DOUBT_COUNT, 0, 0, COUNTS.encode(count));
    }
  }
}
