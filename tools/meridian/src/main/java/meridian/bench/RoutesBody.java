package meridian.bench;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import meridian.generate.Lookup;
import meridian.graph.Origin;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;
import tools.jackson.core.json.JsonWriteFeature;
import tools.jackson.databind.ObjectWriter;
import tools.jackson.databind.json.JsonMapper;

/** The request and reply of {@code POST /v1/routes}. */
final class RoutesBody {
  private static final ObjectWriter ASCII =
      JsonMapper.shared().writer().with(JsonWriteFeature.ESCAPE_NON_ASCII);

  @JsonInclude(JsonInclude.Include.NON_NULL)
  private record Asked(@Nullable String origin, @Nullable String from, String to, boolean path) {
    static Asked of(Lookup lookup) {
      Origin origin = lookup.origin();
      return origin == null
          ? new Asked(null, lookup.fromPlace(), lookup.toPlace(), lookup.path())
          : new Asked(origin.name(), null, lookup.toPlace(), lookup.path());
    }
  }

  private RoutesBody() {}

  static String request(List<Lookup> lookups) {
    return ASCII.writeValueAsString(lookups.stream().map(Asked::of).toList());
  }

  /** Each route's own bytes, which are what {@code GET /v1/route} would have replied. */
  static List<byte[]> routes(byte[] reply) {
    List<byte[]> routes = new ArrayList<>();
    try (JsonParser json = JsonMapper.shared().createParser(reply)) {
      json.nextToken();
      for (JsonToken token = json.nextToken(); token != null; token = json.nextToken()) {
        if (token == JsonToken.START_OBJECT) {
          int start = (int) json.currentTokenLocation().getByteOffset();
          json.skipChildren();
          routes.add(
              Arrays.copyOfRange(reply, start, (int) json.currentLocation().getByteOffset()));
        }
      }
    }
    return routes;
  }
}
