package blackboard.program;

import java.util.function.Predicate;

/** Which of a bag's tuples no client may write, and what it is told. */
record WriteRefusal(Predicate<Object> test, String message) {}
