package blackboard.client.takes;

import blackboard.client.transport.Partitions;
import blackboard.wire.space.Reply;
import blackboard.wire.space.Request;
import blackboard.wire.space.Timings;
import java.util.List;
import java.util.OptionalLong;

/**
 * Keeps a handover open at its partition, which ends it once its taker falls silent. It holds no
 * tuple, since its timer outlives most takes. Any thread may say for how long it goes on.
 */
final class Prolonging {
  private long turnsLeft;

  /** It goes on for a call's usual time, so that a taker that hangs does not stop the space. */
  void start(Partitions partitions, int partition, int type, long handover) {
    goOnFor(Timings.CALL_MILLIS);
    partitions.network.execute(() -> prolongLater(partitions, partition, type, handover));
  }

  /** From now. One that has stopped does not start again. */
  synchronized void goOnFor(long millis) {
    turnsLeft = millis / Timings.PROLONG_MILLIS;
  }

  /** It does not wait for answers, which a slow commit may hold up for longer than a handover. */
  private void prolongLater(Partitions partitions, int partition, int type, long handover) {
    partitions.network.schedule(
        Timings.PROLONG_MILLIS,
        () -> {
          if (!takeTurn()) return;
          var _ =
              partitions.change(
                  partition,
                  id ->
                      new Request.EndHandover(
                          id, handover, type, List.of(), false, OptionalLong.empty(), false, false),
                  Reply.class,
                  Timings.HANDOVER_MILLIS);
          prolongLater(partitions, partition, type, handover);
        });
  }

  private synchronized boolean takeTurn() {
    return turnsLeft-- > 0;
  }
}
