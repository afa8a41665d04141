package meridian.rules;

import blackboard.api.Bag;
import blackboard.api.Keys;
import blackboard.api.Out;
import blackboard.api.Rows;
import blackboard.api.Rules;
import blackboard.api.Slot;
import blackboard.api.Table;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import java.util.function.Predicate;
import meridian.rules.SideMove.SideState;
import meridian.rules.SideReview.Round;
import meridian.rules.SideRoad.SideExpiry;
import meridian.rules.SideRows.SideRow;

/**
 * The rules by which the car's space keeps the traffic of roads that only other profiles have
 * (journal/profiles.md).
 */
final class ProfileRules {
  private final Table<Long, Catalog> catalogs;
  private final FeedRules.Way way;
  private final Bag<Long, IncidentReport.Restated> restatements;
  private final Table<Long, SideRoad> roads;
  private final Table<Long, SidePlace> places;
  private final Table<Long, SideState> states;
  private final Bag<Long, SideExpiry> expiries;

  /**
   * @param keys ones from which any cell may be emitted to
   */
  ProfileRules(
      Rules rules,
      Keys<Long> keys,
      Table<Long, Catalog> catalogs,
      FeedRules.Way way,
      Bag<Long, IncidentReport.Restated> restatements) {
    this.catalogs = catalogs;
    this.way = way;
    this.restatements = restatements;
    roads = rules.table(SideRoad.class, keys, _ -> SideRoad.KEY, SideRoad::id);
    places = rules.table(SidePlace.class, keys, _ -> SideRoad.KEY, SidePlace::id);
    states = rules.table(SideState.class, keys, _ -> SideRoad.KEY);
    expiries =
        rules
            .bag(SideExpiry.class, keys, _ -> SideRoad.KEY)
            .merge((one, other) -> one.second() <= other.second() ? one : other);
  }

  /** The tuples without places come from services that have not yet heard of these rules. */
  void define(Rules rules, Keys<Long> keys) {
    defineWrite(
        rules,
        "write side roads",
        rules.bag(SideRows.class, keys, _ -> SideRoad.KEY).inOrder(),
        sent -> new PlacedRows(sent, List.of()));
    defineWrite(
        rules,
        "write placed roads",
        rules.bag(PlacedRows.class, keys, _ -> SideRoad.KEY).inOrder(),
        sent -> sent);
    defineMove(
        rules,
        "move side roads",
        rules.bag(SideMove.class, keys, _ -> SideRoad.KEY).inOrder(),
        part -> new PlacedMove(part, List.of(), List.of()));
    defineMove(
        rules,
        "move placed roads",
        rules.bag(PlacedMove.class, keys, _ -> SideRoad.KEY).inOrder(),
        part -> part);
    rules
        .rule("review side roads", rules.bag(SideReview.class, keys, _ -> SideRoad.KEY).inOrder())
        .with(roads.rows())
        .with(places.rows())
        .with(rules.table(Round.class, keys, _ -> SideRoad.KEY).slot())
        .with(catalogs.slot(_ -> Catalog.KEY))
        .fire((review, all, where, round, served, _) -> review(review, all, where, round, served));
    rules
        .rule("expire side roads", expiries)
        .at(due -> Instant.ofEpochSecond(due.second()))
        .with(roads.rows())
        .fire(this::expire);
  }

  private <T extends Record> void defineWrite(
      Rules rules, String name, Bag<Long, T> bag, Function<T, PlacedRows> placed) {
    rules
        .rule(name, bag)
        .with(roads.rows())
        .with(places.rows())
        .with(catalogs.slot(_ -> Catalog.KEY))
        .fire(
            (sent, all, where, served, out) -> write(placed.apply(sent), all, where, served, out));
  }

  private <T extends Record> void defineMove(
      Rules rules, String name, Bag<Long, T> bag, Function<T, PlacedMove> placed) {
    rules
        .rule(name, bag)
        .with(roads.rows())
        .with(places.rows())
        .with(states.slot())
        .with(catalogs.slot(_ -> Catalog.KEY))
        .fire((part, all, where, state, served, out) ->
            move(placed.apply(part), all, where, state, served, out));
  }

  static boolean fits(long map, List<Change> changes, Slot<Catalog> served) {
    return served.exists()
        && served.get().map() == map
        && Change.areDeliverable(changes)
        && changes.stream().allMatch(change -> served.get().has(change.cell()));
  }

  private static RoadPlace placeAt(int index, List<RoadPlace> some) {
    return index < some.size() ? some.get(index) : RoadPlace.UNKNOWN;
  }

  private static SidePlace placeOf(long id, Rows<SidePlace> where) {
    return where.get(id, SidePlace.unknown(id));
  }

  private void write(
      PlacedRows placed, Rows<SideRoad> all, Rows<SidePlace> where, Slot<Catalog> served, Out out) {
    SideRows sent = placed.sent();
    if (!fits(sent.map(), sent.changes(), served)) {
      return;
    }
    List<SideRoad> written = new ArrayList<>();
    for (SideRow row : sent.rows()) {
      RoadPlace place = placeAt(written.size(), placed.places());
      SideRoad old = SideRoad.untouched(row.from(), row.to());
      if (placeOf(old.id(), where).place().isSame(place)) {
        old = all.get(old.id(), old);
      }
      written.add(
          sent.feed()
              ? old.withSpeed(row.weight(), row.stamp(), row.metres())
              : old.withWeight(row.weight(), row.metres()));
      all.put(written.getLast());
      where.put(new SidePlace(old.id(), place, out.run()));
    }
    setTimer(written, out);
    way.send(sent.map(), sent.changes(), out);
  }

  private void move(
      PlacedMove placed,
      Rows<SideRoad> all,
      Rows<SidePlace> where,
      Slot<SideState> slot,
      Slot<Catalog> served,
      Out out) {
    if (!slot.exists() && served.exists()) {
      slot.set(new SideState(served.get().map(), served.get().map()));
    }
    SideMove part = placed.part();
    long map = part.map();
    if (!fits(map, part.changes(), served)) {
      return;
    }
    SideState state = slot.get();
    if (part.gives() && state.given() != map) {
      for (SideRoad road : part.roads()) {
        remove(road.id(), all);
        remove(road.id(), where);
      }
      way.send(map, part.changes(), out);
      placed.incidents().stream()
          .filter(it -> it.report().isDeliverable() && fits(map, it.report().blocks(), served))
          .forEach(it -> out.emit(restatements, it));
      if (part.isLast()) slot.set(new SideState(map, state.taken()));
    } else if (!part.gives() && state.given() == map && state.taken() != map) {
      for (int i = 0; i < part.roads().size(); i++) {
        SideRoad road = part.roads().get(i);
        all.put(road);
        where.put(new SidePlace(road.id(), placeAt(i, placed.places()), out.run()));
      }
      setTimer(part.roads(), out);
      if (part.isLast()) slot.set(new SideState(map, map));
    }
  }

  private static void remove(long id, Rows<?> rows) {
    if (rows.find(id).isPresent()) rows.remove(id);
  }

  private static void review(
      SideReview review,
      Rows<SideRoad> all,
      Rows<SidePlace> where,
      Slot<Round> round,
      Slot<Catalog> served) {
    if (!fits(review.map(), List.of(), served)
        || !round.orElse(Round.NONE).equals(review.round())) {
      return;
    }
    Predicate<SidePlace> isAsSeen =
        seen -> all.find(seen.id()).isPresent() && placeOf(seen.id(), where).run() == seen.run();
    review.found().stream().filter(isAsSeen).forEach(where::put);
    review.gone().stream()
        .filter(isAsSeen)
        .map(seen -> all.find(seen.id()).orElseThrow())
        .forEach(road -> all.put(SideRoad.untouched(road.from(), road.to())));
    if (review.endsRound()) round.remove();
  }

  private void expire(SideExpiry due, Rows<SideRoad> all, Out out) {
    List<SideRoad> timed = new ArrayList<>();
    for (SideRoad road : all) {
      if (road.stamp().endSecond() != 0) timed.add(road);
    }
    timed.stream()
        .filter(road -> road.stamp().endSecond() <= due.second())
        .forEach(road -> all.put(road.expired()));
    timed.removeIf(road -> road.stamp().endSecond() <= due.second());
    setTimer(timed, out);
  }

  private void setTimer(List<SideRoad> some, Out out) {
    some.stream()
        .mapToLong(road -> road.stamp().endSecond())
        .filter(end -> end != 0)
        .min()
        .ifPresent(end -> out.emit(expiries, new SideExpiry(end)));
  }
}
