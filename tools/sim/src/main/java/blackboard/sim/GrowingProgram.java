package blackboard.sim;

import blackboard.api.Program;
import blackboard.api.Rules;

/** One program before and after its records gain a field. */
@SuppressWarnings("SameNameButDifferent") // A type keeps its name through an upgrade.
final class GrowingProgram {
  static final long RARE_ID = 77_777;

  private GrowingProgram() {}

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
      var accounts = rules.table(Account.class, keys, it -> keyOf(it.id, false));
      rules.bag(Parcel.class, keys, Parcel::shelf);
      rules
          .rule("bump", rules.bag(Bump.class, keys, Bump::from))
          .with(accounts.existing(Bump::id))
          .fire((bump, it, _) -> it.set(new Account(bump.id, it.get().count + 1)));
    }
  }

  /** If {@code rekeyed}, it would look for the account {@link #RARE_ID} at another key. */
  record Wide(boolean inRuns, boolean rekeyed) implements Program {
    record Account(long id, long count, long stamp) {}

    record Parcel(long shelf, long id, long stamp) {}

    @Override
    public void define(Rules rules) {
      if (inRuns) {
        rules.inRuns();
      }
      var keys = rules.hashed(Long.class);
      var accounts = rules.table(Account.class, keys, it -> keyOf(it.id, rekeyed));
      rules.bag(Parcel.class, keys, Parcel::shelf);
      rules
          .rule("bump", rules.bag(Bump.class, keys, Bump::from))
          .with(accounts.existing(Bump::id))
          .fire((bump, it, _) -> it.set(new Account(bump.id, it.get().count + 1, it.get().stamp)));
    }
  }

  private static long keyOf(long id, boolean rekeyed) {
    return rekeyed && id == RARE_ID ? 0 : id;
  }
}
