package blackboard.program.constants;

import java.lang.classfile.Instruction;
import java.lang.classfile.Opcode;
import java.lang.classfile.instruction.ArrayStoreInstruction;
import java.lang.classfile.instruction.ConstantInstruction;
import java.lang.classfile.instruction.NewPrimitiveArrayInstruction;
import java.lang.classfile.instruction.NewReferenceArrayInstruction;

/**
 * Recognises the stores that fill an array literal with literal values. That array is new, and
 * guards would triple the length of a method that holds a large table.
 */
final class ArrayLiteral {
  private enum OnStack {
    OTHER,
    ARRAY,
    COPY,
    INDEX,
    VALUE
  }

  private OnStack top = OnStack.OTHER;

  /** Must get each of a method's instructions in turn. */
  boolean isFilledBy(Instruction step) {
    boolean fills = top == OnStack.VALUE && step instanceof ArrayStoreInstruction;
    top =
        switch (step) {
          case NewPrimitiveArrayInstruction _, NewReferenceArrayInstruction _ -> OnStack.ARRAY;
          case ArrayStoreInstruction _ when fills -> OnStack.ARRAY;
          case ConstantInstruction _ when top == OnStack.COPY -> OnStack.INDEX;
          case ConstantInstruction _ when top == OnStack.INDEX -> OnStack.VALUE;
          default ->
              top == OnStack.ARRAY && step.opcode() == Opcode.DUP ? OnStack.COPY : OnStack.OTHER;
        };
    return fills;
  }
}
