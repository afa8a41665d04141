package blackboard.program.bytecode;

import java.lang.classfile.Instruction;
import java.lang.classfile.constantpool.MemberRefEntry;
import java.lang.classfile.instruction.ConstantInstruction;
import java.lang.classfile.instruction.FieldInstruction;
import java.lang.classfile.instruction.InvokeDynamicInstruction;
import java.lang.classfile.instruction.InvokeInstruction;
import java.lang.constant.ConstantDesc;
import java.lang.constant.DirectMethodHandleDesc;
import java.util.ArrayList;
import java.util.List;

/**
 * A field or method as an instruction names it.
 *
 * @param owner the internal name of a class
 */
public record MemberRef(String owner, String name, String descriptor) {
  public static MemberRef of(MemberRefEntry entry) {
    return new MemberRef(
        entry.owner().asInternalName(), entry.name().stringValue(), entry.type().stringValue());
  }

  public static MemberRef of(DirectMethodHandleDesc handle) {
    String owner = handle.owner().descriptorString();
    return new MemberRef(
        handle.owner().isArray() ? owner : owner.substring(1, owner.length() - 1),
        handle.methodName(),
        handle.lookupDescriptor());
  }

  /** Every member that an instruction uses, directly or as a method reference. */
  public static List<MemberRef> usedBy(Instruction instruction) {
    return switch (instruction) {
      case FieldInstruction field -> List.of(of(field.field()));
      case InvokeInstruction call -> List.of(of(call.method()));
      case ConstantInstruction constant -> among(List.of(constant.constantValue()));
      case InvokeDynamicInstruction dynamic -> among(dynamic.bootstrapArgs());
      default -> List.of();
    };
  }

  private static List<MemberRef> among(List<ConstantDesc> constants) {
    var members = new ArrayList<MemberRef>();
    for (ConstantDesc constant : constants) {
      if (constant instanceof DirectMethodHandleDesc handle) {
        members.add(of(handle));
      }
    }
    return members;
  }

  @Override
  public String toString() {
    String type = ProgramCode.shortName(owner);
    return name.equals("<init>") ? "new " + type : type + "." + name;
  }
}
