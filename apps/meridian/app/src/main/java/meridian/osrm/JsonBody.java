package meridian.osrm;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.net.URLEncoder;
import java.util.StringJoiner;
import meridian.graph.Numbers;
import tools.jackson.core.JacksonException;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;
import tools.jackson.databind.json.JsonMapper;

/** The body of a POST, in the words of the URL that asks for the same. */
record JsonBody(String coordinates, String query) {
  /** The largest table needs this many, and a third of these bytes. */
  private static final int MOST_ELEMENTS = 10_000;

  private static final int MOST_BYTES = 2 << 20;

  static JsonBody read(byte[] body) {
    if (body.length > MOST_BYTES) {
      throw Refusal.TOO_BIG.because("a body has at most %d MiB".formatted(MOST_BYTES >> 20));
    }
    try (JsonParser json = JsonMapper.shared().createParser(body)) {
      require(json.nextToken() == JsonToken.START_OBJECT, "the body must be a JSON object");
      JsonBody read = fields(json);
      require(json.nextToken() == null, "the body goes on after its JSON object");
      return read;
    } catch (JacksonException e) {
      throw Refusal.INVALID_QUERY.because("the body is not JSON: " + e.getOriginalMessage());
    }
  }

  private static JsonBody fields(JsonParser json) {
    String coordinates = "";
    var query = new StringJoiner("&");
    for (int count = 0; json.nextToken() != JsonToken.END_OBJECT; count++) {
      String name = json.currentName();
      require(count < 100, "the body has more fields than there are options");
      json.nextToken();
      String text = text(json, name, name.matches("annotations|exclude") ? "," : ";,");
      switch (name) {
        case "coordinates" -> coordinates = text;
        case "format" -> Request.requireJson(text.isEmpty() ? "json" : text);
        case "hints" -> {}
        default -> query.add(URLEncoder.encode(name, UTF_8) + "=" + URLEncoder.encode(text, UTF_8));
      }
    }
    require(!coordinates.isEmpty(), "the body needs coordinates, each as [longitude, latitude]");
    return new JsonBody(coordinates, query.toString());
  }

  /** The separators are those for an array's elements, and for the arrays within it. */
  private static String text(JsonParser json, String name, String separators) {
    if (json.currentToken().isScalarValue()) {
      String text = json.currentToken() == JsonToken.VALUE_NULL ? "" : json.getString();
      require(text.indexOf(';') < 0, "give a list as an array");
      return text;
    }
    if (json.currentToken() != JsonToken.START_ARRAY || separators.isEmpty()) {
      throw Refusal.INVALID_QUERY.because("%s is nested too deeply".formatted(Numbers.shown(name)));
    }
    var elements = new StringJoiner(separators.substring(0, 1));
    for (int count = 0; json.nextToken() != JsonToken.END_ARRAY; count++) {
      if (count == MOST_ELEMENTS) {
        throw Refusal.TOO_BIG.because("a list has at most %d elements".formatted(MOST_ELEMENTS));
      }
      elements.add(text(json, name, separators.substring(1)));
    }
    return elements.toString();
  }

  private static void require(boolean holds, String advice) {
    if (!holds) {
      throw Refusal.INVALID_QUERY.because(advice);
    }
  }
}
