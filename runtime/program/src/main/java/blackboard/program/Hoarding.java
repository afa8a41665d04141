package blackboard.program;

import blackboard.program.bytecode.ProgramCode;
import blackboard.program.purity.IdentityHashes;
import java.lang.classfile.ClassModel;
import java.lang.classfile.CodeElement;
import java.lang.classfile.Instruction;
import java.lang.classfile.Opcode;
import java.lang.classfile.attribute.CodeAttribute;
import java.lang.classfile.instruction.InvokeDynamicInstruction;
import java.lang.classfile.instruction.InvokeInstruction;
import java.lang.classfile.instruction.NewObjectInstruction;
import java.lang.reflect.AccessFlag;
import java.util.function.Predicate;
import java.util.regex.Pattern;

/**
 * Chooses the instructions before which a program's code looks at the heap. A look keeps the JIT
 * compiler from optimizing its loop, so on a large heap it comes only where memory can pile up. A
 * <em>leaf</em>, such as a box or a record of numbers, piles up only where it is stored or
 * returned.
 */
record Hoarding(ProgramCode code, boolean smallHeap) {
  private static final Pattern BOXES =
      Pattern.compile("java/lang/\\w+\\.valueOf\\([ZBCSIJFD]\\)(?!Ljava/lang/String;).*");

  /** Calls that add to nothing. What one gives is there already, or is checked where it is kept. */
  private static final Pattern KEEPS_NOTHING =
      Pattern.compile(
          """
          java/lang/Math\\..* | java/nio/\\w*Buffer\\.(get|put)\\w*\\(.*
          | java/( lang/(?!StringBu)\\w+ | math/\\w+ | time/\\w+
              | util/(Arrays|Objects|Optional\\w*|\\w*Random|random/\\w+) )\\.\\w+\\((?!.*/function/).*\\)[ZBCSIJFDV]
          | .*\\.( <init> | get(OrDefault|Key|Value|First|Last)? | (peek|poll|remove)(First|Last)? | pop
              | size | length | isEmpty | contains\\w* | indexOf | charAt | hasNext | next(Set|Clear)Bit | next
              | equals | hashCode | compare(To)? | applyAs\\w+ | requireNonNull )\\(.*
          """,
          Pattern.COMMENTS);

  /** The test for the elements of one method. */
  Predicate<CodeElement> in(CodeAttribute body) {
    if (smallHeap) return this::mayAllocate;
    boolean makesLeaves = body.elementStream().anyMatch(this::makesLeaf);
    return element ->
        element instanceof Instruction next
            && (next.opcode() == Opcode.AASTORE
                || (next.opcode() == Opcode.ARETURN && makesLeaves)
                || (mayAllocate(next) && !makesLeaf(next) && mayKeep(next)));
  }

  /** Arithmetic is left alone, so that a tight loop costs what it did. */
  private boolean mayAllocate(CodeElement element) {
    if (element instanceof InvokeInstruction call) {
      String owner = call.owner().asInternalName();
      return !owner.equals("java/lang/Math") && !code.classes().containsKey(owner);
    }
    return element instanceof NewObjectInstruction || element instanceof InvokeDynamicInstruction;
  }

  /** A task's outputs are bounded well enough, so calls of the API need no look. */
  private static boolean mayKeep(Instruction next) {
    return !(next instanceof InvokeInstruction call)
        || (call.owner().asInternalName().startsWith("java/") && !matches(KEEPS_NOTHING, call));
  }

  private boolean makesLeaf(CodeElement element) {
    return switch (element) {
      case InvokeInstruction call -> matches(BOXES, call);
      case NewObjectInstruction created -> {
        ClassModel type = code.classes().get(created.className().asInternalName());
        yield type != null && isRecordOfNumbers(type);
      }
      default -> false;
    };
  }

  private static boolean isRecordOfNumbers(ClassModel type) {
    return ProgramCode.supertypes(type).contains("java/lang/Record")
        && type.fields().stream()
            .allMatch(field ->
                field.flags().has(AccessFlag.STATIC) || field.fieldTypeSymbol().isPrimitive());
  }

  private static boolean matches(Pattern calls, InvokeInstruction call) {
    return calls.matcher(IdentityHashes.nameOf(call) + call.type().stringValue()).matches();
  }
}
