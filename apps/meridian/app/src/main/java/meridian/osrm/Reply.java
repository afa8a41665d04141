package meridian.osrm;

import blackboard.web.Response;
import java.io.ByteArrayOutputStream;
import java.math.BigDecimal;
import java.util.function.Consumer;
import meridian.index.position.Located;
import tools.jackson.core.JsonGenerator;
import tools.jackson.databind.json.JsonMapper;

/** Writes a reply's JSON, with the forms of numbers and places that the services share. */
final class Reply {
  final JsonGenerator json;
  private final ByteArrayOutputStream bytes = new ByteArrayOutputStream(1024);

  Reply(long run) {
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

  private void decimal(long scaled, int places) {
    json.writeNumber(BigDecimal.valueOf(scaled, places));
  }
}
