package blackboard.core.verbs;

import static java.util.Comparator.comparing;
import static java.util.stream.Collectors.toSet;

import blackboard.core.engine.tuples.Context;
import blackboard.core.verbs.DoubtList.Entry;
import blackboard.program.Schema;
import blackboard.program.TupleType;
import blackboard.wire.space.DoubtId;
import blackboard.wire.space.Position;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.BinaryOperator;
import java.util.stream.Stream;

/**
 * The order in which tuples in doubt go back. One of a merged bag is merged as the older of two, so
 * the tuples of its row go back newest first, and none may pass a newer one that is still away.
 */
record ReturnOrder(Context context, Schema schema) {
  /** A row of a merged bag. */
  record MergedRow(int type, Position place) {}

  /**
   * A tuple's place in the order of arrival.
   *
   * @param number its own if it was taken from a plain bag, and else its take's
   */
  private record Rank(long number, long take, long index) {
    static final Comparator<Rank> ORDER =
        Comparator.comparingLong(Rank::number)
            .thenComparingLong(Rank::take)
            .thenComparingLong(Rank::index);

    static Rank of(Entry entry) {
      var tuple = entry.doubt().tuple();
      DoubtId id = entry.id();
      return new Rank(
          tuple.isNumbered() ? tuple.position().row() : id.take(), id.take(), id.index());
    }
  }

  interface Step {
    /** Gives a tuple its turn, and returns whether it has left the list. */
    boolean take(Entry entry, boolean isBehindNewer);
  }

  /** Gives each of some listed tuples its turn. */
  void forEach(List<Entry> entries, Step step) {
    var groups = new LinkedHashMap<Object, List<Entry>>();
    for (Entry entry : entries) {
      Object group = rowOf(entry.doubt()).<Object>map(it -> it).orElse(entry.id());
      groups.computeIfAbsent(group, _ -> new ArrayList<>()).add(entry);
    }
    Map<MergedRow, Rank> newestOthers = new HashMap<>();
    forListedAt(
        rowsOf(entries),
        idsOf(entries),
        (row, other) -> newestOthers.merge(row, Rank.of(other), BinaryOperator.maxBy(Rank.ORDER)));
    Set<MergedRow> unconfirmed = unconfirmedRows(entries);
    groups.forEach((group, members) -> {
      members.sort(comparing(Rank::of, Rank.ORDER).reversed());
      Rank other = newestOthers.get(group);
      boolean isHeld = unconfirmed.contains(group);
      for (Entry entry : members) {
        isHeld |= other != null && Rank.ORDER.compare(other, Rank.of(entry)) > 0;
        isHeld |= !step.take(entry, isHeld);
      }
    });
  }

  /** The other tuples at the rows of these that their takers have given back, and that wait. */
  List<Entry> waitingBeside(List<Entry> entries) {
    return waitingAt(rowsOf(entries), idsOf(entries));
  }

  /** The same for tuples that are not listed. */
  List<Entry> waitingAt(List<Doubt> doubts) {
    return waitingAt(rowsOf(doubts.stream()), Set.of());
  }

  private List<Entry> waitingAt(Set<MergedRow> rows, Set<DoubtId> except) {
    var waiting = new ArrayList<Entry>();
    forListedAt(
        rows,
        except,
        (_, other) -> {
          if (other.doubt().reachedNobody()) waiting.add(other);
        });
    return waiting;
  }

  /** Those of their rows from which a keyed take has a tuple that may yet fall into doubt. */
  Set<MergedRow> unconfirmedRows(List<Entry> entries) {
    return unconfirmedAmong(rowsOf(entries));
  }

  /** Whether any tuple of a row is listed, or may yet be. */
  boolean anyAwayFrom(MergedRow row) {
    if (!merges(row.type)) return false;
    var away = new HashSet<>(unconfirmedAmong(Set.of(row)));
    forListedAt(Set.of(row), Set.of(), (at, _) -> away.add(at));
    return !away.isEmpty();
  }

  private Set<MergedRow> unconfirmedAmong(Set<MergedRow> rows) {
    return rows.isEmpty()
        ? rows
        : rowsOf(UnconfirmedTakes.doubtsOf(context.store, typesOf(rows)).stream()).stream()
            .filter(rows::contains)
            .collect(toSet());
  }

  private void forListedAt(
      Set<MergedRow> rows, Set<DoubtId> except, BiConsumer<MergedRow, Entry> action) {
    if (rows.isEmpty()) return;
    Set<Integer> types = typesOf(rows);
    new DoubtList(context.store)
        .forEach(other -> {
          if (types.contains(other.doubt().type()) && !except.contains(other.id())) {
            rowOf(other.doubt()).filter(rows::contains).ifPresent(it -> action.accept(it, other));
          }
        });
  }

  private Set<MergedRow> rowsOf(List<Entry> entries) {
    return rowsOf(entries.stream().map(Entry::doubt));
  }

  private Set<MergedRow> rowsOf(Stream<Doubt> doubts) {
    return doubts.flatMap(it -> rowOf(it).stream()).collect(toSet());
  }

  private static Set<DoubtId> idsOf(List<Entry> entries) {
    return entries.stream().map(Entry::id).collect(toSet());
  }

  private static Set<Integer> typesOf(Set<MergedRow> rows) {
    return rows.stream().map(MergedRow::type).collect(toSet());
  }

  private Optional<MergedRow> rowOf(Doubt doubt) {
    return merges(doubt.type())
        ? doubt.placeUnder(schema).map(place -> new MergedRow(doubt.type(), place))
        : Optional.empty();
  }

  boolean merges(int type) {
    TupleType declared = schema.type(type);
    return declared != null && declared.merge() != null;
  }
}
