package blackboard.program;

import static java.lang.constant.ConstantDescs.CD_CallSite;
import static java.lang.constant.ConstantDescs.CD_int;
import static java.lang.constant.ConstantDescs.CD_void;
import static java.lang.constant.ConstantDescs.MTD_void;

import blackboard.api.Program;
import blackboard.program.budget.Checks;
import blackboard.program.bytecode.Callbacks;
import blackboard.program.bytecode.MemberRef;
import blackboard.program.bytecode.ProgramCode;
import blackboard.program.bytecode.ValueFlow;
import blackboard.program.constants.Guards;
import blackboard.program.constants.References;
import blackboard.program.standins.IdentityCalls;
import blackboard.program.standins.StandIns;
import java.lang.classfile.ClassFile;
import java.lang.classfile.ClassHierarchyResolver;
import java.lang.classfile.ClassHierarchyResolver.ClassHierarchyInfo;
import java.lang.classfile.ClassModel;
import java.lang.classfile.ClassTransform;
import java.lang.classfile.CodeBuilder;
import java.lang.classfile.CodeElement;
import java.lang.classfile.Instruction;
import java.lang.classfile.Label;
import java.lang.classfile.MethodModel;
import java.lang.classfile.Superclass;
import java.lang.classfile.TypeKind;
import java.lang.classfile.attribute.CodeAttribute;
import java.lang.classfile.instruction.ExceptionCatch;
import java.lang.classfile.instruction.InvokeDynamicInstruction;
import java.lang.classfile.instruction.InvokeInstruction;
import java.lang.classfile.instruction.LabelTarget;
import java.lang.classfile.instruction.NewMultiArrayInstruction;
import java.lang.classfile.instruction.NewPrimitiveArrayInstruction;
import java.lang.classfile.instruction.NewReferenceArrayInstruction;
import java.lang.constant.ClassDesc;
import java.lang.constant.ConstantDescs;
import java.lang.constant.DynamicCallSiteDesc;
import java.lang.constant.MethodTypeDesc;
import java.lang.reflect.AccessFlag;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Rewrites a program's classes so that a task can be stopped. Each loop, and each method that calls
 * another or that the JDK may call, gets a budget check; each array's size is checked; and no
 * handler sees the errors that stop a task.
 */
final class Rewriter {

  /**
   * How much is added to a class.
   *
   * @param roomyBytes the length under which a method gets every check
   * @param guardsAll whether the other methods still get {@link Guards}
   */
  private record Fit(int roomyBytes, boolean guardsAll) {}

  /** Tried in turn until a class fits its file. */
  private static final List<Fit> FITS =
      List.of(
          new Fit(Integer.MAX_VALUE, true),
          new Fit(8 << 10, true),
          new Fit(8 << 10, false),
          new Fit(0, false));

  /** The JVM compiles no method of twice this length, so a longer one should not grow much. */
  private static final int COMPILED_METHOD_BYTES = 4000;

  private static final ClassDesc FATAL = ClassDesc.of(VirtualMachineError.class.getName());
  private static final DynamicCallSiteDesc CHECK =
      DynamicCallSiteDesc.of(
          ConstantDescs.ofCallsiteBootstrap(Checks.CLASS, "link", CD_CallSite), "check", MTD_void);

  private final ProgramCode code;
  private final boolean smallHeap;
  private final StandIns standIns;
  private final Callbacks callbacks;
  private final Set<ClassDesc> guarded;
  private final boolean hidesIdentities;
  private final List<String> unguarded = new ArrayList<>();

  private Rewriter(
      ProgramCode code, Set<ClassDesc> guarded, boolean hidesIdentities, boolean smallHeap) {
    this.hidesIdentities = hidesIdentities;
    this.guarded = guarded;
    this.code = code;
    this.smallHeap = smallHeap;
    standIns = new StandIns(code);
    callbacks = new Callbacks(code);
  }

  /**
   * The classes to load, by internal name, without the methods that the program cannot reach.
   *
   * @param guarded the types whose changes get {@link Guards}
   */
  static Map<String, byte[]> insert(ProgramCode code, Set<ClassDesc> guarded, boolean smallHeap) {
    return new Rewriter(code, guarded, true, smallHeap).rewriteAll();
  }

  /** The same for a copy that hashes as a client's plain Java does. */
  static Map<String, byte[]> insertShowingIdentities(ProgramCode code, boolean smallHeap) {
    return new Rewriter(code, Set.of(), false, smallHeap).rewriteAll();
  }

  /** The classes that some node would have to load without all their guards. */
  static List<String> withoutRoomForGuards(ProgramCode code, Set<ClassDesc> guarded) {
    var rewriter = new Rewriter(code, guarded, true, true);
    var _ = rewriter.rewriteAll();
    return rewriter.unguarded;
  }

  private Map<String, byte[]> rewriteAll() {
    var hierarchy = new HashMap<ClassDesc, ClassHierarchyInfo>();
    for (ClassModel type : code.classes().values()) {
      hierarchy.put(
          type.thisClass().asSymbol(),
          type.flags().has(AccessFlag.INTERFACE)
              ? ClassHierarchyInfo.ofInterface()
              : ClassHierarchyInfo.ofClass(type.superclass().orElseThrow().asSymbol()));
    }
    ClassHierarchyResolver own = hierarchy::get;
    var resolver =
        own.orElse(ClassHierarchyResolver.ofClassLoading(Program.class.getClassLoader()));
    var files = ClassFile.of(ClassFile.ClassHierarchyResolverOption.of(resolver));
    var classes = new TreeMap<>(code.shells());
    code.classes().forEach((name, type) -> classes.put(name, rewriteToFit(files, type)));
    classes.putAll(standIns.classes());
    return classes;
  }

  /** What has loaded once must load on every node, though a method has no room for more calls. */
  private byte[] rewriteToFit(ClassFile files, ClassModel type) {
    for (int i = 0; ; i++) {
      try {
        byte[] rewritten = rewrite(files, type, FITS.get(i));
        if (!FITS.get(i).guardsAll) unguarded.add(type.thisClass().asInternalName());
        return rewritten;
      } catch (IllegalArgumentException e) {
        if (i == FITS.size() - 1) throw e;
      }
    }
  }

  private byte[] rewrite(ClassFile files, ClassModel type, Fit fit) {
    var references = new References(code, guarded, type);
    ClassTransform methods =
        (builder, element) -> {
          if (element instanceof Superclass parent) {
            builder.withSuperclass(standIns.classFor(parent.superclassEntry()));
          } else if (!(element instanceof MethodModel method)) {
            builder.with(element);
          } else if (code.reaches(method)) {
            builder.transformMethod(
                method,
                (rewritten, part) -> {
                  if (part instanceof CodeAttribute body) {
                    rewritten.withCode(to -> rewrite(body, method, fit, references, to));
                  } else {
                    rewritten.with(part);
                  }
                });
          }
        };
    return files.transformClass(
        type,
        methods.andThen(
            ClassTransform.endHandler(it -> references.addLambdas(it, standIns::write))));
  }

  private void rewrite(
      CodeAttribute body, MethodModel method, Fit fit, References references, CodeBuilder to) {
    boolean roomy = body.codeLength() < fit.roomyBytes;
    // These come first in the exception table, so they win over the program's own handlers.
    var rethrows = new ArrayList<Label>();
    for (ExceptionCatch handler : body.exceptionHandlers()) {
      rethrows.add(to.newLabel());
      to.exceptionCatch(handler.tryStart(), handler.tryEnd(), rethrows.getLast(), FATAL);
    }
    // A lambda is synthetic, and may be the body of a loop inside the JDK.
    boolean owesCheck =
        method.flags().has(AccessFlag.SYNTHETIC)
            || (roomy && callbacks.includes(method))
            || body.elementStream().anyMatch(InvokeInstruction.class::isInstance);
    boolean watched = roomy && (smallHeap || body.codeLength() < COMPILED_METHOD_BYTES);
    Predicate<CodeElement> mayHoard = new Hoarding(code, smallHeap).in(body);
    var passed = new HashSet<Label>();
    var guards =
        new Guards(
            code,
            guarded,
            method.methodName().stringValue(),
            method.methodTypeSymbol().returnType(),
            body.maxLocals(),
            to);
    if (roomy && body.codeLength() < COMPILED_METHOD_BYTES) guards.keepMemos(body);
    Instruction previous = null;
    for (CodeElement element : body) {
      // A debugger stops at this check, so it must lie within the scopes of the parameters.
      if (owesCheck && element instanceof Instruction) {
        to.invokedynamic(CHECK);
        owesCheck = false;
      }
      switch (element) {
        case LabelTarget target -> {
          passed.add(target.label());
          guards.reach(target.label());
        }
        case NewPrimitiveArrayInstruction array ->
            checkLength(to.loadConstant(Checks.bytes(array.typeKind())));
        // A push of one width, so that a method which fits on one node fits on all.
        case NewReferenceArrayInstruction _ ->
            checkLength(to.bipush(Checks.bytes(TypeKind.REFERENCE)));
        case NewMultiArrayInstruction array when roomy -> checkLengths(to, array, guards.spare());
        default -> {
          if (ValueFlow.targets(element).stream().anyMatch(passed::contains)) {
            to.invokedynamic(CHECK);
          }
        }
      }
      if (watched && mayHoard.test(element)) {
        to.invokestatic(Checks.CLASS, "allocating", MTD_void);
      }
      CodeElement written = references.replace(element, to.constantPool());
      if ((roomy || fit.guardsAll) && written instanceof Instruction step) {
        guards.write(step, () -> writeStandIn(step, method, to));
      } else {
        writeStandIn(written, method, to);
      }
      if (element instanceof Instruction next) {
        if (roomy && !isOwnLambda(previous)) StandIns.checkElementsOf(next, to);
        previous = next;
      } else if (element instanceof LabelTarget) {
        previous = null;
      }
    }
    rethrows.forEach(label -> to.labelBinding(label).athrow());
  }

  private void writeStandIn(CodeElement element, MethodModel method, CodeBuilder to) {
    boolean isInHashCode = method.methodName().equalsString("hashCode");
    if (!hidesIdentities || !IdentityCalls.write(element, isInHashCode, to)) {
      standIns.write(element, to);
    }
  }

  /** Such a function has the checks for each element of the stream that it makes. */
  private static boolean isOwnLambda(@Nullable Instruction instruction) {
    return instruction instanceof InvokeDynamicInstruction
        && MemberRef.usedBy(instruction).stream()
            .anyMatch(body -> body.name().startsWith("lambda$"));
  }

  /** The length and an element's bytes are on the stack. */
  private static void checkLength(CodeBuilder to) {
    to.invokestatic(Checks.CLASS, "length", MethodTypeDesc.of(CD_int, CD_int, CD_int));
  }

  /** The lengths are on the stack, and go through spare locals. */
  private static void checkLengths(CodeBuilder to, NewMultiArrayInstruction array, int spare) {
    int count = array.dimensions();
    for (int i = count - 1; i >= 0; i--) {
      to.istore(spare + i);
    }
    to.loadConstant(count).newarray(TypeKind.INT);
    ClassDesc element = array.arrayType().asSymbol();
    for (int i = 0; i < count; i++) {
      to.dup().loadConstant(i).iload(spare + i).iastore();
      element = element.componentType();
    }
    to.loadConstant(Checks.bytes(TypeKind.from(element)))
        .invokestatic(
            Checks.CLASS, "lengths", MethodTypeDesc.of(CD_void, CD_int.arrayType(), CD_int));
    for (int i = 0; i < count; i++) {
      to.iload(spare + i);
    }
  }
}
