package blackboard.program.standins;

import blackboard.program.bytecode.MemberRef;
import java.lang.classfile.ClassFile;
import java.lang.classfile.CodeBuilder;
import java.lang.classfile.TypeKind;
import java.lang.constant.ClassDesc;
import java.lang.constant.ConstantDescs;
import java.lang.constant.DirectMethodHandleDesc;
import java.lang.constant.DirectMethodHandleDesc.Kind;
import java.lang.constant.MethodHandleDesc;
import java.lang.constant.MethodTypeDesc;
import java.lang.invoke.MethodType;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;

/** Generates, for one program, methods that ask {@link LongArithmetic} and then call the JDK. */
final class GuardedCalls {
  private static final String NAME = "blackboard/program/GuardedMath";
  private static final ClassDesc SELF = ClassDesc.ofInternalName(NAME);
  private static final ClassDesc GUARDS = ClassDesc.of(LongArithmetic.class.getName());

  private final Map<DirectMethodHandleDesc, DirectMethodHandleDesc> bridges = new LinkedHashMap<>();

  /** The static method to call in place of one of the JDK's, if that has a guard. */
  Optional<DirectMethodHandleDesc> insteadOf(DirectMethodHandleDesc target) {
    return guardOf(target)
        .map(_ ->
            bridges.computeIfAbsent(
                target,
                _ ->
                    MethodHandleDesc.ofMethod(
                        Kind.STATIC, SELF, nameOf(target), target.invocationType())));
  }

  /**
   * A constructor's call cannot move to another method, so its guard gets copies of its arguments.
   */
  static void guardConstructor(MemberRef called, CodeBuilder to) {
    var target =
        MethodHandleDesc.of(
            Kind.CONSTRUCTOR,
            ClassDesc.ofInternalName(called.owner()),
            called.name(),
            called.descriptor());
    guardOf(target)
        .ifPresent(guard -> {
          if (target.invocationType().parameterCount() == 1) to.dup();
          else if (guard.parameterCount() == 1) to.dup2().pop();
          else to.dup2();
          to.invokestatic(GUARDS, nameOf(target), guard);
        });
  }

  Map<String, byte[]> classes() {
    if (bridges.isEmpty()) return Map.of();
    return Map.of(
        NAME,
        ClassFile.of()
            .build(
                SELF,
                type ->
                    bridges
                        .keySet()
                        .forEach(target ->
                            type.withMethodBody(
                                nameOf(target),
                                target.invocationType(),
                                ClassFile.ACC_PUBLIC | ClassFile.ACC_STATIC,
                                body -> forward(target, body)))));
  }

  private static String nameOf(DirectMethodHandleDesc target) {
    return target.kind() == Kind.CONSTRUCTOR ? "make" : target.methodName();
  }

  private static Optional<MethodTypeDesc> guardOf(DirectMethodHandleDesc target) {
    if (!target.owner().packageName().equals("java.math") || target.kind() == Kind.SPECIAL)
      return Optional.empty();
    List<ClassDesc> given = target.invocationType().parameterList();
    return Stream.of(LongArithmetic.class.getMethods())
        .filter(it ->
            it.getDeclaringClass() == LongArithmetic.class && it.getName().equals(nameOf(target)))
        .map(it ->
            MethodType.methodType(void.class, it.getParameterTypes())
                .describeConstable()
                .orElseThrow())
        .filter(it -> it.parameterList().equals(given.stream().limit(it.parameterCount()).toList()))
        .max(Comparator.comparingInt(MethodTypeDesc::parameterCount));
  }

  private static void forward(DirectMethodHandleDesc target, CodeBuilder code) {
    MethodTypeDesc guard = guardOf(target).orElseThrow();
    load(guard, code);
    code.invokestatic(GUARDS, nameOf(target), guard);
    if (target.kind() == Kind.CONSTRUCTOR) code.new_(target.owner()).dup();
    load(target.invocationType(), code);
    var type = MethodTypeDesc.ofDescriptor(target.lookupDescriptor());
    switch (target.kind()) {
      case CONSTRUCTOR -> code.invokespecial(target.owner(), ConstantDescs.INIT_NAME, type);
      case STATIC -> code.invokestatic(target.owner(), target.methodName(), type);
      default -> code.invokevirtual(target.owner(), target.methodName(), type);
    }
    code.return_(TypeKind.from(target.invocationType().returnType()));
  }

  private static void load(MethodTypeDesc parameters, CodeBuilder code) {
    for (int i = 0; i < parameters.parameterCount(); i++) {
      code.loadLocal(TypeKind.from(parameters.parameterType(i)), code.parameterSlot(i));
    }
  }
}
