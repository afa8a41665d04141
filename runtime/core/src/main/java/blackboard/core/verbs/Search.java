package blackboard.core.verbs;

import blackboard.core.engine.tuples.Parcel;
import blackboard.core.engine.tuples.Spot;
import blackboard.core.engine.tuples.Trees;
import blackboard.core.engine.tuples.Tuples;
import blackboard.core.engine.tuples.UserCode;
import blackboard.core.store.Row;
import blackboard.core.store.Store;
import blackboard.program.AddedFields;
import blackboard.program.IndexKeys;
import blackboard.program.LackedParts;
import blackboard.program.Layout;
import blackboard.program.Ordering;
import blackboard.program.Schema;
import blackboard.program.TupleType;
import blackboard.wire.codec.Defaults;
import blackboard.wire.space.Filter;
import blackboard.wire.space.Fit;
import blackboard.wire.space.Found;
import blackboard.wire.space.Key;
import blackboard.wire.space.Position;
import blackboard.wire.space.Range;
import blackboard.wire.space.Reply;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.BiPredicate;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** A client's template, ready to be run against the live store or a snapshot. */
public final class Search {
  public static final int MAX_TUPLES = 100_000;
  public static final int MAX_BYTES = 4 << 20;

  /**
   * The part of a type's tuples that one look covers.
   *
   * @param mostMissedBytes it ends once it has passed over about so much that does not match
   */
  record Stretch(Optional<Position> after, long mostMissedBytes) {
    static final Stretch WHOLE = new Stretch(Optional.empty(), Long.MAX_VALUE);
  }

  /** Matches, and where to go on if the stretch ended before the tuples did. */
  record Finds(List<Row> rows, Optional<Position> next) {}

  /** What looking at a tuple costs besides its bytes. */
  private static final int ROW_BYTES = 100;

  /** A leader that sorted more tuples than this for one call would hold up its tasks. */
  private static final int MOST_SORTED_BY_LEADER = 20_000;

  public final TupleType type;
  public final Optional<Key> key;
  private final @Nullable AddedFields added;
  private final boolean takeable;
  private final Predicate<byte[]> fields;
  private final Filter template;
  private final @Nullable Ordering order;
  private final List<IndexKeys> indexes;

  /** Why some tuple that could otherwise have been taken cannot be decoded, or empty. */
  private String unreadable = "";

  private BiPredicate<Object, Row> fitsTaker = (_, _) -> true;
  private Predicate<Row> isEarmarked = _ -> false;
  private List<Fit.Seen> only = List.of();
  private boolean anyTooWide;
  private int mostBytes = MAX_BYTES;
  private @Nullable KeyHeads heads;

  /** With {@code takeable}, tuples that are leased, parked or cannot be decoded do not match. */
  public Search(Schema schema, Filter template, boolean takeable) {
    this.template = template;
    Filter filter = template.withoutRange();
    type = type(schema, filter.type());
    key = filter.key();

    added = schema.addedFields(type.id());
    this.takeable = takeable;
    if (takeable && type.isLeasedInOrder()) {
      keepOrderAtKeys();
    }
    Layout.Type stored = storedType(schema, type.id());
    filter.fields().forEach(equal -> requireKnown(stored, equal.field()));
    Predicate<byte[]> equal = filter.fields().isEmpty() ? _ -> true : equalTo(schema, filter);
    Ordering wanted = template.hasRange() ? orderOf(stored, template) : null;
    order = wanted;
    fields = wanted == null ? equal : bytes -> wanted.admits(bytes) && equal.test(bytes);
    indexes =
        key.isPresent() && wanted == null
            ? List.of()
            : schema.indexesFor(type, template).stream()
                .filter(it -> key.isEmpty() || it.fixesKeyOf(type))
                .toList();
  }

  private static void requireKnown(Layout.Type stored, int field) {
    if (field >= stored.storedFields().declaredCount()) {
      throw new Refusal(
          Reply.Why.NOT_YET,
          "this partition does not know that field of " + stored.name() + " yet");
    }
  }

  private Predicate<byte[]> equalTo(Schema schema, Filter filter) {
    Predicate<Object> matcher = orRefuse(() -> type.matcher(filter));
    // A tuple that the program can no longer decode is still there, and its reader is told so.
    Predicate<byte[]> exact =
        bytes ->
            UserCode.orElse(
                () -> matcher.test(type.codec().decode(bytes)),
                _ -> schema.holds(type, filter, bytes));
    Predicate<byte[]> known =
        key.isPresent() && filter.fields().size() == 1
            ? exact
            : schema.sieve(type, filter).and(exact);
    // A rolled-back program cannot see what nested records have gained, but a client may.
    LackedParts lacked = type.lackedParts();
    return lacked == null
        ? known
        : known.and(
            bytes -> filter.fields().stream().noneMatch(it -> lacked.hasDataIn(it.field(), bytes)));
  }

  private Ordering orderOf(Layout.Type stored, Filter ranged) {
    Range range = orRefuse(() -> ranged.range().orElseThrow());
    requireKnown(stored, range.field());
    return orRefuse(() -> new Ordering(stored, range));
  }

  private <T> T orRefuse(Supplier<T> reading) {
    return UserCode.orElse(
        reading,
        error -> {
          throw Refusal.invalid("the template does not fit %s: %s".formatted(type.name(), error));
        });
  }

  public static TupleType type(Schema schema, int id) {
    TupleType type = id < 0 || id >= Schema.MAX_TYPES ? null : schema.type(id);
    if (type != null) {
      return type;
    }
    // The client may know a revision that has not reached this partition.
    throw id >= schema.layout().types().size() && id < Schema.MAX_TYPES
        ? new Refusal(Reply.Why.NOT_YET, "this partition does not know tuple type " + id + " yet")
        : Refusal.invalid("the program has no tuple type %d".formatted(id));
  }

  /** As {@link #type}, but the program may have left it out. */
  public static Layout.Type storedType(Schema schema, int id) {
    List<Layout.Type> stored = schema.layout().types();
    return stored.get(id >= 0 && id < stored.size() ? id : type(schema, id).id());
  }

  public static Position position(Row row) {
    return new Position(new Key(row.high(), row.low()), row.row());
  }

  public static Found found(Row row) {
    return new Found(position(row), row.bytes());
  }

  /** For a caller that only wants to know where matches are. */
  static Found bare(Row row) {
    return new Found(position(row), new byte[0]);
  }

  /** Whether a tuple that is arriving matches. */
  public boolean matches(Parcel parcel) {
    return parcel.type() == type.id()
        && (key.isEmpty() || key.get().equals(parcel.key()))
        && fields.test(parcel.bytes());
  }

  /** From now on no tuple matches that would pass an older one, or whose key has a lease. */
  void keepOrderAtKeys() {
    heads = new KeyHeads(type.id());
  }

  public boolean matches(Store store, Row row) {
    return heads == null
        ? matchesAlone(store, row)
        : heads.matches(store, row, it -> matchesAlone(store, it));
  }

  private boolean matchesAlone(Store store, Row row) {
    if (takeable
        && (Tuples.isWithheldFromClients(store, type, row)
            || Tuples.isSpent(store, type, row)
            || isEarmarked.test(row))) {
      return false;
    }
    return fields.test(row.bytes()) && (!takeable || isReadable(row));
  }

  /** Whether the program still accepts a tuple of this type. */
  boolean decodes(byte[] tuple) {
    return UserCode.orElse(() -> type.codec().decode(tuple) != null, _ -> false);
  }

  private boolean isReadable(Row row) {
    return UserCode.orElse(
        () -> {
          boolean fits = fitsTaker.test(type.codec().decode(row.bytes()), row);
          anyTooWide |= !fits;
          return fits;
        },
        error -> {
          unreadable = error;
          return false;
        });
  }

  /** For a search that found nothing: that must not be taken to mean that there is nothing. */
  public void refuseIfAnyWasUnreadable() {
    if (!unreadable.isEmpty()) {
      throw Refusal.invalid(
          ("a stored %s matches, but the program no longer accepts it (%s); deploy one that does,"
                  + " to take it")
              .formatted(type.name(), unreadable));
    }
  }

  /** From now on a takeable tuple must have only defaults in the fields that its taker lacks. */
  public void narrowTo(Fit fit) {
    var defaults = new ArrayList<Filter.Equal>();
    for (int i = type.storedFields().declaredBefore(fit.fields()); i < type.fields().size(); i++) {
      int field = i;
      Defaults.of(type.fields().get(field).getType())
          .ifPresent(value -> defaults.add(type.equal(field, value)));
    }
    Predicate<Object> narrow = type.matcher(new Filter(type.id(), key, defaults));
    only = fit.only();
    Set<Long> refused = new HashSet<>(fit.refused());
    Set<Position> places = new HashSet<>(fit.places());
    // A constructor may fill in a field of which nothing is stored.
    fitsTaker =
        (tuple, row) ->
            (narrow.test(tuple)
                    || (added != null && !added.hasDataAfter(fit.fields(), row.bytes())))
                && (added == null || !added.hasNestedDataAfter(fit.fields(), row.bytes()))
                && !type.wouldLoseData(row.bytes())
                && (places.isEmpty() || !places.contains(position(row)))
                && (refused.isEmpty() || !refused.contains(Fit.fingerprint(row.bytes())));
  }

  /** One that names its tuples is for their taker, and still finds them. */
  void passOver(Predicate<Row> earmarked) {
    if (only.isEmpty()) {
      isEarmarked = earmarked;
    }
  }

  /** The keys of the tuples that it names, if it does. */
  Set<Spot> namedSpots() {
    return only.stream()
        .map(it -> new Spot(type.id(), it.position().key().high(), it.position().key().low()))
        .collect(Collectors.toCollection(LinkedHashSet::new));
  }

  boolean namesItsTuples() {
    return !only.isEmpty();
  }

  /** From now on it finds no further match once it has so many bytes of them. */
  void limitTo(int bytes) {
    mostBytes = Math.min(bytes, MAX_BYTES);
  }

  boolean passedOverWiderTuple() {
    return anyTooWide;
  }

  /** Visits the tuples that could match, in the search's order and from just after a cursor on. */
  public void candidates(Store store, Optional<Position> after, Store.Visitor visitor) {
    if (namesItsTuples()) {
      visitNamed(store, visitor);
      return;
    }
    Optional<IndexScan> index = IndexScan.of(store, indexes, template);
    if (order == null) {
      index.ifPresentOrElse(
          it -> it.visit(after, visitor), () -> visitStored(store, after, visitor));
    } else if (index.isPresent()) {
      index.get().visit(order, after, row -> !isAtKey(row) || visitor.visit(row));
    } else {
      new SortingScan(store, type.id(), order, each -> visitWithFields(store, each))
          .visit(after, visitor);
    }
  }

  /** The cursor with which {@link #candidates} goes on after one of them. */
  public Position cursorOf(Row row) {
    return order == null ? position(row) : order.markOf(position(row), row.bytes());
  }

  /** How many tuples match. It sorts none. */
  public long count(Store store) {
    long[] count = {0};
    if (sorts(store)) {
      visitWithFields(store, _ -> count[0]++);
    } else {
      candidates(
          store,
          Optional.empty(),
          row -> {
            count[0] += matches(store, row) ? 1 : 0;
            return true;
          });
    }
    return count[0];
  }

  private boolean sorts(Store store) {
    return order != null && !namesItsTuples() && IndexScan.of(store, indexes, template).isEmpty();
  }

  private boolean isAtKey(Row row) {
    return key.isEmpty() || (row.high() == key.get().high() && row.low() == key.get().low());
  }

  private void visitWithFields(Store store, Consumer<Row> each) {
    Key first = key.orElse(new Key(Long.MIN_VALUE, Long.MIN_VALUE));
    store.scan(
        Trees.tuples(type.id()),
        first.high(),
        first.low(),
        Long.MIN_VALUE,
        row -> {
          if (isAtKey(row) && fields.test(row.bytes())) {
            each.accept(row);
          }
          return isAtKey(row);
        });
  }

  private void visitStored(Store store, Optional<Position> after, Store.Visitor visitor) {
    Optional<Position> rest = after;
    do {
      rest = visitUpToBlockedKey(store, rest, visitor);
    } while (rest.isPresent());
  }

  /** Any number of tuples may queue behind a lease, so this says where to go on after them. */
  private Optional<Position> visitUpToBlockedKey(
      Store store, Optional<Position> after, Store.Visitor visitor) {
    @Nullable Position[] rest = {null};
    Key first = key.orElse(new Key(Long.MIN_VALUE, Long.MIN_VALUE));
    Position from = after.orElse(new Position(first, Long.MIN_VALUE));
    store.scan(
        Trees.tuples(type.id()),
        from.key().high(),
        from.key().low(),
        from.row(),
        row -> {
          if (!isAtKey(row)) {
            return false;
          }
          if (heads != null && heads.isBehindMiss(row)) {
            rest[0] = new Position(new Key(row.high(), row.low()), Long.MAX_VALUE);
            return false;
          }
          return (after.isPresent() && isAt(row, from)) || visitor.visit(row);
        });
    return Optional.ofNullable(rest[0]);
  }

  private void visitNamed(Store store, Store.Visitor visitor) {
    var visited = new HashSet<Position>();
    for (Fit.Seen seen : only) {
      Position at = seen.position();
      byte[] bytes = store.get(Trees.tuples(type.id()), at.key().high(), at.key().low(), at.row());
      if (bytes != null
          && visited.add(at)
          && Fit.fingerprint(bytes) == seen.fingerprint()
          && !visitor.visit(new Row(at.key().high(), at.key().low(), at.row(), bytes))) {
        return;
      }
    }
  }

  /** The first matches that also pass a test, within the limits of one reply. */
  Finds first(Store store, Stretch stretch, int most, Predicate<Row> allowed) {
    if (key.isEmpty()
        && store.rowCount(Trees.tuples(type.id())) > MOST_SORTED_BY_LEADER
        && sorts(store)) {
      throw new Refusal(
          Reply.Why.BUSY, "no index of " + type.name() + " in that order is ready here");
    }
    var rows = new ArrayList<Row>();
    int limit = Math.clamp(most, 1, MAX_TUPLES);
    long[] bytes = {0};
    long[] missedBytes = {0};
    @Nullable Row[] last = {null};
    candidates(
        store,
        stretch.after(),
        row -> {
          boolean isMatch = matches(store, row);
          if (isMatch && allowed.test(row)) {
            rows.add(row);
            bytes[0] += row.bytes().length;
          } else if (isMatch && order != null) {
            // No later match may pass this one.
            return false;
          } else if ((missedBytes[0] += ROW_BYTES + row.bytes().length)
              > stretch.mostMissedBytes()) {
            last[0] = row;
            return false;
          }
          return rows.size() < limit && (rows.isEmpty() || bytes[0] < mostBytes);
        });
    return new Finds(rows, Optional.ofNullable(last[0]).map(this::cursorOf));
  }

  /** Visits a tree's rows after a position, or from the first. */
  static void scanAfter(Store store, int tree, Optional<Position> after, Store.Visitor visitor) {
    if (after.isEmpty()) {
      store.scan(tree, visitor);
      return;
    }
    Position from = after.get();
    store.scan(
        tree,
        from.key().high(),
        from.key().low(),
        from.row(),
        row -> isAt(row, from) || visitor.visit(row));
  }

  private static boolean isAt(Row row, Position position) {
    return row.row() == position.row()
        && row.high() == position.key().high()
        && row.low() == position.key().low();
  }
}
