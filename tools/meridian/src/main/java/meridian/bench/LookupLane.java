package meridian.bench;

import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import meridian.generate.Lookup;
import meridian.generate.LookupStream;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;
import tools.jackson.databind.json.JsonMapper;

/** One thread's share of the lookups, which are due at random moments whatever the replies do. */
final class LookupLane {
  private final Shared shared;
  private final List<HttpPool> services;
  private final LookupStream lookups;
  private final double perSecond;
  private final SplittableRandom random = new SplittableRandom();
  private double due;
  private int turn;

  final Map<Lookup.Kind, Latencies> byKind = new EnumMap<>(Lookup.Kind.class);
  final Timeline timeline;

  /** How long after it was due each lookup was sent, which is part of its delay. */
  final Latencies lateness = new Latencies();

  LookupLane(Shared shared, List<HttpPool> services, LookupStream lookups, double perSecond) {
    this.shared = shared;
    this.services = services;
    this.lookups = lookups;
    this.perSecond = perSecond;
    timeline = new Timeline(shared.plan.seconds());
    due = -shared.plan.warmUpSeconds();
  }

  void sendDue() {
    double now = shared.clock.now();
    while (due <= now && due < shared.plan.seconds()) {
      Lookup lookup = lookups.next();
      if (!shared.plan.skipped().contains(lookup.kind())) {
        lateness.add(shared.clock.now() - due, due < 0 ? 0 : 1);
        send(lookup, due);
      }
      due += random.nextExponential() / (perSecond * shared.plan.ramp(due));
    }
  }

  private void send(Lookup lookup, double scheduled) {
    turn = (turn + 1) % services.size();
    int service = turn;
    shared.unanswered.increment();
    services
        .get(service)
        .get(lookup.target(), (status, body) -> replied(lookup, scheduled, service, status, body));
  }

  private void replied(Lookup lookup, double scheduled, int service, int status, byte[] body) {
    double now = shared.clock.now();
    double delay = status == 200 ? now - scheduled : Double.POSITIVE_INFINITY;
    if (status == 200) {
      shared.sightings.get(service).saw(runOf(body), now);
      shared.samples.offer(lookup, body);
      shared.answered.increment();
    } else {
      shared.refused(status, body);
    }
    if (scheduled >= 0) {
      byKind.computeIfAbsent(lookup.kind(), _ -> new Latencies()).add(delay, 1);
      timeline.add(scheduled, delay, 1);
    }
    shared.unanswered.decrement();
  }

  /** Reads no further than it must, as a path can be long. */
  static long runOf(byte[] reply) {
    try (JsonParser json = JsonMapper.shared().createParser(reply)) {
      for (JsonToken token = json.nextToken(); token != null; token = json.nextToken()) {
        if (token == JsonToken.VALUE_NUMBER_INT && "run".equals(json.currentName())) {
          return json.getLongValue();
        }
      }
      return -1;
    }
  }
}
