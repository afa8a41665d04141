package meridian.bench;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import meridian.check.Answer;
import meridian.generate.Lookup;
import meridian.generate.LookupStream;
import meridian.graph.BadInputException;
import meridian.service.ServiceClient;

/**
 * Cross-country lookups for the checker, on a graph so large that each of its searches takes
 * minutes. One search checks all the trips to one vertex at one run, so these are asked one after
 * another. They come on top of the load, and their delays are not measured.
 */
final class Volleys {
  private static final int COUNT = 5;
  private static final int MOST_LOOKUPS = 300;
  private static final double MOST_SECONDS = 4;

  /** The trips that would take a search past about so many vertices are left out. */
  private static final long MOST_VISITS = 400_000_000;

  private final Shared shared;
  private final List<ServiceClient> services;
  private final LookupStream lookups;
  private final int vertexCount;

  Volleys(Shared shared, List<ServiceClient> services, LookupStream lookups, int vertexCount) {
    this.shared = shared;
    this.services = services;
    this.lookups = lookups;
    this.vertexCount = vertexCount;
  }

  CompletableFuture<List<Answer>> start() {
    return CompletableFuture.supplyAsync(
        this::all, job -> Thread.ofPlatform().daemon().name("volleys").start(job));
  }

  private List<Answer> all() {
    List<Answer> answers = new ArrayList<>();
    for (int i = 0; i < COUNT; i++) {
      shared.clock.sleepUntil((i + 0.5) * shared.plan.seconds() / COUNT);
      List<Answer> volley = ofOneRun(services.get(i % services.size()), nextFar().to());
      volley.stream()
          .sorted(Comparator.comparingLong(Answer::time))
          .limit(volley.size() * MOST_VISITS / vertexCount)
          .forEach(answers::add);
    }
    return answers;
  }

  private List<Answer> ofOneRun(ServiceClient service, long to) {
    List<Answer> answers = new ArrayList<>();
    double end = shared.clock.now() + MOST_SECONDS;
    for (int i = 0; i < MOST_LOOKUPS && shared.clock.now() < end; i++) {
      Lookup drawn = nextFar();
      var lookup = new Lookup(drawn.kind(), drawn.origin(), drawn.from(), to, drawn.path());
      try {
        answers.add(Samples.answer(lookup, service.get(lookup.target())));
      } catch (BadInputException _) {
        // The load's own lookups count the failures.
      }
    }
    return answers.stream().collect(Collectors.groupingBy(Answer::run)).values().stream()
        .max(Comparator.comparingInt(List::size))
        .orElse(List.of());
  }

  private Lookup nextFar() {
    while (true) {
      Lookup lookup = lookups.next();
      if (lookup.kind().isFar()) {
        return lookup;
      }
    }
  }
}
