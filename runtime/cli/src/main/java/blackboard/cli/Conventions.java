package blackboard.cli;

import blackboard.client.BlackboardException;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.AccessDeniedException;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.NoSuchFileException;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutionException;
import picocli.CommandLine;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.UnmatchedArgumentException;

/**
 * How every command parses and fails. It exits with 2 when it was not understood and with 1 when it
 * fails. What a user can mend gets one line on stderr; only a bug gets a stack trace.
 */
public final class Conventions {
  private Conventions() {}

  /**
   * Applies them to a parser that already has its subcommands.
   *
   * @param mistake the product's own exception for what a user can mend
   */
  public static CommandLine apply(CommandLine parser, Class<? extends Exception> mistake) {
    return parser
        // Picocli's own writer hides a failed write even from checkError.
        .setOut(new PrintWriter(System.out, true, StandardCharsets.UTF_8))
        .setErr(new PrintWriter(System.err, true, StandardCharsets.UTF_8))
        .setExecutionStrategy(Conventions::run)
        .setExpandAtFiles(false)
        .setCaseInsensitiveEnumValuesAllowed(true)
        .setParameterExceptionHandler((unparsed, _) -> misunderstood(unparsed))
        .setExecutionExceptionHandler((failure, command, _) -> failed(failure, command, mistake));
  }

  private static int run(CommandLine.ParseResult parsed) {
    CommandLine command = parsed.asCommandLineList().getLast();
    // The JVM turns each byte of an argument that it cannot decode into U+FFFD.
    if (parsed.originalArgs().stream().anyMatch(argument -> argument.contains("\uFFFD"))) {
      complain(command, "an argument is not valid text in this locale; in JSON, escape U+FFFD");
      return CommandLine.ExitCode.SOFTWARE;
    }
    int status = new CommandLine.RunLast().execute(parsed);
    if (command.getOut().checkError()) {
      complain(command, "standard output is closed or full");
      return CommandLine.ExitCode.SOFTWARE;
    }
    return status;
  }

  private static int misunderstood(ParameterException unparsed) {
    CommandLine command = unparsed.getCommandLine();
    complain(command, String.valueOf(unparsed.getMessage()));
    UnmatchedArgumentException.printSuggestions(unparsed, command.getErr());
    if (command.getSubcommands().isEmpty()) {
      command.getErr().println("See '" + command.getCommandSpec().qualifiedName() + " --help'.");
    } else {
      command.usage(command.getErr());
    }
    return CommandLine.ExitCode.USAGE;
  }

  private static int failed(
      Throwable failure, CommandLine command, Class<? extends Exception> mistake) {
    boolean wrapper =
        failure instanceof CompletionException
            || failure instanceof ExecutionException
            || failure instanceof UncheckedIOException;
    if (wrapper && failure.getCause() != null) {
      return failed(failure.getCause(), command, mistake);
    }
    String message =
        switch (failure) {
          case NoSuchFileException e -> e.getFile() + ": no such file or folder";
          case AccessDeniedException e -> e.getFile() + ": permission denied";
          case FileAlreadyExistsException e -> e.getFile() + ": a file of that name exists";
          case BlackboardException _, IOException _, IllegalArgumentException _ ->
              failure.getMessage();
          default -> mistake.isInstance(failure) ? failure.getMessage() : null;
        };
    if (message == null) {
      failure.printStackTrace(command.getErr());
    } else {
      complain(command, message);
    }
    return CommandLine.ExitCode.SOFTWARE;
  }

  private static void complain(CommandLine command, String message) {
    command.getErr().println(command.getCommandSpec().root().name() + ": " + printable(message));
  }

  /** Text that may quote a user's data, without the characters that a terminal would obey. */
  public static String printable(String text) {
    return text.replaceAll("[\\p{Cc}&&[^\\n\\t]]", "?");
  }
}
