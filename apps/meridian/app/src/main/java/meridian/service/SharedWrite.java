package meridian.service;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import blackboard.web.HttpCall;
import blackboard.web.HttpError;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import meridian.service.Profiles.Member;

/**
 * A request that the car has saved, and then every profile that shares its traffic. Each space
 * knows the request's idempotency key by itself, so a repeat completes one that got only part of
 * the way.
 *
 * @param outcome the car's, in which a row is rejected only if no profile has its edge
 * @param profileRuns for each of the others, its first run that has the whole request
 */
record SharedWrite(Writer.Outcome outcome, Map<String, Long> profileRuns) {
  static final String RUNS_FIELD = "profile_runs";

  static SharedWrite alone(Writer.Outcome outcome) {
    return new SharedWrite(outcome, Map.of());
  }

  /**
   * They come after the car and in the order of their loading, since a loader's copy relies on
   * that.
   */
  static CompletableFuture<SharedWrite> after(
      Writer.Outcome cars,
      HttpCall call,
      Profiles profiles,
      Function<Member, CompletableFuture<Writer.Outcome>> write) {
    return profiles
        .fedAt(cars.run())
        .thenCompose(members ->
            members.isEmpty()
                ? completedFuture(alone(cars))
                : inTurn(members, call, write)
                    .thenApply(outcomes -> joined(cars, members, outcomes)));
  }

  private static CompletableFuture<List<Writer.Outcome>> inTurn(
      List<Member> members,
      HttpCall call,
      Function<Member, CompletableFuture<Writer.Outcome>> write) {
    List<CompletableFuture<Writer.Outcome>> steps = new ArrayList<>();
    for (Member member : members) {
      steps.add(
          steps.isEmpty()
              ? passOn(member, call, write)
              : steps.getLast().thenCompose(_ -> passOn(member, call, write)));
    }
    return Profiles.all(steps);
  }

  /** A refusal would say that nothing was applied, so it becomes a reason to try again. */
  private static CompletableFuture<Writer.Outcome> passOn(
      Member member, HttpCall call, Function<Member, CompletableFuture<Writer.Outcome>> write) {
    return completedFuture(member)
        .thenComposeAsync(write, call.executor())
        .exceptionallyCompose(failure -> {
          HttpError error =
              failure.getCause() instanceof HttpError own ? own : Service.translate(failure);
          return failedFuture(
              error == null || error.mayPass()
                  ? failure
                  : HttpError.unavailable(
                      "the car has this request, but the profile %s has not: %s"
                          .formatted(member.row().name(), error.getMessage())));
        });
  }

  private static SharedWrite joined(
      Writer.Outcome cars, List<Member> members, List<Writer.Outcome> others) {
    long[] runs = cars.runs().clone();
    Map<String, Long> profileRuns = new TreeMap<>();
    for (int i = 0; i < others.size(); i++) {
      long[] own = others.get(i).runs();
      for (int row = 0; row < runs.length; row++) {
        if (runs[row] < 0 && own[row] >= 0) runs[row] = cars.run();
      }
      profileRuns.put(members.get(i).row().name(), others.get(i).run());
    }
    var rejections = cars.rejections().stream().filter(it -> runs[it.row() - 1] < 0).toList();
    return new SharedWrite(
        new Writer.Outcome(runs, rejections, cars.warnings(), cars.run()), profileRuns);
  }
}
