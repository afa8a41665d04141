package blackboard.program;

import blackboard.program.bytecode.LambdaSite;
import blackboard.program.bytecode.MemberRef;
import blackboard.program.bytecode.ProgramCode;
import blackboard.program.bytecode.ValueFlow;
import java.lang.classfile.ClassModel;
import java.lang.classfile.CodeElement;
import java.lang.classfile.CodeModel;
import java.lang.classfile.Instruction;
import java.lang.classfile.MethodModel;
import java.lang.classfile.Opcode;
import java.lang.classfile.TypeKind;
import java.lang.classfile.instruction.InvokeDynamicInstruction;
import java.lang.classfile.instruction.InvokeInstruction;
import java.lang.classfile.instruction.LoadInstruction;
import java.lang.constant.ClassDesc;
import java.lang.constant.DirectMethodHandleDesc;
import java.lang.constant.MethodTypeDesc;
import java.lang.reflect.AccessFlag;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * Proves from a merge's code that it never reads the waiting tuple. Trying it on made-up tuples
 * could only show that it does. Code that cannot be followed counts as reading.
 */
final class MergeCode {
  private static final String APPLY = "(Ljava/lang/Object;Ljava/lang/Object;)Ljava/lang/Object;";
  private static final String LAMBDA = "$$Lambda";

  private record Argument(MemberRef method, int slot) {}

  private final LambdaSite site;
  private final Class<?> mergeClass;
  private final Set<Argument> followed = new HashSet<>();

  private MergeCode(LambdaSite site, Class<?> mergeClass) {
    this.site = site;
    this.mergeClass = mergeClass;
  }

  /** Judges the merge of a record that a program has handed over at a site. */
  static boolean ignoresWaiting(Object merge, Class<?> record, LambdaSite site) {
    var code = new MergeCode(site, merge.getClass());
    if (!merge.getClass().isHidden()) {
      return code.neverReads(new MemberRef(nameOf(merge.getClass()), "apply", APPLY), 1);
    }
    List<DirectMethodHandleDesc> candidates =
        site.code().map(it -> List.of(it.method())).orElseGet(() -> code.mergesBeside(record));
    return !candidates.isEmpty() && candidates.stream().allMatch(code::ignoresFirstOfTwo);
  }

  /** A lambda that was made elsewhere may be any that its class makes for such records. */
  private List<DirectMethodHandleDesc> mergesBeside(Class<?> record) {
    String name = nameOf(mergeClass);
    String maker = name.substring(0, Math.max(0, name.lastIndexOf(LAMBDA)));
    var merges = new ArrayList<DirectMethodHandleDesc>();
    for (MethodModel method : site.classNamed(maker).map(ClassModel::methods).orElse(List.of())) {
      for (Instruction instruction : ProgramCode.instructions(method)) {
        if (instruction instanceof InvokeDynamicInstruction made
            && made.name().equalsString("apply")
            && made.bootstrapArgs().get(1) instanceof DirectMethodHandleDesc target
            && made.bootstrapArgs().get(2) instanceof MethodTypeDesc used
            && isImplemented(made.typeSymbol().returnType())
            && isSupertype(used.parameterType(0), record)) {
          merges.add(target);
        }
      }
    }
    return merges;
  }

  private boolean isImplemented(ClassDesc function) {
    return List.of(mergeClass.getInterfaces()).stream().anyMatch(it -> isNamed(it, function));
  }

  private static boolean isSupertype(ClassDesc wanted, Class<?> type) {
    return isNamed(type, wanted)
        || (type.getSuperclass() != null && isSupertype(wanted, type.getSuperclass()))
        || List.of(type.getInterfaces()).stream().anyMatch(it -> isSupertype(wanted, it));
  }

  private static boolean isNamed(Class<?> type, ClassDesc name) {
    return type.descriptorString().equals(name.descriptorString());
  }

  private static String nameOf(Class<?> type) {
    return type.getName().replace('.', '/');
  }

  /** What a lambda has captured comes before its two tuples. */
  private boolean ignoresFirstOfTwo(DirectMethodHandleDesc lambda) {
    List<ClassDesc> all = lambda.invocationType().parameterList();
    int slot =
        all.stream().limit(all.size() - 2).mapToInt(it -> TypeKind.from(it).slotSize()).sum();
    return !lambda.methodName().equals("<init>") && neverReads(MemberRef.of(lambda), slot);
  }

  /** Whether a method at most passes the argument in a slot to others that never read it. */
  private boolean neverReads(MemberRef method, int slot) {
    if (!followed.add(new Argument(method, slot))) return true;
    CodeModel body = site.bodyOf(method).filter(this::isSureToRun).orElse(null);
    if (body == null) return false;
    var argument = new BitSet();
    argument.set(slot);
    var flow = new ValueFlow(argument);
    // The flow loses its mark where paths join, so each load must be seen to end in a call.
    int unexplainedLoads = 0;
    for (CodeElement element : body) {
      if (element instanceof LoadInstruction load && load.slot() == slot) {
        unexplainedLoads++;
      } else if (element instanceof Instruction next && next.opcode() != Opcode.CHECKCAST) {
        for (int operand : flow.operands(next).stream().toArray()) {
          if (!(next instanceof InvokeInstruction call
              && neverReads(MemberRef.of(call.method()), operand))) {
            return false;
          }
          unexplainedLoads--;
        }
      }
      flow.step(element, false);
    }
    return unexplainedLoads == 0;
  }

  /** Whether no subclass can run other code in its place. */
  private boolean isSureToRun(CodeModel body) {
    MethodModel method = body.parent().orElseThrow();
    ClassModel owner = method.parent().orElseThrow();
    return method.flags().has(AccessFlag.STATIC)
        || method.flags().has(AccessFlag.PRIVATE)
        || method.flags().has(AccessFlag.FINAL)
        || owner.flags().has(AccessFlag.FINAL)
        || owner.thisClass().asInternalName().equals(nameOf(mergeClass));
  }
}
