package blackboard.api;

import java.lang.annotation.ElementType;
import java.lang.annotation.Inherited;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.lang.annotation.Target;

/**
 * On a {@link Program}, limits what a token with the role {@code write} may change. It may write
 * only these records, remove rows only of these, and retry parked tasks. Every other change of
 * tuples needs {@code admin}.
 */
@Inherited
@Retention(RetentionPolicy.RUNTIME)
@Target(ElementType.TYPE)
public @interface OpenToWriters {
  /** The tuple types, and each case of a sealed interface that their tuples may hold. */
  Class<? extends Record>[] value();

  /** A listed tuple type of which only some values are open. */
  interface Partly {
    /** Nodes ask this before each write, so it must be as quick as the record's constructor. */
    boolean isOpenToWriters();
  }
}
