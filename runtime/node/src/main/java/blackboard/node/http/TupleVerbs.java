package blackboard.node.http;

import static blackboard.node.data.Documents.object;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import blackboard.client.Leased;
import blackboard.client.Match;
import blackboard.client.Page;
import blackboard.client.takes.CompletionSource;
import blackboard.node.data.Documents;
import blackboard.node.data.LeaseJson;
import blackboard.node.data.TupleJson;
import blackboard.web.HttpCall;
import blackboard.web.Response;
import java.net.URLEncoder;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Function;

/** The handlers of the verbs on a space. */
final class TupleVerbs {
  private static final int DEFAULT_PAGE = 10_000;
  private static final int DEFAULT_LISTING = 100;
  private static final long DEFAULT_AWAIT_MILLIS = 10_000;
  private static final long DEFAULT_LEASE_MILLIS = 30_000;
  private static final long MAX_LEASE_MILLIS = Duration.ofDays(7).toMillis();
  private static final String CURSOR = "page_cursor";

  private TupleVerbs() {}

  static CompletableFuture<Response> write(SpaceCall to) {
    String type = to.call().path("type");
    var meter = new BodyMeter(to.space().room);
    return to.withBody(body ->
            to.once()
                .writeFrom(
                    () ->
                        to.allowed(
                            meter.reading(() -> to.json().metered(meter).tuples(type, body))),
                    to.allowed(to.json().source(type, body))))
        .thenApply(saved ->
            to.reply(object("saved", saved.versions().length, "version", saved.version())));
  }

  static CompletableFuture<Response> read(SpaceCall to) {
    Match<Record> match = to.match("wait_ms", "page_size", CURSOR, SpaceCall.GOAL);
    int size = to.count("page_size", DEFAULT_PAGE);
    Optional<String> cursor = to.call().query(CURSOR);
    Duration wait = to.waiting(0);
    CompletableFuture<Page<Record>> coming =
        cursor.isPresent()
            ? to.space().page(match, size, cursor)
            : to.call().whileConnected(to.reading().firstPage(match, size, wait));
    return coming.thenCompose(page ->
        to.tuples(
            page.tuples(),
            page.next().map(next -> Map.of("next", nextUrl(to.call(), next))).orElse(Map.of())));
  }

  private static String nextUrl(HttpCall call, String cursor) {
    var url = new StringBuilder(call.origin()).append(call.rawPath()).append('?');
    call.parameters()
        .forEach((name, values) -> {
          if (name.equals(CURSOR)) return;
          url.append(URLEncoder.encode(name, UTF_8))
              .append('=')
              .append(URLEncoder.encode(values.getFirst(), UTF_8))
              .append('&');
        });
    return url.append(CURSOR).append('=').append(cursor).toString();
  }

  static CompletableFuture<Response> count(SpaceCall to) {
    return to.reading()
        .count(to.match(SpaceCall.GOAL))
        .thenApply(count -> to.reply(object("count", count)));
  }

  static CompletableFuture<Response> remove(SpaceCall to) {
    to.requireAdminUnless(limit -> limit.openNames().contains(to.call().path("type")));
    long row = to.call().number("at_row", Long.MIN_VALUE, Long.MAX_VALUE).orElse(0);
    return to.once()
        .remove(to.match("at_row"), row)
        .thenApply(version -> to.reply(object("version", version)));
  }

  static CompletableFuture<Response> take(SpaceCall to) {
    to.call().probeClient();
    return take(to, to.match("wait_ms", "max_tuples"), Optional.empty(), _ -> Map.of());
  }

  static CompletableFuture<Response> lease(SpaceCall to) {
    return take(
        to,
        to.match("wait_ms", "lease_ms", "max_tuples"),
        Optional.of(leaseTime(to)),
        leased -> {
          if (leased.isEmpty()) return Map.of();
          Map<String, Object> more =
              object(
                  "leases",
                  leased.stream().map(Leased::lease).toList(),
                  "deliveries",
                  leased.stream().map(Leased::deliveries).toList());
          if (to.count("max_tuples", 1) == 1) more.put("lease", leased.getFirst().lease());
          return more;
        });
  }

  private static CompletableFuture<Response> take(
      SpaceCall to,
      Match<Record> match,
      Optional<Duration> lease,
      Function<List<Leased<Record>>, Map<String, ?>> moreFields) {
    to.requireRightToConsume();
    return to.call()
        .whileConnected(
            to.once()
                .takeFor(match, to.count("max_tuples", 1), lease, to.waiting(0), to::meteredReply))
        .thenCompose(taken -> new TakeReply(to, taken, moreFields).send());
  }

  static CompletableFuture<Response> completeMany(SpaceCall to) {
    return expired(
        to,
        to.withBody(body ->
            to.space().completeFrom(metered(to, json -> LeaseJson.completions(json, body)))));
  }

  private static CompletionSource metered(
      SpaceCall to, Function<TupleJson, CompletionSource> source) {
    var meter = new BodyMeter(to.space().room);
    CompletionSource text = source.apply(to.json().metered(meter));
    return to.withAllowedOutputs(earlier -> meter.reading(() -> text.under(earlier)));
  }

  static CompletableFuture<Response> renewMany(SpaceCall to) {
    return renewMany(to, leaseTime(to));
  }

  static CompletableFuture<Response> releaseMany(SpaceCall to) {
    return renewMany(to, Duration.ZERO);
  }

  private static CompletableFuture<Response> renewMany(SpaceCall to, Duration more) {
    return expired(
        to, to.withBody(body -> to.once().renew(LeaseJson.names(to.json(), body), more)));
  }

  private static CompletableFuture<Response> expired(
      SpaceCall to, CompletableFuture<List<String>> leases) {
    return leases.thenApply(expired -> to.reply(object("expired", expired)));
  }

  private static Duration leaseTime(SpaceCall to) {
    return Duration.ofMillis(
        to.call().number("lease_ms", 1, MAX_LEASE_MILLIS).orElse(DEFAULT_LEASE_MILLIS));
  }

  static CompletableFuture<Response> complete(SpaceCall to) {
    return done(
        to,
        to.withBody(body ->
            to.space()
                .completeOneFrom(
                    metered(
                        to, json -> LeaseJson.completion(json, to.call().path("lease"), body)))));
  }

  static CompletableFuture<Response> renew(SpaceCall to) {
    return done(to, to.once().renew(to.call().path("lease"), leaseTime(to)));
  }

  static CompletableFuture<Response> release(SpaceCall to) {
    return done(to, to.once().renew(to.call().path("lease"), Duration.ZERO));
  }

  static CompletableFuture<Response> watch(SpaceCall to) {
    return to.space().watch(to.match()).thenApply(cursor -> to.reply(object("cursor", cursor)));
  }

  static CompletableFuture<Response> poll(SpaceCall to) {
    return to.call()
        .whileConnected(to.space().poll(to.call().path("cursor"), Record.class, to.waiting(0)))
        .thenCompose(events -> to.tuples(events.tuples(), Map.of("cursor", events.cursor())));
  }

  static CompletableFuture<Response> unwatch(SpaceCall to) {
    return done(to, to.space().unwatch(to.call().path("cursor")));
  }

  static CompletableFuture<Response> await(SpaceCall to) {
    return to.call()
        .whileConnected(to.reading().await(to.waiting(DEFAULT_AWAIT_MILLIS)))
        .thenApply(progress -> to.reply(Documents.progress(progress)));
  }

  static CompletableFuture<Response> query(SpaceCall to, Executor mayBlock) {
    return to.withBody(body ->
            to.reading()
                .queryFrom(
                    to.json()
                        .metered(to.space().room::take)
                        .question(to.call().path("query"), body),
                    Object.class,
                    mayBlock))
        .thenApplyAsync(
            answer -> to.meteredReply(object("answer", new TupleJson.Answer(answer))),
            to.workers());
  }

  static CompletableFuture<Response> explain(SpaceCall to) {
    return to.space()
        .explain(to.match("max_tuples"), to.count("max_tuples", DEFAULT_LISTING))
        .thenCompose(explanations -> to.tuples(explanations, Map.of()));
  }

  static CompletableFuture<Response> parked(SpaceCall to) {
    return to.space()
        .parked(to.count("max_tasks", DEFAULT_LISTING))
        .thenApplyAsync(to::meteredReply, to.workers());
  }

  static CompletableFuture<Response> unpark(SpaceCall to, boolean discard) {
    if (discard) to.requireRightToConsume();
    Optional<String> task = Optional.of(to.call().path("task")).filter(id -> !id.equals("all"));
    CompletableFuture<Long> unparked = to.space().unpark(task, discard);
    // Each page of tasks has a timeout of its own, which only a caller that waits may use.
    Executor atTimeout = CompletableFuture.delayedExecutor(to.space().timeoutMillis, MILLISECONDS);
    to.call().onAbandoned(() -> atTimeout.execute(() -> unparked.cancel(false)));
    return unparked.thenApply(count -> to.reply(object(discard ? "discarded" : "retried", count)));
  }

  static CompletableFuture<Response> inDoubt(SpaceCall to) {
    return to.space()
        .inDoubt(to.count("max_tuples", DEFAULT_LISTING))
        .thenApplyAsync(
            all -> to.meteredReply(object("total", all.total(), "tuples", Documents.tuples(all))),
            to.workers());
  }

  static CompletableFuture<Response> resolve(SpaceCall to, boolean discard) {
    to.requireRightToConsume();
    Optional<String> tuple = Optional.of(to.call().path("tuple")).filter(id -> !id.equals("all"));
    return to.space()
        .resolveInDoubt(tuple, discard)
        .thenApply(it -> to.reply(Documents.resolved(it, discard)));
  }

  private static CompletableFuture<Response> done(SpaceCall to, CompletableFuture<?> change) {
    return change.thenApply(_ -> to.reply(Map.of()));
  }
}
