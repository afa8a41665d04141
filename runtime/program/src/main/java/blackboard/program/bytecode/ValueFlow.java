package blackboard.program.bytecode;

import java.lang.classfile.CodeElement;
import java.lang.classfile.Instruction;
import java.lang.classfile.Label;
import java.lang.classfile.Opcode;
import java.lang.classfile.TypeKind;
import java.lang.classfile.instruction.ArrayLoadInstruction;
import java.lang.classfile.instruction.ArrayStoreInstruction;
import java.lang.classfile.instruction.BranchInstruction;
import java.lang.classfile.instruction.ConstantInstruction;
import java.lang.classfile.instruction.ConvertInstruction;
import java.lang.classfile.instruction.FieldInstruction;
import java.lang.classfile.instruction.InvokeDynamicInstruction;
import java.lang.classfile.instruction.InvokeInstruction;
import java.lang.classfile.instruction.LabelTarget;
import java.lang.classfile.instruction.LoadInstruction;
import java.lang.classfile.instruction.LookupSwitchInstruction;
import java.lang.classfile.instruction.NewMultiArrayInstruction;
import java.lang.classfile.instruction.OperatorInstruction;
import java.lang.classfile.instruction.StoreInstruction;
import java.lang.classfile.instruction.SwitchCase;
import java.lang.classfile.instruction.TableSwitchInstruction;
import java.lang.constant.ClassDesc;
import java.lang.constant.MethodTypeDesc;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Follows marked values through a method's variables and operand stack, in one pass from top to
 * bottom. Where paths join, a value stays marked only if it is on all of them.
 */
public final class ValueFlow {
  private record State(BitSet variables, BitSet stack, int height) {
    State copy() {
      return new State((BitSet) variables.clone(), (BitSet) stack.clone(), height);
    }
  }

  private final Map<Label, State> jumps = new HashMap<>();
  private final boolean marksPrimitives;
  private BitSet variables;
  private BitSet stack = new BitSet();
  private int height;
  private boolean fallsThrough = true;

  public ValueFlow(BitSet arguments) {
    this(arguments, false);
  }

  public ValueFlow(BitSet arguments, boolean marksPrimitives) {
    variables = (BitSet) arguments.clone();
    this.marksPrimitives = marksPrimitives;
  }

  /** Where an instruction may jump. */
  public static List<Label> targets(CodeElement element) {
    return switch (element) {
      case BranchInstruction branch -> List.of(branch.target());
      case TableSwitchInstruction table -> targets(table.cases(), table.defaultTarget());
      case LookupSwitchInstruction lookup -> targets(lookup.cases(), lookup.defaultTarget());
      default -> List.of();
    };
  }

  private static List<Label> targets(List<SwitchCase> cases, Label otherwise) {
    var labels = new ArrayList<>(List.of(otherwise));
    cases.forEach(next -> labels.add(next.target()));
    return labels;
  }

  /** Which of the slots that an instruction is about to consume are marked, deepest first. */
  public BitSet operands(Instruction instruction) {
    return stack.get(Math.max(0, height - argumentSlots(instruction)), height);
  }

  /** Passes one element. What it produces is marked if {@code markResult}. */
  public void step(CodeElement element, boolean markResult) {
    if (element instanceof LabelTarget target) {
      arrive(jumps.remove(target.label()));
    } else if (element instanceof Instruction instruction) {
      execute(instruction, markResult);
      for (Label label : targets(instruction)) {
        jumps.merge(label, new State(variables, stack, height).copy(), ValueFlow::join);
      }
      fallsThrough =
          switch (instruction.opcode().kind()) {
            case RETURN, THROW_EXCEPTION, TABLE_SWITCH, LOOKUP_SWITCH -> false;
            default -> instruction.opcode() != Opcode.GOTO && instruction.opcode() != Opcode.GOTO_W;
          };
    }
  }

  /** The mark of the value on top of the stack, as {@link #operands} would give it. */
  public BitSet top() {
    return fallsThrough ? stack.get(Math.max(0, height - 1), height) : new BitSet();
  }

  /** How many slots the stack holds. */
  public int height() {
    return height;
  }

  /** Says anew whether the value on top of the stack is marked. */
  public void markTop(boolean marked) {
    if (height > 0) {
      stack.set(height - 1, marked);
    }
  }

  private static State join(State first, State second) {
    first.variables.and(second.variables);
    first.stack.and(second.stack);
    return first;
  }

  private void arrive(@Nullable State jumped) {
    // Code that nothing above leads to is an exception handler, which starts with its exception.
    State state = jumped == null ? new State(new BitSet(), new BitSet(), 1) : jumped;
    if (fallsThrough) {
      var here = new State(variables, stack, height);
      state = jumped == null ? here : join(here, jumped);
    }
    variables = state.variables;
    stack = state.stack;
    height = state.height;
  }

  private void execute(Instruction instruction, boolean markResult) {
    BitSet operands = operands(instruction);
    height = Math.max(0, height - argumentSlots(instruction));
    String copies =
        switch (instruction.opcode()) {
          case CHECKCAST -> "0";
          case DUP -> "00";
          case SWAP -> "10";
          case DUP_X1 -> "101";
          case DUP_X2 -> "2012";
          case DUP2 -> "0101";
          case DUP2_X1 -> "12012";
          case DUP2_X2 -> "230123";
          default -> "";
        };
    copies.chars().forEach(digit -> stack.set(height++, operands.get(digit - '0')));
    if (instruction instanceof StoreInstruction store) {
      variables.set(store.slot(), operands.get(0));
    }
    TypeKind result = result(instruction);
    boolean marked =
        instruction instanceof LoadInstruction load ? variables.get(load.slot()) : markResult;
    stack.set(
        height,
        height + result.slotSize(),
        marked && (marksPrimitives || result == TypeKind.REFERENCE));
    height += result.slotSize();
  }

  /** How many slots an instruction takes from the stack. */
  public static int argumentSlots(Instruction instruction) {
    Opcode opcode = instruction.opcode();
    return switch (instruction) {
      case StoreInstruction store -> store.typeKind().slotSize();
      case ArrayLoadInstruction _ -> 2;
      case ArrayStoreInstruction store -> 2 + store.typeKind().slotSize();
      case ConvertInstruction convert -> convert.fromType().slotSize();
      case NewMultiArrayInstruction array -> array.dimensions();
      case InvokeDynamicInstruction call -> slots(call.typeSymbol());
      case InvokeInstruction call ->
          slots(call.typeSymbol()) + (opcode == Opcode.INVOKESTATIC ? 0 : 1);
      case FieldInstruction field ->
          (opcode.name().endsWith("FIELD") ? 1 : 0)
              + (opcode.name().startsWith("PUT") ? slots(field.typeSymbol()) : 0);
      case BranchInstruction _ ->
          opcode.name().startsWith("GOTO") ? 0 : opcode.name().contains("CMP") ? 2 : 1;
      case OperatorInstruction operator ->
          switch (opcode) {
            case ARRAYLENGTH -> 1;
            case INEG, LNEG, FNEG, DNEG -> operator.typeKind().slotSize();
            case LSHL, LSHR, LUSHR -> 3;
            default -> 2 * operator.typeKind().slotSize();
          };
      default ->
          switch (opcode) {
            case ARETURN,
                POP,
                DUP,
                CHECKCAST,
                INSTANCEOF,
                NEWARRAY,
                ANEWARRAY,
                TABLESWITCH,
                LOOKUPSWITCH ->
                1;
            case POP2, DUP2, DUP_X1, SWAP -> 2;
            case DUP_X2, DUP2_X1 -> 3;
            case DUP2_X2 -> 4;
            default -> 0;
          };
    };
  }

  private static TypeKind result(Instruction instruction) {
    Opcode opcode = instruction.opcode();
    return switch (instruction) {
      case LoadInstruction load -> load.typeKind();
      case ArrayLoadInstruction load -> load.typeKind();
      case ConstantInstruction constant -> constant.typeKind();
      case ConvertInstruction convert -> convert.toType();
      case InvokeDynamicInstruction call -> TypeKind.from(call.typeSymbol().returnType());
      case InvokeInstruction call -> TypeKind.from(call.typeSymbol().returnType());
      case FieldInstruction field ->
          opcode.name().startsWith("GET") ? TypeKind.from(field.typeSymbol()) : TypeKind.VOID;
      case OperatorInstruction operator ->
          opcode.name().contains("CMP") ? TypeKind.INT : operator.typeKind();
      default ->
          switch (opcode) {
            case NEW, NEWARRAY, ANEWARRAY, MULTIANEWARRAY -> TypeKind.REFERENCE;
            case INSTANCEOF -> TypeKind.INT;
            default -> TypeKind.VOID;
          };
    };
  }

  private static int slots(MethodTypeDesc method) {
    return method.parameterList().stream().mapToInt(ValueFlow::slots).sum();
  }

  private static int slots(ClassDesc type) {
    return TypeKind.from(type).slotSize();
  }
}
