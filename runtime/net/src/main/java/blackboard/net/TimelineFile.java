package blackboard.net;

import blackboard.wire.Timeline;
import com.sun.management.GarbageCollectionNotificationInfo;
import java.io.IOException;
import java.io.Writer;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.nio.file.Files;
import java.nio.file.InvalidPathException;
import java.nio.file.Path;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import javax.management.Notification;
import javax.management.NotificationEmitter;
import javax.management.openmbean.CompositeData;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a process's timeline in the folder that {@value #VARIABLE} names. The first line is the
 * command, and each other has a kind, the microseconds since 1970, and the figures. Whoever notes a
 * line never waits for the disk.
 */
public final class TimelineFile implements Timeline {
  private static final String VARIABLE = "BLACKBOARD_TIMELINE";
  private static final int MOST_WAITING = 1 << 16;
  private static final long WRITE_NANOS = 200_000_000;

  /** This process's, which is {@link Timeline#NONE} unless the variable is set. */
  public static final Timeline OWN = in(System.getenv(VARIABLE));

  private record Line(String kind, Instant at, long[] figures) {}

  private final ThreadMXBean threads = ManagementFactory.getThreadMXBean();
  private final BlockingQueue<Line> waiting = new ArrayBlockingQueue<>(MOST_WAITING);
  private final AtomicLong lost = new AtomicLong();
  private final Writer out;

  private TimelineFile(Writer out) {
    this.out = out;
  }

  static Timeline in(@Nullable String folder) {
    if (folder == null || folder.isEmpty()) {
      return NONE;
    }
    try {
      Path path = Path.of(folder, ProcessHandle.current().pid() + ".timeline");
      Files.createDirectories(Path.of(folder));
      var file = new TimelineFile(Files.newBufferedWriter(path));
      file.start();
      return file;
    } catch (IOException | InvalidPathException e) {
      warn(e);
      return NONE;
    }
  }

  private void start() throws IOException {
    out.write(System.getProperty("sun.java.command", "").replace('\n', ' ') + "\n");
    for (var collector : ManagementFactory.getGarbageCollectorMXBeans()) {
      if (collector instanceof NotificationEmitter emitter) {
        emitter.addNotificationListener((news, _) -> noteCollection(news), null, null);
      }
    }
    Runtime.getRuntime().addShutdownHook(new Thread(this::writeWaiting));
    Thread.ofPlatform()
        .daemon()
        .name("timeline")
        .start(() -> {
          while (writeWaiting()) {
            LockSupport.parkNanos(WRITE_NANOS);
          }
        });
  }

  private void noteCollection(Notification news) {
    var collection = GarbageCollectionNotificationInfo.from((CompositeData) news.getUserData());
    boolean isConcurrent = collection.getGcName().endsWith("Cycles");
    note(isConcurrent ? "collection" : "pause", collection.getGcInfo().getDuration() * 1000);
  }

  /** Returns whether the file can still be written. */
  private synchronized boolean writeWaiting() {
    try {
      for (Line line; (line = waiting.poll()) != null; ) {
        out.write(line.kind + " " + ChronoUnit.MICROS.between(Instant.EPOCH, line.at));
        for (long figure : line.figures) {
          out.write(" " + figure);
        }
        out.write('\n');
      }
      out.flush();
      if (lost.get() > 0) {
        note("lost", lost.getAndSet(0));
      }
      return true;
    } catch (IOException e) {
      warn(e);
      return false;
    }
  }

  private static void warn(Exception cause) {
    System.err.println("No timeline can be kept in the folder " + VARIABLE + " names: " + cause);
  }

  @Override
  public boolean isKept() {
    return true;
  }

  @Override
  public void note(String kind, long... figures) {
    if (!waiting.offer(new Line(kind, Instant.now(), figures))) {
      lost.incrementAndGet();
    }
  }

  @Override
  public long threadNanos() {
    return threads.getCurrentThreadCpuTime();
  }
}
