package meridian.bench;

import static java.nio.charset.StandardCharsets.US_ASCII;

import blackboard.net.TimelineFile;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import meridian.generate.Lookup;
import meridian.generate.LookupStream;

/** One thread's share of the lookups, which are due at random moments whatever the replies do. */
final class LookupLane {
  private static final byte[] BEFORE_RUN = "{\"run\":".getBytes(US_ASCII);

  private static final int DRAWN_TOGETHER = 32;

  private static final int REQUESTS_PER_NOTE = 512;

  private record Due(Lookup lookup, double second) {}

  private final List<Due> gathered = new ArrayList<>();
  private final ArrayDeque<Lookup> drawn = new ArrayDeque<>();
  private final Shared shared;
  private final List<HttpPool> services;
  private final LookupStream lookups;
  private final double perSecond;
  private final SplittableRandom random = new SplittableRandom();
  private double due;
  private int turn;

  final LookupDelays delays;

  LookupLane(Shared shared, List<HttpPool> services, LookupStream lookups, double perSecond) {
    this.shared = shared;
    this.services = services;
    this.lookups = lookups;
    this.perSecond = perSecond;
    delays = new LookupDelays(shared.plan.seconds());
    due = -shared.plan.warmUpSeconds();
  }

  void sendDue() {
    double now = shared.clock.now();
    while (due <= now && due < shared.plan.seconds()) {
      Lookup lookup = next();
      if (!shared.plan.skipped().contains(lookup.kind())) {
        send(lookup, due);
      }
      due += random.nextExponential() / (perSecond * shared.plan.ramp(due));
    }
    if (due >= shared.plan.seconds() && !gathered.isEmpty()) {
      sendGathered();
    }
  }

  /** To draw one means waits for memory, which overlap if many are drawn together. */
  private Lookup next() {
    for (int i = drawn.isEmpty() ? DRAWN_TOGETHER : 0; i > 0; i--) {
      drawn.add(lookups.next());
    }
    return drawn.remove();
  }

  private void send(Lookup lookup, double scheduled) {
    shared.unanswered.increment();
    if (shared.plan.lookupsPerRequest() > 1) {
      gathered.add(new Due(lookup, scheduled));
      if (gathered.size() == shared.plan.lookupsPerRequest()) {
        sendGathered();
      }
      return;
    }
    int service = shared.balancer.serviceFor(lookup.to(), turn++, services);
    services
        .get(service)
        .get(lookup.target(), new Outstanding(List.of(new Due(lookup, scheduled)), service));
  }

  /** The wait for the rest of its batch is part of a lookup's delay. */
  private void sendGathered() {
    List<Due> batch = List.copyOf(gathered);
    gathered.clear();
    int service = shared.balancer.any(turn++);
    String body = RoutesBody.request(batch.stream().map(Due::lookup).toList());
    services
        .get(service)
        .post("/v1/routes?stale=ok", "none", body, new Outstanding(batch, service));
  }

  /** The lookups of one request. */
  private final class Outstanding implements HttpPool.Listener {
    private final List<Due> batch;
    private final int service;
    private double sentAt;

    Outstanding(List<Due> batch, int service) {
      this.batch = batch;
      this.service = service;
    }

    @Override
    public void sent() {
      sentAt = shared.clock.now();
      for (Due one : batch) {
        delays.lateness.add(sentAt - one.second(), one.second() < 0 ? 0 : 1);
      }
    }

    @Override
    public void replied(int status, byte[] body) {
      if (status == 200 && TimelineFile.OWN.isKept() && random.nextInt(REQUESTS_PER_NOTE) == 0) {
        Due first = batch.getFirst();
        TimelineFile.OWN.note(
            "lookup",
            service,
            first.lookup().kind().isFar() ? 1 : 0,
            shared.clock.microsSince(first.second()),
            shared.clock.microsSince(sentAt));
      }
      List<byte[]> routes =
          status != 200
              ? List.of()
              : shared.plan.lookupsPerRequest() > 1 ? RoutesBody.routes(body) : List.of(body);
      for (int i = 0; i < batch.size(); i++) {
        if (i < routes.size()) {
          measure(batch.get(i), service, status, routes.get(i));
        } else {
          measure(batch.get(i), service, status == 200 ? NoReply.LEFT_OUT.status() : status, body);
        }
      }
    }
  }

  private void measure(Due one, int service, int status, byte[] body) {
    double now = shared.clock.now();
    double delay = status == 200 ? now - one.second() : Double.POSITIVE_INFINITY;
    if (status == 200) {
      shared.sightings.get(service).saw(runOf(body), now);
      shared.samples.offer(one.lookup(), body);
      shared.answered.increment();
    } else {
      shared.refused(service, status, body);
    }
    delays.add(one.lookup().kind(), service, one.second(), delay);
    shared.unanswered.decrement();
  }

  /** A route begins with its run. A parser would cost more than all else that a reply needs. */
  static long runOf(byte[] reply) {
    if (reply.length < BEFORE_RUN.length
        || !Arrays.equals(reply, 0, BEFORE_RUN.length, BEFORE_RUN, 0, BEFORE_RUN.length)) {
      return -1;
    }
    long run = 0;
    for (int i = BEFORE_RUN.length; i < reply.length && Character.isDigit(reply[i]); i++) {
      run = 10 * run + reply[i] - '0';
    }
    return run;
  }
}
