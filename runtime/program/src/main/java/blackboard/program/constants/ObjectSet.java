package blackboard.program.constants;

import java.lang.reflect.Array;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** A fixed set of objects by their identity, which is quick to say that it lacks one. */
@SuppressWarnings("ReferenceEquality")
final class ObjectSet {
  /** So many of one class are compared one by one, since a new object's identity hash is slow. */
  private static final int FEW = 8;

  private static final int LENGTH_BITS = 8;

  /** The objects of one class. */
  private static final class Group {
    private final Object[] few;
    private final Set<Object> many = Collections.newSetFromMap(new IdentityHashMap<>());

    Group(List<Object> objects) {
      few = objects.size() <= FEW ? objects.toArray() : new Object[0];
      if (few.length == 0) many.addAll(objects);
    }

    boolean contains(Object object) {
      for (Object each : few) {
        if (each == object) return true;
      }
      return few.length == 0 && many.contains(object);
    }
  }

  private final IdentityHashMap<Class<?>, Group> groups = new IdentityHashMap<>();

  // By a hash of their length: two arrays, and whether there are more. A test of these alone is
  // moved out of a loop of stores, which then still runs in vector registers.
  private final @Nullable Object[] firstArrays = new Object[1 << LENGTH_BITS];
  private final @Nullable Object[] secondArrays = new Object[1 << LENGTH_BITS];
  private final boolean[] hasMoreArrays = new boolean[1 << LENGTH_BITS];

  ObjectSet(List<Object> objects) {
    objects.stream()
        .collect(Collectors.groupingBy(Object::getClass))
        .forEach((type, ofType) -> groups.put(type, new Group(ofType)));
    for (Object object : objects) {
      if (!object.getClass().isArray()) continue;
      int at = hashOfLength(object);
      if (firstArrays[at] == null) firstArrays[at] = object;
      else if (secondArrays[at] == null) secondArrays[at] = object;
      else hasMoreArrays[at] = true;
    }
  }

  boolean contains(Object object) {
    Group group = groups.get(object.getClass());
    return group != null && group.contains(object);
  }

  /** Takes an array that the set is known to lack, if the caller has one. */
  boolean containsArray(Object array, @Nullable Object lacked) {
    if (array == lacked) return false;
    int at = hashOfLength(array);
    return firstArrays[at] == array
        || secondArrays[at] == array
        || (hasMoreArrays[at] && contains(array));
  }

  boolean needsLookup(Object array) {
    return hasMoreArrays[hashOfLength(array)];
  }

  private static int hashOfLength(Object array) {
    return (Array.getLength(array) * 0x9E3779B9) >>> (Integer.SIZE - LENGTH_BITS);
  }
}
