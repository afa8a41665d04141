package blackboard.program.bytecode;

import java.lang.reflect.Method;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** The JDK's classes that a program names. */
public final class JdkClasses {
  private JdkClasses() {}

  /**
   * Initializes them while the stack is shallow. The JVM never runs an initializer again, so one
   * that overflowed a task's stack would break its class for the whole process.
   */
  public static void initializeFor(ProgramCode code) {
    code.methods().stream()
        .flatMap(method -> ProgramCode.instructions(method).stream())
        .flatMap(instruction -> MemberRef.usedBy(instruction).stream())
        .map(MemberRef::owner)
        .distinct()
        .forEach(name -> find(name, true));
  }

  public static boolean isEnum(String internalName) {
    return find(internalName, false).filter(Enum.class::isAssignableFrom).isPresent();
  }

  /** The names of a class's public methods, if it is the JDK's. */
  static Set<String> methodsOf(String internalName) {
    return find(internalName, false).stream()
        .flatMap(type -> Stream.of(type.getMethods()))
        .map(Method::getName)
        .collect(Collectors.toSet());
  }

  private static Optional<Class<?>> find(String internalName, boolean initialize) {
    if (!internalName.startsWith("java/")) return Optional.empty();
    try {
      return Optional.of(Class.forName(internalName.replace('/', '.'), initialize, null));
    } catch (ClassNotFoundException _) {
      return Optional.empty();
    }
  }
}
