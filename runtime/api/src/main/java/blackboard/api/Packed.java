package blackboard.api;

import java.lang.annotation.ElementType;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.lang.annotation.Target;

/**
 * Stores an {@code int[]} or a {@code long[]} in one, two or four bytes an element, where its
 * numbers lie close together or close to their neighbours. It suits arrays that are written once,
 * since a packed one cannot be changed {@link InPlace}. An upgrade may add or remove it.
 */
@Retention(RetentionPolicy.RUNTIME)
@Target(ElementType.RECORD_COMPONENT)
public @interface Packed {}
