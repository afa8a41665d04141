package blackboard.core.progress;

/** What a caller waits for. */
public sealed interface Goal {
  /** That this version or a later one can be read. */
  record Version(long version) implements Goal {}

  /** That the space is quiet in the answers to this question or a later one. */
  record Quiet(long question) implements Goal {}
}
