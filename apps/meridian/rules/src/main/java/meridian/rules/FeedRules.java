package meridian.rules;

import blackboard.api.Bag;
import blackboard.api.Keys;
import blackboard.api.Out;
import blackboard.api.Rows;
import blackboard.api.Rules;
import blackboard.api.Table;
import java.util.List;

/** Applies each {@link Consignment} once (journal/a-kafka-request-is-one-task.md). */
final class FeedRules {
  /** Sends changes on as a service would, so that they stay behind other feeds' earlier ones. */
  interface Way {
    void send(long map, List<Change> changes, Out out);
  }

  private final Keys<Long> keys;
  private final Table<Long, Catalog> catalogs;
  private final Bag<Long, IncidentReport.Restated> restatements;
  private final Table<Long, FeedMark> marks;
  private final Bag<Long, FeedMark.Raise> raises;
  private final Bag<Long, Consignment> consignments;

  /**
   * @param keys ones from which any cell may be emitted to
   */
  FeedRules(
      Rules rules,
      Keys<Long> keys,
      Table<Long, Catalog> catalogs,
      Bag<Long, IncidentReport.Restated> restatements) {
    this.keys = keys;
    this.restatements = restatements;
    this.catalogs = catalogs;
    marks = rules.table(FeedMark.class, keys, it -> FeedMark.keyOf(it.feed()), FeedMark::feed);
    raises = rules.bag(FeedMark.Raise.class, keys, it -> FeedMark.keyOf(it.feed()));
    consignments = rules.bag(Consignment.class, keys, it -> FeedMark.keyOf(it.feed()));
  }

  static Way direct(Bag<Long, Change> changes) {
    return (_, sent, out) -> sent.forEach(it -> out.emit(changes, it));
  }

  static Way throughDoors(Bag<Long, Delivery> deliveries, int doors) {
    return (_, sent, out) -> Delivery.of(sent, doors).forEach(it -> out.emit(deliveries, it));
  }

  /** For a space that was made without doors, and may have gained them. */
  static Way byMap(Bag<Long, Change> changes, Bag<Long, Delivery> deliveries) {
    return (map, sent, out) ->
        (map < Catalog.FIRST_MAP_BEHIND_NEW_DOORS
                ? direct(changes)
                : throughDoors(deliveries, Blueprint.PAIRED))
            .send(map, sent, out);
  }

  void define(Rules rules, Way way) {
    rules
        .rule("raise feed's mark", raises)
        .with(marks.rows())
        .fire((raise, rows, _) -> raise(rows, raise.feed(), raise.offset()));
    rules
        .rule("open consignment", consignments)
        .with(marks.rows())
        .with(catalogs.slot(_ -> Catalog.KEY))
        .fire((it, rows, served, out) -> {
          // The mark stays for one that names a replaced map, so its rows can come again.
          if (served.exists()
              && Change.areDeliverable(it.changes())
              && it.changes().stream().allMatch(change -> served.get().has(change.cell()))
              && raise(rows, it.feed(), it.end())) {
            way.send(served.get().map(), it.changes(), out);
          }
        });
    new ProfileRules(rules, keys, catalogs, way, restatements).define(rules, keys);
    CopyRules.define(rules, keys, catalogs, way);
  }

  private static boolean raise(Rows<FeedMark> rows, long feed, long offset) {
    boolean isFurther = rows.find(feed).filter(it -> it.offset() >= offset).isEmpty();
    if (isFurther) {
      rows.put(new FeedMark(feed, offset));
    }
    return isFurther;
  }
}
