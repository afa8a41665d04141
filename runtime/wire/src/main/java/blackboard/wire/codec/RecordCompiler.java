package blackboard.wire.codec;

import static java.lang.classfile.ClassFile.ACC_FINAL;
import static java.lang.classfile.ClassFile.ACC_PUBLIC;
import static java.lang.classfile.ClassFile.ACC_STATIC;
import static java.lang.constant.ConstantDescs.CD_MethodHandle;
import static java.lang.constant.ConstantDescs.CD_Object;
import static java.lang.constant.ConstantDescs.CD_String;
import static java.lang.constant.ConstantDescs.CD_boolean;
import static java.lang.constant.ConstantDescs.CD_int;
import static java.lang.constant.ConstantDescs.CD_void;
import static java.lang.constant.ConstantDescs.CLASS_INIT_NAME;
import static java.lang.constant.ConstantDescs.INIT_NAME;
import static java.lang.constant.ConstantDescs.MTD_void;

import blackboard.api.Packed;
import java.lang.classfile.ClassBuilder;
import java.lang.classfile.ClassFile;
import java.lang.classfile.CodeBuilder;
import java.lang.classfile.Opcode;
import java.lang.constant.ClassDesc;
import java.lang.constant.ConstantDescs;
import java.lang.constant.MethodTypeDesc;
import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodHandles;
import java.lang.reflect.RecordComponent;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Writes the codec of one record as a hidden class. The record's fields and constructor are reached
 * through method handles in static final fields, which the JIT compiler turns into direct access,
 * and which work for any class loader and any visibility.
 */
final class RecordCompiler {
  private static final ClassDesc SELF = ClassDesc.of("blackboard.wire.codec.RecordCodec");
  private static final ClassDesc COMPILER = describe(RecordCompiler.class);
  private static final ClassDesc CODEC = describe(Codec.class);
  private static final ClassDesc LATER = describe(LaterFields.class);
  private static final ClassDesc INPUT = describe(Input.class);
  private static final ClassDesc OUTPUT = describe(Output.class);
  private static final ClassDesc FAILURE = describe(RuntimeException.class);
  private static final MethodTypeDesc WRITE = MethodTypeDesc.of(CD_void, CD_Object, OUTPUT);
  private static final MethodTypeDesc READ = MethodTypeDesc.of(CD_Object, INPUT);

  /** The local variable that says how many fields are written, in a record with later ones. */
  private static final int COUNT = 3;

  private final Class<?> record;
  private final RecordComponent[] fields;
  private final boolean fixedWidth;
  private final @Nullable LaterFields later;
  private final List<Object> constants = new ArrayList<>();

  private RecordCompiler(Class<?> record, boolean fixedWidth) {
    this.record = record;
    this.fields = record.getRecordComponents();
    this.fixedWidth = fixedWidth;
    this.later = LaterFields.of(record).orElse(null);
  }

  @SuppressWarnings("unchecked") // The generated class extends the raw Codec.
  static Codec<Object> compile(
      Class<?> record, boolean fixedWidth, int required, boolean skipRest, boolean exact) {
    var compiler = new RecordCompiler(record, fixedWidth);
    try {
      byte[] bytes = compiler.generate(required, skipRest, exact);
      var lookup =
          MethodHandles.lookup().defineHiddenClassWithClassData(bytes, compiler.constants, true);
      return (Codec<Object>) lookup.lookupClass().getConstructor().newInstance();
    } catch (ReflectiveOperationException e) {
      throw new IllegalArgumentException("cannot reach the fields of " + record.getName(), e);
    }
  }

  private byte[] generate(int required, boolean skipRest, boolean exact)
      throws ReflectiveOperationException {
    var types = new Class<?>[fields.length];
    var getters = new MethodHandle[fields.length];
    for (int i = 0; i < fields.length; i++) {
      types[i] = fields[i].getType();
      // An accessor may be overridden to copy or compute; the field is what the record holds.
      var field = record.getDeclaredField(fields[i].getName());
      field.setAccessible(true);
      getters[i] = erase(MethodHandles.lookup().unreflectGetter(field));
    }
    var canonical = record.getDeclaredConstructor(types);
    canonical.setAccessible(true);
    var constructor = erase(MethodHandles.lookup().unreflectConstructor(canonical).asFixedArity());
    return ClassFile.of()
        .build(
            SELF,
            type -> {
              type.withSuperclass(CODEC).withFlags(ACC_PUBLIC | ACC_FINAL);
              type.withMethodBody(
                  INIT_NAME,
                  MTD_void,
                  ACC_PUBLIC,
                  code -> code.aload(0).invokespecial(CODEC, INIT_NAME, MTD_void).return_());
              type.withMethodBody("write", WRITE, ACC_PUBLIC, code -> write(code, getters, exact));
              type.withMethodBody(
                  "read", READ, ACC_PUBLIC, code -> read(code, constructor, required, skipRest));
              declareConstants(type);
            });
  }

  private void write(CodeBuilder code, MethodHandle[] getters, boolean exact) {
    if (exact) {
      code.aload(2).invokevirtual(OUTPUT, "beginExact", MTD_void);
    }
    if (later != null) {
      countFields(code, getters, later);
    }
    for (int i = 0; i < fields.length; i++) {
      RecordComponent field = fields[i];
      MethodHandle getter = getters[i];
      if (later != null && i == later.markedField()) {
        load(code, later);
        code.iload(COUNT).aload(2);
        code.invokevirtual(LATER, "writeMark", MethodTypeDesc.of(CD_void, CD_int, OUTPUT));
      }
      if (later != null && i >= later.first()) {
        code.iload(COUNT).loadConstant(i);
        code.ifThen(Opcode.IF_ICMPGT, counted -> writeField(counted, field, getter));
      } else {
        writeField(code, field, getter);
      }
    }
    if (exact) {
      code.aload(2).invokevirtual(OUTPUT, "endExact", MTD_void);
    }
    code.return_();
  }

  private void countFields(CodeBuilder code, MethodHandle[] getters, LaterFields later) {
    code.loadConstant(later.first()).istore(COUNT);
    for (int i = later.first(); i < fields.length; i++) {
      load(code, later);
      loadBoxed(code.iload(COUNT).loadConstant(i), fields[i], getters[i]);
      code.invokevirtual(LATER, "countWith", MethodTypeDesc.of(CD_int, CD_int, CD_int, CD_Object));
      code.istore(COUNT);
    }
  }

  private void writeField(CodeBuilder code, RecordComponent field, MethodHandle getter) {
    Class<?> type = field.getType();
    if (isDirect(type)) {
      load(code.aload(2), getter);
      invoke(code.aload(1), getter);
      code.invokevirtual(OUTPUT, method(type), MethodTypeDesc.of(CD_void, describe(type)));
    } else {
      load(code, codecOf(field));
      loadBoxed(code, field, getter);
      code.aload(2).invokevirtual(CODEC, "write", WRITE);
    }
  }

  private void loadBoxed(CodeBuilder code, RecordComponent field, MethodHandle getter) {
    Class<?> type = field.getType();
    load(code, getter);
    invoke(code.aload(1), getter);
    if (type.isPrimitive()) {
      var box = describe(boxOf(type));
      code.invokestatic(box, "valueOf", MethodTypeDesc.of(box, describe(type)));
    } else {
      code.ldc(nameOf(field))
          .invokestatic(COMPILER, "present", MethodTypeDesc.of(CD_Object, CD_Object, CD_String));
    }
  }

  private void read(CodeBuilder code, MethodHandle constructor, int required, boolean skipRest) {
    code.aload(1)
        .loadConstant((long) ObjectSizes.of(record))
        .invokevirtual(INPUT, "allocates", MethodTypeDesc.of(CD_void, ConstantDescs.CD_long));
    load(code, constructor);
    for (int i = 0; i < fields.length; i++) {
      RecordComponent field = fields[i];
      if (later != null && i == later.markedField()) {
        load(code, later);
        code.aload(1).invokevirtual(LATER, "readMark", MethodTypeDesc.of(CD_int, INPUT));
        code.istore(COUNT);
      }
      if (later != null && i >= later.first()) {
        code.iload(COUNT).loadConstant(i);
        code.ifThenElse(
            Opcode.IF_ICMPGT,
            counted -> readField(counted, field),
            absent -> loadDefault(absent, field));
      } else if (i < required) {
        readField(code, field);
      } else {
        code.aload(1)
            .invokevirtual(INPUT, "hasRemaining", MethodTypeDesc.of(CD_boolean))
            .ifThenElse(stored -> readField(stored, field), absent -> loadDefault(absent, field));
      }
    }
    if (skipRest) {
      code.aload(1).dup().invokevirtual(INPUT, "remaining", MethodTypeDesc.of(CD_int));
      code.invokevirtual(INPUT, "skip", MethodTypeDesc.of(CD_int, CD_int)).pop();
    }
    var start = code.newBoundLabel();
    invoke(code, constructor);
    code.areturn();
    var handler = code.newBoundLabel();
    code.ldc(record.getSimpleName())
        .invokestatic(COMPILER, "rejected", MethodTypeDesc.of(FAILURE, FAILURE, CD_String))
        .athrow()
        .exceptionCatch(start, handler, handler, FAILURE);
  }

  private void readField(CodeBuilder code, RecordComponent field) {
    Class<?> type = field.getType();
    if (isDirect(type)) {
      code.aload(1).invokevirtual(INPUT, method(type), MethodTypeDesc.of(describe(type)));
    } else {
      load(code, codecOf(field));
      unbox(code.aload(1).invokevirtual(CODEC, "read", READ), type);
    }
  }

  private void loadDefault(CodeBuilder code, RecordComponent field) {
    var value = Defaults.of(field.getType());
    if (value.isEmpty()) {
      throw new IllegalArgumentException(
          nameOf(field) + " has no default for older tuples; make it an Optional");
    }
    load(code, value.get());
    unbox(code, field.getType());
  }

  private static void unbox(CodeBuilder code, Class<?> type) {
    if (type.isPrimitive()) {
      var box = describe(boxOf(type));
      code.checkcast(box)
          .invokevirtual(box, type.getName() + "Value", MethodTypeDesc.of(describe(type)));
    }
  }

  private static Class<?> boxOf(Class<?> primitive) {
    return java.lang.invoke.MethodType.methodType(primitive).wrap().returnType();
  }

  /** Whether Input and Output have a method for just this type. */
  private static boolean isDirect(Class<?> type) {
    return type == long.class || type == int.class || type == boolean.class;
  }

  private String method(Class<?> direct) {
    if (direct == boolean.class) {
      return "bool";
    }
    return (fixedWidth ? "fixed" : "var") + (direct == long.class ? "Long" : "Int");
  }

  private Codec<Object> codecOf(RecordComponent field) {
    try {
      return field.isAnnotationPresent(Packed.class)
          ? PackedArrays.codec(field.getType())
          : Codecs.part(field.getGenericType());
    } catch (IllegalArgumentException e) {
      throw new IllegalArgumentException(nameOf(field) + ": " + e.getMessage(), e);
    }
  }

  private String nameOf(RecordComponent field) {
    return record.getSimpleName() + "." + field.getName();
  }

  private void load(CodeBuilder code, Object constant) {
    code.getstatic(SELF, "constant" + constants.size(), typeOf(constant));
    constants.add(constant);
  }

  private void declareConstants(ClassBuilder type) {
    for (int i = 0; i < constants.size(); i++) {
      type.withField("constant" + i, typeOf(constants.get(i)), ACC_STATIC | ACC_FINAL);
    }
    var lookup = ConstantDescs.CD_MethodHandles_Lookup;
    type.withMethodBody(
        CLASS_INIT_NAME,
        MTD_void,
        ACC_STATIC,
        code -> {
          for (int i = 0; i < constants.size(); i++) {
            code.invokestatic(ConstantDescs.CD_MethodHandles, "lookup", MethodTypeDesc.of(lookup))
                .loadConstant(i)
                .invokestatic(COMPILER, "constant", MethodTypeDesc.of(CD_Object, lookup, CD_int))
                .checkcast(typeOf(constants.get(i)))
                .putstatic(SELF, "constant" + i, typeOf(constants.get(i)));
          }
          code.return_();
        });
  }

  private static ClassDesc typeOf(Object constant) {
    if (constant instanceof MethodHandle) {
      return CD_MethodHandle;
    } else if (constant instanceof LaterFields) {
      return LATER;
    }
    return constant instanceof Codec ? CODEC : CD_Object;
  }

  private static MethodHandle erase(MethodHandle handle) {
    return handle.asType(handle.type().erase());
  }

  private static void invoke(CodeBuilder code, MethodHandle handle) {
    var type = MethodTypeDesc.ofDescriptor(handle.type().descriptorString());
    code.invokevirtual(CD_MethodHandle, "invokeExact", type);
  }

  private static ClassDesc describe(Class<?> type) {
    return ClassDesc.ofDescriptor(type.descriptorString());
  }

  // The generated classes call the methods below.

  static Object constant(MethodHandles.Lookup codec, int index) throws IllegalAccessException {
    return MethodHandles.classDataAt(codec, ConstantDescs.DEFAULT_NAME, Object.class, index);
  }

  static Object present(@Nullable Object value, String field) {
    if (value == null) {
      throw new IllegalArgumentException(field + " is null; use an Optional for an absent value");
    }
    return value;
  }

  static RuntimeException rejected(RuntimeException cause, String record) {
    return new MalformedException(record + " refused its fields: " + cause.getMessage(), cause);
  }
}
