package blackboard.wire.access;

/** What a request or an HTTP endpoint demands of its caller. */
public enum Need {
  /** Anyone may call, even without a token. */
  NO_TOKEN,
  /** Any token will do, whatever its role and its spaces. */
  ANY_TOKEN,
  /** The call shows a space's program and figures, but none of its tuples. */
  MONITOR,
  /** The call shows a space's tuples. */
  READ,
  /** The call changes a space's tuples. */
  WRITE,
  /** The call creates, changes or drops a space. */
  ADMIN,
  /** The call is a step of a deploy that names no space, so an admin of any space may make it. */
  ANY_ADMIN,
  /** The call changes members or access, which only an admin of all spaces may. */
  CLUSTER_ADMIN,
  /** No token will do. */
  NODE
}
