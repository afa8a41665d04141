package blackboard.program;

import blackboard.program.budget.Checks;
import blackboard.program.budget.ProgramLoader;
import blackboard.wire.codec.Codec;
import blackboard.wire.codec.Input;
import blackboard.wire.codec.MalformedException;
import blackboard.wire.codec.Output;
import blackboard.wire.space.Filter;
import java.lang.classfile.ClassFile;
import java.lang.classfile.CodeElement;
import java.lang.classfile.CodeModel;
import java.lang.classfile.Instruction;
import java.lang.classfile.MethodModel;
import java.lang.classfile.Opcode;
import java.lang.classfile.TypeKind;
import java.lang.classfile.instruction.FieldInstruction;
import java.lang.classfile.instruction.IncrementInstruction;
import java.lang.classfile.instruction.LoadInstruction;
import java.lang.classfile.instruction.ReturnInstruction;
import java.lang.classfile.instruction.StoreInstruction;
import java.lang.invoke.MethodType;
import java.lang.reflect.RecordComponent;
import java.lang.reflect.Type;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/**
 * Rules out tuples that cannot match a filter from their bytes alone, which is several times faster
 * than decoding them. It passes any tuple that it is not sure of.
 */
final class Sieve {
  /** How to pass over a field: a positive number is that many bytes. */
  private static final int INTEGER = 0;

  private static final int STRING = -1;
  private static final int UNKNOWN = -2;

  /** The fields that a record's constructor and accessor pass on just as they were decoded. */
  private static final ClassValue<Set<String>> STORED_AS_GIVEN =
      new ClassValue<>() {
        @Override
        protected Set<String> computeValue(Class<?> record) {
          return storedAsGiven(record).stream()
              .filter(field -> hasPlainAccessor(record, field))
              .collect(Collectors.toSet());
        }
      };

  private Sieve() {}

  /** The filter's fields must exist, and their values must decode. */
  static Predicate<byte[]> of(Class<?> record, boolean fixedWidth, Filter filter) {
    RecordComponent[] fields = record.getRecordComponents();
    Predicate<byte[]> all = null;
    for (Filter.Equal equal : filter.fields()) {
      int[] widths =
          Arrays.stream(fields, 0, equal.field() + 1)
              .mapToInt(field -> width(field.getType(), fixedWidth))
              .toArray();
      RecordComponent field = fields[equal.field()];
      if (Arrays.stream(widths).allMatch(width -> width != UNKNOWN)
          && STORED_AS_GIVEN.get(record).contains(field.getName())) {
        int[] before = Arrays.copyOf(widths, equal.field());
        byte[] wanted = asStored(field.getType(), fixedWidth, equal.value());
        Predicate<byte[]> one = tuple -> mayHold(tuple, before, wanted);
        all = all == null ? one : all.and(one);
      }
    }
    return all == null ? _ -> true : all;
  }

  /** Judges a tuple by its bytes alone, for when its record refuses them. */
  static boolean holds(Class<?> record, Layout.Type stored, Filter filter, byte[] tuple) {
    var cutter = new AddedFields(stored);
    byte[] whole = cutter.filled(tuple, null);
    return filter.fields().stream()
        .allMatch(equal -> {
          Type type = record.getRecordComponents()[equal.field()].getGenericType();
          byte[] held = cutter.asInTemplate(equal.field(), whole);
          byte[] wanted = equal.value();
          if (type == int[].class || type == long[].class) {
            // It may have been stored packed.
            held =
                held.length == 0
                    ? held
                    : Codec.ofType(type).encode(Codec.ofType(type).decode(held));
          } else if (type == int.class || type == long.class) {
            wanted = asStored((Class<?>) type, stored.fixedWidth(), wanted);
          }
          // A field that was added later has its default, which is zeros.
          return Arrays.equals(wanted, held.length == 0 ? new byte[wanted.length] : held);
        });
  }

  /** Whether a field's accessor gives just what was decoded. */
  static boolean showsAsStored(Class<?> record, String field) {
    return STORED_AS_GIVEN.get(record).contains(field);
  }

  private static boolean hasPlainAccessor(Class<?> record, String field) {
    return classFile(record).stream()
        .flatMap(bytes -> ClassFile.of().parse(bytes).methods().stream())
        .filter(method -> method.methodName().equalsString(field))
        .filter(method -> method.methodTypeSymbol().parameterCount() == 0)
        .flatMap(method -> method.code().stream())
        .flatMap(CodeModel::elementStream)
        .allMatch(element ->
            switch (element) {
              case FieldInstruction get -> get.name().equalsString(field);
              case LoadInstruction _, ReturnInstruction _ -> true;
              default -> !(element instanceof Instruction) || Checks.isCheck(element);
            });
  }

  private static boolean mayHold(byte[] tuple, int[] before, byte[] wanted) {
    var in = new Input(tuple);
    try {
      for (int i = 0; i < before.length && in.hasRemaining(); i++) {
        if (before[i] == INTEGER) {
          in.unsigned();
        } else {
          in.skip(before[i] == STRING ? in.count() : before[i]);
        }
      }
    } catch (MalformedException _) {
      return true;
    }
    // An older tuple ends early, and has the field's default.
    if (!in.hasRemaining()) return true;
    // So has a parked arrival whose writer skipped it.
    if (AddedFields.maySkipAt(in.position(), tuple)) return true;
    if (in.remaining() < wanted.length) return false;
    for (int i = 0; i < wanted.length; i++) {
      if (tuple[in.position() + i] != wanted[i]) return false;
    }
    return true;
  }

  private static int width(Class<?> type, boolean fixedWidth) {
    if (type == String.class || type == byte[].class) return STRING;
    if (type.isEnum() || type == boolean.class) return INTEGER;
    if (type == long.class) return fixedWidth ? Long.BYTES : INTEGER;
    if (type == int.class) return fixedWidth ? Integer.BYTES : INTEGER;
    if (type == double.class) return Double.BYTES;
    return type == float.class ? Float.BYTES : UNKNOWN;
  }

  private static byte[] asStored(Class<?> type, boolean fixedWidth, byte[] value) {
    Codec<Object> codec = Codec.ofType(type);
    var out = new Output();
    switch (codec.decode(value)) {
      case Long number when fixedWidth -> out.fixedLong(number);
      case Integer number when fixedWidth -> out.fixedInt(number);
      case Object other -> codec.write(other, out);
    }
    return out.toArray();
  }

  static Set<String> storedAsGiven(Class<?> record) {
    Optional<List<CodeElement>> constructor = canonicalConstructor(record);
    if (constructor.isEmpty()) return Set.of();
    Map<Integer, String> names = new HashMap<>();
    int slot = 1;
    for (RecordComponent field : record.getRecordComponents()) {
      names.put(slot, field.getName());
      slot += TypeKind.from(field.getType()).slotSize();
    }
    Set<String> given = new HashSet<>(names.values());
    CodeElement last = null;
    for (CodeElement next : constructor.get()) {
      switch (next) {
        case StoreInstruction store -> given.remove(names.get(store.slot()));
        case IncrementInstruction add -> given.remove(names.get(add.slot()));
        case FieldInstruction put when put.opcode() == Opcode.PUTFIELD -> {
          String name = put.name().stringValue();
          if (!(last instanceof LoadInstruction load && name.equals(names.get(load.slot())))) {
            given.remove(name);
          }
        }
        default -> {}
      }
      last = next;
    }
    return given;
  }

  static Optional<List<CodeElement>> canonicalConstructor(Class<?> record) {
    List<Class<?>> types =
        Arrays.stream(record.getRecordComponents())
            .<Class<?>>map(RecordComponent::getType)
            .toList();
    String descriptor = MethodType.methodType(void.class, types).descriptorString();
    return classFile(record).stream()
        .flatMap(bytes -> ClassFile.of().parse(bytes).methods().stream())
        .filter(method -> method.methodName().equalsString("<init>"))
        .filter(method -> method.methodType().equalsString(descriptor))
        .findFirst()
        .flatMap(MethodModel::code)
        .map(CodeModel::elementList);
  }

  private static Optional<byte[]> classFile(Class<?> record) {
    String name = record.getName().replace('.', '/');
    return record.getClassLoader() instanceof ProgramLoader program
        ? program.classFile(name)
        : ProgramJar.resource(record, name);
  }
}
