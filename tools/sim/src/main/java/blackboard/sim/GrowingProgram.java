package blackboard.sim;

import blackboard.api.Keys;
import blackboard.api.Program;
import blackboard.api.Rules;
import java.util.List;

/** One program before and after its records gain a field. */
@SuppressWarnings("SameNameButDifferent") // A type keeps its name through an upgrade.
final class GrowingProgram implements Growth {

  /** Counts one at an account, from any partition. */
  record Bump(long from, long id) {}

  record Narrow(boolean inRuns) implements Program {
    record Account(long id, long count) {}

    record Parcel(long shelf, long id) {}

    @Override
    public void define(Rules rules) {
      if (inRuns) {
        rules.inRuns();
      }
      var keys = rules.hashed(Long.class);
      defineAccounts(rules, keys);
      rules.bag(Parcel.class, keys, Parcel::shelf);
    }

    void defineAccounts(Rules rules, Keys<Long> keys) {
      var accounts = rules.table(Account.class, keys, it -> Growth.keyOf(it.id, false));
      rules
          .rule("bump", rules.bag(Bump.class, keys, Bump::from))
          .with(accounts.existing(Bump::id))
          .fire((bump, it, _) -> it.set(new Account(bump.id, it.get().count + 1)));
    }
  }

  record Wide(boolean inRuns, boolean rekeyed) implements Program {
    record Account(long id, long count, long stamp) {}

    record Parcel(long shelf, long id, long stamp) {}

    @Override
    public void define(Rules rules) {
      if (inRuns) {
        rules.inRuns();
      }
      var keys = rules.hashed(Long.class);
      defineAccounts(rules, keys);
      rules.bag(Parcel.class, keys, Parcel::shelf);
    }

    void defineAccounts(Rules rules, Keys<Long> keys) {
      var accounts = rules.table(Account.class, keys, it -> Growth.keyOf(it.id, rekeyed));
      rules
          .rule("bump", rules.bag(Bump.class, keys, Bump::from))
          .with(accounts.existing(Bump::id))
          .fire((bump, it, _) -> it.set(new Account(bump.id, it.get().count + 1, it.get().stamp)));
    }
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
    return new Wide.Account(id, count, STAMP);
  }

  @Override
  public Record olderAccount(boolean inRuns) {
    return new Narrow.Account(RARE_ID, 0);
  }

  @Override
  public List<Record> delivery(long shelf, long id) {
    return List.of(new Wide.Parcel(shelf, id, STAMP));
  }

  @Override
  public List<Class<? extends Record>> bags() {
    return List.of(Wide.Parcel.class);
  }

  @Override
  public List<Record> origins(Record found) {
    return List.of(found);
  }
}
