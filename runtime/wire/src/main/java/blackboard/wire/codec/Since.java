package blackboard.wire.codec;

import java.lang.annotation.ElementType;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.lang.annotation.Target;

/**
 * Marks an encoded record, field, case or enum constant that the last release cannot read. It may
 * be written only once the cluster has reached its level.
 *
 * <p>A marked case is numbered after all the unmarked cases of its sealed type, wherever it is
 * declared, so it renumbers none of them. A marked constant must be declared last, and so must a
 * marked field. Such a field counts as written only if it differs from its {@link Defaults
 * default}, so a record that has gained one keeps its released bytes until the field is given a
 * value.
 */
@Retention(RetentionPolicy.RUNTIME)
@Target({ElementType.TYPE, ElementType.FIELD, ElementType.RECORD_COMPONENT})
public @interface Since {
  /** The level that introduced it. */
  int value();

  /**
   * Whether it may be written at any level. That suits a request which an older process refuses
   * harmlessly, if its sender copes with the refusal, and the reply that only that request gets.
   */
  boolean anyLevel() default false;
}
