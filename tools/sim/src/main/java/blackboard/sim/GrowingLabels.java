package blackboard.sim;

import blackboard.api.Program;
import blackboard.api.Rules;
import blackboard.sim.GrowingProgram.Bump;
import java.util.List;
import java.util.stream.Stream;

/**
 * One program before and after its records, and one inside them, gain a field. In runs, a table's
 * nested records cannot grow, so there its accounts are those of {@link GrowingProgram}.
 */
@SuppressWarnings("SameNameButDifferent") // A type keeps its name through an upgrade.
final class GrowingLabels implements Growth {

  record Narrow(boolean inRuns) implements Program {
    record Label(long id) {}

    record Account(long id, Label label, long count) {}

    record Parcel(long shelf, List<Label> labels) {}

    record Pile(long id, List<Label> labels) {}

    @Override
    public void define(Rules rules) {
      if (inRuns) {
        rules.inRuns();
      }
      var keys = rules.hashed(Long.class);
      rules.bag(Parcel.class, keys, Parcel::shelf);
      rules
          .bag(Pile.class, keys, Pile::id)
          .merge((a, b) -> new Pile(a.id, both(a.labels, b.labels)));
      if (inRuns) {
        new GrowingProgram.Narrow(true).defineAccounts(rules, keys);
        return;
      }
      var accounts = rules.table(Account.class, keys, it -> Growth.keyOf(it.id, false));
      rules
          .rule("bump", rules.bag(Bump.class, keys, Bump::from))
          .with(accounts.existing(Bump::id))
          .fire(
              (bump, it, _) -> it.set(new Account(bump.id(), it.get().label, it.get().count + 1)));
    }
  }

  record Wide(boolean inRuns, boolean rekeyed) implements Program {
    record Label(long id, long stamp) {}

    record Account(long id, Label label, long count, long stamp) {}

    record Parcel(long shelf, List<Label> labels, long stamp) {}

    record Pile(long id, List<Label> labels) {}

    @Override
    public void define(Rules rules) {
      if (inRuns) {
        rules.inRuns();
      }
      var keys = rules.hashed(Long.class);
      rules.bag(Parcel.class, keys, Parcel::shelf);
      rules
          .bag(Pile.class, keys, Pile::id)
          .merge((a, b) -> new Pile(a.id, both(a.labels, b.labels)));
      if (inRuns) {
        new GrowingProgram.Wide(true, rekeyed).defineAccounts(rules, keys);
        return;
      }
      var accounts = rules.table(Account.class, keys, it -> Growth.keyOf(it.id, rekeyed));
      rules
          .rule("bump", rules.bag(Bump.class, keys, Bump::from))
          .with(accounts.existing(Bump::id))
          .fire((bump, it, _) ->
              it.set(new Account(bump.id(), it.get().label, it.get().count + 1, it.get().stamp)));
    }
  }

  private static <T> List<T> both(List<T> first, List<T> second) {
    return Stream.concat(first.stream(), second.stream()).toList();
  }

  @Override
  public Program narrow(boolean inRuns) {
    return new Narrow(inRuns);
  }

  @Override
  public Program wide(boolean inRuns, boolean rekeyed) {
    return new Wide(inRuns, rekeyed);
  }

  @Override
  public Record account(boolean inRuns, long id, long count) {
    if (inRuns) return new GrowingProgram().account(true, id, count);
    return new Wide.Account(id, new Wide.Label(id, STAMP), count, STAMP);
  }

  @Override
  public Record olderAccount(boolean inRuns) {
    if (inRuns) return new GrowingProgram().olderAccount(true);
    return new Narrow.Account(RARE_ID, new Narrow.Label(RARE_ID), 0);
  }

  /** Either added field may be the only one that has data, and sometimes neither has. */
  @Override
  public List<Record> delivery(long shelf, long id) {
    var label = new Wide.Label(id, id % 3 == 0 ? 0 : STAMP + id);
    return List.of(
        new Wide.Parcel(shelf, List.of(new Wide.Label(-1, 0), label), id % 2 * STAMP),
        new Wide.Pile(shelf, List.of(label)));
  }

  @Override
  public List<Class<? extends Record>> bags() {
    return List.of(Wide.Parcel.class, Wide.Pile.class);
  }

  @Override
  public List<? extends Record> origins(Record found) {
    return switch (found) {
      case Narrow.Parcel(long shelf, List<Narrow.Label> labels) ->
          List.of(
              new Wide.Parcel(
                  shelf, labels.stream().map(it -> new Wide.Label(it.id, 0)).toList(), 0));
      case Wide.Pile(long id, List<Wide.Label> labels) ->
          labels.stream().map(it -> new Wide.Pile(id, List.of(it))).toList();
      default -> List.of(found);
    };
  }
}
