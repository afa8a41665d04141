package blackboard.program.purity;

import static java.lang.constant.ConstantDescs.CD_boolean;

import blackboard.program.bytecode.ValueFlow;
import java.lang.classfile.CodeElement;
import java.lang.classfile.Instruction;
import java.lang.classfile.Label;
import java.lang.classfile.MethodModel;
import java.lang.classfile.TypeKind;
import java.lang.classfile.instruction.ConstantInstruction;
import java.lang.classfile.instruction.ExceptionCatch;
import java.lang.classfile.instruction.InvokeInstruction;
import java.lang.classfile.instruction.LabelTarget;
import java.lang.classfile.instruction.ReturnInstruction;
import java.lang.classfile.instruction.ThrowInstruction;
import java.lang.constant.ClassDesc;
import java.lang.reflect.AccessFlag;
import java.util.BitSet;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.regex.Pattern;

/**
 * Follows, through one method, the code behind a test that may tell a shared default from the
 * task's own object, as in {@code if (cart.isOwn()) cart.items().add(item)}. The values in such a
 * test are <em>clues</em>.
 */
final class Guards {
  /** These tell whether a default was needed. */
  private static final Pattern PRESENCE =
      Pattern.compile(
          "blackboard/api/\\w+\\.(exists|contains\\w*)|java/util/Optional\\.is(Present|Empty)"
              + "|java/util/\\w*Map\\.containsKey");

  /** Whether a list has some item tells nothing of whose list it is. */
  private static final Pattern SEARCH =
      Pattern.compile("java/util/.*\\.(contains\\w*|(lastI|i)ndexOf|iterator|stream)");

  private final ValueFlow clues;
  private final Set<Label> passed = new HashSet<>();
  private final Set<Label> ends = new HashSet<>();
  private boolean protectsTheRest;
  private boolean followsZero;

  /** Whether the last instruction compared longs or floats, the second of which was no zero. */
  private boolean comparesWideNumbers;

  Guards(MethodModel method) {
    var flags = new BitSet();
    int slot = method.flags().has(AccessFlag.STATIC) ? 0 : 1;
    for (ClassDesc parameter : method.methodTypeSymbol().parameterList()) {
      flags.set(slot, parameter.equals(CD_boolean));
      slot += TypeKind.from(parameter).slotSize();
    }
    clues = new ValueFlow(flags, true);
  }

  /** Whether the next instruction may be kept from running on a shared default. */
  boolean mayProtect() {
    return protectsTheRest || !ends.isEmpty();
  }

  /** Passes one element, of whose operands one may be a shared object, or lead to one. */
  void step(CodeElement element, boolean usesShared) {
    boolean givesClue = false;
    switch (element) {
      case ExceptionCatch handler ->
          protectsTheRest |=
              handler
                  .catchType()
                  .filter(it -> it.name().equalsString("java/lang/UnsupportedOperationException"))
                  .isPresent();
      case LabelTarget target -> {
        passed.add(target.label());
        ends.remove(target.label());
      }
      case Instruction instruction -> {
        boolean usesClue = !clues.operands(instruction).isEmpty();
        givesClue = givesClue(instruction, usesShared, usesClue);
        if (!ends.isEmpty() || ((usesClue || usesShared) && isTellingTest(instruction))) {
          branchAt(instruction);
        }
        String name = instruction.opcode().name();
        comparesWideNumbers = !followsZero && name.startsWith("CMP", 1);
        followsZero = name.endsWith("CONST_0");
      }
      default -> {}
    }
    clues.step(element, givesClue);
  }

  private boolean givesClue(Instruction instruction, boolean usesShared, boolean usesClue) {
    return switch (instruction) {
      // So a flag is one, if a test has chosen its value.
      case ConstantInstruction _ -> !ends.isEmpty();
      case InvokeInstruction call -> {
        String name = call.owner().asInternalName() + "." + call.name();
        yield PRESENCE.matcher(name).matches()
            || ((usesShared || usesClue) && !SEARCH.matcher(name).matches());
      }
      default -> usesShared || usesClue;
    };
  }

  /** A bound, as in {@code size() < 10}, does not tell the two apart. */
  private boolean isTellingTest(Instruction instruction) {
    String bound = comparesWideNumbers ? "IF[LG][TE]" : "IF_ICMP[LG][TE]";
    return !ValueFlow.targets(instruction).isEmpty() && !instruction.opcode().name().matches(bound);
  }

  private void branchAt(Instruction instruction) {
    List<Label> targets = ValueFlow.targets(instruction);
    targets.stream().filter(it -> !passed.contains(it)).forEach(ends::add);
    protectsTheRest |=
        instruction instanceof ReturnInstruction
            || instruction instanceof ThrowInstruction
            || targets.stream().anyMatch(passed::contains);
  }
}
