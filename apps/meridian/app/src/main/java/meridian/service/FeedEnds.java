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
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import meridian.rules.FeedEnd;

/** Lets a topic's reader store where it starts, and learn where a restored space's backup ended. */
public final class FeedEnds {
  public static final String PATH = "/v1/feed-end";
  public static final String OFFSET = "offset";
  public static final String OFFERED = "offered";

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
            saved(space, offer(asked).feed()),
            (end, offer) -> {
              var reply = new HashMap<String, Long>();
              end.ifPresent(it -> reply.put(OFFSET, it.offset()));
              offer.ifPresent(it -> reply.put(OFFERED, it.offset()));
              return Response.json(reply);
            });
  }

  /** The feed's second row, which says where a request ends before any of it is saved. */
  static FeedEnd offer(FeedEnd end) {
    return new FeedEnd(~end.feed(), end.offset());
  }

  private static CompletableFuture<Response> raise(FeedEnd start, Space space) {
    return saved(space, start.feed())
        .thenCompose(end ->
            end.filter(it -> it.offset() >= start.offset())
                .map(CompletableFuture::completedFuture)
                .orElseGet(() -> space.async().write(start).thenApply(_ -> start)))
        .thenApply(FeedEnds::reply);
  }

  private static Response reply(FeedEnd end) {
    return Response.json(Map.of(OFFSET, end.offset()));
  }

  static CompletableFuture<Optional<FeedEnd>> saved(Space space, long feed) {
    return CompletableFuture.supplyAsync(
        () -> space.read(Match.of(FeedEnd.class).at(feed)), Thread::startVirtualThread);
  }
}
