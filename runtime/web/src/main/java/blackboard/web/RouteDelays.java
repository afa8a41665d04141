package blackboard.web;

import blackboard.wire.DelayHistogram;
import io.prometheus.metrics.model.snapshots.Labels;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;

/** Times each route's calls, from the start of the handler until the reply is ready to be sent. */
final class RouteDelays {
  private final Map<Labels, DelayHistogram> byRoute = new HashMap<>();

  /** A call that the handler refuses by throwing is not counted. */
  Routes.Handler timing(String method, String pattern, Routes.Handler handler) {
    DelayHistogram delays =
        byRoute.computeIfAbsent(
            Labels.of("method", method, "route", pattern), _ -> new DelayHistogram());
    return call -> {
      long startNanos = System.nanoTime();
      CompletableFuture<Response> reply = handler.handle(call);
      if (reply.isDone()) {
        delays.note(System.nanoTime() - startNanos);
      } else {
        var _ = reply.whenComplete((_, _) -> delays.note(System.nanoTime() - startNanos));
      }
      return reply;
    };
  }

  /** Most servers use few of their routes, so the others are left out. */
  Response after(Response others, String prefix) {
    var metrics = new Metrics();
    byRoute.forEach((route, delays) -> {
      if (LongStream.of(delays.counts()).sum() > 0) {
        metrics.histogram(
            prefix + "http_request_seconds", "How long replies took to be ready.", route, delays);
      }
    });
    return metrics.after(others);
  }
}
