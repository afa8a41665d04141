package meridian.rules.transit;

import blackboard.api.Bag;
import blackboard.api.Keys;
import blackboard.api.Out;
import blackboard.api.Rules;
import blackboard.api.Slot;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;

/** Switches between editions in one task, and removes the pages that nothing names any more. */
public final class ShelfRules {
  private static final Duration LONGEST_LOAD = Duration.ofHours(6);

  /** Gives up on editions whose loader has died. */
  public record Deadline(List<Edition> editions) {}

  /** Removes a page. */
  public record Discard(long page) {}

  private ShelfRules() {}

  static void define(Rules rules, Keys<Long> keys) {
    var shelves = rules.table(Shelf.class, keys, _ -> Shelf.KEY);
    var pages = rules.table(Page.class, keys, Page::key);
    var deadlines = rules.bag(Deadline.class, keys, _ -> Shelf.KEY);
    var discards = rules.bag(Discard.class, keys, Discard::page);

    rules
        .rule("shelve timetables", rules.bag(Shelving.class, keys, _ -> Shelf.KEY))
        .with(shelves.slot())
        .fire((order, shelf, out) -> {
          store(after(order, shelf.orElse(Shelf.EMPTY)), shelf, discards, out);
          if (order.step() == Shelving.Step.BEGIN) {
            out.emit(deadlines, new Deadline(order.editions()));
          }
        });
    rules
        .rule("abandon load", deadlines)
        .after(LONGEST_LOAD)
        .with(shelves.slot())
        .fire((due, shelf, out) -> {
          Shelf old = shelf.orElse(Shelf.EMPTY);
          store(
              new Shelf(old.served(), without(old.pending(), due.editions())),
              shelf,
              discards,
              out);
        });
    rules.rule("discard page", discards).with(pages.slot()).fire((_, page, _) -> page.remove());
  }

  private static Shelf after(Shelving order, Shelf old) {
    List<Edition> editions = order.editions();
    if (order.step() == Shelving.Step.BEGIN) {
      return new Shelf(old.served(), both(old.pending(), editions));
    }
    boolean adds = order.step() == Shelving.Step.ADD;
    List<Edition> next = adds ? both(old.served(), editions) : editions;
    boolean isSound =
        old.pending().containsAll(editions)
            && next.stream().map(Edition::name).distinct().count() == next.size();
    return new Shelf(isSound ? next : old.served(), without(old.pending(), editions));
  }

  private static void store(Shelf next, Slot<Shelf> shelf, Bag<Long, Discard> discards, Out out) {
    Shelf old = shelf.orElse(Shelf.EMPTY);
    for (Edition gone :
        without(both(old.served(), old.pending()), both(next.served(), next.pending()))) {
      for (int page = 0; page < gone.pages(); page++) {
        out.emit(discards, new Discard(gone.id() + page));
      }
    }
    shelf.set(next);
  }

  private static List<Edition> both(List<Edition> some, List<Edition> others) {
    return Stream.concat(some.stream(), others.stream()).toList();
  }

  private static List<Edition> without(List<Edition> all, List<Edition> some) {
    return all.stream().filter(edition -> !some.contains(edition)).toList();
  }
}
