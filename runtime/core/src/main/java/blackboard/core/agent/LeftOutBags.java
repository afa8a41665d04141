package blackboard.core.agent;

import blackboard.core.room.Surroundings.Verdict;
import blackboard.program.Discards;
import blackboard.program.Schema;
import blackboard.wire.control.ControlReply;
import blackboard.wire.control.ControlRequest;
import blackboard.wire.space.SpaceSpec;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;

/** Asks a space's earlier programs whether the tasks of a bag that it has left out may go. */
final class LeftOutBags {
  private record Question(int revision, int type) {}

  private final int space;
  private final NodeParts parts;
  private final AgentCalls calls;
  private final Jars jars;
  private final Map<Question, Verdict> answers = new ConcurrentHashMap<>();
  private final Set<Question> asking = ConcurrentHashMap.newKeySet();

  LeftOutBags(int space, NodeParts parts, AgentCalls calls, Jars jars) {
    this.space = space;
    this.parts = parts;
    this.calls = calls;
    this.jars = jars;
  }

  /** Any thread may ask. After a failure, the next question tries again. */
  Verdict verdict(int revision, int type) {
    var question = new Question(revision, type);
    Verdict last = answers.getOrDefault(question, new Verdict.NotYet("it is being loaded"));
    if (last instanceof Verdict.NotYet && asking.add(question)) {
      parts.network().execute(() -> askHistory(question));
    }
    return last;
  }

  private void askHistory(Question question) {
    calls.report(
        new ControlRequest.GetHistory(space),
        reply -> {
          if (reply instanceof ControlReply.History history && !history.known().isEmpty()) {
            askLast(question, history.known());
          } else {
            fail(question, "the control group does not answer");
          }
        });
  }

  private void askLast(Question question, List<SpaceSpec> among) {
    SpaceSpec spec = among.getLast();
    Consumer<Schema> judge =
        schema -> {
          if (among.size() == 1 || Discards.canTell(spec, schema, question.type)) {
            answer(question, new Verdict.Known(Discards.objection(spec, schema, question.type)));
          } else {
            askLast(question, among.subList(0, among.size() - 1));
          }
        };
    jars.find(
        spec.program(),
        jar ->
            jar.ifPresentOrElse(
                it ->
                    LocalSpace.define(parts, it, spec.layout(), judge, why -> fail(question, why)),
                () -> fail(question, "no node that answers has its jar")));
  }

  private void fail(Question question, String why) {
    answer(question, new Verdict.NotYet(why));
  }

  private void answer(Question question, Verdict verdict) {
    answers.put(question, verdict);
    asking.remove(question);
  }
}
