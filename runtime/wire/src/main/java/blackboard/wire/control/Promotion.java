package blackboard.wire.control;

import blackboard.wire.codec.Since;

/** What an operator has asked of the standby that is filling a space. */
@Since(7)
public enum Promotion {
  NONE,
  /** It is to finish once it has the newest state of its target. */
  CAUGHT_UP,
  /** It is to finish without another look at its target. */
  AS_IT_IS
}
