package blackboard.api;

import java.io.Serializable;
import java.util.function.Function;

/**
 * A value taken from a tuple. When it is a plain accessor such as {@code Account::id}, the runtime
 * can tell which field it is, so a search by that field goes straight to one partition.
 */
@FunctionalInterface
public interface Field<T, V> extends Function<T, V>, Serializable {}
