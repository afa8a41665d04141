package meridian.rules;

import blackboard.api.Bag;
import blackboard.api.Keys;
import blackboard.api.Out;
import blackboard.api.Rows;
import blackboard.api.Rules;
import blackboard.api.Slot;
import blackboard.api.Table;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import meridian.rules.FeedCopy.Copied;
import meridian.rules.HeldCopy.HeldCopyDue;

/** The rules by which a profile's space takes copies of the car's traffic. */
record CopyRules(FeedRules.Way way, Bag<Long, HeldCopyDue> dues) {
  /**
   * @param keys ones from which any cell may be emitted to
   */
  static void define(
      Rules rules, Keys<Long> keys, Table<Long, Catalog> catalogs, FeedRules.Way way) {
    var copies = rules.bag(FeedCopy.class, keys, _ -> Copied.KEY).inOrder();
    var states = rules.table(Copied.class, keys, _ -> Copied.KEY);
    var held = rules.table(HeldCopy.class, keys, _ -> Copied.KEY, HeldCopy::token);
    var copying = new CopyRules(way, rules.bag(HeldCopyDue.class, keys, _ -> Copied.KEY));
    rules
        .rule("take feed's copy", copies)
        .with(states.slot())
        .with(held.rows())
        .with(catalogs.slot(_ -> Catalog.KEY))
        .fire(copying::take);
    rules.rule("apply held copy", copying.dues).with(held.rows()).fire(copying::applyFirst);
  }

  private void take(
      FeedCopy copy, Slot<Copied> copied, Rows<HeldCopy> held, Slot<Catalog> served, Out out) {
    Copied before = copied.orElse(Copied.NOTHING);
    Copied result = copy.result();
    long map = result.basis().map();
    if (before.token() != copy.after() || !ProfileRules.fits(map, copy.changes(), served)) {
      return;
    }
    copied.set(result);
    if (before.newest() != result.newest() || !before.basis().equals(result.basis())) {
      // Their copier has stopped, and this one has compared the profile as it is without them.
      List<Long> tokens = new ArrayList<>();
      held.forEach(part -> tokens.add(part.token()));
      tokens.forEach(held::remove);
    }
    // No lookup reads a profile that lacks a run to go through.
    if (result.isWhole() || result.through() < 0) {
      way.send(map, copy.changes(), out);
    } else {
      held.put(new HeldCopy(result.token(), copy.changes()));
    }
    if (result.isWhole() && !held.isEmpty()) {
      out.emit(dues, new HeldCopyDue(map));
    }
  }

  private void applyFirst(HeldCopyDue due, Rows<HeldCopy> held, Out out) {
    Iterator<HeldCopy> parts = held.iterator();
    if (parts.hasNext()) {
      HeldCopy part = parts.next();
      held.remove(part.token());
      way.send(due.map(), part.changes(), out);
      out.emit(dues, due);
    }
  }
}
