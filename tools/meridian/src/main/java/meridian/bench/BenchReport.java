package meridian.bench;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.stream.IntStream;
import meridian.bench.Latencies.Summary;
import meridian.generate.Lookup;
import org.jspecify.annotations.Nullable;

/**
 * A benchmark's result. Delays are milliseconds from when a request was due.
 *
 * @param missed the main job's limits that were not kept, in words
 * @param savedPerSecond the updates acknowledged in the measured time, which under overload are
 *     fewer than were due
 * @param applying from the acknowledgement of each of those until all services showed it
 * @param lookups by "origin" and "pair", and by each kind within those
 * @param driverLateness the part of the lookups' delays that passed before they were sent
 * @param cores of nodes and services together; null if the cluster was not given
 * @param refusals an example of each status other than 200, and of each {@link NoReply}
 */
public record BenchReport(
    boolean passed,
    List<String> missed,
    long edges,
    int seconds,
    double updatesPerSecond,
    double savedPerSecond,
    double lookupsPerSecond,
    Summary freshness,
    Summary acknowledgements,
    Summary applying,
    Map<String, Summary> lookups,
    List<Summary> lookupsByService,
    Summary driverLateness,
    Check check,
    @Nullable Double tasksPerUpdate,
    @Nullable Double cores,
    double serviceCores,
    double driverCores,
    Map<Integer, String> refusals,
    List<Failure> failures,
    List<Aftermath> events,
    @Nullable Calm betweenEvents,
    List<Second> timeline) {
  private static final int FRESHNESS_MILLIS = 1000;
  private static final int WORST_FRESHNESS_MILLIS = 10_000;
  private static final int ACKNOWLEDGEMENT_MILLIS = 100;
  private static final int LOOKUP_MILLIS = 20;
  static final int AFTERMATH_SECONDS = 10;

  /**
   * How the sampled answers compared with Dijkstra's.
   *
   * @param complete false if some request was never saved, so that later answers cannot be judged
   */
  public record Check(int checked, List<String> wrong, boolean complete) {
    public boolean exact() {
      return checked > 0 && wrong.isEmpty() && complete;
    }
  }

  /**
   * The requests of one driver that one service failed in one way.
   *
   * @param status HTTP's, or that of a {@link NoReply}
   * @param firstSecond negative in the warm-up
   */
  public record Failure(
      int driver,
      int service,
      int status,
      long count,
      int firstSecond,
      int lastSecond,
      String example) {}

  record Second(int second, Summary freshness, Summary acknowledgements, Summary lookups) {}

  /**
   * How long after an event freshness p99 stayed under a second, and the delays until then, or for
   * ten seconds if that is longer.
   */
  record Aftermath(
      String event, int second, int recoverySeconds, Summary freshness, Summary lookups) {}

  /** The delays of all seconds but the half minute after each event. */
  record Calm(Summary freshness, Summary acknowledgements, Summary lookups) {
    static final int SECONDS_LEFT_OUT = 30;

    static @Nullable Calm of(
        LoadPlan plan, DelaysBySecond fresh, DelaysBySecond acknowledged, DelaysBySecond answered) {
      int[] calm =
          IntStream.range(0, plan.seconds())
              .filter(second ->
                  plan.events().stream()
                      .noneMatch(
                          e -> second >= e.second() && second < e.second() + SECONDS_LEFT_OUT))
              .toArray();
      return plan.events().isEmpty()
          ? null
          : new Calm(
              fresh.during(IntStream.of(calm)),
              acknowledged.during(IntStream.of(calm)),
              answered.during(IntStream.of(calm)));
    }
  }

  static BenchReport of(
      long edges,
      Shared shared,
      SentTraffic traffic,
      LookupDelays delays,
      Meter meter,
      double otherDriversCores,
      Check check) {
    int seconds = shared.plan.seconds();
    DelaysBySecond acknowledged = traffic.acknowledgements;
    DelaysBySecond fresh = traffic.freshness;
    DelaysBySecond answered = delays.timeline;
    Summary freshness = fresh.between(0, seconds);
    Summary acknowledgements = acknowledged.between(0, seconds);
    Summary origins = delays.summary(kind -> !kind.isPair());
    Summary pairs = delays.summary(Lookup.Kind::isPair);
    Map<String, Summary> lookups = new LinkedHashMap<>();
    for (Lookup.Kind kind : Lookup.Kind.values()) {
      lookups.putIfAbsent(kind.isPair() ? "pair" : "origin", kind.isPair() ? pairs : origins);
      lookups.put(kind.name().toLowerCase(Locale.ROOT), delays.summary(kind::equals));
    }
    var missed = new ArrayList<String>();
    require(missed, check.wrong().isEmpty(), check.wrong().size() + " wrong answers");
    require(missed, check.checked() > 0, "no answer was checked");
    require(missed, check.complete(), "some traffic was never saved");
    require(missed, freshness.p99Within(FRESHNESS_MILLIS), "freshness p99 over 1 s");
    require(missed, freshness.allWithin(WORST_FRESHNESS_MILLIS), "worst freshness over 10 s");
    require(missed, acknowledgements.p99Within(ACKNOWLEDGEMENT_MILLIS), "ack p99 over 100 ms");
    require(missed, origins.p99Within(LOOKUP_MILLIS), "origin lookup p99 over 20 ms");
    require(missed, pairs.p99Within(LOOKUP_MILLIS), "pair lookup p99 over 20 ms");
    long failed = acknowledgements.failed() + origins.failed() + pairs.failed();
    require(
        missed,
        failed == 0 || shared.plan.hasFaults(),
        failed + " updates and lookups failed without a fault");
    double updates = (double) freshness.count() / seconds;
    Summary applying = traffic.applying.summary();
    double saved = (double) applying.count() / seconds;
    Meter.Usage usage = meter.usage();
    return new BenchReport(
        missed.isEmpty(),
        missed,
        edges,
        seconds,
        updates,
        saved,
        (double) (origins.count() + pairs.count()) / seconds,
        freshness,
        acknowledgements,
        applying,
        lookups,
        delays.byService(shared.sightings.size()),
        delays.lateness.summary(),
        check,
        meter.seesCluster() && saved > 0 ? Double.valueOf(usage.tasksPerSecond() / saved) : null,
        meter.seesCluster() ? Double.valueOf(usage.nodeCores() + usage.serviceCores()) : null,
        usage.serviceCores(),
        usage.driverCores() + otherDriversCores,
        shared.failures.firstExamples(),
        shared.failures.list(),
        shared.plan.events().stream().map(e -> aftermath(e, shared.plan, fresh, answered)).toList(),
        Calm.of(shared.plan, fresh, acknowledged, answered),
        IntStream.range(0, seconds)
            .mapToObj(s ->
                new Second(
                    s,
                    fresh.between(s, s + 1),
                    acknowledged.between(s, s + 1),
                    answered.between(s, s + 1)))
            .toList());
  }

  private static void require(List<String> missed, boolean kept, String otherwise) {
    if (!kept) {
      missed.add(otherwise);
    }
  }

  private static Aftermath aftermath(
      LoadPlan.Event event, LoadPlan plan, DelaysBySecond fresh, DelaysBySecond answered) {
    int from = event.second();
    int until =
        plan.events().stream()
            .mapToInt(LoadPlan.Event::second)
            .filter(second -> second > from)
            .min()
            .orElse(plan.seconds());
    int recovered =
        IntStream.range(from, until)
            .filter(second -> !fresh.between(second, second + 1).p99Within(FRESHNESS_MILLIS))
            .map(second -> second + 1)
            .max()
            .orElse(from);
    int end = Math.max(from + AFTERMATH_SECONDS, recovered);
    return new Aftermath(
        event.kind().name().toLowerCase(Locale.ROOT),
        from,
        recovered - from,
        fresh.between(from, end),
        answered.between(from, end));
  }
}
