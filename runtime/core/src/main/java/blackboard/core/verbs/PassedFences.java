package blackboard.core.verbs;

import blackboard.wire.space.Key;
import blackboard.wire.space.Request;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.SequencedMap;
import java.util.SequencedSet;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * The changes of which a copy has waited for the older triggers at its keys. That copy may have
 * ended meanwhile, and the next must not go to the end of the line again.
 */
final class PassedFences {
  /** One that is forgotten only waits again. */
  private static final int MOST = 1024;

  private record Id(Key session, long sequence) {}

  private final SequencedSet<Id> passed = new LinkedHashSet<>();

  /**
   * The fences of copies that have left, with the ways to take them out. A change needs only its
   * oldest.
   */
  private final SequencedMap<Id, Runnable> orphans = new LinkedHashMap<>();

  /** A copy's place behind a fence. It lets go of a copy that has left, which may be large. */
  private static final class Place {
    @Nullable Call call;
  }

  /**
   * Queues a copy, and returns the way to take it out of the queue while its place stays.
   *
   * @param fence puts a job behind a fence, and gives the way to take it out
   */
  Runnable queue(Call call, UnaryOperator<Runnable> fence, Consumer<Call> pass) {
    Id id = idOf((Request.Change) call.request);
    var place = new Place();
    place.call = call;
    Runnable takeOut =
        fence.apply(() -> {
          Call waiting = place.call;
          if (waiting != null) pass.accept(waiting);
          else if (orphans.remove(id) != null) add(id);
        });
    return () -> {
      place.call = null;
      if (orphans.putIfAbsent(id, takeOut) != null) takeOut.run();
      if (orphans.size() > MOST) orphans.pollFirstEntry().getValue().run();
    };
  }

  /** The fences went with the engine that had them. */
  void forgetFences() {
    orphans.clear();
  }

  void add(Request.Change change) {
    add(idOf(change));
  }

  private void add(Id id) {
    passed.addLast(id);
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
