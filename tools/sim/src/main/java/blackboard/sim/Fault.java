package blackboard.sim;

/** The large faults that {@link Nemesis} injects. {@link Weather} has the small ones. */
enum Fault {
  KILL,
  /** A node hands over what it leads, ends, and is started again, perhaps after a reboot. */
  PLANNED_STOP,
  POWER_CUT,
  CRASH_MID_STEP,
  KILL_ALL,
  POWER_CUT_ALL,
  PAUSE,
  ISOLATE,
  SPLIT,
  CUT_ONE_LINK,
  /** Some nodes cannot reach some others, and at least one reaches both. */
  PARTIAL_CUT,
  /** In one direction, only small frames pass between a node and another, or the clients. */
  NARROW_LINK,
  CUT_CLIENTS,
  /** What clients send on their present connections to a node is held up, while new ones work. */
  HOLD_CONNECTIONS,
  /** No two nodes can talk, while clients reach them all. */
  OUTAGE,
  CLOCK_JUMP,
  OLD_DISK,
  /** A node goes on with a copy of its folder, or goes back to the one that it left, intact. */
  OTHER_FOLDER,
  EMPTY_DISK,
  DAMAGED_DISK,
  FULL_DISK,
  SLOW_DISK,
  HUNG_DISK,
  SLOW_LINK,
  SLOW_PROCESSOR,
  FAILED_SYNC,
  FULL_HEAP,
  JOIN,
  DRAIN,
  /** A node is gone for good, or seems so, and the operator removes it. */
  LOSE_NODE,
  /** A node leaves the map, a new machine joins, and then the old one starts again. */
  RETURN,
  /** Another space is created and dropped. */
  PASSING_SPACE,
  /** A space goes from three replicas to five, or back. */
  REPLICATE
}
