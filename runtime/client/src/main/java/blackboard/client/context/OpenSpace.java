package blackboard.client.context;

import blackboard.client.reads.Hints;
import blackboard.client.reads.Reads;
import blackboard.client.reads.Watches;
import blackboard.client.transport.Partitions;
import blackboard.client.transport.RevisionWait;
import blackboard.client.typing.ProgramCopy;
import blackboard.client.writes.CallOrder;
import blackboard.client.writes.Writes;
import java.util.Optional;

/** What one client keeps about one space, whichever classes its callers use for the tuples. */
public final class OpenSpace {
  public final ClientContext client;
  public final Partitions partitions;
  public final CallOrder order;
  public final Writes writes;
  public final Reads reads;
  public final Hints hints;
  public final Watches watches;

  /** The deployed program, once somebody has asked for it. */
  public final ProgramCopy downloaded;

  public final PastPrograms past;
  public final AlikeRecords alike;

  /** Up to this revision, no keyed call can repeat one of 0.3.0 that has moved. On the loop. */
  public int noOldCallsUpTo = 1;

  OpenSpace(ClientContext client, Partitions partitions, Optional<ProgramCopy> shared) {
    this.client = client;
    this.partitions = partitions;
    this.order = new CallOrder(partitions.network);
    this.writes = new Writes(partitions);
    this.reads = new Reads(partitions);
    this.hints = new Hints(partitions, reads);
    this.watches = new Watches(partitions);
    this.downloaded =
        shared.orElseGet(() ->
            new ProgramCopy(
                client::download, () -> client.onLoop(() -> RevisionWait.running(partitions))));
    this.alike = new AlikeRecords(client, downloaded);
    this.past = new PastPrograms(client, partitions);
  }
}
