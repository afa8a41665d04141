package meridian.osrm;

import blackboard.web.JsonBytes;
import blackboard.web.Response;
import java.util.function.Consumer;
import meridian.index.position.Located;
import tools.jackson.databind.json.JsonMapper;

/**
 * Writes a reply's JSON, with the forms of numbers and places that the services share. A route's
 * steps are thousands of small values, so it goes straight to bytes.
 */
final class Reply {
  private final JsonBytes json = new JsonBytes(1024);

  Reply(long run) {
    open('{').name("code").word("Ok").name("run").number(run);
  }

  Response finish() {
    return Response.encodedJson(json.raw('}').take());
  }

  /** For a value of the caller's own making, which comes next. */
  JsonBytes value() {
    return json.beforeNext();
  }

  Reply name(String word) {
    value().quoted(word).raw(':');
    return this;
  }

  Reply open(char bracket) {
    value().raw(bracket);
    return this;
  }

  Reply close(char bracket) {
    json.raw(bracket);
    return this;
  }

  <T> void array(String name, Iterable<T> values, Consumer<T> writer) {
    name(name).open('[');
    values.forEach(writer);
    close(']');
  }

  /** The writer is to give only the fields of each object. */
  <T> void objects(String name, Iterable<T> values, Consumer<T> writer) {
    array(name, values, value -> object(() -> writer.accept(value)));
  }

  void object(Runnable fields) {
    open('{');
    fields.run();
    close('}');
  }

  /** A text that needs no escapes. */
  Reply word(String word) {
    value().quoted(word);
    return this;
  }

  Reply text(String text) {
    for (int i = 0; i < text.length(); i++) {
      char c = text.charAt(i);
      if (c < ' ' || c > '~' || c == '"' || c == '\\') return mapped(text);
    }
    return word(text);
  }

  /** Any value, as Jackson writes it. */
  Reply mapped(Object value) {
    byte[] encoded = JsonMapper.shared().writeValueAsBytes(value);
    value().raw(encoded, encoded.length);
    return this;
  }

  Reply number(long number) {
    value().number(number);
    return this;
  }

  Reply flag(boolean flag) {
    value().raw(flag ? "true" : "false");
    return this;
  }

  Reply seconds(long millis) {
    value().thousandths(millis);
    return this;
  }

  Reply tenths(double number) {
    value().tenths(Math.round(number * 10));
    return this;
  }

  void thousandths(double number) {
    value().thousandths(Math.round(number * 1000));
  }

  void point(Located at) {
    value().raw('[').sixPlaces(at.longitude()).raw(',').sixPlaces(at.latitude()).raw(']');
  }

  void location(Located at) {
    name("location").point(at);
  }
}
