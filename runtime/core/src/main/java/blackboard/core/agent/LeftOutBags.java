package blackboard.core.agent;

import blackboard.program.Discards;
import blackboard.program.Schema;
import blackboard.wire.control.ControlReply;
import blackboard.wire.control.ControlRequest;
import blackboard.wire.space.SpaceSpec;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/** Asks a space's earlier programs whether the tasks of a bag that it has left out may go. */
final class LeftOutBags {
  private record Question(int revision, int type) {}

  private final int space;
  private final NodeParts parts;
  private final AgentCalls calls;
  private final Jars jars;
  private final Map<Question, CompletableFuture<Optional<String>>> answers = new HashMap<>();

  LeftOutBags(int space, NodeParts parts, AgentCalls calls, Jars jars) {
    this.space = space;
    this.parts = parts;
    this.calls = calls;
    this.jars = jars;
  }

  /** Any thread may ask. A failure is handed out once, and the next question starts afresh. */
  synchronized CompletableFuture<Optional<String>> objection(int revision, int type) {
    var question = new Question(revision, type);
    var answer =
        answers.computeIfAbsent(
            question,
            _ -> history().thenCompose(all -> Discards.lastObjection(all, type, this::load)));
    if (answer.isCompletedExceptionally()) answers.remove(question);
    return answer;
  }

  private CompletableFuture<List<SpaceSpec>> history() {
    var history = new CompletableFuture<List<SpaceSpec>>();
    parts.network().execute(() ->
        calls.report(new ControlRequest.GetHistory(space), reply -> {
          if (reply instanceof ControlReply.History found) history.complete(found.known());
          else fail(history, "the control group does not answer");
        }));
    return history;
  }

  private CompletableFuture<Schema> load(SpaceSpec spec) {
    var schema = new CompletableFuture<Schema>();
    parts.network().execute(() ->
        jars.find(spec.program(), jar ->
            jar.ifPresentOrElse(
                it -> LocalSpace.define(parts, it, spec.layout(), schema::complete, why -> fail(schema, why)),
                () -> fail(schema, "no node that answers has its jar"))));
    return schema;
  }

  private static void fail(CompletableFuture<?> future, String why) {
    future.completeExceptionally(new IllegalStateException(why));
  }
}
