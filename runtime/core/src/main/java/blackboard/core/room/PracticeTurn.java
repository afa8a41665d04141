package blackboard.core.room;

import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;

/** Lets one of a node's followers practise at a time. Any thread may use it. */
public final class PracticeTurn {
  private final AtomicReference<@Nullable Object> holder = new AtomicReference<>();

  public boolean take(Object follower) {
    return holder.compareAndSet(null, follower);
  }

  /** Does nothing unless the follower has the turn. */
  public void giveBack(Object follower) {
    holder.compareAndSet(follower, null);
  }
}
