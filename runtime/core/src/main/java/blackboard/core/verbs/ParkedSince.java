package blackboard.core.verbs;

import blackboard.core.engine.tuples.Context;
import blackboard.core.engine.tuples.Trees;
import blackboard.core.store.Store;
import blackboard.wire.codec.Input;
import blackboard.wire.space.Key;
import blackboard.wire.space.Position;
import blackboard.wire.space.Reply.Unparked.Rest;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * What a merged bag has parked since each "discard all" that is under way began. Its rows do not
 * tell their age as a plain bag's do, so only the leader that served the first page knows.
 */
final class ParkedSince {
  private static final long ABANDONED_MILLIS = 600_000;

  private record Discard(int type, long endNumber) {}

  private record Spared(Set<Position> positions, long lastPageMillis) {}

  private final Context context;
  private final Map<Discard, Spared> underWay = new HashMap<>();

  ParkedSince(Context context) {
    this.context = context;
  }

  /** What a later page must leave. */
  Set<Position> sparedBy(int type, Rest page) {
    Spared spared = underWay.get(new Discard(type, page.endNumber()));
    if (spared == null) {
      throw Refusal.invalid(
          "partition %d has changed its leader, and cannot tell which tasks were parked during the call; look at them and discard again"
              .formatted(context.partition));
    }
    return spared.positions;
  }

  void pageDropped(int type, Optional<Rest> page, Optional<Rest> next) {
    Set<Position> positions =
        page.map(it -> underWay.remove(new Discard(type, it.endNumber())))
            .map(Spared::positions)
            .orElseGet(HashSet::new);
    if (next.isEmpty()) return;
    underWay.put(
        new Discard(type, next.get().endNumber()), new Spared(positions, context.clockMillis));
    // The next call must begin at another number.
    var _ = context.newNumber();
    context.store.observe(
        Trees.parked(type),
        new Store.Observer() {
          @Override
          public void before(long high, long low, long row, @Nullable Input bytes) {}

          @Override
          public void after(long high, long low, long row, @Nullable Input bytes) {
            changed(type, new Position(new Key(high, low), row), bytes != null);
          }
        });
  }

  private void changed(int type, Position position, boolean isParked) {
    underWay.values().removeIf(it -> context.clockMillis - it.lastPageMillis > ABANDONED_MILLIS);
    underWay.forEach((discard, spared) -> {
      if (discard.type != type) return;
      if (isParked) spared.positions.add(position);
      else spared.positions.remove(position);
    });
  }
}
