package blackboard.node.process;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.util.concurrent.TimeUnit;

/**
 * Guesses whether this process's container or machine is stopping with it. A wrong guess is safe.
 */
final class Shutdown {
  private static final long ANSWER_MILLIS = 500;

  private Shutdown() {}

  static boolean isUnderWay() {
    // A container ends with its first process.
    return ProcessHandle.current().pid() == 1 || systemdIsStopping();
  }

  private static boolean systemdIsStopping() {
    try {
      Process query = new ProcessBuilder("systemctl", "is-system-running").start();
      try {
        return query.waitFor(ANSWER_MILLIS, TimeUnit.MILLISECONDS)
            && "stopping".equals(query.inputReader(UTF_8).readLine());
      } finally {
        query.destroy();
      }
    } catch (IOException _) {
      return false;
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
      return false;
    }
  }
}
