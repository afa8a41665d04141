package blackboard.api;

/** A share of one task's work, for {@link Out#inParts}. */
@FunctionalInterface
public interface Part {
  void run();
}
