package blackboard.program.parts;

import blackboard.api.InPlace;
import blackboard.api.Part;
import blackboard.api.ReadOnlyInts;
import blackboard.program.OpenRow;
import blackboard.program.budget.ProgramLoader;
import java.lang.reflect.Array;
import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Proves that no part can change what another can reach, by walking all that each can. A program's
 * only other way to an object is a static field, and what those hold is guarded against change.
 */
final class Separation {
  /** A longer walk would cost more than helpers are likely to save. */
  private static final int MOST_OBJECTS = 1 << 16;

  private static final int SEVERAL_PARTS = -1;

  private static final Set<Class<?>> VALUES =
      Set.of(
          String.class,
          Boolean.class,
          Byte.class,
          Short.class,
          Character.class,
          Integer.class,
          Long.class,
          Float.class,
          Double.class);

  private static final Set<Class<?>> FIXED_LISTS =
      Set.copyOf(List.of(List.of().getClass(), List.of(0).getClass()));

  private enum Kind {
    VALUE,
    ARRAY,
    VIEW,
    FIXED_LIST,
    FIXED_OBJECT,
    CHANGEABLE_OBJECT,
    UNKNOWN
  }

  private record Form(Kind kind, List<Field> references) {}

  private static final ClassValue<Form> FORMS =
      new ClassValue<>() {
        @Override
        protected Form computeValue(Class<?> type) {
          return formOf(type);
        }
      };

  /** Which part reaches an object, and whether it could change it. */
  private record Claim(int part, boolean changes) {}

  private record Visit(Object object, int part) {}

  @SuppressWarnings("IdentityHashMapUsage")
  private final Map<Object, Claim> claims = new IdentityHashMap<>(2048);

  private final ArrayDeque<Visit> visits = new ArrayDeque<>();
  private boolean holds = true;

  private Separation() {}

  static boolean holds(List<Part> parts) {
    var walk = new Separation();
    for (int part = 0; part < parts.size(); part++) {
      walk.reach(parts.get(part), part);
    }
    while (walk.holds && !walk.visits.isEmpty()) {
      Visit next = walk.visits.removeLast();
      walk.visit(next.object, next.part);
    }
    return walk.holds;
  }

  private void reach(@Nullable Object object, int part) {
    if (object != null) {
      visits.add(new Visit(object, part));
    }
  }

  private void visit(Object object, int part) {
    Form form = FORMS.get(object.getClass());
    switch (form.kind) {
      case VALUE -> {}
      case UNKNOWN -> holds = false;
      case VIEW -> read(valueOf(form.references.getFirst(), object), part);
      case ARRAY -> {
        if (Array.getLength(object) > 0
            && claim(object, part, true) != null
            && object instanceof Object[] elements) {
          for (Object element : elements) {
            reach(element, part);
          }
        }
      }
      case FIXED_LIST, FIXED_OBJECT, CHANGEABLE_OBJECT -> {
        Claim claim = claim(object, part, form.kind == Kind.CHANGEABLE_OBJECT);
        if (claim != null && form.kind == Kind.FIXED_LIST) {
          ((List<?>) object).forEach(element -> reach(element, claim.part));
        } else if (claim != null) {
          form.references.forEach(field -> reach(valueOf(field, object), claim.part));
        }
      }
    }
  }

  /** A part that could change a stored array holds an unknown object, so those need no claim. */
  private void read(@Nullable Object viewed, int part) {
    if (viewed instanceof InPlace.Ints stored) {
      holds &= OpenRow.isSafeToShare(stored);
    } else if (viewed instanceof int[] array && array.length > 0) {
      var _ = claim(array, part, false);
    }
  }

  /** Returns the object's claim if that has changed, and so must be passed on to its contents. */
  private @Nullable Claim claim(Object object, int part, boolean changes) {
    Claim before = claims.get(object);
    var claim =
        before == null
            ? new Claim(part, changes)
            : new Claim(before.part == part ? part : SEVERAL_PARTS, before.changes || changes);
    holds &= !(claim.changes && claim.part == SEVERAL_PARTS) && claims.size() < MOST_OBJECTS;
    if (claim.equals(before)) {
      return null;
    }
    claims.put(object, claim);
    return claim;
  }

  private static @Nullable Object valueOf(Field field, Object object) {
    try {
      return field.get(object);
    } catch (IllegalAccessException e) {
      throw new IllegalStateException(field + " was opened, but cannot be read", e);
    }
  }

  private static Form formOf(Class<?> type) {
    if (VALUES.contains(type) || Enum.class.isAssignableFrom(type)) {
      return new Form(Kind.VALUE, List.of());
    } else if (type.isArray() || FIXED_LISTS.contains(type)) {
      return new Form(type.isArray() ? Kind.ARRAY : Kind.FIXED_LIST, List.of());
    }
    boolean isView = ReadOnlyInts.class.isAssignableFrom(type);
    boolean isFixed = true;
    List<Field> references = new ArrayList<>();
    for (Class<?> at = type; at != Object.class && at != Record.class; at = at.getSuperclass()) {
      if (!isView && !isOfProgram(at)) {
        return new Form(Kind.UNKNOWN, List.of());
      }
      for (Field field : at.getDeclaredFields()) {
        if (!Modifier.isStatic(field.getModifiers())) {
          isFixed &= Modifier.isFinal(field.getModifiers());
          if (!field.getType().isPrimitive()) {
            field.setAccessible(true);
            references.add(field);
          }
        }
      }
    }
    Kind kind = isFixed ? Kind.FIXED_OBJECT : Kind.CHANGEABLE_OBJECT;
    return new Form(isView ? Kind.VIEW : kind, List.copyOf(references));
  }

  /** The classes of the JDK and the runtime may have state that their fields do not show. */
  private static boolean isOfProgram(Class<?> type) {
    return type.getClassLoader() instanceof ProgramLoader
        || (!type.getModule().isNamed() && !type.getName().startsWith("blackboard."));
  }
}
