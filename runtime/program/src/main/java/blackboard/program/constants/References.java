package blackboard.program.constants;

import blackboard.program.bytecode.MemberRef;
import blackboard.program.bytecode.ProgramCode;
import java.lang.classfile.ClassBuilder;
import java.lang.classfile.ClassFile;
import java.lang.classfile.ClassModel;
import java.lang.classfile.CodeBuilder;
import java.lang.classfile.CodeElement;
import java.lang.classfile.Opcode;
import java.lang.classfile.TypeKind;
import java.lang.classfile.constantpool.ConstantPoolBuilder;
import java.lang.classfile.instruction.InvokeDynamicInstruction;
import java.lang.classfile.instruction.InvokeInstruction;
import java.lang.classfile.instruction.ReturnInstruction;
import java.lang.constant.ClassDesc;
import java.lang.constant.ConstantDesc;
import java.lang.constant.DirectMethodHandleDesc;
import java.lang.constant.DirectMethodHandleDesc.Kind;
import java.lang.constant.MethodHandleDesc;
import java.lang.constant.MethodTypeDesc;
import java.lang.reflect.AccessFlag;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Set;
import java.util.function.BiConsumer;

/**
 * Turns one class's method references, such as {@code items::add}, into lambdas where the call
 * needs {@link Guards}.
 */
public final class References {
  private static final Map<Kind, Opcode> OPCODES =
      Map.of(
          Kind.STATIC, Opcode.INVOKESTATIC,
          Kind.INTERFACE_STATIC, Opcode.INVOKESTATIC,
          Kind.VIRTUAL, Opcode.INVOKEVIRTUAL,
          Kind.INTERFACE_VIRTUAL, Opcode.INVOKEINTERFACE,
          Kind.CONSTRUCTOR, Opcode.INVOKESPECIAL);

  private record Lambda(MethodTypeDesc type, ClassDesc result, InvokeInstruction call) {}

  private final ProgramCode code;
  private final Set<ClassDesc> guarded;
  private final ClassModel owner;
  private final Map<String, Lambda> lambdas = new LinkedHashMap<>();

  public References(ProgramCode code, Set<ClassDesc> guarded, ClassModel owner) {
    this.code = code;
    this.guarded = guarded;
    this.owner = owner;
  }

  /** An element of a method's code, or what replaces it. */
  public CodeElement replace(CodeElement element, ConstantPoolBuilder pool) {
    if (!(element instanceof InvokeDynamicInstruction made)
        || !made.bootstrapMethod().owner().displayName().equals("LambdaMetafactory")
        || !(made.bootstrapArgs().get(1) instanceof DirectMethodHandleDesc target)) {
      return element;
    }
    Opcode opcode = OPCODES.get(target.kind());
    ClassDesc result = ((MethodTypeDesc) made.bootstrapArgs().get(2)).returnType();
    if (opcode == null
        || !(Guards.givesSteps(result, guarded)
            || new OutsideCall(code, guarded, MemberRef.of(target), opcode).needsGuard())) {
      return element;
    }
    // A static method must take what is captured as exactly that type.
    var parameters = new ArrayList<>(made.typeSymbol().parameterList());
    target.invocationType().parameterList().stream()
        .skip(parameters.size())
        .forEach(parameters::add);
    var type = MethodTypeDesc.of(target.invocationType().returnType(), parameters);
    String name = "lambda$guarded$" + lambdas.size();
    var called = MethodTypeDesc.ofDescriptor(target.lookupDescriptor());
    lambdas.put(
        name,
        new Lambda(
            type,
            result,
            InvokeInstruction.of(
                opcode,
                target.isOwnerInterface()
                    ? pool.interfaceMethodRefEntry(target.owner(), target.methodName(), called)
                    : pool.methodRefEntry(target.owner(), target.methodName(), called))));
    ConstantDesc[] constants = made.bootstrapArgs().toArray(ConstantDesc[]::new);
    constants[1] =
        MethodHandleDesc.ofMethod(
            owner.flags().has(AccessFlag.INTERFACE) ? Kind.INTERFACE_STATIC : Kind.STATIC,
            owner.thisClass().asSymbol(),
            name,
            type);
    return InvokeDynamicInstruction.of(
        pool.invokeDynamicEntry(made.invokedynamic().asSymbol().withArgs(constants)));
  }

  /** Adds the lambdas' bodies, given what writes a call unguarded. */
  public void addLambdas(ClassBuilder builder, BiConsumer<CodeElement, CodeBuilder> plain) {
    int flags = ClassFile.ACC_PRIVATE | ClassFile.ACC_STATIC | ClassFile.ACC_SYNTHETIC;
    lambdas.forEach((name, lambda) ->
        builder.withMethodBody(
            name,
            lambda.type,
            flags,
            to -> {
              if (lambda.call.opcode() == Opcode.INVOKESPECIAL) to.new_(lambda.call.owner()).dup();
              int slots = 0;
              for (ClassDesc type : lambda.type.parameterList()) {
                to.loadLocal(TypeKind.from(type), slots);
                slots += TypeKind.from(type).slotSize();
              }
              var guards = new Guards(code, guarded, name, lambda.result, slots, to);
              guards.write(lambda.call, () -> plain.accept(lambda.call, to));
              var end = ReturnInstruction.of(TypeKind.from(lambda.type.returnType()));
              guards.write(end, () -> to.with(end));
            }));
  }
}
