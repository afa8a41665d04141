package blackboard.program.constants;

import blackboard.program.bytecode.MemberRef;
import blackboard.program.bytecode.ProgramCode;
import java.lang.classfile.Opcode;
import java.lang.classfile.TypeKind;
import java.lang.constant.ClassDesc;
import java.lang.constant.ConstantDescs;
import java.lang.constant.MethodTypeDesc;
import java.util.List;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.IntStream;

/** What one call out of a program may do to the constants among its operands. */
final class OutsideCall {
  enum Use {
    READ,
    /** It may be changed, and no copy can take its place. */
    CHANGED,
    /** It may be changed, which a copy will show. */
    TRIED,
    /** The result is a way into it. */
    VIEWED,
    /** It is a function whose result the call fills. */
    MAKES_TARGET
  }

  private static final Pattern FUNCTION =
      Pattern.compile("Ljava/util/(Comparator|function/\\w+|stream/(Collector|Gatherer));");

  private static final Pattern CONSUMER = Pattern.compile("Ljava/util/function/\\w*Consumer;");

  final List<ClassDesc> operands;
  final ClassDesc result;
  private final Set<ClassDesc> guarded;
  private final Opcode opcode;

  /** The method itself if it is not the program's, or else those that it may be inherited as. */
  private final List<MemberRef> outside;

  /** An object under construction is no operand, but takes a slot. */
  private final int firstSlot;

  OutsideCall(ProgramCode code, Set<ClassDesc> guarded, MemberRef method, Opcode opcode) {
    this.guarded = guarded;
    this.opcode = opcode;
    var type = MethodTypeDesc.ofDescriptor(method.descriptor());
    result = type.returnType();
    firstSlot = method.name().equals(ConstantDescs.INIT_NAME) ? 1 : 0;
    operands =
        opcode == Opcode.INVOKESTATIC || firstSlot > 0
            ? type.parameterList()
            : type.insertParameterTypes(0, ownerOf(method)).parameterList();
    if (guarded.isEmpty() && !buildsFunction()) {
      outside = List.of();
    } else {
      outside =
          code.classes().containsKey(method.owner()) ? code.inherited(method) : List.of(method);
    }
  }

  private static ClassDesc ownerOf(MemberRef method) {
    return method.owner().startsWith("[")
        ? ClassDesc.ofDescriptor(method.owner())
        : ClassDesc.ofInternalName(method.owner());
  }

  boolean needsGuard() {
    return !outside.isEmpty()
        && (buildsFunction()
            || IntStream.range(0, operands.size()).anyMatch(i -> useOf(i) != Use.READ));
  }

  Use useOf(int operand) {
    ClassDesc type = operands.get(operand);
    if (type.isPrimitive()) return Use.READ;
    if (makesTarget(type)) return Use.MAKES_TARGET;
    if (!guarded.contains(type)) return Use.READ;
    // Summary statistics and streams' builders are consumers, and change when they are called.
    if (CONSUMER.matcher(type.descriptorString()).matches()
        || outside.stream().anyMatch(it -> it.name().equals("andThen"))) {
      return Use.CHANGED;
    }
    boolean isStatic = opcode == Opcode.INVOKESTATIC;
    int slot =
        firstSlot
            + operands.stream().limit(operand).mapToInt(it -> TypeKind.from(it).slotSize()).sum();
    if (outside.stream().anyMatch(it -> Mutators.mayChange(it, isStatic, slot))) {
      return opcode == Opcode.INVOKESPECIAL ? Use.CHANGED : Use.TRIED;
    }
    boolean isViewed =
        slot == 0
            && !result.isPrimitive()
            && outside.stream().anyMatch(it -> Mutators.givesView(it, isStatic));
    return isViewed ? Use.VIEWED : Use.READ;
  }

  boolean givesEntries() {
    return Mutators.givesEntries(outside.getFirst().name());
  }

  /** Whether the result is a collector whose steps are the JDK's own. */
  boolean givesJdkCollector() {
    return result.equals(Guards.COLLECTOR)
        && outside.getFirst().owner().equals("java/util/stream/Collectors");
  }

  /** Whether the result is a function, which may hide the operands inside the JDK. */
  boolean buildsFunction() {
    return FUNCTION.matcher(result.descriptorString()).matches();
  }

  private boolean makesTarget(ClassDesc type) {
    return !guarded.isEmpty() && outside.stream().anyMatch(it -> Mutators.fillsResultOf(it, type));
  }
}
