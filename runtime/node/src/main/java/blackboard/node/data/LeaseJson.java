package blackboard.node.data;

import blackboard.client.BlackboardException.Reason;
import blackboard.client.BlackboardException.Refused;
import blackboard.client.Completion;
import blackboard.client.takes.CompletionSource;
import blackboard.program.Schema;
import java.io.ByteArrayInputStream;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;

/** Many leases as JSON: an array, or values one after another. */
public final class LeaseJson {
  private LeaseJson() {}

  public static List<String> names(TupleJson json, byte[] text) {
    return all(json, text, LeaseJson::name);
  }

  public static CompletionSource completions(TupleJson json, byte[] text) {
    return earlier -> all(json, text, parser -> completion(json, parser, earlier));
  }

  public static CompletionSource completion(TupleJson json, String lease, byte[] outputs) {
    return earlier -> List.of(new Completion(lease, json.tuplesByType(outputs, earlier)));
  }

  private static <T> List<T> all(TupleJson json, byte[] text, Function<JsonParser, T> reader) {
    List<T> all = new ArrayList<>();
    json.values(new ByteArrayInputStream(text), "leases", parser -> all.add(reader.apply(parser)));
    return all;
  }

  private static Completion completion(
      TupleJson json, JsonParser parser, Optional<Schema> earlier) {
    if (!parser.isExpectedStartObjectToken()) throw noCompletion();
    String lease = null;
    List<Record> outputs = List.of();
    for (String field = parser.nextName(); field != null; field = parser.nextName()) {
      parser.nextToken();
      switch (field) {
        case "lease" -> lease = name(parser);
        case "outputs" -> outputs = json.tuplesByType(parser, earlier);
        default -> throw noCompletion();
      }
    }
    if (lease == null) throw noCompletion();
    return new Completion(lease, outputs);
  }

  private static Refused noCompletion() {
    return new Refused(
        Reason.INVALID,
        "expected objects such as {\"lease\": ID, \"outputs\": {\"Type\": [{...}]}}");
  }

  private static String name(JsonParser parser) {
    if (parser.hasToken(JsonToken.VALUE_STRING)) return parser.getString();
    throw new Refused(Reason.INVALID, "a lease is named by a string, not by " + parser.getString());
  }
}
