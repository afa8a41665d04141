import blackboard.api.Program;
import blackboard.api.Rules;
import blackboard.api.Slot;

/** Two rules work at one key, and each task also counts a gauge upward on another partition. */
public class Tills implements Program {
  record Till(long id, long count) {}

  record Rate(long id, long value) {}

  record Gauge(long id, long count) {}

  record Sale(long till, long number, long gauge) {}

  record Refund(long till, long number, long gauge) {}

  record Slip(long till, long number, long place, long rate) {}

  @Override
  public void define(Rules rules) {
    var ids = rules.hashed(Long.class);
    var tills = rules.table(Till.class, ids, Till::id);
    var rates = rules.table(Rate.class, ids, Rate::id);
    var gauges = rules.table(Gauge.class, ids, Gauge::id);
    var slips = rules.bag(Slip.class, ids, Slip::number);

    rules
        .rule("sell", rules.bag(Sale.class, ids, Sale::till))
        .with(tills.slot())
        .with(rates.slot())
        .with(gauges.slot(Sale::gauge))
        .fire((sale, till, rate, gauge, out) ->
            out.emit(slips, ring(sale.till(), sale.number(), sale.gauge(), till, rate, gauge)));

    rules
        .rule("refund", rules.bag(Refund.class, ids, Refund::till))
        .with(tills.slot())
        .with(rates.slot())
        .with(gauges.slot(Refund::gauge))
        .fire((back, till, rate, gauge, out) ->
            out.emit(slips, ring(back.till(), back.number(), back.gauge(), till, rate, gauge)));
  }

  static Slip ring(
      long id, long number, long gaugeId, Slot<Till> till, Slot<Rate> rate, Slot<Gauge> gauge) {
    long place = till.orElse(new Till(id, 0)).count();
    till.set(new Till(id, place + 1));
    gauge.set(new Gauge(gaugeId, gauge.orElse(new Gauge(gaugeId, 0)).count() + 1));
    return new Slip(id, number, place, rate.orElse(new Rate(id, 0)).value());
  }
}
