package blackboard.node.data;

import blackboard.api.Program;
import blackboard.api.Rules;

/** Something for {@link Preload} to load: a table, a bag and a rule. It is never deployed. */
public final class SmallProgram implements Program {
  record Row(long id, long value) {}

  record Change(long id, long value) {}

  @Override
  public void define(Rules rules) {
    var ids = rules.hashed(Long.class);
    var rows = rules.table(Row.class, ids, Row::id);
    rules
        .rule("change", rules.bag(Change.class, ids, Change::id))
        .with(rows.existing(Change::id))
        .fire((change, row, _) -> row.set(new Row(change.id(), change.value())));
  }
}
