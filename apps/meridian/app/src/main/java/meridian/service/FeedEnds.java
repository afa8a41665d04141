package meridian.service;

import blackboard.client.Match;
import blackboard.client.Space;
import blackboard.web.HttpCall;
import blackboard.web.HttpError;
import blackboard.web.Response;
import blackboard.web.RouteInput;
import blackboard.web.Routes;
import blackboard.wire.access.Need;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import meridian.index.MeridianSpace;
import meridian.rules.FeedEnd;
import meridian.rules.FeedMark;

/** Lets a topic's reader store where it starts, and learn where a restored space's backup ended. */
public final class FeedEnds {
  public static final String PATH = "/v1/feed-end";
  public static final String OFFSET = "offset";
  public static final String OFFERED = "offered";

  private static final long NONE = -1;

  private FeedEnds() {}

  static void addTo(Routes routes, SpaceLink link) {
    RouteInput input = RouteInput.parameters(FeedPlace.PARAMETER);
    routes
        .get(PATH, Need.WRITE, input, call -> get(place(call, link), link.space()))
        .post(PATH, Need.WRITE, input, call -> raise(place(call, link), link.space()));
  }

  private static FeedEnd place(HttpCall call, SpaceLink link) {
    return FeedPlace.of(call, link).orElseThrow(() -> HttpError.badRequest("give a feed")).end();
  }

  private static CompletableFuture<Response> get(FeedEnd asked, Space space) {
    return saved(space, asked.feed())
        .thenCombine(
            offered(space, asked.feed()),
            (end, offer) -> {
              var reply = new HashMap<>(Map.of(OFFSET, end, OFFERED, offer));
              reply.values().removeIf(it -> it == NONE);
              return Response.json(reply);
            });
  }

  /** The feed's second row, which says where a request ends before any of it is saved. */
  static FeedEnd offer(FeedEnd end) {
    return new FeedEnd(~end.feed(), end.offset());
  }

  private static CompletableFuture<Response> raise(FeedEnd to, Space space) {
    CompletableFuture<?> raised =
        MeridianSpace.has(space, FeedMark.class)
            ? space.async().write(new FeedMark.Raise(to.feed(), to.offset()))
            : saved(space, to.feed())
                .thenCompose(end ->
                    end >= to.offset()
                        ? CompletableFuture.completedFuture(true)
                        : space.async().write(to).thenApply(_ -> true));
    return raised.thenApply(_ -> Response.json(Map.of(OFFSET, to.offset())));
  }

  /** Where a feed has come, or -1. It waits for the run of all that has been written. */
  static CompletableFuture<Long> saved(Space space, long feed) {
    return CompletableFuture.supplyAsync(
        () -> Math.max(end(space, feed), mark(space, feed)), Thread::startVirtualThread);
  }

  /** As in {@link #offer}, or -1. */
  private static CompletableFuture<Long> offered(Space space, long feed) {
    return CompletableFuture.supplyAsync(() -> end(space, ~feed), Thread::startVirtualThread);
  }

  private static long end(Space space, long feed) {
    return space.read(Match.of(FeedEnd.class).at(feed)).map(FeedEnd::offset).orElse(NONE);
  }

  private static long mark(Space space, long feed) {
    if (!MeridianSpace.has(space, FeedMark.class)) return NONE;
    return space.readAll(Match.of(FeedMark.class).at(FeedMark.keyOf(feed))).stream()
        .filter(it -> it.feed() == feed)
        .mapToLong(FeedMark::offset)
        .findAny()
        .orElse(NONE);
  }
}
