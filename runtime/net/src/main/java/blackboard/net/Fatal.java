package blackboard.net;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.FileDescriptor;
import java.io.FileOutputStream;
import java.io.IOException;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;

/**
 * Ends a server's process when one of its threads has failed. The heap may be full by then, so all
 * that this needs is made beforehand. A program that only uses the client never arms it.
 */
public final class Fatal {
  private static final int EXIT_CODE = 1;

  /** How long the last words may take, since stderr can be a pipe that nobody reads. */
  private static final long GRACE_NANOS = 3_000_000_000L;

  private static volatile @Nullable Fatal armed;

  private final Runtime runtime = Runtime.getRuntime();
  private final FileOutputStream err = new FileOutputStream(FileDescriptor.err);
  private final Thread deadline = new Thread(null, this::haltWhenDue, "fatal", 128 << 10);
  private final String program;
  private final byte[] noMemory;
  private volatile boolean ending;

  private Fatal(String program) {
    this.program = program;
    noMemory = (program + ": stopping, out of memory; raise -Xmx\n").getBytes(UTF_8);
  }

  /** From now on, whatever a thread leaves uncaught ends the process. */
  public static void arm(String program) {
    var fatal = new Fatal(program);
    // Loads the JDK's classes for halting, and links the calls that it will be too late to link.
    var _ = fatal.runtime.removeShutdownHook(fatal.deadline);
    try {
      Class.forName("java.lang.Shutdown");
    } catch (ClassNotFoundException e) {
      throw new IllegalStateException(e);
    }
    LockSupport.parkNanos(System.nanoTime() & 1);
    fatal.deadline.setDaemon(true);
    fatal.deadline.start();
    armed = fatal;
    Thread.setDefaultUncaughtExceptionHandler((_, failure) -> fatal.end(failure));
  }

  /** Ends the process now, if this is armed. For a thread whose failures are caught. */
  public static void failed(Throwable failure) {
    Fatal fatal = armed;
    if (fatal != null) fatal.end(failure);
  }

  /** Ends the process in a few seconds, if this is armed and it has not ended in good order. */
  public static void endSoon() {
    Fatal fatal = armed;
    if (fatal != null) {
      fatal.ending = true;
      LockSupport.unpark(fatal.deadline);
    }
  }

  private void end(Throwable failure) {
    try {
      endSoon();
      try {
        System.err.println(
            program + ": stopping, because thread " + Thread.currentThread().getName() + " failed");
        failure.printStackTrace();
      } catch (OutOfMemoryError _) {
        err.write(noMemory);
      }
    } catch (IOException _) {
      // There is nobody to tell.
    } finally {
      runtime.halt(EXIT_CODE);
    }
  }

  private void haltWhenDue() {
    while (!ending) LockSupport.park();
    long due = System.nanoTime() + GRACE_NANOS;
    for (long left = GRACE_NANOS; left > 0; left = due - System.nanoTime()) {
      LockSupport.parkNanos(left);
    }
    runtime.halt(EXIT_CODE);
  }
}
