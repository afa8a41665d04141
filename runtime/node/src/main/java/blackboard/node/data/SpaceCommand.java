package blackboard.node.data;

import blackboard.cli.Conventions;
import blackboard.client.Blackboard;
import blackboard.client.Match;
import blackboard.client.Space;
import blackboard.node.command.ClusterOption;
import blackboard.node.command.CommandException;
import blackboard.node.command.SpaceOption;
import java.io.IOException;
import java.io.PrintWriter;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.Callable;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;
import picocli.CommandLine.TypeConversionException;

/** What the commands on one space share. Each result is one line of JSON. */
@SuppressWarnings("NullAway.Init")
abstract class SpaceCommand implements Callable<Integer> {
  /** The exit code of a command that worked and found nothing, or a space that has not finished. */
  static final int NOTHING = 3;

  @Mixin private ClusterOption cluster;

  @Mixin private SpaceOption spaceOption;

  @Option(
      names = "--timeout",
      paramLabel = "SECONDS",
      defaultValue = "30",
      converter = Seconds.class,
      description = "How long to retry while the cluster cannot answer. Default: ${DEFAULT-VALUE}.")
  private Duration timeout;

  @Spec CommandSpec command;

  Blackboard connection;
  TupleJson json;

  /** Reads a number of seconds, which may have a fraction. */
  static final class Seconds implements ITypeConverter<Duration> {
    @Override
    public Duration convert(String text) {
      if (!text.matches("\\d{1,9}(\\.\\d+)?")) {
        throw new TypeConversionException("'" + text + "' is not a number of seconds");
      }
      return Duration.ofMillis(Math.round(Double.parseDouble(text) * 1000));
    }
  }

  /** A tuple type and the fields that narrow it. */
  @SuppressWarnings("NullAway.Init")
  static final class Where {
    static final String KEY = "Only this key, for a type that computes it.";

    @Parameters(index = "0", paramLabel = "TYPE", description = "The tuple type.")
    private String type;

    @Parameters(
        index = "1..*",
        paramLabel = "FIELD=VALUE",
        description = "Only tuples with this value.")
    private List<String> fields = List.of();

    @Option(names = "--key", paramLabel = "VALUE", description = KEY)
    private Optional<String> key = Optional.empty();

    @Option(
        names = "--order-by",
        paramLabel = "[-]FIELD",
        description = "In the order of a sorted index; with a minus, greatest first.")
    private Optional<String> orderBy = Optional.empty();

    @Option(
        names = "--from",
        paramLabel = "VALUE",
        description = "Only where the field of --order-by is at least this.")
    private Optional<String> from = Optional.empty();

    @Option(
        names = "--below",
        paramLabel = "VALUE",
        description = "Only where the field of --order-by is less than this.")
    private Optional<String> below = Optional.empty();

    @Spec(Spec.Target.MIXEE)
    private CommandSpec command;

    Match<Record> match() {
      return TupleJson.match(
          type, byName(fields, command), key, new OrderText(orderBy, from, below));
    }

    /** The parser's own maps let the last of two values for one field stand for both. */
    static Map<String, String> byName(List<String> pairs, CommandSpec command) {
      Map<String, String> fields = new LinkedHashMap<>();
      for (String pair : pairs) {
        String[] parts = pair.split("=", 2);
        if (parts.length < 2 || fields.put(parts[0], parts[1]) != null) {
          throw new ParameterException(
              command.commandLine(),
              parts.length < 2
                  ? "'" + pair + "' is not of the form FIELD=VALUE"
                  : "give " + parts[0] + " only once");
        }
      }
      return fields;
    }
  }

  /** How long to wait for a match. */
  @SuppressWarnings("NullAway.Init")
  static final class Wait {
    @Option(
        names = "--wait",
        paramLabel = "SECONDS",
        defaultValue = "0",
        converter = Seconds.class,
        description = "How long to wait for a match. Default: ${DEFAULT-VALUE}.")
    Duration time;
  }

  /** An idempotency key. */
  static final class Once {
    @Option(
        names = "--once",
        paramLabel = "KEY",
        description = "Repeated with the same key within 10 minutes, it applies once in all.")
    private Optional<String> key = Optional.empty();

    Space apply(Space space, String part) {
      return key.map(given -> space.once(given + part)).orElse(space);
    }
  }

  /** Returns whether it found what it was asked for. */
  abstract boolean run(Space space) throws IOException;

  @Override
  public final Integer call() throws IOException {
    try (Blackboard opened = cluster.open(timeout)) {
      connection = opened;
      Space space = connection.space(spaceOption.name()).within(timeout);
      json = new TupleJson(space.async());
      return run(space) ? 0 : NOTHING;
    }
  }

  /** Prints values, or fails the command. */
  final void print(List<?> values) {
    PrintWriter out = command.commandLine().getOut();
    out.print(json.lines(values));
    if (out.checkError()) throw new CommandException("standard output is closed or full");
  }

  final void say(String line) {
    command.commandLine().getOut().println(Conventions.printable(line));
  }

  /** Returns whether it could be written. */
  final boolean note(String message) {
    PrintWriter err = command.commandLine().getErr();
    err.println(message);
    return !err.checkError();
  }
}
