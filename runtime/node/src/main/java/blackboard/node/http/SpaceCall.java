package blackboard.node.http;

import static java.util.concurrent.CompletableFuture.completedFuture;

import blackboard.client.AsyncSpace;
import blackboard.client.Completion;
import blackboard.client.Match;
import blackboard.client.idempotency.TupleSource;
import blackboard.client.takes.CompletionSource;
import blackboard.node.data.Documents;
import blackboard.node.data.OrderText;
import blackboard.node.data.TupleJson;
import blackboard.program.Schema;
import blackboard.program.WritersLimit;
import blackboard.web.HttpCall;
import blackboard.web.HttpError;
import blackboard.web.Response;
import blackboard.wire.access.Grant;
import blackboard.wire.access.Need;
import blackboard.wire.access.Role;
import blackboard.wire.space.Timings;
import java.time.Duration;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Function;
import java.util.function.Predicate;

/** A request about one space, with what it takes to read its parameters and write its reply. */
record SpaceCall(HttpCall call, AsyncSpace space, TupleJson json, Executor workers) {
  static final long MAX_WAIT_MILLIS = Timings.MAX_WAIT_MILLIS;

  /** Past these, JSON is read or written by a worker, so that other connections are not held up. */
  private static final int FEW_BYTES = 8 << 10;

  private static final int FEW_TUPLES = 64;

  /** Lets a read or an await go on with one whose time ran out. */
  static final String GOAL = "at_goal";

  /** Names a computed key. It has an underscore, like every parameter that is not a field. */
  private static final String KEY = "at_key";

  private static final String ORDER = "order_by";
  private static final String FROM = "from_value";
  private static final String BELOW = "below_value";
  private static final Set<String> NOT_FIELDS = Set.of(KEY, ORDER, FROM, BELOW);

  /** May stand before a field's name, and must if that is also the name of an option. */
  private static final String FIELD = "field.";

  /** The template in the query: every parameter but the named ones is a field. */
  Match<Record> match(String... options) {
    var order = new OrderText(call.query(ORDER), call.query(FROM), call.query(BELOW));
    return TupleJson.match(call.path("type"), fields(options), call.query(KEY), order);
  }

  private Map<String, String> fields(String... options) {
    Map<String, String> fields = new LinkedHashMap<>();
    for (String name : call.parameters().keySet()) {
      if (NOT_FIELDS.contains(name) || Arrays.asList(options).contains(name)) continue;
      String field = fieldOf(name);
      if (fields.put(field, call.query(name).orElseThrow()) != null) {
        throw HttpError.badRequest("give " + field + " only once");
      }
    }
    return fields;
  }

  private static String fieldOf(String parameter) {
    return parameter.startsWith(FIELD) ? parameter.substring(FIELD.length()) : parameter;
  }

  Duration waiting(long defaultMillis) {
    return Duration.ofMillis(call.number("wait_ms", 0, MAX_WAIT_MILLIS).orElse(defaultMillis));
  }

  int count(String name, int byDefault) {
    return (int) call.number(name, 1, AsyncSpace.MAX_PAGE).orElse(byDefault);
  }

  /** The space, with the goal of an earlier request if this one names it. */
  AsyncSpace reading() {
    return call.query(GOAL).map(space::keeping).orElse(space);
  }

  /** The space, under the request's idempotency key if it has one. */
  AsyncSpace once() {
    return call.idempotencyKey().map(space::once).orElse(space);
  }

  /**
   * Holds the caller to the program's limit on writers. The leaders do so too, by the program that
   * they run, but one caller's write may share its request with others'.
   */
  void requireAdminUnless(Predicate<WritersLimit> allows) {
    Grant grant = call.grant().orElseThrow();
    if (grant.role() != Role.ADMIN
        && space.schema().writersLimit().filter(allows.negate()).isPresent()) {
      throw HttpError.forbidden(grant.refusal(Need.ADMIN, call.path("space")));
    }
  }

  List<Record> allowed(List<Record> tuples) {
    requireAdminUnless(limit -> tuples.stream().allMatch(limit::allowsWriteOf));
    return tuples;
  }

  /** A text is read again if its write meets a later program, which may have a limit. */
  TupleSource allowed(TupleSource text) {
    return new TupleSource() {
      @Override
      public List<Record> under(Schema program) {
        return allowed(text.under(program));
      }

      @Override
      public OptionalLong fingerprint() {
        return text.fingerprint();
      }
    };
  }

  /** Whoever leased a tuple before a deploy brought the limit may still complete that lease. */
  CompletionSource withAllowedOutputs(CompletionSource text) {
    return earlier -> {
      List<Completion> completions = text.under(earlier);
      requireAdminUnless(limit ->
          completions.stream().flatMap(it -> it.outputs().stream()).allMatch(limit::allowsWriteOf));
      return completions;
    };
  }

  /** For a verb that consumes tuples, which no such limit allows. */
  void requireRightToConsume() {
    requireAdminUnless(_ -> false);
  }

  <T> CompletableFuture<T> withBody(Function<byte[], CompletableFuture<T>> use) {
    return call.body().length <= FEW_BYTES
        ? use.apply(call.body())
        : completedFuture(call.body()).thenComposeAsync(use, workers);
  }

  Response reply(Object document) {
    return Response.encodedJson(json.write(document));
  }

  /** A reply whose size the program decides. It is refused if there is no room for it. */
  Response meteredReply(Object document) {
    return Response.encodedJson(json.write(document, space.room::measure));
  }

  /** Replies with {@code tuples} and some more fields. */
  CompletableFuture<Response> tuples(List<?> tuples, Map<String, ?> more) {
    Map<String, Object> document = Documents.object("tuples", tuples);
    document.putAll(more);
    return tuples.size() <= FEW_TUPLES
        ? meteredReply(document).now()
        : CompletableFuture.supplyAsync(() -> meteredReply(document), workers);
  }
}
