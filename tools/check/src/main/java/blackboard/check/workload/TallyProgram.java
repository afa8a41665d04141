package blackboard.check.workload;

import blackboard.api.Program;
import blackboard.api.Rules;

/**
 * Sums in runs, in four stages. Each stage is asked for before the one below has done its work and
 * is not asked again, so a stage that opens early leaves a wrong total.
 */
public final class TallyProgram implements Program {
  static final int KEYS = 16;

  /** An amount that wanders for some hops before it is added to the sum at {@code key}. */
  public record Add(long key, long amount, int hops, boolean announced) {
    long place() {
      return (key + hops * 5L) % KEYS;
    }
  }

  public record Sum(long key, long amount) {}

  public record Seal(long key) {}

  public record Report(long home, long key, long amount) {}

  public record Filed(long home, long key, long amount) {}

  /** A seal's sign to one of a few desks, which must find all of a run's there at once. */
  public record Stub(long desk, long key) {}

  public record Stamp(long desk, long run) {}

  public record Close(long home) {}

  public record Total(long home, long amount) {}

  /** A copy of the total, for clients to take. */
  public record Notice(long home, long amount) {}

  @Override
  public void define(Rules rules) {
    rules.inRuns();
    var keys = rules.ranged(KEYS);
    var adds = rules.bag(Add.class, keys, Add::place);
    var sums = rules.table(Sum.class, keys, Sum::key);
    var seals = rules.bag(Seal.class, keys, Seal::key).merge((old, _) -> old);
    var reports = rules.bag(Report.class, keys, Report::home).merge(Report::key, (_, last) -> last);
    var filed = rules.table(Filed.class, keys, Filed::home, Filed::key);
    var stubs = rules.bag(Stub.class, keys, Stub::desk);
    var stamps = rules.table(Stamp.class, keys, Stamp::desk);
    var closes = rules.bag(Close.class, keys, Close::home).merge((old, _) -> old);
    var totals = rules.table(Total.class, keys, Total::home);
    var notices = rules.table(Notice.class, keys, Notice::home);
    rules
        .rule("add", adds)
        .priority(Add::hops)
        .with(sums.slot())
        .fire((add, sum, out) -> {
          if (!add.announced()) {
            out.emit(seals, new Seal(add.key()));
            out.emit(closes, new Close(KEYS - 1));
          }
          if (add.hops() > 0) {
            out.emit(adds, new Add(add.key(), add.amount(), add.hops() - 1, true));
          } else {
            long before = sum.exists() ? sum.get().amount() : 0;
            sum.set(new Sum(add.key(), before + add.amount()));
          }
        });
    rules
        .rule("seal", seals)
        .stage(_ -> 1)
        .with(sums.slot())
        .fire((seal, sum, out) -> {
          long amount = sum.exists() ? sum.get().amount() : 0;
          out.emit(reports, new Report(KEYS - 1, seal.key(), amount));
          out.emit(stubs, new Stub(seal.key() % 3 * 5, seal.key()));
        });
    rules
        .rule("stamp", stubs)
        .stage(_ -> 2)
        .with(stubs.gather())
        .with(stamps.slot())
        .fire((stub, _, stamp, out) -> {
          if (stamp.exists() && stamp.get().run() == out.run()) {
            out.emit(reports, new Report(KEYS - 1, KEYS, 1));
          }
          stamp.set(new Stamp(stub.desk(), out.run()));
        });
    rules
        .rule("file", reports)
        .with(filed.rows())
        .fire((it, rows, _) -> rows.put(new Filed(it.home(), it.key(), it.amount())));
    rules
        .rule("close", closes)
        .stage(_ -> 3)
        .with(filed.rows())
        .with(totals.slot())
        .with(notices.slot())
        .fire((close, rows, total, notice, _) -> {
          long amount = 0;
          for (Filed row : rows) {
            amount += row.amount();
          }
          total.set(new Total(close.home(), amount));
          notice.set(new Notice(close.home(), amount));
        });
  }
}
