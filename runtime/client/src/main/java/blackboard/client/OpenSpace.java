package blackboard.client;

import blackboard.wire.space.SpaceSpec;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** What one client keeps about one space, whichever classes its callers use for the tuples. */
final class OpenSpace {
  final Client client;
  final Partitions partitions;
  final CallOrder order;
  final Writes writes;
  final Reads reads;
  final Hints hints;
  final Watches watches;

  /** The deployed program, once somebody has asked for it. */
  final ProgramCopy downloaded;

  private record Earlier(int revision, ProgramCopy program) {}

  private @Nullable Earlier earlier;

  OpenSpace(Client client, Partitions partitions) {
    this.client = client;
    this.partitions = partitions;
    this.order = new CallOrder(partitions.network);
    this.writes = new Writes(partitions);
    this.reads = new Reads(partitions);
    this.hints = new Hints(partitions, reads);
    this.watches = new Watches(partitions);
    this.downloaded =
        new ProgramCopy(client::download, () -> client.onLoop(() -> Revisions.running(partitions)));
  }

  /** The program of just this revision. The last is kept, since repeats come in crowds. */
  synchronized CompletableFuture<Types> earlier(SpaceSpec spec) {
    if (earlier == null || earlier.revision() != spec.revision()) {
      earlier = new Earlier(spec.revision(), new ProgramCopy(client::download));
    }
    return earlier.program().at(spec);
  }
}
