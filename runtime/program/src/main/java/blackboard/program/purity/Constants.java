package blackboard.program.purity;

import blackboard.program.bytecode.MemberRef;
import blackboard.program.bytecode.ProgramCode;
import java.lang.classfile.Instruction;
import java.lang.classfile.Opcode;
import java.lang.classfile.instruction.ConstantInstruction;
import java.lang.classfile.instruction.FieldInstruction;
import java.lang.classfile.instruction.InvokeInstruction;
import java.lang.classfile.instruction.NewObjectInstruction;
import java.lang.classfile.instruction.NewPrimitiveArrayInstruction;
import java.lang.classfile.instruction.NewReferenceArrayInstruction;
import java.lang.reflect.AccessFlag;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** What is known of a program's fields. */
final class Constants {
  private final ProgramCode code;
  private final Set<MemberRef> inert = new HashSet<>();

  Constants(ProgramCode code) {
    this.code = code;
    code.methods().stream()
        .filter(method -> method.methodName().equalsString("<clinit>"))
        .forEach(method -> findInert(ProgramCode.instructions(method)));
  }

  /** Whether nothing in it can change, as in {@code new Cart(0, List.of())}. */
  boolean isInert(MemberRef field) {
    return inert.contains(field);
  }

  boolean isFinal(MemberRef field) {
    var owner = code.classes().get(field.owner());
    return owner != null
        && owner.fields().stream()
            .anyMatch(it ->
                it.fieldName().equalsString(field.name()) && it.flags().has(AccessFlag.FINAL));
  }

  private void findInert(List<Instruction> body) {
    boolean isInert = true;
    for (int i = 0; i < body.size(); i++) {
      if (body.get(i) instanceof FieldInstruction field && field.opcode() == Opcode.PUTSTATIC) {
        if (isInert) inert.add(MemberRef.of(field.field()));
        else inert.remove(MemberRef.of(field.field()));
        isInert = true;
      } else {
        isInert &= makesNothingMutable(body, i);
      }
    }
  }

  private boolean makesNothingMutable(List<Instruction> body, int index) {
    return switch (body.get(index)) {
      case ConstantInstruction _ -> true;
      case NewObjectInstruction made ->
          isBuiltOn(made.className().asInternalName(), "java/lang/Record");
      case NewPrimitiveArrayInstruction _, NewReferenceArrayInstruction _ ->
          body.get(index - 1).opcode() == Opcode.ICONST_0;
      case FieldInstruction field ->
          isBuiltOn(field.owner().asInternalName(), "java/lang/Enum")
              || isInert(MemberRef.of(field.field()));
      case InvokeInstruction call -> givesNothingMutable(MemberRef.of(call.method()));
      case Instruction other -> other.opcode() == Opcode.DUP;
    };
  }

  private boolean givesNothingMutable(MemberRef method) {
    if (!method.name().equals("<init>")) {
      return (method.owner() + "." + method.name())
          .matches("java/util/((List|Set|Map)\\.of|(Collections|Optional)\\.empty\\w*)");
    }
    // Its one call is that of its superclass's constructor.
    return code.resolve(method)
        .map(ProgramCode::instructions)
        .filter(body -> body.stream().filter(InvokeInstruction.class::isInstance).count() == 1)
        .isPresent();
  }

  private boolean isBuiltOn(String type, String parent) {
    var model = code.classes().get(type);
    return model != null && ProgramCode.supertypes(model).contains(parent);
  }
}
