package blackboard.net;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.FileDescriptor;
import java.io.FileOutputStream;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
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

  private static final long RETRY_NANOS = 50_000_000;

  private static volatile @Nullable Fatal armed;

  private final Runtime runtime = Runtime.getRuntime();
  private final FileOutputStream err = new FileOutputStream(FileDescriptor.err);
  private final Thread deadline = new Thread(null, this::haltWhenDue, "fatal", 128 << 10);
  private final String program;
  private final byte[] noMemory;
  private volatile @Nullable Throwable first;
  private volatile String failedThread = "";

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
    var _ = fatal.describe(new OutOfMemoryError(Thread.currentThread().getName()));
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
  public static void endSoon(Throwable failure) {
    Fatal fatal = armed;
    if (fatal != null) fatal.note(failure);
  }

  /** Later failures may only follow from the first. */
  private synchronized void note(Throwable failure) {
    if (first == null) {
      failedThread = Thread.currentThread().getName();
      first = failure;
      LockSupport.unpark(deadline);
    }
  }

  private void end(Throwable failure) {
    try {
      note(failure);
      err.write(lastWords());
    } catch (IOException _) {
      // There is nobody to tell.
    } finally {
      runtime.halt(EXIT_CODE);
    }
  }

  /** A full heap often has room again in a moment, when whoever filled it has failed too. */
  private byte[] lastWords() {
    long due = System.nanoTime() + GRACE_NANOS / 2;
    do {
      try {
        return describe(first);
      } catch (OutOfMemoryError _) {
        LockSupport.parkNanos(RETRY_NANOS);
      }
    } while (System.nanoTime() - due < 0);
    return noMemory;
  }

  private byte[] describe(@Nullable Throwable failure) {
    var text = new StringWriter();
    text.append(program).append(": stopping, because thread ");
    text.append(failedThread).append(" failed\n");
    if (failure != null) failure.printStackTrace(new PrintWriter(text));
    return text.toString().getBytes(UTF_8);
  }

  private void haltWhenDue() {
    while (first == null) LockSupport.park();
    long due = System.nanoTime() + GRACE_NANOS;
    for (long left = GRACE_NANOS; left > 0; left = due - System.nanoTime()) {
      LockSupport.parkNanos(left);
    }
    runtime.halt(EXIT_CODE);
  }
}
