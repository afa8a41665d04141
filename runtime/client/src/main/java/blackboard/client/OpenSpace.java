package blackboard.client;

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

  final PastPrograms past;

  /** Up to this revision, no keyed call can repeat one of 0.3.0 that has moved. On the loop. */
  int noOldCallsUpTo = 1;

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
    this.past = new PastPrograms(client, partitions);
  }
}
