import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.TimeUnit;

/** Runs a process to its end. */
final class Command {
  private Command() {}

  record Result(int exit, String out, String err) {
    /** The output of a command that had to succeed. */
    String ok() {
      assertThat(exit).as("exit code, after%n%s%s", out, err).isZero();
      return out;
    }
  }

  static Result run(ProcessBuilder command) {
    try {
      Path out = Files.createTempFile("command", ".out");
      Path err = Files.createTempFile("command", ".err");
      command.environment().put("JAVA_HOME", System.getProperty("java.home"));
      Process process = command.redirectOutput(out.toFile()).redirectError(err.toFile()).start();
      if (!process.waitFor(10, TimeUnit.MINUTES)) {
        process.destroyForcibly().waitFor();
      }
      var result = new Result(process.exitValue(), Files.readString(out), Files.readString(err));
      Files.delete(out);
      Files.delete(err);
      return result;
    } catch (IOException | InterruptedException e) {
      throw new AssertionError("could not run " + command.command(), e);
    }
  }
}
