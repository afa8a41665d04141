package blackboard.core.room;

import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Which of a space's partitions answer its leaders on a node. They share the questions, so that a
 * partition is asked once for all of them. Any thread may use it.
 */
public final class Answers {
  private static final long PATIENCE_NANOS = 1_000_000_000L;
  private static final long REPEAT_NANOS = 250_000_000L;
  private static final long TRUST_NANOS = 2_000_000_000L;

  private record Question(long firstNanos, long nextNanos, boolean isAnswered) {}

  private final Map<Integer, Question> questions = new ConcurrentHashMap<>();

  /** Whether a partition has long owed an answer. Runs {@code ask} if a question is due. */
  public boolean isOverdue(int partition, long nanos, Runnable ask) {
    Question last = questions.get(partition);
    long firstNanos = last == null || last.isAnswered ? nanos : last.firstNanos;
    if (last == null || nanos - last.nextNanos >= 0) {
      questions.put(partition, new Question(firstNanos, nanos + REPEAT_NANOS, false));
      ask.run();
    }
    return nanos - firstNanos >= PATIENCE_NANOS;
  }

  public void heard(int partition) {
    questions.computeIfPresent(
        partition,
        (_, it) -> it.isAnswered ? it : new Question(0, it.nextNanos + TRUST_NANOS, true));
  }
}
