package meridian.service;

import blackboard.web.HttpError;
import com.carrotsearch.hppc.LongArrayList;
import java.util.OptionalLong;
import meridian.graph.Numbers;
import tools.jackson.core.JacksonException;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;
import tools.jackson.core.StreamReadFeature;
import tools.jackson.databind.ObjectReader;
import tools.jackson.databind.json.JsonMapper;

/**
 * An incident, as a JSON body gives it.
 *
 * @param ends the two ids of each edge
 */
record IncidentRequest(long[] ends, OptionalLong ttlSeconds) {
  private static final int MOST_EDGES = 100_000;

  private static final String FORM =
      "the body must be like {\"edges\":[[FROM,TO],..],\"ttl\":SECONDS}, where ttl is optional";

  private static final ObjectReader READER =
      JsonMapper.shared().reader().with(StreamReadFeature.STRICT_DUPLICATE_DETECTION);

  /** It reads token by token, so that a body that is too long takes no more memory. */
  static IncidentRequest of(byte[] body) {
    long[] ends = null;
    OptionalLong ttl = OptionalLong.empty();
    try (JsonParser json = READER.createParser(body)) {
      require(json.nextToken() == JsonToken.START_OBJECT);
      for (String field = json.nextName(); field != null; field = json.nextName()) {
        switch (field) {
          case "edges" -> ends = ends(json);
          case "ttl" -> ttl = ttl(json);
          default ->
              throw HttpError.badRequest(
                  FORM + "; it has no field \"" + Numbers.shown(field) + "\"");
        }
      }
      require(json.nextToken() == null);
    } catch (JacksonException e) {
      throw HttpError.badRequest(FORM + "; this is not JSON: " + e.getOriginalMessage());
    }
    if (ends == null) {
      throw HttpError.badRequest(FORM);
    }
    if (ends.length == 0) {
      throw HttpError.badRequest("an incident needs an edge; DELETE ends one");
    }
    return new IncidentRequest(ends, ttl);
  }

  private static long[] ends(JsonParser json) {
    var ends = new LongArrayList();
    require(json.nextToken() == JsonToken.START_ARRAY);
    while (json.nextToken() != JsonToken.END_ARRAY) {
      if (ends.size() == 2 * MOST_EDGES) {
        throw HttpError.tooLarge("an incident has at most " + MOST_EDGES + " edges");
      }
      require(json.isExpectedStartArrayToken());
      ends.add(id(json), id(json));
      require(json.nextToken() == JsonToken.END_ARRAY);
    }
    return ends.toArray();
  }

  /** A number may be in quotes, since JavaScript cannot hold the largest ids. */
  private static long id(JsonParser json) {
    require(json.nextToken().isScalarValue());
    return Numbers.vertexId(json.getString());
  }

  private static OptionalLong ttl(JsonParser json) {
    return json.nextToken() == JsonToken.VALUE_NULL
        ? OptionalLong.empty()
        : OptionalLong.of(
            Numbers.whole(json.getString(), "ttl", 1, TimedWrites.LONGEST_TTL_SECONDS));
  }

  private static void require(boolean holds) {
    if (!holds) {
      throw HttpError.badRequest(FORM);
    }
  }
}
