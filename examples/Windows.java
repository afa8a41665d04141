import blackboard.api.Program;
import blackboard.api.Rules;
import java.time.Duration;
import java.time.Instant;

/**
 * Averages the speeds that each sensor has seen in each minute. It goes by event time, which is the
 * time in a reading, so the results are the same however long the readings take to arrive.
 *
 * <p>A {@code Watermark} says that a sensor has sent all its readings before some instant, and
 * closes the minutes that have ended by then. Both have the sensor as their key, so a watermark
 * never overtakes a reading that its client wrote earlier. A source whose readings may be out of
 * order by five seconds keeps its watermarks that far behind, and sends them while it is quiet too.
 */
public class Windows implements Program {
  public record Reading(long sensor, Instant at, int kmh) {}

  public record Watermark(long sensor, Instant before) {}

  public record Average(long sensor, Instant start, long count, double kmh) {}

  /** A reading that came after its minute had closed. */
  public record Late(long sensor, Instant at, int kmh) {}

  record Window(long sensor, long minute, long count, long sum) {
    Window plus(Reading reading) {
      return new Window(sensor, minute, count + 1, sum + reading.kmh());
    }

    Average average() {
      return new Average(sensor, Instant.ofEpochSecond(minute * 60), count, (double) sum / count);
    }
  }

  record Closed(long sensor, long beforeMinute) {}

  private static long minuteOf(Instant instant) {
    return Math.floorDiv(instant.getEpochSecond(), 60);
  }

  @Override
  public void define(Rules rules) {
    var sensors = rules.hashed(Long.class);
    var windows = rules.table(Window.class, sensors, Window::sensor, Window::minute);
    var progress = rules.table(Closed.class, sensors, Closed::sensor);
    var averages = rules.bag(Average.class, sensors, Average::sensor);
    var late = rules.bag(Late.class, sensors, Late::sensor).expireAfter(Duration.ofDays(1));

    rules
        .rule("add", rules.bag(Reading.class, sensors, Reading::sensor))
        .with(progress.slot())
        .with(windows.rows())
        .fire((reading, closed, open, out) -> {
          long minute = minuteOf(reading.at());
          if (closed.exists() && minute < closed.get().beforeMinute()) {
            out.emit(late, new Late(reading.sensor(), reading.at(), reading.kmh()));
          } else {
            open.put(open.get(minute, new Window(reading.sensor(), minute, 0, 0)).plus(reading));
          }
        });

    rules
        .rule("close", rules.bag(Watermark.class, sensors, Watermark::sensor))
        .with(progress.slot())
        .with(windows.rows())
        .fire((watermark, closed, open, out) -> {
          long end = minuteOf(watermark.before());
          if (closed.exists() && end <= closed.get().beforeMinute()) return;
          closed.set(new Closed(watermark.sensor(), end));
          for (Window window : open.range(Long.MIN_VALUE, end)) {
            open.remove(window.minute());
            out.emit(averages, window.average());
          }
        });
  }
}
