package blackboard.node;

import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Path;
import java.util.stream.Stream;

/** The outcome of a {@code blackboard} command that was run inside the test's process. */
public record Ran(int exit, String out, String err) {
  public static Ran on(Path cluster, Stream<String> words) {
    String[] args =
        Stream.concat(words, Stream.of("--cluster", cluster.toString())).toArray(String[]::new);
    var out = new StringWriter();
    var err = new StringWriter();
    int exit =
        Main.commandLine(args)
            .setOut(new PrintWriter(out, true))
            .setErr(new PrintWriter(err, true))
            .execute(args);
    return new Ran(exit, out.toString(), err.toString());
  }
}
