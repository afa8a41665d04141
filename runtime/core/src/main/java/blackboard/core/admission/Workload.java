package blackboard.core.admission;

/** The work that waits at one leader, weighed by how fast that leader has lately done such work. */
sealed interface Workload permits TaskQueue, RunSize {
  void advanceTo(long millis);

  void note(Admission.Figures figures);

  /** A partition that this one feeds has work for so long, or 0 if it has room. */
  void hear(int from, long millis);

  /** What those that feed this one should hear. */
  long excessToTell();

  /** How many more triggers would wait no longer than they should. */
  long room();

  /** Whether so much of the room is used that clients should ask before they write. */
  boolean isFilling();

  /** For how long there will probably be no room. */
  long excessMillis();
}
