package blackboard.core.engine;

import blackboard.core.engine.tuples.Context;
import blackboard.core.engine.tuples.Letter;
import blackboard.core.engine.tuples.Post;
import blackboard.program.RuleDef;
import blackboard.program.Schema;
import blackboard.program.TupleType;
import blackboard.wire.FormatChange;
import java.util.BitSet;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.ObjLongConsumer;

/**
 * Finds a time before which all triggers have been tried that could renew a row from another key.
 * Without runs nothing else tells that, so it asks every partition how far behind such rules are.
 */
public final class DistantRenewals {
  /** The lag of a partition that cannot tell how old its triggers are. */
  private static final long UNKNOWN = Long.MAX_VALUE;

  private static final long LEAST_GAP_MILLIS = 500;

  /** So a partition answers at most a hundred questions a second. */
  private static final long GAP_MILLIS_PER_PARTITION = 10;

  /** Only an accepted loss can lose a question. */
  private static final long REPEAT_MILLIS = 30_000;

  /** A look at all tasks is followed by a millisecond's rest for so many of them. */
  private static final int TASKS_PER_MILLI = 1024;

  private final Context context;
  private final Post post;
  private final Schema schema;
  private final BooleanSupplier isRebuilding;
  private final Consumer<ObjLongConsumer<RuleDef>> untried;
  private final BitSet rules = new BitSet();
  private final BitSet silent = new BitSet();

  /** The tasks up to this time were made from stored triggers, which may be of any age. */
  private long rebuiltMillis = Long.MIN_VALUE;

  private long oldestMillis;
  private long nextLookMillis = Long.MIN_VALUE;

  private long question;
  private long nextQuestionMillis = Long.MIN_VALUE;
  private long repeatMillis;
  private long askedEpochMillis;
  private long worstLagMillis;
  private long triedEpochMillis;

  /** {@code untried} tells since when each task has waited only for its turn or for keys. */
  DistantRenewals(
      Context context,
      Post post,
      Schema schema,
      BooleanSupplier isRebuilding,
      Consumer<ObjLongConsumer<RuleDef>> untried) {
    this.context = context;
    this.post = post;
    this.schema = schema;
    this.isRebuilding = isRebuilding;
    this.untried = untried;
    for (RuleDef rule : schema.rules()) {
      rules.set(
          rule.index(), schema.rowExpiries().stream().anyMatch(it -> reaches(rule, it.table())));
    }
  }

  private static boolean reaches(RuleDef rule, TupleType table) {
    return rule.inputs().stream().anyMatch(it -> it.type().equals(table) && it.key() != null);
  }

  public boolean concern(TupleType table) {
    return schema.rules().stream().anyMatch(it -> reaches(it, table));
  }

  /** All such triggers that were confirmed before this time of the wall clock have been tried. */
  public long triedEpochMillis() {
    return triedEpochMillis;
  }

  public boolean isAsking() {
    return !silent.isEmpty();
  }

  /** Tries to raise {@link #triedEpochMillis} to a time that has come, unless it has just tried. */
  public void ask(long epochMillis) {
    if (isAsking() || context.clockMillis < nextQuestionMillis) return;
    nextQuestionMillis =
        context.clockMillis
            + Math.max(LEAST_GAP_MILLIS, GAP_MILLIS_PER_PARTITION * context.partitions);
    question = context.newNumber();
    askedEpochMillis = epochMillis;
    worstLagMillis = 0;
    if (context.level().has(FormatChange.LAGS_OF_RENEWALS)) silent.set(0, context.partitions);
    heard(context.partition, lagMillis());
    askSilent();
  }

  private void askSilent() {
    repeatMillis = context.clockMillis + REPEAT_MILLIS;
    silent.stream().forEach(it -> post.send(it, new Letter.AskLag(question)));
  }

  public long repeatMillis() {
    return isAsking() ? repeatMillis : Long.MAX_VALUE;
  }

  public void repeatIfDue() {
    if (context.clockMillis >= repeatMillis()) askSilent();
  }

  void receive(int from, Letter.AskLag asked) {
    post.send(from, new Letter.Lag(asked.question(), lagMillis()));
  }

  void receive(int from, Letter.Lag answer) {
    if (answer.question() == question && silent.get(from)) heard(from, answer.millis());
  }

  private void heard(int from, long lagMillis) {
    silent.clear(from);
    worstLagMillis = Math.max(worstLagMillis, lagMillis);
    if (!isAsking()) {
      triedEpochMillis = worstLagMillis == UNKNOWN ? 0 : askedEpochMillis - worstLagMillis;
    }
  }

  void noteRebuilding() {
    rebuiltMillis = context.clockMillis;
  }

  private long lagMillis() {
    if (isRebuilding.getAsBoolean()) return UNKNOWN;
    if (context.clockMillis >= nextLookMillis) {
      long[] count = {0};
      oldestMillis = Long.MAX_VALUE;
      untried.accept((rule, millis) -> {
        count[0]++;
        if (rules.get(rule.index())) oldestMillis = Math.min(oldestMillis, millis);
      });
      nextLookMillis = context.clockMillis + count[0] / TASKS_PER_MILLI;
      if (oldestMillis > rebuiltMillis) oldestMillis = Math.min(oldestMillis, context.clockMillis);
      else oldestMillis = Long.MIN_VALUE;
    }
    return oldestMillis == Long.MIN_VALUE ? UNKNOWN : context.nowMillis() - oldestMillis;
  }
}
