package meridian.rules.transit;

import blackboard.api.Bag;
import blackboard.api.Keys;
import blackboard.api.Out;
import blackboard.api.Rows;
import blackboard.api.Rules;
import blackboard.api.Slot;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.TreeMap;

/** Keeps the reports that are in force. All messages pass one key, which puts them in order. */
public final class ReportRules {
  private static final Duration NEWS_LIFE = Duration.ofSeconds(30);
  private static final Duration PIECE_LIFE = Duration.ofHours(1);

  /** Longer than an idempotency key's. */
  private static final Duration RECEIPT_LIFE = Duration.ofMinutes(15);

  private static final long LEAST_SWEEP_MILLIS = 2000;
  private static final int SWEEPS_PER_TTL = 25;

  /** A message in its place among all, with a {@link Piece}'s entities if it names one. */
  public record Turn(Message message, OptionalLong piece) {}

  /** Takes news to its key. */
  public record Filing(News news) {}

  /** Removes old news. */
  public record Forgetting(long number) {}

  /** A real-time feed, with a bit for each bucket that may hold its reports. */
  public record Feed(long id, int number, long[] buckets) {}

  /** An entity with its place among all. */
  public record Numbered(long order, Message.Entity entity) {}

  /** One bucket's share of a message. */
  public record Batch(
      long bucket, int feed, boolean isFull, long endMillis, List<Numbered> entities) {}

  /** A bucket's one timer, for the first of its reports to end. It may be early. */
  public record Sweep(long bucket, long millis) {}

  private final Bag<Long, Turn> turns;
  private final Bag<Long, Receipt> receipts;
  private final Bag<Long, Batch> batches;
  private final Bag<Long, Sweep> sweeps;
  private final Bag<Long, News.Expired> expiries;
  private final Bag<Long, Filing> filings;

  private ReportRules(Rules rules, Keys<Long> keys) {
    turns = rules.bag(Turn.class, keys, _ -> Tally.KEY).inOrder();
    receipts = rules.bag(Receipt.class, keys, Receipt::request).expireAfter(RECEIPT_LIFE);
    batches =
        rules
            .bag(Batch.class, keys, Batch::bucket)
            .inOrder()
            .neverDiscard("services would then disagree on the reports. Retry it");
    sweeps =
        rules
            .bag(Sweep.class, keys, Sweep::bucket)
            .merge((one, other) -> one.millis() <= other.millis() ? one : other);
    expiries = rules.bag(News.Expired.class, keys, _ -> Tally.KEY);
    filings = rules.bag(Filing.class, keys, filing -> filing.news().number());
  }

  static void define(Rules rules, Keys<Long> keys) {
    var own = new ReportRules(rules, keys);
    var tallies = rules.table(Tally.class, keys, _ -> Tally.KEY);
    var feeds = rules.table(Feed.class, keys, _ -> Tally.KEY, Feed::id);
    var reports = rules.table(Report.class, keys, Report::bucket, Report::row);
    var news = rules.table(News.class, keys, News::number);
    var forgettings = rules.bag(Forgetting.class, keys, Forgetting::number);
    var pieces =
        rules
            .table(Piece.class, keys, _ -> Tally.KEY, Piece::row)
            .expireAfter(PIECE_LIFE, Piece::savedAt);

    rules
        .rule("take message", rules.bag(Message.class, keys, _ -> Tally.KEY).inOrder())
        .fire((message, out) -> out.emit(own.turns, new Turn(message, OptionalLong.empty())));
    rules
        .rule("take posting", rules.bag(Posting.class, keys, _ -> Tally.KEY).inOrder())
        .with(rules.table(Dataset.class, keys, _ -> Tally.KEY, Dataset::feed).rows())
        .fire(own::queue);
    rules
        .rule("split message", own.turns)
        .with(tallies.slot())
        .with(feeds.rows())
        .with(pieces.rows())
        .fire((turn, tally, known, staged, out) ->
            own.split(withPiece(turn, staged), tally, known, out));
    rules.rule("store reports", own.batches).with(reports.rows()).fire(own::store);
    rules
        .rule("expire reports", own.sweeps)
        .at(sweep -> Instant.ofEpochMilli(sweep.millis()))
        .with(reports.rows())
        .fire(own::expire);
    rules.rule("number expiry", own.expiries).with(tallies.slot()).fire(own::announce);
    rules
        .rule("file news", own.filings)
        .with(news.slot())
        .fire((filing, slot, out) -> {
          slot.set(filing.news());
          out.emit(forgettings, new Forgetting(filing.news().number()));
        });
    rules
        .rule("forget news", forgettings)
        .after(NEWS_LIFE)
        .with(news.slot())
        .fire((_, slot, _) -> slot.remove());
  }

  private void queue(Posting posting, Rows<Dataset> newest, Out out) {
    posting.receipt().ifPresent(it -> out.emit(receipts, it.inRun(out.run())));
    Message head = posting.head();
    if (newest.find(head.feed()).filter(it -> it.outdates(head, posting.madeAt())).isPresent()) {
      return;
    }
    if (head.isFull()) newest.put(Dataset.of(head, posting.madeAt()));
    out.emit(turns, new Turn(posting.head(), OptionalLong.empty()));
    for (int i = 0; i < posting.pieces(); i++) {
      out.emit(turns, new Turn(posting.head().sequel(), OptionalLong.of(posting.firstPiece() + i)));
    }
  }

  private static Message withPiece(Turn turn, Rows<Piece> pieces) {
    if (turn.piece().isEmpty()) return turn.message();
    long row = turn.piece().getAsLong();
    List<Message.Entity> entities =
        pieces.get(row, new Piece(row, Instant.EPOCH, List.of())).entities();
    if (entities.isEmpty()) {
      throw new IllegalStateException(
          "part of this message is gone; discard it, and send it again");
    }
    pieces.remove(row);
    return turn.message().with(entities);
  }

  private void announce(News.Event event, Slot<Tally> tally, Out out) {
    Tally before = tally.orElse(Tally.NOTHING);
    out.emit(filings, new Filing(new News(before.news(), event)));
    tally.set(new Tally(before.feeds(), before.entities(), before.news() + 1));
  }

  private void split(Message message, Slot<Tally> tally, Rows<Feed> feeds, Out out) {
    Tally before = tally.orElse(Tally.NOTHING);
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
    tally.set(new Tally(Math.max(before.feeds(), feed.number() + 1), order, before.news()));
    announce(
        new News.Posted(feed.number(), message.isFull(), before.entities(), message.entities()),
        tally,
        out);
  }

  /** Ends are rounded up, so that a bucket is swept seldom, and each bucket at another moment. */
  private static long endMillis(Message message, int bucket) {
    long ttlMillis = 1000L * message.ttlSeconds();
    long step = Math.max(LEAST_SWEEP_MILLIS, ttlMillis / SWEEPS_PER_TTL);
    long phase = step * bucket / Report.BUCKETS;
    return Math.ceilDiv(message.savedMillis() + ttlMillis - phase, step) * step + phase;
  }

  private void store(Batch batch, Rows<Report> rows, Out out) {
    if (batch.isFull()) {
      List<Long> earlier = new ArrayList<>();
      rows.range(Report.firstRow(batch.feed()), Report.firstRow(batch.feed() + 1))
          .forEach(report -> earlier.add(report.row()));
      earlier.forEach(rows::remove);
    }
    for (Numbered each : batch.entities()) {
      long entity = each.entity().id();
      Optional<TripReport> says = each.entity().report();
      if (says.isPresent()) {
        rows.put(new Report(batch.feed(), entity, each.order(), batch.endMillis(), says.get()));
      } else {
        rows.remove(Report.rowOf(batch.feed(), entity));
      }
    }
    if (!batch.entities().isEmpty()) {
      out.emit(sweeps, new Sweep(batch.bucket(), batch.endMillis()));
    }
  }

  private void expire(Sweep sweep, Rows<Report> rows, Out out) {
    List<News.Ended> ended = new ArrayList<>();
    long next = Long.MAX_VALUE;
    for (Report report : rows) {
      if (report.endMillis() <= sweep.millis()) {
        ended.add(new News.Ended(report.feed(), report.entity(), report.order()));
      } else {
        next = Math.min(next, report.endMillis());
      }
    }
    ended.forEach(it -> rows.remove(Report.rowOf(it.feed(), it.entity())));
    if (!ended.isEmpty()) out.emit(expiries, new News.Expired(ended));
    if (next != Long.MAX_VALUE) {
      out.emit(sweeps, new Sweep(sweep.bucket(), next));
    }
  }
}
