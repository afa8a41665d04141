package blackboard.node.data;

import blackboard.client.AsyncSpace;
import blackboard.client.InDoubt;
import blackboard.client.Progress;
import blackboard.client.SpaceInfo;
import blackboard.program.Layout;
import blackboard.program.RuleDef;
import blackboard.program.Schema;
import blackboard.program.TupleType;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;

/** The JSON documents that the commands and the HTTP service both give. */
public final class Documents {
  private Documents() {}

  /** An object that keeps its fields in the order given: a name, its value, a name, and so on. */
  public static Map<String, Object> object(Object... namesAndValues) {
    Map<String, Object> object = new LinkedHashMap<>();
    for (int i = 0; i < namesAndValues.length; i += 2)
      object.put((String) namesAndValues[i], namesAndValues[i + 1]);
    return object;
  }

  public static Map<String, Object> progress(Progress progress) {
    Map<String, Object> document =
        object("finished", progress.finished(), "failed_tasks", progress.parked());
    if (!progress.finished()) document.put("reason", progress.reason());
    progress.goal().ifPresent(goal -> document.put("goal", goal));
    return document;
  }

  public static List<Map<String, Object>> tuples(InDoubt listed) {
    return listed.tuples().stream()
        .map(it ->
            object(
                "id",
                it.id(),
                "partition",
                it.partition(),
                "type",
                it.type(),
                "tuple",
                it.tuple(),
                "age_ms",
                it.ageMillis(),
                "reached_nobody",
                it.reachedNobody(),
                "obstacle",
                it.obstacle()))
        .toList();
  }

  public static Map<String, Object> resolved(InDoubt.Resolved resolved, boolean discarded) {
    return discarded
        ? object("discarded", resolved.count())
        : object("returned", resolved.count(), "left", resolved.left());
  }

  public static Map<String, Object> spec(SpaceInfo spec) {
    return object(
        "name", spec.name(),
        "partitions", spec.partitions(),
        "revision", spec.revision(),
        "program", spec.program(),
        "traced", spec.traced(),
        "paused_rules", spec.pausedRules());
  }

  /** A space with its tuple types, rules and queries. */
  public static Map<String, Object> program(AsyncSpace space) {
    Schema schema = space.schema();
    Map<String, Object> document = spec(space.spec());
    document.put("in_runs", schema.inRuns());
    document.put("types", schema.types().stream().map(type -> type(schema, type)).toList());
    document.put("rules", schema.rules().stream().map(Documents::rule).toList());
    document.put(
        "queries",
        schema.queries().stream()
            .map(query -> object("name", query.name(), "fields", Layout.fieldsOf(query.question())))
            .toList());
    return document;
  }

  private static Map<String, Object> type(Schema schema, TupleType type) {
    Layout.Type stored = schema.layout().types().get(type.id());
    return object(
        "name", type.name(),
        "kind", stored.kind().name().toLowerCase(Locale.ROOT),
        "key", stored.keyField(),
        "fields", Layout.fieldsOf(type.recordClass()));
  }

  private static Map<String, Object> rule(RuleDef rule) {
    var inputs =
        rule.inputs().stream()
            .map(input ->
                object(
                    "type",
                    input.type().name(),
                    "how",
                    input.kind().name().toLowerCase(Locale.ROOT)))
            .toList();
    return object("name", rule.name(), "trigger", rule.trigger().name(), "inputs", inputs);
  }
}
