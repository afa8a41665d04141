package blackboard.core.store;

/** Why an old state is held. A node that is short of room goes through these in order. */
public enum Purpose {
  /** A reader might still come for this version, but could do with a newer one. */
  SPARE_VERSION,
  /** Its pins were never renewed, so nobody may be reading it at all. */
  IDLE_PIN,
  /** A reader is at work on it. */
  RENEWED_PIN,
  /** A checkpoint or a follower's copy is being made from it. */
  IMAGE,
  /** Without this version, readers have none until the next one closes. */
  LAST_VERSION,
  /** No later version need ever close, so this one is never given up. */
  ONLY_VERSION
}
