package blackboard.program.constants;

import static java.lang.constant.ConstantDescs.CD_CallSite;
import static java.lang.constant.ConstantDescs.CD_Class;
import static java.lang.constant.ConstantDescs.CD_Object;
import static java.lang.constant.ConstantDescs.CD_boolean;
import static java.lang.constant.ConstantDescs.CD_int;
import static java.lang.constant.ConstantDescs.CD_void;

import blackboard.program.bytecode.MemberRef;
import blackboard.program.bytecode.ProgramCode;
import java.lang.classfile.CodeBuilder;
import java.lang.classfile.Instruction;
import java.lang.classfile.Label;
import java.lang.classfile.Opcode;
import java.lang.classfile.TypeKind;
import java.lang.classfile.attribute.CodeAttribute;
import java.lang.classfile.instruction.ArrayStoreInstruction;
import java.lang.classfile.instruction.FieldInstruction;
import java.lang.classfile.instruction.InvokeInstruction;
import java.lang.classfile.instruction.NewObjectInstruction;
import java.lang.classfile.instruction.ReturnInstruction;
import java.lang.classfile.instruction.TypeCheckInstruction;
import java.lang.constant.ClassDesc;
import java.lang.constant.ConstantDescs;
import java.lang.constant.DirectMethodHandleDesc;
import java.lang.constant.DynamicCallSiteDesc;
import java.lang.constant.MethodTypeDesc;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Writes one method's instructions, with a question to {@link Constants} wherever one could change
 * a constant. It goes only by declared types, so it never has to know where a value came from.
 */
public final class Guards {
  static final ClassDesc OBJECTS = CD_Object.arrayType();
  static final ClassDesc COLLECTOR = ClassDesc.of("java.util.stream.Collector");

  private static final ClassDesc SET = ClassDesc.of("java.util.Set");
  private static final Pattern STEPS = Pattern.compile("Ljava/util/\\w*(I|Spli)terator(\\$\\w+)?;");

  private static final DirectMethodHandleDesc LINK =
      ConstantDescs.ofCallsiteBootstrap(
          ClassDesc.of(Constants.class.getName()), "link", CD_CallSite);

  private final ProgramCode code;
  private final Set<ClassDesc> guarded;
  private final boolean hasConstants;
  private final String method;
  private final ClassDesc result;
  private final CodeBuilder to;
  private final ArrayLiteral literal = new ArrayLiteral();
  private int spare;
  private LoopStores loopStores = LoopStores.NONE;
  private int arrayStores;

  /** In a constructor, how many objects await theirs. No call can be given its own before that. */
  private int unconstructed;

  private boolean isOwnUnconstructed;

  /**
   * For one method.
   *
   * @param guarded the {@linkplain Survey#types types} of the program's constants
   * @param result the type as which its caller gets its result
   * @param spare the first local variable that the method does not use
   */
  public Guards(
      ProgramCode code,
      Set<ClassDesc> guarded,
      String method,
      ClassDesc result,
      int spare,
      CodeBuilder to) {
    this.method = method;
    this.result = result;
    hasConstants = !guarded.isEmpty();
    this.code = code;
    // Every initializer has run before there are constants.
    this.guarded = method.equals(ConstantDescs.CLASS_INIT_NAME) ? Set.of() : guarded;
    this.spare = spare;
    this.to = to;
    isOwnUnconstructed = method.equals(ConstantDescs.INIT_NAME);
  }

  /** Makes the guards in its loops cheaper, and the method longer. It precedes all other code. */
  public void keepMemos(CodeAttribute body) {
    if (guarded.isEmpty()) return;
    loopStores = new LoopStores(body.elementList(), it -> isGuardedArray(it.typeKind()), spare);
    spare += loopStores.memos.size();
    loopStores.memos.values().forEach(memo -> to.aconst_null().astore(memo.slot()));
  }

  /** The first local variable that holds nothing from one instruction to the next. */
  public int spare() {
    return spare;
  }

  /** Must come just before each label is bound. */
  public void reach(Label label) {
    for (LoopStores.Memo memo : loopStores.memos.values()) {
      if (!label.equals(memo.filledAt())) continue;
      memo.loads().forEach(to::with);
      if (memo.loads().size() == 1) ask("memoOf", CD_Object, CD_Object);
      else ask("memoOf", CD_Object, CD_Object, CD_int);
      to.astore(memo.slot());
    }
  }

  /** Must get every instruction in turn, with what would write it unguarded. */
  public void write(Instruction step, Runnable plain) {
    boolean fillsLiteral = literal.isFilledBy(step);
    switch (step) {
      case ArrayStoreInstruction store -> {
        LoopStores.Memo memo = loopStores.memos.get(arrayStores++);
        if (!fillsLiteral && isGuardedArray(store.typeKind())) {
          guardElement(store.typeKind().asLoadable(), memo);
        }
      }
      case FieldInstruction field
          when field.opcode() == Opcode.PUTFIELD
              && !isOwnUnconstructed
              && guarded.contains(field.owner().asSymbol()) ->
          guardField(field);
      case TypeCheckInstruction check
          when !guarded.isEmpty() && Views.CAST_TO.contains(check.type().asSymbol()) -> {
        to.loadConstant(check.type().asSymbol());
        ask("fitView", CD_Object, CD_Object, CD_Class);
      }
      case ReturnInstruction _ when givesSteps(result, guarded) -> {
        to.dup();
        ask("requireOwnSteps", CD_void, CD_Object);
      }
      // The JDK's AbstractMap makes all its changes through this.
      case ReturnInstruction _
          when method.equals("entrySet") && result.equals(SET) && guarded.contains(SET) -> {
        to.dup();
        ask("guardEntries", CD_Object, CD_Object, CD_Object).checkcast(SET);
      }
      case NewObjectInstruction _ -> unconstructed++;
      case InvokeInstruction invoked -> {
        if (invoked.name().equalsString(ConstantDescs.INIT_NAME) && unconstructed-- == 0) {
          isOwnUnconstructed = false;
        }
        writeCall(
            new OutsideCall(code, guarded, MemberRef.of(invoked.method()), invoked.opcode()),
            plain);
        return;
      }
      default -> {}
    }
    plain.run();
  }

  /** Whether a result may be a constant iterator, which the JDK could step through unguarded. */
  static boolean givesSteps(ClassDesc result, Set<ClassDesc> guarded) {
    return guarded.contains(result) && STEPS.matcher(result.descriptorString()).matches();
  }

  private boolean isGuardedArray(TypeKind element) {
    return guarded.contains(element.upperBound().arrayType())
        || (element == TypeKind.BYTE && guarded.contains(CD_boolean.arrayType()));
  }

  private void guardElement(TypeKind value, LoopStores.@Nullable Memo memo) {
    to.storeLocal(value, spare);
    if (memo != null && memo.filledAt() == null) {
      to.dup2().pop().aload(memo.slot());
      ask("nextMemo", CD_Object, CD_Object, CD_Object).astore(memo.slot());
    }
    to.dup2().loadLocal(value, spare);
    if (memo == null) {
      ask("storeElementWithoutMemo", CD_void, CD_Object, CD_int, value.upperBound());
    } else {
      to.aload(memo.slot());
      ask("storeElement", CD_void, CD_Object, CD_int, value.upperBound(), CD_Object);
    }
    to.loadLocal(value, spare);
  }

  private void guardField(FieldInstruction field) {
    TypeKind value = kindOf(field.typeSymbol());
    to.storeLocal(value, spare).dup().dup().getfield(field.field()).loadLocal(value, spare);
    ask("storeField", CD_void, CD_Object, value.upperBound(), value.upperBound());
    to.loadLocal(value, spare);
  }

  private void writeCall(OutsideCall call, Runnable plain) {
    if (!call.needsGuard()) {
      plain.run();
      return;
    }
    int[] locals = spill(call.operands);
    int free = locals[call.operands.size()];
    var afterwards = new ArrayList<Runnable>();
    for (int i = 0; i < call.operands.size(); i++) {
      ClassDesc type = call.operands.get(i);
      int local = locals[i];
      to.loadLocal(kindOf(type), local);
      switch (call.useOf(i)) {
        case READ -> {}
        case CHANGED -> {
          to.dup();
          ask("requireOwn", CD_Object, CD_Object).pop();
        }
        case TRIED -> {
          int tried = free++;
          to.loadConstant(type);
          ask("copyIfConstant", CD_Object, CD_Object, CD_Class).checkcast(type).dup().astore(tried);
          afterwards.add(() -> {
            to.aload(local).aload(tried);
            ask("requireUnchanged", CD_void, CD_Object, CD_Object);
          });
        }
        case VIEWED -> afterwards.add(() -> guardView(call, local));
        case MAKES_TARGET -> ask("guardMaker", type, type);
      }
      if (call.buildsFunction() && !type.isPrimitive()) {
        afterwards.add(() -> {
          to.dup().aload(local);
          ask("notePart", CD_void, CD_Object, CD_Object);
        });
      }
    }
    plain.run();
    // Also in an initializer, whose collectors the tasks will use.
    if (hasConstants && call.givesJdkCollector()) ask("guardCollector", COLLECTOR, COLLECTOR);
    afterwards.forEach(Runnable::run);
  }

  private void guardView(OutsideCall call, int viewed) {
    to.aload(viewed);
    if (call.givesEntries()) {
      ask("guardEntries", CD_Object, CD_Object, CD_Object);
    } else {
      to.loadConstant(call.result);
      ask("guardView", CD_Object, CD_Object, CD_Object, CD_Class);
    }
    to.checkcast(call.result);
  }

  /** Moves the operands from the stack into spare locals. Gives those, and the next free one. */
  private int[] spill(List<ClassDesc> operands) {
    int[] locals = new int[operands.size() + 1];
    locals[0] = spare;
    for (int i = 0; i < operands.size(); i++) {
      locals[i + 1] = locals[i] + kindOf(operands.get(i)).slotSize();
    }
    for (int i = operands.size() - 1; i >= 0; i--) {
      to.storeLocal(kindOf(operands.get(i)), locals[i]);
    }
    return locals;
  }

  private CodeBuilder ask(String question, ClassDesc result, ClassDesc... operands) {
    return to.invokedynamic(
        DynamicCallSiteDesc.of(LINK, question, MethodTypeDesc.of(result, operands)));
  }

  private static TypeKind kindOf(ClassDesc type) {
    return TypeKind.from(type).asLoadable();
  }
}
