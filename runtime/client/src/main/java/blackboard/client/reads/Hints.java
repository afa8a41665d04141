package blackboard.client.reads;

import static java.util.concurrent.CompletableFuture.completedFuture;

import blackboard.client.BlackboardException.Reason;
import blackboard.client.transport.Futures;
import blackboard.client.transport.Partitions;
import blackboard.client.transport.ReplyRoom;
import blackboard.client.typing.ResolvedMatch;
import blackboard.wire.space.Found;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalInt;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;

/**
 * Finds where matches are, or waits for one, by peeking at leaders. A peek consumes nothing, so a
 * waiter that dies or gives up takes no tuple with it. On the loop thread.
 */
public final class Hints {
  private static final long PEEK_MILLIS = 5000;

  /** How many takes one look at a partition may vouch for. */
  private static final int DEPTH = 8;

  private static final int MAX_TEMPLATES = 256;
  private static final long RETRY_MILLIS = 100;

  /** A take stays with a partition that it may have reached, so an older hint is checked first. */
  private static final long FRESH_MILLIS = 200;

  private static final long CHECK_MILLIS = 500;
  private static final long SPREAD_MILLIS = 50;

  private record Lookout(String template, boolean takeable, int partition) {}

  private final Partitions partitions;
  private final Reads reads;
  private final LookingRound rounds;
  private final SharedSearches looks;

  /**
   * The peeks that are waiting. Waiters for one template share them, so that they cannot pile up.
   */
  private final Map<Lookout, List<CompletableFuture<OptionalInt>>> waiters = new HashMap<>();

  /** For each template, a partition for each match that was lately seen and not yet tried. */
  private final LinkedHashMap<String, ArrayDeque<Integer>> seen = new LinkedHashMap<>();

  /** When each partition last answered a look. */
  private final Map<Integer, Long> answeredMillis = new HashMap<>();

  public Hints(Partitions partitions, Reads reads) {
    this.partitions = partitions;
    this.reads = reads;
    rounds = new LookingRound(partitions, reads);
    looks = new SharedSearches(partitions);
  }

  /** A partition that probably has a takeable match now. */
  public CompletableFuture<OptionalInt> look(ResolvedMatch search, long timeoutMillis) {
    if (search.inOnePartition()) return completedFuture(OptionalInt.of(search.first()));
    if (search.order().isPresent()) return reads.locate(search, timeoutMillis);
    ArrayDeque<Integer> known =
        seen.computeIfAbsent(search.shortIdentity(), _ -> new ArrayDeque<>());
    if (seen.size() > MAX_TEMPLATES) seen.pollFirstEntry();
    if (known.isEmpty()) return lookAtAll(search, known, timeoutMillis);
    int partition = known.removeFirst();
    long startMillis = partitions.millis();
    if (startMillis - Objects.requireNonNull(answeredMillis.get(partition)) <= FRESH_MILLIS) {
      return completedFuture(OptionalInt.of(partition));
    }
    return glance(partition, search, 1, Math.min(CHECK_MILLIS, timeoutMillis / 2))
        .thenApply(_ -> OptionalInt.of(partition))
        .exceptionallyCompose(_ -> {
          known.clear();
          long leftMillis = startMillis + timeoutMillis - partitions.millis();
          return lookAtAll(search, known, Math.max(leftMillis, timeoutMillis / 2));
        });
  }

  private CompletableFuture<Integer> glance(
      int partition, ResolvedMatch search, int most, long timeoutMillis) {
    return reads
        .glance(partition, search, most, true, 0, timeoutMillis)
        .thenApply(found -> {
          answeredMillis.put(partition, partitions.millis());
          return found;
        });
  }

  private CompletableFuture<OptionalInt> lookAtAll(
      ResolvedMatch search, ArrayDeque<Integer> known, long timeoutMillis) {
    return lookAtAll(search, known, timeoutMillis, partitions.millis() + timeoutMillis);
  }

  /** Those who share a look that finds a match let its other answers come in, and use those. */
  private CompletableFuture<OptionalInt> lookAtAll(
      ResolvedMatch search, ArrayDeque<Integer> known, long timeoutMillis, long endMillis) {
    if (!known.isEmpty()) return completedFuture(OptionalInt.of(known.removeFirst()));
    return looks.run(
        search,
        timeoutMillis,
        (millis, beginning) -> lookInTurn(search, known, millis, beginning),
        found ->
            found.isEmpty() || partitions.millis() >= endMillis
                ? completedFuture(found)
                : partitions
                    .pause(RETRY_MILLIS)
                    .thenCompose(_ -> lookAtAll(search, known, timeoutMillis, endMillis)));
  }

  private CompletableFuture<OptionalInt> lookInTurn(
      ResolvedMatch search, ArrayDeque<Integer> known, long timeoutMillis, Runnable beginning) {
    return partitions.fanOut(
        search.end() - search.first(),
        timeoutMillis,
        () -> {
          beginning.run();
          return known.isEmpty()
              ? askAll(search, known, timeoutMillis)
              : completedFuture(OptionalInt.of(known.removeFirst()));
        });
  }

  private CompletableFuture<OptionalInt> askAll(
      ResolvedMatch search, ArrayDeque<Integer> known, long timeoutMillis) {
    var result = new CompletableFuture<OptionalInt>();
    // Looks that overlap spread over the partitions, but none waits long for one that is silent.
    var fallback = new CompletableFuture<Integer>();
    Futures.then(
        fallback,
        result,
        partition -> {
          if (result.isDone()) return;
          partitions.network.schedule(
              SPREAD_MILLIS, () -> result.complete(OptionalInt.of(partition)));
        });
    List<CompletableFuture<Void>> peeks =
        search.onEach(partition ->
            glance(partition, search, DEPTH, timeoutMillis)
                .thenAccept(found -> {
                  if (found == 0) return;
                  if (known.contains(partition)) {
                    fallback.complete(partition);
                    return;
                  }
                  int used = result.isDone() ? 0 : 1;
                  known.addAll(Collections.nCopies(found - used, partition));
                  result.complete(OptionalInt.of(partition));
                }));
    Futures.then(
        Futures.ended(peeks),
        result,
        _ -> {
          if (result.isDone()) return;
          if (!known.isEmpty()) result.complete(OptionalInt.of(known.removeFirst()));
          Futures.then(Futures.all(peeks), result, _ -> result.complete(OptionalInt.empty()));
        });
    return result;
  }

  /**
   * One match. While it waits, leaders are only peeked at if that is enough; "none" takes a full
   * read. The caller's goal counts only until a leader has told of a match, which may be newer.
   */
  public CompletableFuture<List<Found>> read(
      Reads callers,
      ResolvedMatch search,
      boolean needsSnapshot,
      long waitMillis,
      long timeoutMillis,
      ReplyRoom room,
      BooleanSupplier abandoned) {
    long endMillis = partitions.millis() + waitMillis;
    var result = new CompletableFuture<List<Found>>();
    var place = new LookingRound.Place();
    new Object() {
      Reads looking = callers;

      void look(OptionalInt hint) {
        long left = endMillis - partitions.millis();
        if (hint.isPresent()) looking = reads;
        if (abandoned.getAsBoolean()) {
          result.complete(List.of());
        } else if (left <= 0) {
          Futures.pipe(looking.one(search, needsSnapshot, timeoutMillis, room), result);
        } else if (needsSnapshot) {
          Futures.then(looking.one(search, true, left + timeoutMillis, room), result, this::settle);
        } else if (hint.isPresent()) {
          Futures.then(
              reads.peek(hint.getAsInt(), search, 1, false, 0, left + timeoutMillis),
              result,
              this::settle);
        } else {
          settle(List.of());
        }
      }

      void settle(List<Found> found) {
        if (found.isEmpty()) {
          Futures.then(
              await(place, search, false, Math.max(0, endMillis - partitions.millis())),
              result,
              this::look);
        } else {
          result.complete(found);
        }
      }
    }.look(OptionalInt.empty());
    return result;
  }

  /** A take found nothing at this partition. */
  public void missed(ResolvedMatch search, int partition) {
    ArrayDeque<Integer> known = seen.get(search.shortIdentity());
    if (known != null) known.removeIf(each -> each == partition);
  }

  /** Waits until a partition has a match, but never longer than a few seconds. */
  public CompletableFuture<OptionalInt> await(
      LookingRound.Place place, ResolvedMatch search, boolean takeable, long waitMillis) {
    var result = new CompletableFuture<OptionalInt>();
    String template = search.shortIdentity();
    boolean mayWait = partitions.mayWaitAt(search.end() - search.first());
    boolean isCovered = true;
    for (int partition = search.first(); partition < search.end(); partition++) {
      var lookout = new Lookout(template, takeable, partition);
      List<CompletableFuture<OptionalInt>> others = waiters.get(lookout);
      if (others != null) {
        others.removeIf(CompletableFuture::isDone);
        others.add(result);
      } else if (mayWait) {
        waiters.put(lookout, new ArrayList<>(List.of(result)));
        peek(lookout, search);
      } else {
        isCovered = false;
      }
    }
    if (!isCovered) rounds.add(place, search, takeable, result);
    partitions.network.schedule(
        Math.min(waitMillis, PEEK_MILLIS), () -> result.complete(OptionalInt.empty()));
    return result;
  }

  private void peek(Lookout lookout, ResolvedMatch search) {
    Futures.when(
        reads.glance(lookout.partition(), search, 1, lookout.takeable(), PEEK_MILLIS, PEEK_MILLIS),
        found -> {
          if (found == 0) {
            peekAgain(lookout, search);
          } else {
            Objects.requireNonNull(waiters.remove(lookout))
                .forEach(waiter -> waiter.complete(OptionalInt.of(lookout.partition())));
          }
        },
        failure -> {
          if (Futures.isRefusal(failure, Reason.NOT_FOUND)
              || Futures.isRefusal(failure, Reason.FORBIDDEN)
              || Futures.isRefusal(failure, Reason.INVALID)) {
            Objects.requireNonNull(waiters.remove(lookout))
                .forEach(waiter -> waiter.completeExceptionally(failure));
          } else {
            partitions.network.schedule(RETRY_MILLIS, () -> peekAgain(lookout, search));
          }
        });
  }

  private void peekAgain(Lookout lookout, ResolvedMatch search) {
    if (Objects.requireNonNull(waiters.get(lookout)).stream().allMatch(CompletableFuture::isDone)) {
      waiters.remove(lookout);
    } else {
      peek(lookout, search);
    }
  }
}
