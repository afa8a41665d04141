package blackboard.program.standins;

import static java.lang.constant.ConstantDescs.CD_Object;
import static java.lang.constant.ConstantDescs.CD_String;
import static java.lang.constant.ConstantDescs.CD_int;

import blackboard.program.bytecode.MemberRef;
import java.lang.classfile.CodeBuilder;
import java.lang.classfile.CodeElement;
import java.lang.classfile.Opcode;
import java.lang.classfile.instruction.InvokeDynamicInstruction;
import java.lang.classfile.instruction.InvokeInstruction;
import java.lang.constant.ClassDesc;
import java.lang.constant.ConstantDesc;
import java.lang.constant.DirectMethodHandleDesc;
import java.lang.constant.DynamicCallSiteDesc;
import java.lang.constant.MethodHandleDesc;
import java.lang.constant.MethodTypeDesc;
import java.lang.invoke.MethodType;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.regex.Pattern;

/** Turns the calls that could show an object's identity to {@link Identities}. */
public final class IdentityCalls {
  private static final ClassDesc IDENTITIES = ClassDesc.of(Identities.class.getName());
  private static final MethodTypeDesc HASH = MethodTypeDesc.of(CD_int, CD_Object);

  /** These hold no other object. */
  private static final Pattern PLAIN_OWNER =
      Pattern.compile(
          """
          java/lang/(String|Long|Integer|Short|Byte|Character|Boolean|Double|Float)
          | java/math/Big\\w+ | java/util/UUID
          """,
          Pattern.COMMENTS);

  private static final Pattern SAME_NAME =
      Pattern.compile(
          """
          java/util/(Objects|Arrays)\\.(hash|hashCode|deepHashCode|toString)\\(\\[?Ljava/lang/Object;\\).*
          | java/lang/String\\.valueOf\\(Ljava/lang/Object;\\).*
          """,
          Pattern.COMMENTS);

  /** Within a {@code hashCode} method, by the stand-in's name and first parameter. */
  private static final Map<ClassDesc, String> PARTS =
      Map.of(CD_Object, "part", CD_Object.arrayType(), "parts");

  private IdentityCalls() {}

  /** Writes what replaces an element of a method's code, and returns whether anything does. */
  public static boolean write(CodeElement element, boolean isInHashCode, CodeBuilder to) {
    return switch (element) {
      case InvokeInstruction call -> writeCall(call, isInHashCode, to);
      case InvokeDynamicInstruction made when made.name().equalsString("hashCode") ->
          writeRecordsHash(made, to);
      case InvokeDynamicInstruction made -> writeReference(made, to);
      default -> false;
    };
  }

  private static boolean writeCall(InvokeInstruction call, boolean isInHashCode, CodeBuilder to) {
    MemberRef member = MemberRef.of(call.method());
    if (call.opcode() == Opcode.INVOKESPECIAL) {
      boolean inherits = member.equals(new MemberRef("java/lang/Object", "hashCode", "()I"));
      if (inherits) to.invokestatic(IDENTITIES, "identity", HASH);
      return inherits;
    }
    Optional<DirectMethodHandleDesc> found = standIn(member, call.opcode() == Opcode.INVOKESTATIC);
    found.ifPresent(other -> {
      MethodTypeDesc type = other.invocationType();
      boolean isPart = isInHashCode && other.methodName().startsWith("hash");
      to.invokestatic(
          IDENTITIES, isPart ? PARTS.get(type.parameterType(0)) : other.methodName(), type);
    });
    return found.isPresent();
  }

  private static boolean writeReference(InvokeDynamicInstruction made, CodeBuilder to) {
    ConstantDesc[] constants = made.bootstrapArgs().toArray(ConstantDesc[]::new);
    if (!made.bootstrapMethod().owner().displayName().equals("LambdaMetafactory")
        || !(constants[1] instanceof DirectMethodHandleDesc target)) {
      return false;
    }
    Optional<DirectMethodHandleDesc> found =
        standIn(MemberRef.of(target), target.kind().name().endsWith("STATIC"));
    found.ifPresent(other -> {
      constants[1] = other;
      // A static method must take what is captured as exactly that type.
      List<ClassDesc> captured =
          other.invocationType().parameterList().subList(0, made.typeSymbol().parameterCount());
      to.invokedynamic(
          DynamicCallSiteDesc.of(
              made.bootstrapMethod(),
              made.name().stringValue(),
              MethodTypeDesc.of(made.typeSymbol().returnType(), captured),
              constants));
    });
    return found.isPresent();
  }

  /** The compiler's {@code hashCode} of a record, with the same formula. */
  private static boolean writeRecordsHash(InvokeDynamicInstruction made, CodeBuilder to) {
    if (!made.bootstrapMethod().owner().displayName().equals("ObjectMethods")) return false;
    List<DirectMethodHandleDesc> fields =
        made.bootstrapArgs().stream().skip(2).map(DirectMethodHandleDesc.class::cast).toList();
    if (fields.stream()
        .map(IdentityCalls::typeOf)
        .allMatch(it -> it.isPrimitive() || it.equals(CD_String))) {
      return false;
    }
    to.iconst_0();
    for (DirectMethodHandleDesc field : fields) {
      ClassDesc type = typeOf(field);
      to.bipush(31).imul().swap().dup_x1().getfield(field.owner(), field.methodName(), type);
      if (type.isPrimitive()) {
        to.invokestatic(boxOf(type), "hashCode", MethodTypeDesc.of(CD_int, type));
      } else {
        to.invokestatic(IDENTITIES, "part", HASH);
      }
      to.iadd();
    }
    to.swap().pop();
    return true;
  }

  private static ClassDesc typeOf(DirectMethodHandleDesc getter) {
    return getter.invocationType().returnType();
  }

  private static ClassDesc boxOf(ClassDesc primitive) {
    Class<?> type = Class.forPrimitiveName(primitive.displayName());
    return ClassDesc.of(MethodType.methodType(type).wrap().returnType().getName());
  }

  private static Optional<DirectMethodHandleDesc> standIn(MemberRef member, boolean isStatic) {
    String call = member.name() + member.descriptor();
    if (isStatic) {
      return SAME_NAME.matcher(member.owner() + "." + call).matches()
          ? handle(member.name(), member.descriptor())
          : Optional.empty();
    }
    if (PLAIN_OWNER.matcher(member.owner()).matches()) return Optional.empty();
    boolean isBuilder = member.owner().equals("java/lang/StringBuilder");
    return switch (call) {
      case "hashCode()I" -> handle("hashOfObject", HASH.descriptorString());
      case "toString()Ljava/lang/String;" ->
          isBuilder
              ? Optional.empty()
              : handle("textOfObject", "(Ljava/lang/Object;)Ljava/lang/String;");
      case "append(Ljava/lang/Object;)Ljava/lang/StringBuilder;" ->
          isBuilder
              ? handle("append", "(Ljava/lang/StringBuilder;" + member.descriptor().substring(1))
              : Optional.empty();
      default -> Optional.empty();
    };
  }

  private static Optional<DirectMethodHandleDesc> handle(String name, String descriptor) {
    return Optional.of(
        MethodHandleDesc.of(DirectMethodHandleDesc.Kind.STATIC, IDENTITIES, name, descriptor));
  }
}
