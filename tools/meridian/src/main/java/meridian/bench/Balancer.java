package meridian.bench;

import java.net.URI;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import meridian.graph.BadInputException;
import meridian.service.ServiceClient;
import tools.jackson.databind.JsonNode;

/**
 * Chooses a request's service as a load balancer would: any in turn, or by region and then by the
 * fewest open requests.
 */
final class Balancer {
  /** For each span of ids, by its first, the numbers of its region's services. */
  private final TreeMap<Long, int[]> bySpan = new TreeMap<>();

  private final List<int[]> regions = new ArrayList<>();
  private final int serviceCount;

  private Balancer(int serviceCount) {
    this.serviceCount = serviceCount;
  }

  static Balancer inTurn(List<ServiceClient> services) {
    return new Balancer(services.size());
  }

  static Balancer byRegion(List<ServiceClient> services) {
    var balancer = new Balancer(services.size());
    List<URI> urls = services.stream().map(ServiceClient::url).toList();
    for (JsonNode region : services.getFirst().get("/v1/regions").path("regions")) {
      int[] own =
          region
              .path("services")
              .valueStream()
              .mapToInt(service -> urls.indexOf(URI.create(service.path("url").asString())))
              .filter(number -> number >= 0)
              .toArray();
      if (own.length == 0) {
        throw new BadInputException(
            "--by-region needs a service of region %s in --url, spelled as GET /v1/regions has it"
                .formatted(region.path("region")));
      }
      balancer.regions.add(own);
      region.path("ids").forEach(span -> balancer.bySpan.put(span.get(0).asLong(), own));
    }
    if (balancer.bySpan.isEmpty()) {
      throw new BadInputException(
          "--by-region needs regional services, and a graph whose ids run across the map");
    }
    return balancer;
  }

  /** The service for a trip to a vertex, given a count of the caller's requests. */
  int serviceFor(long to, int turn, List<HttpPool> pools) {
    Map.Entry<Long, int[]> span = bySpan.floorEntry(to);
    return span == null ? any(turn) : leastBusy(span.getValue(), turn, pools);
  }

  /**
   * The service for traffic, which any region takes. One that is silent is passed over, or its
   * requests would use up all that a lane may have open.
   */
  int serviceForTraffic(int turn, List<HttpPool> pools) {
    for (int i = 0; i < serviceCount; i++) {
      int service = inTurnForTraffic(turn + i, pools);
      if (!pools.get(service).isSilent()) {
        return service;
      }
    }
    return inTurnForTraffic(turn, pools);
  }

  private int inTurnForTraffic(int turn, List<HttpPool> pools) {
    return regions.isEmpty()
        ? any(turn)
        : leastBusy(regions.get(Math.floorMod(turn, regions.size())), turn / regions.size(), pools);
  }

  /** Those that are equally busy take turns. */
  private static int leastBusy(int[] services, int turn, List<HttpPool> pools) {
    int best = services[Math.floorMod(turn, services.length)];
    for (int service : services) {
      best = pools.get(service).open() < pools.get(best).open() ? service : best;
    }
    return best;
  }

  int any(int turn) {
    return Math.floorMod(turn, serviceCount);
  }

  /** A vertex that a service is best for, if there is one. */
  long vertexOf(int service, long otherwise) {
    return bySpan.entrySet().stream()
        .filter(span -> Arrays.stream(span.getValue()).anyMatch(each -> each == service))
        .mapToLong(Map.Entry::getKey)
        .findFirst()
        .orElse(otherwise);
  }
}
