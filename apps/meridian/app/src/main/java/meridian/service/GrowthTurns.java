package meridian.service;

import blackboard.client.Match;
import blackboard.client.Space;
import blackboard.web.HttpError;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.locks.LockSupport;
import java.util.function.LongSupplier;
import meridian.rules.GrowthClaim;
import org.jspecify.annotations.Nullable;

/**
 * Lets one service at a time add much to the index. A request writes a {@link GrowthClaim}, and has
 * its turn once a later read shows none from another service. Of two that claim together, at least
 * one sees the other. A claim is removed only after its rows are saved, so whoever comes next finds
 * them in a finished run.
 */
final class GrowthTurns {
  /** A request waits this long for its turn. */
  static final Duration PATIENCE = Duration.ofSeconds(10);

  /** It must begin its write this soon after it came, and end it within {@link #SAVING}. */
  private static final Duration USABLE = PATIENCE.plusSeconds(10);

  static final Duration SAVING = Duration.ofSeconds(10);

  /** So a claim that has been seen for this long is left by a service that died or froze. */
  static final Duration LIFE = USABLE.plus(SAVING);

  private static final Duration POLL = Duration.ofMillis(20);
  private static final Match<GrowthClaim> CLAIMS = Match.of(GrowthClaim.class).at(GrowthClaim.KEY);

  private final SecureRandom random = new SecureRandom();
  private final long service = random.nextLong();
  private final Map<GrowthClaim, Long> firstSeenNanos = new ConcurrentHashMap<>();
  private final LongSupplier nanos;

  GrowthTurns(LongSupplier nanos) {
    this.nanos = nanos;
  }

  /** One request's turn. Those of one service may overlap, since its budget knows them all. */
  final class Turn {
    private final Space space;
    private final long beganNanos = nanos.getAsLong();
    private @Nullable GrowthClaim written;

    private Turn(Space space) {
      this.space = space;
    }

    boolean hasLapsed() {
      return isOlderThan(USABLE, beganNanos);
    }

    /** If the removal fails, the claim lapses. */
    void end() {
      if (written != null) {
        var _ = space.async().remove(CLAIMS, written.id());
        written = null;
      }
    }

    private void await(long run) {
      Space brief = space.within(PATIENCE);
      List<GrowthClaim> rivals = List.of();
      while (!isOlderThan(PATIENCE, beganNanos)) {
        var claim = new GrowthClaim(random.nextLong(), service, run);
        if (rivals.stream().anyMatch(rival -> rival.precedes(claim))) {
          end();
        } else if (written == null) {
          written = claim;
          brief.write(claim);
        }
        rivals = rivals(brief);
        if (written != null && rivals.isEmpty()) {
          return;
        }
        LockSupport.parkNanos(POLL.toNanos());
      }
      throw crowded();
    }
  }

  static HttpError crowded() {
    return HttpError.busy("other requests are adding many edges or origins; retry soon");
  }

  /** Blocks until it is the turn of a request that came after this run, or throws. */
  Turn take(Space space, long run) {
    var turn = new Turn(space);
    try {
      turn.await(run);
      return turn;
    } catch (RuntimeException failure) {
      turn.end();
      throw failure;
    }
  }

  private List<GrowthClaim> rivals(Space space) {
    List<GrowthClaim> all = space.readAll(CLAIMS);
    firstSeenNanos.keySet().retainAll(all);
    List<GrowthClaim> rivals = new ArrayList<>();
    for (GrowthClaim claim : all) {
      if (isOlderThan(LIFE, firstSeenNanos.computeIfAbsent(claim, _ -> nanos.getAsLong()))) {
        space.remove(CLAIMS, claim.id());
      } else if (claim.service() != service) {
        rivals.add(claim);
      }
    }
    return rivals;
  }

  private boolean isOlderThan(Duration age, long sinceNanos) {
    return nanos.getAsLong() - sinceNanos > age.toNanos();
  }
}
