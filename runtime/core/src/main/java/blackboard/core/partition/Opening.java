package blackboard.core.partition;

import blackboard.core.channel.Receivers;
import blackboard.core.engine.Engine;
import blackboard.core.engine.tuples.Context;
import blackboard.core.progress.Due;
import blackboard.core.progress.Phase;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a partition from starting a stage until it has accepted the chunks that it is owed. Until
 * then it runs no task and lends no row, even if another partition's chunk has told it of the
 * stage. Nothing is stored: a new leader is told the opening again.
 *
 * <p>Before a run's seal, the senders' own marks stand in for the opening.
 */
final class Opening {
  private final Context context;
  private final Receivers receivers;
  private final Function<Phase, Optional<List<Due>>> owed;
  private @Nullable Phase passed;
  private @Nullable Phase awaited;
  private long awaitedSinceMillis;

  Opening(Context context, Receivers receivers, Function<Phase, Optional<List<Due>>> owed) {
    this.context = context;
    this.receivers = receivers;
    this.owed = owed;
  }

  boolean isPassed(Phase phase) {
    return !phase.isAdmitted() || (passed != null && passed.isSameStage(phase));
  }

  boolean isKnown(Phase phase) {
    return phase.ahead() || isPassed(phase) || owed.apply(phase).isPresent();
  }

  /** Whether all that is owed has come. Taking in less would only cost an entry. */
  boolean isReady(Phase phase) {
    return !isPassed(phase) && owed.apply(phase).filter(receivers::holds).isPresent();
  }

  /** Returns whether this call has opened the stage. */
  boolean pass(Phase phase, Engine engine, long mostBytes) {
    if (isReady(phase)
        && receivers.acceptOwed(engine, owed.apply(phase).orElseThrow(), mostBytes)) {
      passed = phase;
      return true;
    }
    return false;
  }

  /** Asks again for what seems lost, and returns when to do so next. */
  long claim(Phase phase) {
    if (awaited == null || !awaited.isSameStage(phase)) {
      awaited = phase;
      awaitedSinceMillis = context.clockMillis;
    }
    return receivers.claim(owed.apply(phase).orElse(List.of()), awaitedSinceMillis);
  }
}
