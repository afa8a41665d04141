package blackboard.node.data;

import blackboard.client.BlackboardException.Reason;
import blackboard.client.BlackboardException.Refused;
import blackboard.client.Completion;
import java.util.List;
import tools.jackson.databind.JsonNode;

/** Many leases as JSON: an array, or values one after another. */
public final class LeaseJson {
  private LeaseJson() {}

  public static List<String> names(TupleJson json, byte[] text) {
    return json.values(text).stream().map(LeaseJson::name).toList();
  }

  public static List<Completion> completions(TupleJson json, byte[] text) {
    return json.values(text).stream().map(each -> completion(json, each)).toList();
  }

  private static Completion completion(TupleJson json, JsonNode node) {
    if (!node.has("lease") || node.size() != (node.has("outputs") ? 2 : 1)) {
      throw new Refused(
          Reason.INVALID,
          "expected objects such as {\"lease\": ID, \"outputs\": {\"Type\": [{...}]}}");
    }
    return new Completion(name(node.path("lease")), json.tuplesByType(node.path("outputs")));
  }

  private static String name(JsonNode node) {
    if (node.isString()) return node.stringValue();
    throw new Refused(Reason.INVALID, "a lease is named by a string, not by " + node.getNodeType());
  }
}
