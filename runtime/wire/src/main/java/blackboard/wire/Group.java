package blackboard.wire;

/**
 * Names one replicated group: a partition of a space, or the control group.
 *
 * @param space the space's id, from 1 and never reused
 */
public record Group(int space, int partition) implements Comparable<Group> {
  public static final Group CONTROL = new Group(0, 0);

  @Override
  public int compareTo(Group other) {
    int bySpace = Integer.compare(space, other.space);
    return bySpace != 0 ? bySpace : Integer.compare(partition, other.partition);
  }
}
