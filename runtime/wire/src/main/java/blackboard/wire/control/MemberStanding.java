package blackboard.wire.control;

/** What a map says of a process that claims to be a node. */
public enum MemberStanding {
  /** It is that member, or the map is too old to say otherwise. */
  MEMBER,
  /** It was drained or forgotten, so the cluster needs nothing that it holds. */
  DEPARTED,
  /** An operator declared it gone for good. */
  REMOVED,
  /** The member has since run on another disk, at another address. */
  SUPERSEDED,
  /** The map is past the version that admitted it, yet never did: they are of two histories. */
  STRANGER
}
