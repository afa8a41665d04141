import static java.time.temporal.ChronoUnit.MINUTES;
import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.summarizingInt;
import static org.assertj.core.api.Assertions.assertThat;

import blackboard.client.Match;
import blackboard.client.Space;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class WindowsTest {
  private static final int SENSORS = 20;
  private static final Instant START = Instant.parse("2026-03-01T08:00:00Z");

  private record Minute(long sensor, Instant start) {}

  private final Cluster cluster = Cluster.shared();
  private final Random random = new Random(1);

  @Test
  void eachReadingIsInOneAverageOrIsLateWhileANodeDies() {
    Space speeds = cluster.deploy("Windows");
    var timely = new ArrayList<Windows.Reading>();
    var late = new ArrayList<Windows.Late>();
    Instant closedBefore = Instant.MIN;
    for (int round = 0; round < 30; round++) {
      Instant now = START.plusSeconds(20L * round);
      var tuples = new ArrayList<Record>();
      for (int i = 0; i < 200; i++) {
        Instant at = now.plusSeconds(random.nextInt(-30, 20));
        var reading = new Windows.Reading(random.nextInt(SENSORS), at, random.nextInt(130));
        tuples.add(reading);
        if (at.isBefore(closedBefore)) {
          late.add(new Windows.Late(reading.sensor(), at, reading.kmh()));
        } else {
          timely.add(reading);
        }
      }
      tuples.addAll(watermarks(now));
      // A stale watermark must not open a minute again.
      tuples.addAll(watermarks(START));
      speeds.write(tuples);
      closedBefore = now.truncatedTo(MINUTES);
      if (round == 15) cluster.kill(2);
    }
    speeds.write(watermarks(START.plusSeconds(3600)));
    cluster.restart();
    Cluster.finish(speeds);

    assertThat(speeds.readAll(Match.of(Windows.Average.class)))
        .containsExactlyInAnyOrderElementsOf(averagesOf(timely));
    assertThat(speeds.readAll(Match.of(Windows.Late.class)))
        .isNotEmpty()
        .containsExactlyInAnyOrderElementsOf(late);
  }

  private static List<Windows.Watermark> watermarks(Instant before) {
    return LongStream.range(0, SENSORS).mapToObj(id -> new Windows.Watermark(id, before)).toList();
  }

  private static List<Windows.Average> averagesOf(List<Windows.Reading> readings) {
    var averages = new ArrayList<Windows.Average>();
    readings.stream()
        .collect(
            groupingBy(
                it -> new Minute(it.sensor(), it.at().truncatedTo(MINUTES)),
                summarizingInt(Windows.Reading::kmh)))
        .forEach((minute, kmh) ->
            averages.add(
                new Windows.Average(
                    minute.sensor(), minute.start(), kmh.getCount(), kmh.getAverage())));
    return averages;
  }
}
