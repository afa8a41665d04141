package meridian.bench;

import java.io.PrintStream;
import java.util.List;
import meridian.bench.Latencies.Summary;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.PropertyNamingStrategies;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.ObjectNode;

/** Prints a report for people or for programs. */
public record ReportPrinter(BenchReport report, PrintStream out) {
  private static final int MAIN_JOB_EDGES = 49_000_000;
  private static final int MAIN_JOB_SECONDS = 600;
  private static final int MAX_FAULTS_SHOWN = 10;

  public void json(boolean withTimeline) {
    ObjectNode json =
        JsonMapper.builder()
            .propertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE)
            .build()
            .valueToTree(report);
    if (!withTimeline) {
      json.remove("timeline");
    }
    out.println(json);
  }

  public void timeline() {
    out.println("second  updates fresh p99   ack p99  lookups       p99     p99.9     worst");
    for (BenchReport.Second second : report.timeline()) {
      out.printf(
          "%6d %,8d %9s %9s %,8d %9s %9s %9s%n",
          second.second(),
          second.freshness().count(),
          millis(second.freshness().p99()),
          millis(second.acknowledgements().p99()),
          second.lookups().count(),
          millis(second.lookups().p99()),
          millis(second.lookups().p999()),
          millis(second.lookups().worst()));
    }
    out.println();
  }

  /** All of the {@link #table} that is known before the answers are checked. */
  void delays() {
    out.println(
        "milliseconds              count    failed       p50       p99     p99.9     worst");
    row("freshness", report.freshness());
    row("acknowledgements", report.acknowledgements());
    row("saved until shown", report.applying());
    report
        .lookups()
        .forEach((kind, summary) ->
            row(
                kind.equals("origin") || kind.equals("pair")
                    ? kind + " lookups"
                    : "  " + kind.replace('_', ' '),
                summary));
    List<Summary> services = report.lookupsByService();
    for (int i = 0; services.size() > 1 && i < services.size(); i++) {
      row("sent to service " + (i + 1), services.get(i));
    }
    row("driver's own delay", report.driverLateness());
    for (BenchReport.Aftermath event : report.events()) {
      out.printf(
          "%s at %d s: freshness under 1 s %s; in the next %d s:%n",
          event.event(),
          event.second(),
          event.recoverySeconds() == 0 ? "throughout" : "after " + event.recoverySeconds() + " s",
          Math.max(BenchReport.AFTERMATH_SECONDS, event.recoverySeconds()));
      row("  freshness", event.freshness());
      row("  lookups", event.lookups());
    }
    BenchReport.Calm calm = report.betweenEvents();
    if (calm != null && calm.lookups().count() > 0) {
      out.printf("without the %d s after each event:%n", BenchReport.Calm.SECONDS_LEFT_OUT);
      row("  freshness", calm.freshness());
      row("  acknowledgements", calm.acknowledgements());
      row("  lookups", calm.lookups());
    }
    report.refusals().forEach(this::failures);
  }

  private void failures(int status, String example) {
    out.printf("first failure (%d): %s%n", status, example);
    List<BenchReport.Failure> alike =
        report.failures().stream().filter(it -> it.status() == status).toList();
    for (BenchReport.Failure it : alike.subList(0, Math.min(alike.size(), MAX_FAULTS_SHOWN))) {
      out.printf(
          "  %,d from driver %d to service %d, in seconds %d to %d%n",
          it.count(), it.driver(), it.service(), it.firstSecond(), it.lastSecond());
    }
    if (alike.size() > MAX_FAULTS_SHOWN) {
      out.printf(
          "  and %,d more, which --json lists%n",
          alike.stream().skip(MAX_FAULTS_SHOWN).mapToLong(BenchReport.Failure::count).sum());
    }
  }

  public void table() {
    delays();
    out.printf(
        "%,d answers checked against Dijkstra, each at its own run: %d wrong%n",
        report.check().checked(), report.check().wrong().size());
    report.check().wrong().stream().limit(MAX_FAULTS_SHOWN).forEach(out::println);
  }

  public void verdict() {
    out.printf("updates saved: %,.0f a second%n", report.savedPerSecond());
    if (report.tasksPerUpdate() != null) {
      out.printf("tasks per update: %.2f%n", report.tasksPerUpdate());
    }
    Double cores = report.cores();
    out.printf(
        "cores: %s nodes, %.1f services (and %.1f for the drivers)%n",
        cores == null ? "unknown for" : "%.1f".formatted(cores - report.serviceCores()),
        report.serviceCores(),
        report.driverCores());
    boolean whole = report.edges() >= MAIN_JOB_EDGES && report.seconds() >= MAIN_JOB_SECONDS;
    out.printf(
        "%s: %,.0f updates/s with %,.0f lookups/s for %d s on %,d edges%s%s%s%n",
        report.passed() ? "PASS" : "FAIL",
        report.updatesPerSecond(),
        report.lookupsPerSecond(),
        report.seconds(),
        report.edges(),
        cores == null ? "" : ", %.1f cores".formatted(cores),
        whole ? "" : " (the main job is 600 s on 50 million)",
        report.passed() ? "" : ": " + String.join(", ", report.missed()));
  }

  private void row(String name, Summary summary) {
    if (summary.count() > 0) {
      out.printf(
          "%-19s %,11d %,9d %9s %9s %9s %9s%n",
          name,
          summary.count(),
          summary.failed(),
          millis(summary.p50()),
          millis(summary.p99()),
          millis(summary.p999()),
          millis(summary.worst()));
    }
  }

  private static String millis(@Nullable Double value) {
    return value == null ? "never" : "%,.1f".formatted(value);
  }
}
