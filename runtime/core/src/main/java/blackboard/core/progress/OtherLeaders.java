package blackboard.core.progress;

/** How one partition's leader reaches the others. */
public interface OtherLeaders {
  /** Sends a signal about a phase, once all that it has done so far has committed. */
  void signal(int partition, Phase phase, Signal signal);

  /** Sends a probe at once. It must depend on nothing that is uncommitted here. */
  void probeNow(int partition, Phase phase, Signal.Probe probe);

  /** Runs a job before some later batch, once a quorum has said that this replica still leads. */
  void whenConfirmed(Runnable job);
}
