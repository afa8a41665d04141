package blackboard.wire.codec;

import static java.lang.constant.ConstantDescs.INIT_NAME;

import java.io.IOException;
import java.io.InputStream;
import java.lang.classfile.ClassFile;
import java.lang.classfile.CodeElement;
import java.lang.classfile.CodeModel;
import java.lang.classfile.instruction.ArrayStoreInstruction;
import java.lang.classfile.instruction.InvokeDynamicInstruction;
import java.lang.classfile.instruction.InvokeInstruction;
import java.lang.invoke.MethodType;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.RecordComponent;
import java.lang.reflect.Type;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/**
 * Tells the types whose decoding leaves their arrays alone, and refuses no value. A record's
 * constructor may sort or clamp an array in place, so one that stores an element or calls any
 * method is not trusted.
 */
public final class PlainRecords {
  private static final ClassValue<Boolean> KEEP_ARRAYS =
      new ClassValue<>() {
        @Override
        protected Boolean computeValue(Class<?> type) {
          return isPlain(type, new HashSet<>());
        }
      };

  private PlainRecords() {}

  public static boolean arePlain(Class<?> type) {
    return KEEP_ARRAYS.get(type);
  }

  private static boolean isPlain(Type type, Set<Type> seen) {
    if (!seen.add(type)) {
      return true;
    }
    return switch (type) {
      // Sets and maps are written in the order of their items' bytes, which moves the arrays.
      case ParameterizedType generic ->
          (generic.getRawType().equals(List.class) || generic.getRawType().equals(Optional.class))
              && isPlain(generic.getActualTypeArguments()[0], seen);
      case Class<?> array when array.isArray() -> isPlain(array.componentType(), seen);
      case Class<?> sealed when sealed.isInterface() && sealed.isSealed() ->
          Arrays.stream(sealed.getPermittedSubclasses()).allMatch(each -> isPlain(each, seen));
      case Class<?> record when record.isRecord() ->
          hasPlainConstructor(record)
              && Arrays.stream(record.getRecordComponents())
                  .allMatch(field -> isPlain(field.getGenericType(), seen));
      default -> type instanceof Class<?> other && !other.isInterface();
    };
  }

  private static boolean hasPlainConstructor(Class<?> record) {
    Class<?>[] fields =
        Arrays.stream(record.getRecordComponents())
            .map(RecordComponent::getType)
            .toArray(Class<?>[]::new);
    String canonical = MethodType.methodType(void.class, fields).descriptorString();
    String name = "/" + record.getName().replace('.', '/') + ".class";
    try (InputStream file = record.getResourceAsStream(name)) {
      return file != null
          && ClassFile.of().parse(file.readAllBytes()).methods().stream()
              .filter(method -> method.methodName().equalsString(INIT_NAME))
              .filter(method -> method.methodType().equalsString(canonical))
              .flatMap(method -> method.code().stream())
              .map(CodeModel::elementStream)
              .anyMatch(code -> code.allMatch(PlainRecords::isHarmless));
    } catch (IOException | IllegalArgumentException _) {
      return false;
    }
  }

  private static boolean isHarmless(CodeElement instruction) {
    return switch (instruction) {
      case InvokeInstruction call -> call.owner().name().equalsString("java/lang/Record");
      case InvokeDynamicInstruction _, ArrayStoreInstruction _ -> false;
      default -> true;
    };
  }
}
