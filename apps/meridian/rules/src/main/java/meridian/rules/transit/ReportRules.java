package meridian.rules.transit;

import blackboard.api.Bag;
import blackboard.api.Keys;
import blackboard.api.Out;
import blackboard.api.Rows;
import blackboard.api.Rules;
import blackboard.api.Slot;
import java.time.Instant;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;

/** Keeps the reports that are in force. All messages pass one key, which puts them in order. */
public final class ReportRules {
  private static final long INTAKE = 1;
  private static final long LEAST_SWEEP_MILLIS = 2000;
  private static final int SWEEPS_PER_TTL = 25;

  /** How many feeds and entities there have been. */
  public record Tally(int feeds, long entities) {}

  /** A real-time feed, with a bit for each bucket that may hold its reports. */
  public record Feed(long id, int number, long[] buckets) {}

  /** An entity with its place among all. */
  public record Numbered(long order, Message.Entity entity) {}

  /** One bucket's share of a message. */
  public record Batch(
      long bucket, int feed, boolean isFull, long endMillis, List<Numbered> entities) {}

  /** A bucket's one timer, for the first of its reports to end. It may be early. */
  public record Sweep(long bucket, long millis) {}

  private ReportRules() {}

  static void define(Rules rules, Keys<Long> keys) {
    var tallies = rules.table(Tally.class, keys, _ -> INTAKE);
    var feeds = rules.table(Feed.class, keys, _ -> INTAKE, Feed::id);
    var reports = rules.table(Report.class, keys, Report::bucket, Report::row);
    var batches = rules.bag(Batch.class, keys, Batch::bucket).inOrder();
    var sweeps =
        rules
            .bag(Sweep.class, keys, Sweep::bucket)
            .merge((one, other) -> one.millis() <= other.millis() ? one : other);

    rules
        .rule("split message", rules.bag(Message.class, keys, _ -> INTAKE))
        .with(tallies.slot())
        .with(feeds.rows())
        .fire((message, tally, known, out) -> split(message, tally, known, batches, out));
    rules
        .rule("store reports", batches)
        .with(reports.rows())
        .fire((batch, rows, out) -> store(batch, rows, sweeps, out));
    rules
        .rule("expire reports", sweeps)
        .at(sweep -> Instant.ofEpochMilli(sweep.millis()))
        .with(reports.rows())
        .fire((sweep, rows, out) -> expire(sweep, rows, sweeps, out));
  }

  private static void split(
      Message message, Slot<Tally> tally, Rows<Feed> feeds, Bag<Long, Batch> batches, Out out) {
    Tally before = tally.orElse(new Tally(0, 0));
    Feed feed = feeds.get(message.feed(), new Feed(message.feed(), before.feeds(), new long[0]));
    BitSet used = BitSet.valueOf(feed.buckets());
    Map<Integer, List<Numbered>> shares = new TreeMap<>();
    if (message.isFull()) {
      used.stream().forEach(bucket -> shares.put(bucket, new ArrayList<>()));
      used.clear();
    }
    long order = before.entities();
    for (Message.Entity entity : message.entities()) {
      int bucket = Report.bucketOf(entity.id());
      shares.computeIfAbsent(bucket, _ -> new ArrayList<>()).add(new Numbered(order++, entity));
      used.set(bucket);
    }
    shares.forEach((bucket, share) ->
        out.emit(
            batches,
            new Batch(bucket, feed.number(), message.isFull(), endMillis(message, bucket), share)));
    feeds.put(new Feed(feed.id(), feed.number(), used.toLongArray()));
    tally.set(new Tally(Math.max(before.feeds(), feed.number() + 1), order));
  }

  /** Ends are rounded up, so that a bucket is swept seldom, and each bucket at another moment. */
  private static long endMillis(Message message, int bucket) {
    long ttlMillis = 1000L * message.ttlSeconds();
    long step = Math.max(LEAST_SWEEP_MILLIS, ttlMillis / SWEEPS_PER_TTL);
    long phase = step * bucket / Report.BUCKETS;
    return Math.ceilDiv(message.savedMillis() + ttlMillis - phase, step) * step + phase;
  }

  private static void store(Batch batch, Rows<Report> rows, Bag<Long, Sweep> sweeps, Out out) {
    if (batch.isFull()) {
      List<Long> earlier = new ArrayList<>();
      rows.range(Report.firstRow(batch.feed()), Report.firstRow(batch.feed() + 1))
          .forEach(report -> earlier.add(report.row()));
      earlier.forEach(rows::remove);
    }
    for (Numbered each : batch.entities()) {
      long row = Report.row(batch.feed(), each.entity().id());
      Optional<TripReport> says = each.entity().report();
      if (says.isPresent()) {
        rows.put(new Report(batch.bucket(), row, each.order(), batch.endMillis(), says.get()));
      } else {
        rows.remove(row);
      }
    }
    if (!batch.entities().isEmpty()) {
      out.emit(sweeps, new Sweep(batch.bucket(), batch.endMillis()));
    }
  }

  private static void expire(Sweep sweep, Rows<Report> rows, Bag<Long, Sweep> sweeps, Out out) {
    List<Long> ended = new ArrayList<>();
    long next = Long.MAX_VALUE;
    for (Report report : rows) {
      if (report.endMillis() <= sweep.millis()) {
        ended.add(report.row());
      } else {
        next = Math.min(next, report.endMillis());
      }
    }
    ended.forEach(rows::remove);
    if (next != Long.MAX_VALUE) {
      out.emit(sweeps, new Sweep(sweep.bucket(), next));
    }
  }
}
