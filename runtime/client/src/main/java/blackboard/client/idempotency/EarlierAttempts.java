package blackboard.client.idempotency;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;
import static java.util.stream.Collectors.toCollection;
import static java.util.stream.Collectors.toSet;

import blackboard.client.BlackboardException.Reason;
import blackboard.client.BlackboardException.Unknown;
import blackboard.client.context.OpenSpace;
import blackboard.client.idempotency.FirstUses.Seen;
import blackboard.client.transport.Futures;
import blackboard.wire.space.FirstUse;
import blackboard.wire.space.Key;
import blackboard.wire.space.Reply;
import blackboard.wire.space.Request;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;

/**
 * Looks for an attempt under another program that its key does not lead to: one whose copy is at a
 * lost partition, or one of 0.3.0, which named no program and left no copy. On the loop thread.
 */
record EarlierAttempts(IdempotentCall call, IdempotentCall.Forms<?> forms) {
  /** The call as one program makes it. */
  record Attempt(KeyUse use, int anchor, List<Trace> traces) {}

  /** A trace of the attempts that share a session. */
  private record Clue(Key session, int partition, Trace trace) {}

  /**
   * The use to claim the key for in place of the caller's own. 0.3.0 went on if the home did not
   * answer, so just after an upgrade from it, a call may be known by nothing but its replies.
   */
  CompletableFuture<Optional<KeyUse>> proposal(Attempt own, FirstUses.Anchor anchor) {
    OpenSpace open = call.space().open;
    if (anchor.revision() <= open.noOldCallsUpTo) return completedFuture(Optional.empty());
    return mayMeetOldCalls(call, anchor.partition())
        .thenCompose(may -> {
          if (may) return withOthers(List.of(own));
          open.noOldCallsUpTo = Math.max(open.noOldCallsUpTo, anchor.revision());
          return completedFuture(List.of(own));
        })
        .thenCompose(all -> answered(all))
        .thenApply(it -> it.map(Attempt::use))
        .exceptionallyCompose(this::unlessHomeKnows);
  }

  /** Whether a partition was taken over from 0.3.0 so lately that its calls may be repeated. */
  static CompletableFuture<Boolean> mayMeetOldCalls(IdempotentCall call, int partition) {
    return call.space()
        .open
        .partitions
        .ask(partition, new Request.GetOldCallsTime(), Reply.Counted.class, 0, call.leftMillis())
        .thenApply(left -> left.count() > 0);
  }

  /** Replies that fit several programs are no matter if the key's use names the true one. */
  private CompletableFuture<Optional<KeyUse>> unlessHomeKnows(Throwable failure) {
    if (!(Futures.cause(failure) instanceof Unknown unclear)) return failedFuture(failure);
    return call.uses()
        .askHome()
        .thenApply(known ->
            Optional.of(known.filter(it -> !it.call().hasNoPlace()).orElseThrow(() -> unclear)));
  }

  /** Gives the use that a call must go on with. */
  CompletableFuture<Seen> consider(Seen seen, Attempt own) {
    if (own.use().program() == FirstUse.ANY_PROGRAM) return completedFuture(seen);
    return place(seen, List.of(own));
  }

  /**
   * Finds out where a use went that does not say so. If it left no reply it never will, so any
   * program that gives it the same session will do.
   */
  CompletableFuture<Seen> place(Seen seen, List<Attempt> own) {
    if (!seen.first().call().hasNoPlace()) return completedFuture(seen);
    return withOthers(own)
        .thenCompose(all -> {
          List<Attempt> fitting =
              all.stream().filter(it -> it.use().session().equals(seen.first().session())).toList();
          if (fitting.isEmpty()) return completedFuture(seen);
          return answered(fitting)
              .thenApply(it -> seen.instead(it.orElse(fitting.getFirst()).use()));
        });
  }

  /** Adds the attempts that other programs would make, newest first, where they differ. */
  private CompletableFuture<List<Attempt>> withOthers(List<Attempt> own) {
    OpenSpace open = call.space().open;
    Predicate<Integer> isOwn = mark -> own.stream().anyMatch(it -> it.use().program() == mark);
    return open.past
        .allBut(it -> isOwn.test(IdempotentCall.markOf(it)), call.leftMillis())
        .thenApplyAsync(
            programs -> {
              var all = new ArrayList<>(own);
              programs.reversed().forEach(it -> all.addAll(call.attemptsUnder(it, forms)));
              var met = new HashSet<List<?>>();
              all.removeIf(it -> !met.add(List.of(it.use().session(), it.use().places())));
              return List.copyOf(all);
            },
            open.client.background)
        .whenCompleteAsync((_, _) -> {}, open.client.network);
  }

  /** If there is a choice: the attempt that has left traces. It fails if those fit several. */
  private CompletableFuture<Optional<Attempt>> answered(List<Attempt> all) {
    if (all.size() < 2) return completedFuture(Optional.empty());
    List<Clue> sought = all.stream().flatMap(it -> cluesOf(it).stream()).distinct().toList();
    return Futures.all(sought.stream().map(it -> find(it)).toList())
        .thenApply(answers -> answers.stream().flatMap(Optional::stream).collect(toSet()))
        .thenApply(found -> found.isEmpty() ? Optional.empty() : Optional.of(whoLeft(found, all)));
  }

  /**
   * Programs that order a write's tuples alike give it one session, though they cut it differently.
   * Going on with the wrong cut would save some tuples twice, or never.
   */
  private Attempt whoLeft(Set<Clue> found, List<Attempt> all) {
    List<Attempt> fitting = all.stream().filter(it -> cluesOf(it).containsAll(found)).toList();
    if (fitting.size() == 1
        || (!fitting.isEmpty() && fitting.stream().allMatch(it -> found.equals(cluesOf(it))))) {
      return fitting.getFirst();
    }
    throw new Unknown(
        Reason.INVALID,
        ("release 0.3.0 made a call under the idempotency key '%s', and since a deploy it is not"
                + " clear how much of it applied; this repeat has changed nothing")
            .formatted(call.key()));
  }

  private static Set<Clue> cluesOf(Attempt attempt) {
    return attempt.traces().stream()
        .map(it ->
            new Clue(
                attempt.use().session(),
                it.equals(Trace.STEPS) ? attempt.anchor() : it.partition(),
                it))
        .collect(toCollection(LinkedHashSet::new));
  }

  private CompletableFuture<Optional<Clue>> find(Clue clue) {
    FirstUses uses = call.uses();
    return (clue.trace().equals(Trace.STEPS)
            ? uses.hasSteps(clue.session(), clue.partition())
            : uses.replyTo(clue.session(), clue.trace()).thenApply(Optional::isPresent))
        .thenApply(isThere -> Optional.of(clue).filter(_ -> isThere));
  }
}
