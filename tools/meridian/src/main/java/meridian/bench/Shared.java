package meridian.bench;

import java.util.List;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.Stream;
import meridian.generate.DriverShare;

/** What the threads of one benchmark have in common. */
final class Shared {
  final LoadPlan plan;

  /**
   * The part of the load that this driver offers. The plan's rates are already those of the part.
   */
  final DriverShare share;

  final Balancer balancer;
  final Clock clock;
  final Samples samples;
  final OpenEdges openEdges;

  /** By service. */
  final List<Sightings> sightings;

  final LongAdder answered = new LongAdder();
  final LongAdder savedRows = new LongAdder();

  /** Requests that are sent and have no final outcome yet. */
  final LongAdder unanswered = new LongAdder();

  final Failures failures;

  Shared(LoadPlan plan, DriverShare share, Balancer balancer, int serviceCount, int vertexCount) {
    this.balancer = balancer;
    this.plan = plan;
    this.share = share;
    failures = new Failures(share.index());
    samples = new Samples(plan.checks(), vertexCount);
    openEdges = new OpenEdges();
    sightings = Stream.generate(Sightings::new).limit(serviceCount).toList();
    // The extra half second is for the threads to start.
    clock = Clock.startingAt(-plan.warmUpSeconds() - 0.5);
  }

  void refused(int service, int status, byte[] body) {
    failures.add(service, clock.now(), status, body);
  }

  /** When every service had shown a run; infinite if one never did. */
  double firstShowing(long run) {
    return sightings.stream().mapToDouble(each -> each.firstShowing(run)).max().orElseThrow();
  }

  /** The last run that every service has shown. */
  long shownRun() {
    return sightings.stream().mapToLong(Sightings::latest).min().orElseThrow();
  }
}
