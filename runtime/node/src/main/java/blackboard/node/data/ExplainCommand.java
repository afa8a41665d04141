package blackboard.node.data;

import static java.nio.charset.StandardCharsets.UTF_8;

import blackboard.client.Explanation;
import blackboard.client.Match;
import blackboard.client.Progress;
import blackboard.client.Space;
import blackboard.program.RowExpiry;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code blackboard explain}, which answers in words rather than JSON. */
@Command(
    name = "explain",
    description =
        "Says why the space has not finished or, given a type, why its tuples have not fired.")
public final class ExplainCommand extends SpaceCommand {
  private static final Duration PATIENCE = Duration.ofSeconds(1);

  @Parameters(index = "0", arity = "0..1", paramLabel = "TYPE", description = "A tuple type.")
  private Optional<String> type = Optional.empty();

  @Parameters(
      index = "1..*",
      paramLabel = "FIELD=VALUE",
      description = "Only tuples with this value.")
  private List<String> fields = List.of();

  @Option(names = "--key", paramLabel = "VALUE", description = Where.KEY)
  private Optional<String> key = Optional.empty();

  @Option(
      names = "--limit",
      paramLabel = "N",
      description = "At most this many tuples or partitions. Default: ${DEFAULT-VALUE}.")
  private int limit = 20;

  @Override
  boolean run(Space space) {
    if (type.isEmpty()) {
      explainSpace(space);
      return true;
    }
    Match<Record> match =
        TupleJson.match(type.get(), Where.byName(fields, command), key, OrderText.NONE);
    List<Explanation<Record>> explanations = space.explain(match, limit);
    for (Explanation<Record> each : explanations) {
      say(
          "%s %s in partition %d"
              .formatted(
                  type.get(), new String(json.write(each.tuple()), UTF_8), each.partition()));
      each.reasons().forEach(reason -> say("  " + reason));
    }
    if (explanations.isEmpty())
      say(
          "No tuple matches "
              + match.under(space.async().schema())
              + ": it has fired or been taken, or has not arrived.");
    return true;
  }

  private void explainSpace(Space space) {
    Progress progress = space.await(PATIENCE);
    String name = space.spec().name();
    say(
        progress.finished()
            ? name + " has finished: no task can fire."
            : name + " has not finished: " + progress.reason());
    SpaceFigures figures = SpaceFigures.gather(space.async().within(PATIENCE)).join();
    figures.partitions().stream()
        .filter(partition -> !partition.waitsFor().isEmpty())
        .limit(limit)
        .forEach(partition -> say("  " + partition.waitsFor()));
    List<RowExpiry> expiries = space.async().schema().rowExpiries();
    for (SpaceFigures.RuleFigures rule : figures.rules()) {
      // The partitions have told of the rows that an expiry cannot move.
      if (rule.blocked() > 0 && expiries.stream().noneMatch(it -> it.name().equals(rule.name()))) {
        say(
            "Triggers of '%s' that wait for an input or a condition: %d"
                .formatted(rule.name(), rule.blocked()));
      }
      if (!rule.advice().isEmpty()) {
        say(rule.advice());
      }
    }
    space.spec().pausedRules().forEach(rule -> say("The rule '" + rule + "' is paused."));
    if (figures.parked() > 0)
      say("Failed tasks: " + figures.parked() + ", which 'blackboard parked' lists.");
    if (figures.inDoubt() > 0)
      say("Tuples in doubt: " + figures.inDoubt() + ", which 'blackboard in-doubt' lists.");
  }
}
