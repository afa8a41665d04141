package blackboard.program.purity;

import static java.lang.constant.ConstantDescs.CD_Class;
import static java.lang.constant.ConstantDescs.CD_Object;
import static java.lang.constant.ConstantDescs.CD_int;
import static java.lang.constant.ConstantDescs.CD_void;

import blackboard.program.bytecode.MemberRef;
import java.lang.classfile.CodeBuilder;
import java.lang.classfile.Instruction;
import java.lang.classfile.MethodModel;
import java.lang.classfile.Opcode;
import java.lang.classfile.TypeKind;
import java.lang.classfile.instruction.ArrayStoreInstruction;
import java.lang.classfile.instruction.FieldInstruction;
import java.lang.classfile.instruction.InvokeDynamicInstruction;
import java.lang.classfile.instruction.InvokeInstruction;
import java.lang.constant.ClassDesc;
import java.lang.constant.MethodTypeDesc;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;

/** Writes one method's instructions, with calls of {@link SharedObjects} around its doubts. */
public final class DoubtedSteps {
  private static final ClassDesc SHARED = ClassDesc.of(SharedObjects.class.getName());
  private static final MethodTypeDesc OF_ONE = MethodTypeDesc.of(CD_void, CD_Object);
  private static final MethodTypeDesc OF_TWO = MethodTypeDesc.of(CD_void, CD_Object, CD_Object);

  private final Doubts doubts;
  private final MethodModel method;
  private final CodeBuilder to;
  private int spareLocal;
  private int index;

  public DoubtedSteps(Doubts doubts, MethodModel method, int spareLocal, CodeBuilder to) {
    this.doubts = doubts;
    this.method = method;
    this.spareLocal = spareLocal;
    this.to = to;
  }

  /** Must get every instruction in turn, with what would write it unchecked. */
  public void write(Instruction step, Runnable plain) {
    var site = new Doubts.Site(method, index++);
    BitSet changed = doubts.changes.get(site);
    if (changed != null) {
      writeChange(step, changed, plain);
    } else if (doubts.views.contains(site) && givesObject(step)) {
      int receiver = spareLocal;
      List<ClassDesc> operands = operandsOf(step);
      spill(operands);
      int local = receiver;
      for (ClassDesc type : operands) {
        to.loadLocal(kindOf(type), local);
        local += kindOf(type).slotSize();
      }
      plain.run();
      to.dup().aload(receiver).invokestatic(SHARED, "addView", OF_TWO);
    } else {
      plain.run();
    }
  }

  private void writeChange(Instruction step, BitSet changed, Runnable plain) {
    int first = spareLocal;
    List<ClassDesc> operands = operandsOf(step);
    spill(operands);
    var afterwards = new ArrayList<Runnable>();
    int next = first;
    for (ClassDesc type : operands) {
      int local = next;
      next += kindOf(type).slotSize();
      to.loadLocal(kindOf(type), local);
      if (!changed.get(local - first) || type.isPrimitive()) continue;
      if (step instanceof InvokeInstruction && step.opcode() != Opcode.INVOKESPECIAL) {
        if (mayGiveElement(step))
          to.dup().invokestatic(SHARED, "requireOwnOrFixedElements", OF_ONE);
        int tried = spareLocal++;
        to.loadConstant(type)
            .invokestatic(SHARED, "copyIfShared", MethodTypeDesc.of(CD_Object, CD_Object, CD_Class))
            .checkcast(type)
            .dup()
            .astore(tried);
        afterwards.add(
            () -> to.aload(local).aload(tried).invokestatic(SHARED, "requireUnchanged", OF_TWO));
      } else {
        to.dup().invokestatic(SHARED, removes(step) ? "requireOwnOrEmpty" : "requireOwn", OF_ONE);
      }
    }
    plain.run();
    afterwards.forEach(Runnable::run);
  }

  /** Moves the operands from the stack into spare locals, in their order. */
  private void spill(List<ClassDesc> operands) {
    spareLocal += operands.stream().mapToInt(type -> kindOf(type).slotSize()).sum();
    int local = spareLocal;
    for (ClassDesc type : operands.reversed()) {
      local -= kindOf(type).slotSize();
      to.storeLocal(kindOf(type), local);
    }
  }

  private static boolean removes(Instruction step) {
    return (step instanceof InvokeDynamicInstruction || step instanceof InvokeInstruction)
        && MemberRef.usedBy(step).stream()
            .anyMatch(it -> it.name().matches("(remove|poll|retain|clear).*"));
  }

  /** A removal gives one only if it has made a change, and then it fails. */
  private static boolean mayGiveElement(Instruction step) {
    return MemberRef.usedBy(step).stream()
        .anyMatch(it -> !it.name().matches("(add|remove(?!If)|poll|retain).*|clear|putAll"));
  }

  private static boolean givesObject(Instruction step) {
    return step instanceof InvokeInstruction call && !call.typeSymbol().returnType().isPrimitive();
  }

  private static TypeKind kindOf(ClassDesc type) {
    return TypeKind.from(type).asLoadable();
  }

  private static List<ClassDesc> operandsOf(Instruction step) {
    return switch (step) {
      case InvokeInstruction call when call.opcode() == Opcode.INVOKESTATIC ->
          call.typeSymbol().parameterList();
      case InvokeInstruction call ->
          call.typeSymbol().insertParameterTypes(0, call.owner().asSymbol()).parameterList();
      case InvokeDynamicInstruction lambda -> lambda.typeSymbol().parameterList();
      case FieldInstruction field -> List.of(CD_Object, field.typeSymbol());
      case ArrayStoreInstruction store -> List.of(CD_Object, CD_int, store.typeKind().upperBound());
      default -> throw new IllegalArgumentException(step + " changes no object");
    };
  }
}
