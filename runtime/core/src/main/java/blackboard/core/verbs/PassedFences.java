package blackboard.core.verbs;

import blackboard.wire.space.Key;
import blackboard.wire.space.Request;
import java.util.LinkedHashSet;
import java.util.SequencedSet;

/**
 * The changes of which a copy has waited for the older triggers at its keys. That copy may have
 * ended meanwhile, and the next must not go to the end of the line again.
 */
final class PassedFences {
  /** One that is forgotten only waits again. */
  private static final int MOST = 1024;

  private record Id(Key session, long sequence) {}

  private final SequencedSet<Id> passed = new LinkedHashSet<>();

  void add(Request.Change change) {
    passed.addLast(idOf(change));
    if (passed.size() > MOST) {
      passed.removeFirst();
    }
  }

  boolean contains(Request request) {
    return !passed.isEmpty() && request instanceof Request.Change it && passed.contains(idOf(it));
  }

  private static Id idOf(Request.Change change) {
    return new Id(change.id().session(), change.id().sequence());
  }
}
