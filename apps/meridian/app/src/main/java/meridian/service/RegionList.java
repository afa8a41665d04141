package meridian.service;

import blackboard.client.MirrorView;
import blackboard.web.HttpCall;
import blackboard.web.Response;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import meridian.index.RoadIndex;
import meridian.index.region.Directory;
import meridian.index.region.Far;
import meridian.index.region.RegionPlan;

/** Tells clients and load balancers which service is best for a place. */
final class RegionList {
  private record Served(String url, boolean up) {}

  private RegionList() {}

  /**
   * A service that holds the whole map lists no regions, and is as good for one place as another.
   */
  static CompletableFuture<Response> get(HttpCall call, SpaceLink link) {
    Optional<Place> place = call.query("at").map(Place::parse);
    Regions regions = link.regions();
    return regions == null
        ? Response.json(Map.of("regions", List.of())).now()
        : link.latest().compute(view -> Response.json(list(regions, view, place)));
  }

  private static Map<String, Object> list(Regions regions, MirrorView view, Optional<Place> place) {
    RoadIndex index = RoadIndex.of(view);
    Far far = Objects.requireNonNull(index.far());
    if (place.orElse(null) instanceof Place.Vertex(long id)) {
      var _ = index.spot(id);
    } else if (place.isPresent() && index.bounds().isEmpty()) {
      throw Place.noCoordinates();
    }
    int owner = place.map(at -> Regions.ownerOf(at, far)).orElse(RegionPlan.EVERYONE);
    int best = owner == RegionPlan.EVERYONE ? regions.own.index() : owner;
    List<Directory.Span> spans = place.isEmpty() ? far.directory().spans() : List.of();
    List<Map<String, Object>> all = new ArrayList<>();
    for (int region = 0; region < regions.own.count(); region++) {
      if (place.isEmpty() || region == best) {
        Map<String, Object> one = new LinkedHashMap<>();
        one.put("region", region + 1);
        far.plan().bounds(region).ifPresent(box -> one.put("bounds", Service.degrees(box)));
        if (!spans.isEmpty()) {
          one.put("ids", ids(spans, region));
        }
        one.put("services", services(regions, region));
        all.add(one);
      }
    }
    return Map.of("regions", all);
  }

  private static List<List<Long>> ids(List<Directory.Span> spans, int region) {
    return spans.stream()
        .filter(span -> span.region() == region)
        .map(span -> List.of(span.first(), span.last()))
        .toList();
  }

  private static List<Served> services(Regions regions, int region) {
    List<Served> services = new ArrayList<>();
    if (region == regions.own.index()) {
      regions.url().ifPresent(url -> services.add(new Served(url, true)));
    }
    for (Peer peer : regions.peers()) {
      if (peer.outpost.region() == region) {
        services.add(new Served(peer.outpost.url(), peer.isUp()));
      }
    }
    return services;
  }
}
