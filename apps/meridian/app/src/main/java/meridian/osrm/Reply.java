package meridian.osrm;

import blackboard.web.Response;
import java.io.ByteArrayOutputStream;
import java.util.function.Consumer;
import meridian.index.position.Located;
import tools.jackson.core.JsonGenerator;
import tools.jackson.databind.json.JsonMapper;

/** Writes a reply's JSON, with the forms of numbers and places that the services share. */
final class Reply {
  final JsonGenerator json;
  private final ByteArrayOutputStream bytes = new ByteArrayOutputStream(1024);
  private final char[] digits = new char[24];
  private final boolean withHints;

  Reply(Request request, long run) {
    withHints = request.withHints;
    json = JsonMapper.shared().createGenerator(bytes);
    json.writeStartObject().writeStringProperty("code", "Ok").writeNumberProperty("run", run);
  }

  Response finish() {
    json.writeEndObject().close();
    return Response.encodedJson(bytes.toByteArray());
  }

  <T> void array(String name, Iterable<T> values, Consumer<T> writer) {
    json.writeArrayPropertyStart(name);
    values.forEach(writer);
    json.writeEndArray();
  }

  /** The writer is to give only the fields of each object. */
  <T> void objects(String name, Iterable<T> values, Consumer<T> writer) {
    array(name, values, value -> object(() -> writer.accept(value)));
  }

  void object(Runnable fields) {
    json.writeStartObject();
    fields.run();
    json.writeEndObject();
  }

  void seconds(long millis) {
    decimal(millis, 3);
  }

  void tenths(double value) {
    decimal(Math.round(value * 10), 1);
  }

  void thousandths(double value) {
    decimal(Math.round(value * 1000), 3);
  }

  void point(Located at) {
    json.writeStartArray();
    decimal(at.longitude(), 6);
    decimal(at.latitude(), 6);
    json.writeEndArray();
  }

  void location(Located at) {
    json.writeName("location");
    point(at);
  }

  /** Writes a waypoint's fields. Snapping is too quick to need a hint, so that is empty. */
  void waypoint(Stop stop, Located snapped, String street) {
    if (withHints) {
      json.writeStringProperty("hint", "");
    }
    location(snapped);
    json.writeStringProperty("name", street).writeName("distance");
    thousandths(stop.metresFrom(snapped));
  }

  /** Writes a whole number with its point moved left, which is exact and needs no double. */
  private void decimal(long scaled, int places) {
    long rest = Math.abs(scaled);
    int start = digits.length;
    for (int place = 0; place <= places || rest > 0; place++, rest /= 10) {
      if (place == places && start < digits.length) {
        digits[--start] = '.';
      }
      if (place >= places || start < digits.length || rest % 10 != 0) {
        digits[--start] = (char) ('0' + rest % 10);
      }
    }
    if (scaled < 0) {
      digits[--start] = '-';
    }
    json.writeNumber(digits, start, digits.length - start);
  }
}
