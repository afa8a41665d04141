package blackboard.client.takes;

import blackboard.client.Match;
import blackboard.client.typing.ResolvedMatch;
import blackboard.client.typing.Types;
import blackboard.wire.space.Fit;
import blackboard.wire.space.Found;
import java.util.List;
import java.util.Optional;

/**
 * What to take.
 *
 * @param revision of the program that made the search
 * @param leaseMillis 0 to consume
 * @param refusal why the caller's record refused a match earlier in the call, if it did
 */
record TakeOrder(
    int revision,
    ResolvedMatch search,
    int most,
    int mostBytes,
    long leaseMillis,
    Fit fit,
    Optional<String> refusal,
    boolean inRuns,
    boolean needsSnapshot,
    long waitMillis,
    long timeoutMillis) {
  /** At a key, too, the first in an order may be a task's output that is still on its way. */
  static boolean needsSnapshot(Types types, Match<?> match, ResolvedMatch search) {
    return types.needsSnapshot(match)
        || (search.order().isPresent()
            && search.inOnePartition()
            && !search.atLeader()
            && types.spec.partitions() > 1
            && !types.schema.rules().isEmpty());
  }

  /** The rest of the call, which passes over some more tuples. */
  TakeOrder without(List<Found> tuples, String why, long waitedMillis) {
    Fit narrower = fit.without(tuples, waitedMillis < waitMillis);
    return new TakeOrder(
        revision,
        search.narrowedTo(narrower),
        most,
        mostBytes,
        leaseMillis,
        narrower,
        Optional.of(why),
        inRuns,
        needsSnapshot,
        Math.max(0, waitMillis - waitedMillis),
        timeoutMillis);
  }

  /** One attempt at some tuples that a partition has shown. It gets those that are unchanged. */
  TakeOrder only(int partition, List<Found> tuples, int bytes, long patienceMillis) {
    Fit named = Fit.only(fit.fields(), tuples);
    return anew(search.whole().at(partition), named, bytes, 0, patienceMillis);
  }

  /** The rest of the call, as if it had passed over nothing. */
  TakeOrder afresh(long leftMillis) {
    return anew(search.whole(), new Fit(fit.fields()), mostBytes, leftMillis, timeoutMillis);
  }

  private TakeOrder anew(
      ResolvedMatch where, Fit what, int bytes, long millis, long patienceMillis) {
    return new TakeOrder(
        revision,
        where,
        most,
        bytes,
        leaseMillis,
        what,
        Optional.empty(),
        inRuns,
        needsSnapshot,
        millis,
        patienceMillis);
  }

  boolean namesItsTuples() {
    return !fit.only().isEmpty();
  }

  /** The same call under another program, whose keys may differ. */
  TakeOrder under(Types types, Match<?> match) {
    ResolvedMatch whole = types.search(match);
    return new TakeOrder(
        types.spec.revision(),
        search.fit().map(whole::narrowedTo).orElse(whole),
        most,
        mostBytes,
        leaseMillis,
        fit,
        refusal,
        inRuns,
        needsSnapshot(types, match, whole),
        waitMillis,
        timeoutMillis);
  }
}
