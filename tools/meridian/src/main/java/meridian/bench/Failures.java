package meridian.bench;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;

/** The requests that failed, counted by their driver, service and status. Any thread may add. */
final class Failures {
  private record Kind(int driver, int service, int status) {}

  private final Map<Kind, BenchReport.Failure> byKind = new ConcurrentHashMap<>();
  private final int driver;

  /** Drivers and services are numbered from 0 here, and from 1 in a report. */
  Failures(int driver) {
    this.driver = driver;
  }

  void add(int service, double time, int status, byte[] body) {
    int second = (int) Math.floor(time);
    byKind.compute(
        new Kind(driver + 1, service + 1, status),
        (kind, before) ->
            new BenchReport.Failure(
                kind.driver,
                kind.service,
                status,
                before == null ? 1 : before.count() + 1,
                before == null ? second : Math.min(second, before.firstSecond()),
                before == null ? second : Math.max(second, before.lastSecond()),
                before == null ? describe(status, body) : before.example()));
  }

  void addAll(List<BenchReport.Failure> ofAnotherDriver) {
    ofAnotherDriver.forEach(it -> byKind.put(new Kind(it.driver(), it.service(), it.status()), it));
  }

  /** The earliest first. */
  List<BenchReport.Failure> list() {
    return byKind.values().stream()
        .sorted(
            Comparator.comparingInt(BenchReport.Failure::firstSecond)
                .thenComparingInt(BenchReport.Failure::driver)
                .thenComparingInt(BenchReport.Failure::service))
        .toList();
  }

  /** By status. */
  Map<Integer, String> firstExamples() {
    var examples = new TreeMap<Integer, String>();
    list().forEach(it -> examples.putIfAbsent(it.status(), it.example()));
    return examples;
  }

  private static String describe(int status, byte[] body) {
    String text = new String(body, UTF_8);
    return status >= 1 ? text : NoReply.describe(status) + (text.isEmpty() ? "" : ": " + text);
  }
}
