package blackboard.program;

import blackboard.program.bytecode.ProgramCode;
import blackboard.wire.Digests;
import java.lang.classfile.ClassModel;
import java.lang.classfile.FieldModel;
import java.lang.constant.ConstantDescs;
import java.lang.reflect.AccessFlag;
import java.util.Collections;
import java.util.HexFormat;
import java.util.Map;
import java.util.Optional;
import java.util.WeakHashMap;

/**
 * The programs that are loaded already, so that another space or revision with the same jar starts
 * on compiled code. Only classes that can hold no state are shared: {@code define} runs again for
 * each use, and could else overwrite what an earlier one left in a static field.
 */
final class LoadedClasses {
  /** Each main class with its jar's digest. */
  private static final Map<Class<?>, String> MAINS =
      Collections.synchronizedMap(new WeakHashMap<>());

  private LoadedClasses() {}

  static Optional<Class<?>> find(byte[] jar) {
    String digest = digest(jar);
    synchronized (MAINS) {
      return MAINS.entrySet().stream()
          .filter(entry -> entry.getValue().equals(digest))
          .<Class<?>>map(Map.Entry::getKey)
          .findAny();
    }
  }

  static void offer(byte[] jar, ProgramCode code, Class<?> main) {
    if (code.classes().values().stream().noneMatch(LoadedClasses::canHoldState)) {
      MAINS.put(main, digest(jar));
    }
  }

  private static boolean canHoldState(ClassModel type) {
    boolean isEnum = type.flags().has(AccessFlag.ENUM);
    return type.fields().stream()
        .anyMatch(field -> (isEnum || field.flags().has(AccessFlag.STATIC)) && !isFixed(field));
  }

  /** Synthetic fields are the compiler's tables for enums, which no source can name. */
  private static boolean isFixed(FieldModel field) {
    return field.flags().has(AccessFlag.FINAL)
        && (field.flags().has(AccessFlag.ENUM)
            || field.flags().has(AccessFlag.SYNTHETIC)
            || field.fieldTypeSymbol().isPrimitive()
            || field.fieldTypeSymbol().equals(ConstantDescs.CD_String));
  }

  private static String digest(byte[] jar) {
    return HexFormat.of().formatHex(Digests.sha256().digest(jar));
  }
}
