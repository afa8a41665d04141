package blackboard.api;

/**
 * The tuple types, rules and queries of one space. A program is a public class with a public
 * constructor that takes no arguments. It keeps no state outside its tuples.
 */
public interface Program {
  /** Declares the program. Called once in each process that loads it. */
  void define(Rules rules);
}
