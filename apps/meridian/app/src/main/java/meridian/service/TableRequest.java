package meridian.service;

import blackboard.web.HttpCall;
import blackboard.web.HttpError;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import meridian.graph.BadInputException;
import meridian.graph.Numbers;
import tools.jackson.core.JacksonException;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;
import tools.jackson.core.StreamReadFeature;
import tools.jackson.databind.ObjectReader;
import tools.jackson.databind.json.JsonMapper;

/** The places of a table, as a query or a JSON body names them. */
record TableRequest(List<Place> from, List<Place> to) {
  private static final String FORM =
      "the body must be a JSON object with the arrays from and to, of vertex ids or [longitude,latitude]";

  private static final ObjectReader READER =
      JsonMapper.shared().reader().with(StreamReadFeature.STRICT_DUPLICATE_DETECTION);

  static TableRequest ofQuery(HttpCall call) {
    return new TableRequest(places(call, "from"), places(call, "to"));
  }

  long tripCount() {
    return (long) from.size() * to.size();
  }

  /** Ids joined by commas, or positions joined by bars. */
  private static List<Place> places(HttpCall call, String parameter) {
    String list = Place.required(call, parameter);
    String[] places = list.split(list.contains("|") || list.contains(".") ? "\\|" : ",", -1);
    requireFew(places.length);
    return Arrays.stream(places).map(Place::parse).toList();
  }

  /** It reads token by token, so that a body that is too long takes no more memory. */
  static TableRequest ofBody(byte[] body) {
    Map<String, List<Place>> sides = new HashMap<>();
    try (JsonParser json = READER.createParser(body)) {
      require(json.nextToken() == JsonToken.START_OBJECT, FORM);
      for (String side = json.nextName(); side != null; side = json.nextName()) {
        require(
            side.equals("from") || side.equals("to"),
            "the body has the unknown field \"%s\"; it takes from and to, and options go in the URL"
                .formatted(Numbers.shown(side)));
        require(json.nextToken() == JsonToken.START_ARRAY, FORM);
        sides.put(side, places(json, side));
      }
      require(json.nextToken() == null, FORM);
    } catch (JacksonException e) {
      throw Batches.malformed(FORM, e);
    }
    return new TableRequest(side(sides, "from"), side(sides, "to"));
  }

  private static List<Place> side(Map<String, List<Place>> sides, String name) {
    List<Place> places = sides.getOrDefault(name, List.of());
    require(!places.isEmpty(), "the body needs at least one place in " + name);
    return places;
  }

  private static List<Place> places(JsonParser json, String side) {
    List<Place> places = new ArrayList<>();
    while (json.nextToken() != JsonToken.END_ARRAY) {
      requireFew(places.size() + 1);
      try {
        places.add(place(json));
      } catch (BadInputException e) {
        throw HttpError.badRequest(
            "place %d of %s: %s".formatted(places.size() + 1, side, e.getMessage()));
      }
    }
    return places;
  }

  private static Place place(JsonParser json) {
    String form = "a place is a vertex id or [longitude,latitude]";
    if (json.currentToken() == JsonToken.VALUE_NUMBER_INT
        || json.currentToken() == JsonToken.VALUE_STRING) {
      return Place.parse(json.getString());
    }
    require(json.isExpectedStartArrayToken() && json.nextToken().isNumeric(), form);
    int longitude = Place.longitude(json.getString());
    require(json.nextToken().isNumeric(), form);
    int latitude = Place.latitude(json.getString());
    require(json.nextToken() == JsonToken.END_ARRAY, form);
    return new Place.Position(longitude, latitude);
  }

  private static void require(boolean holds, String otherwise) {
    if (!holds) {
      throw new BadInputException(otherwise);
    }
  }

  private static void requireFew(int places) {
    if (places > TableReplies.MAX_SIDE) {
      throw HttpError.tooLarge(
          "a table has at most %d places a side; ask for it in parts"
              .formatted(TableReplies.MAX_SIDE));
    }
  }
}
