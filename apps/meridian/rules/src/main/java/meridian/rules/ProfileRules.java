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
import meridian.rules.FeedCopy.Copied;
import meridian.rules.SideMove.SideState;
import meridian.rules.SideRoad.SideExpiry;
import meridian.rules.SideRows.SideRow;

/**
 * The rules by which profiles share one feed: the car's space keeps the traffic of all roads, and
 * each other space takes copies of it (journal/profiles.md).
 */
final class ProfileRules {
  private final Table<Long, Catalog> catalogs;
  private final FeedRules.Way way;
  private final Table<Long, SideRoad> roads;
  private final Table<Long, SideState> states;
  private final Bag<Long, SideExpiry> expiries;

  private ProfileRules(
      Rules rules, Keys<Long> keys, Table<Long, Catalog> catalogs, FeedRules.Way way) {
    this.catalogs = catalogs;
    this.way = way;
    roads = rules.table(SideRoad.class, keys, _ -> SideRoad.KEY, SideRoad::id);
    states = rules.table(SideState.class, keys, _ -> SideRoad.KEY);
    expiries =
        rules
            .bag(SideExpiry.class, keys, _ -> SideRoad.KEY)
            .merge((one, other) -> one.second() <= other.second() ? one : other);
  }

  /**
   * @param keys ones from which any cell may be emitted to
   */
  static void define(
      Rules rules, Keys<Long> keys, Table<Long, Catalog> catalogs, FeedRules.Way way) {
    new ProfileRules(rules, keys, catalogs, way).define(rules, keys);
  }

  private void define(Rules rules, Keys<Long> keys) {
    rules
        .rule("write side roads", rules.bag(SideRows.class, keys, _ -> SideRoad.KEY).inOrder())
        .with(roads.rows())
        .with(catalogs.slot(_ -> Catalog.KEY))
        .fire(this::write);
    rules
        .rule("move side roads", rules.bag(SideMove.class, keys, _ -> SideRoad.KEY).inOrder())
        .with(roads.rows())
        .with(states.slot())
        .with(catalogs.slot(_ -> Catalog.KEY))
        .fire(this::move);
    rules
        .rule("expire side roads", expiries)
        .at(due -> Instant.ofEpochSecond(due.second()))
        .with(roads.rows())
        .fire(this::expire);
    rules
        .rule("take feed's copy", rules.bag(FeedCopy.class, keys, _ -> Copied.KEY).inOrder())
        .with(rules.table(Copied.class, keys, _ -> Copied.KEY).slot())
        .with(catalogs.slot(_ -> Catalog.KEY))
        .fire(this::take);
  }

  private static boolean fits(long map, List<Change> changes, Slot<Catalog> served) {
    return served.exists()
        && served.get().map() == map
        && Change.areDeliverable(changes)
        && changes.stream().allMatch(change -> served.get().has(change.cell()));
  }

  private void take(FeedCopy copy, Slot<Copied> copied, Slot<Catalog> served, Out out) {
    long map = copy.result().basis().map();
    if (copied.orElse(Copied.NOTHING).token() == copy.after()
        && fits(map, copy.changes(), served)) {
      copied.set(copy.result());
      way.send(map, copy.changes(), out);
    }
  }

  private void write(SideRows sent, Rows<SideRoad> all, Slot<Catalog> served, Out out) {
    if (!fits(sent.map(), sent.changes(), served)) {
      return;
    }
    List<SideRoad> written = new ArrayList<>();
    for (SideRow row : sent.rows()) {
      SideRoad old = SideRoad.untouched(row.from(), row.to());
      old = all.get(old.id(), old);
      written.add(
          sent.feed()
              ? old.withSpeed(row.weight(), row.stamp(), row.metres())
              : old.withWeight(row.weight(), row.metres()));
      all.put(written.getLast());
    }
    setTimer(written, out);
    way.send(sent.map(), sent.changes(), out);
  }

  private void move(
      SideMove part, Rows<SideRoad> all, Slot<SideState> slot, Slot<Catalog> served, Out out) {
    if (!slot.exists() && served.exists()) {
      slot.set(new SideState(served.get().map(), served.get().map()));
    }
    long map = part.map();
    if (!fits(map, part.changes(), served)) {
      return;
    }
    SideState state = slot.get();
    if (part.gives() && state.given() != map) {
      part.roads().stream()
          .filter(road -> all.find(road.id()).isPresent())
          .forEach(road -> all.remove(road.id()));
      way.send(map, part.changes(), out);
      if (part.isLast()) slot.set(new SideState(map, state.taken()));
    } else if (!part.gives() && state.given() == map && state.taken() != map) {
      part.roads().forEach(all::put);
      setTimer(part.roads(), out);
      if (part.isLast()) slot.set(new SideState(map, map));
    }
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
