package blackboard.program;

import static java.lang.constant.ConstantDescs.CD_CallSite;
import static java.lang.constant.ConstantDescs.CD_int;
import static java.lang.constant.ConstantDescs.MTD_void;

import blackboard.api.Program;
import java.lang.classfile.ClassFile;
import java.lang.classfile.ClassHierarchyResolver;
import java.lang.classfile.ClassHierarchyResolver.ClassHierarchyInfo;
import java.lang.classfile.ClassModel;
import java.lang.classfile.CodeBuilder;
import java.lang.classfile.CodeElement;
import java.lang.classfile.CodeModel;
import java.lang.classfile.Label;
import java.lang.classfile.MethodModel;
import java.lang.classfile.TypeKind;
import java.lang.classfile.attribute.CodeAttribute;
import java.lang.classfile.instruction.ExceptionCatch;
import java.lang.classfile.instruction.InvokeDynamicInstruction;
import java.lang.classfile.instruction.InvokeInstruction;
import java.lang.classfile.instruction.LabelTarget;
import java.lang.classfile.instruction.NewObjectInstruction;
import java.lang.classfile.instruction.NewPrimitiveArrayInstruction;
import java.lang.classfile.instruction.NewReferenceArrayInstruction;
import java.lang.constant.ClassDesc;
import java.lang.constant.ConstantDescs;
import java.lang.constant.DynamicCallSiteDesc;
import java.lang.constant.MethodTypeDesc;
import java.lang.invoke.CallSite;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.MethodType;
import java.lang.reflect.AccessFlag;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.TreeMap;

/**
 * Rewrites a program's classes so that a task can be stopped. Each loop, and each method that calls
 * another, gets a budget check; each array's size is checked; and no handler sees the errors that
 * stop a task. Public only because the rewritten code calls it.
 */
public final class Checks {
  /** One larger array could leave the node's other threads without memory. */
  private static final long MAX_ARRAY_BYTES = Runtime.getRuntime().maxMemory() / 4;

  private static final int GUESSED_BYTES = 512;
  private static final int ROOMY_METHOD_BYTES = 8 << 10;
  private static final ClassDesc SELF = ClassDesc.of(Checks.class.getName());
  private static final ClassDesc FATAL = ClassDesc.of(VirtualMachineError.class.getName());
  private static final DynamicCallSiteDesc CHECK =
      DynamicCallSiteDesc.of(
          ConstantDescs.ofCallsiteBootstrap(SELF, "link", CD_CallSite), "check", MTD_void);

  private Checks() {}

  /** Links a check to the call site of the program that it is in. */
  public static CallSite link(MethodHandles.Lookup caller, String name, MethodType type) {
    return ((ProgramLoader) caller.lookupClass().getClassLoader()).checks;
  }

  /** Passes the length of an array that is about to be made, unless it is too large. */
  public static int length(int length, int elementBytes) {
    if ((long) length * elementBytes > MAX_ARRAY_BYTES) {
      throw tooLarge(length);
    }
    if (Watchdog.HEAP_IS_SMALL && length > 0) {
      Watchdog.allocating(length * elementBytes);
    }
    return length;
  }

  /**
   * Comes before each new object, and each call that leaves the program, where the heap is small.
   */
  public static void allocating() {
    Watchdog.allocating(GUESSED_BYTES);
  }

  private static Budget.Exceeded tooLarge(int length) {
    return new Budget.Exceeded("an array of " + length + " elements needs too much memory");
  }

  /** The classes to load, by internal name, without the methods that the program cannot reach. */
  static Map<String, byte[]> insert(ProgramCode code, boolean smallHeap) {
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
    var standIns = new StandIns(code);
    code.classes()
        .forEach((name, type) -> {
          try {
            classes.put(
                name, rewrite(files, type, code, standIns, smallHeap ? Integer.MAX_VALUE : 0));
          } catch (IllegalArgumentException e) {
            if (!smallHeap) throw e;
            // What loads on a large heap must load here, though a method has no room for more
            // calls.
            classes.put(name, rewrite(files, type, code, standIns, ROOMY_METHOD_BYTES));
          }
        });
    classes.putAll(standIns.classes());
    return classes;
  }

  /** Methods of under {@code watchedBytes} report what they allocate. */
  private static byte[] rewrite(
      ClassFile files, ClassModel type, ProgramCode code, StandIns standIns, int watchedBytes) {
    return files.transformClass(
        type,
        (builder, element) -> {
          if (!(element instanceof MethodModel method)) {
            builder.with(element);
          } else if (code.reaches(method)) {
            builder.transformMethod(
                method,
                (rewritten, part) -> {
                  if (part instanceof CodeModel body) {
                    boolean watched = ((CodeAttribute) body).codeLength() < watchedBytes;
                    rewritten.withCode(to -> rewrite(body, method, code, standIns, watched, to));
                  } else {
                    rewritten.with(part);
                  }
                });
          }
        });
  }

  private static void rewrite(
      CodeModel body,
      MethodModel method,
      ProgramCode code,
      StandIns standIns,
      boolean watched,
      CodeBuilder to) {
    // These come first in the exception table, so they win over the program's own handlers.
    var rethrows = new ArrayList<Label>();
    for (ExceptionCatch handler : body.exceptionHandlers()) {
      rethrows.add(to.newLabel());
      to.exceptionCatch(handler.tryStart(), handler.tryEnd(), rethrows.getLast(), FATAL);
    }
    // A lambda is synthetic, and may be the body of a loop inside the JDK.
    if (method.flags().has(AccessFlag.SYNTHETIC)
        || body.elementStream().anyMatch(InvokeInstruction.class::isInstance)) {
      to.invokedynamic(CHECK);
    }
    var passed = new HashSet<Label>();
    for (CodeElement element : body) {
      switch (element) {
        case LabelTarget target -> passed.add(target.label());
        case NewPrimitiveArrayInstruction array -> checkLength(to, bytes(array.typeKind()));
        case NewReferenceArrayInstruction _ -> checkLength(to, 8);
        default -> {
          if (Flow.targets(element).stream().anyMatch(passed::contains)) {
            to.invokedynamic(CHECK);
          }
        }
      }
      if (watched && mayAllocate(element, code)) {
        to.invokestatic(SELF, "allocating", MTD_void);
      }
      standIns.write(element, to);
    }
    rethrows.forEach(label -> to.labelBinding(label).athrow());
  }

  /** Arithmetic is left alone, so that a tight loop costs what it did. */
  private static boolean mayAllocate(CodeElement element, ProgramCode code) {
    if (element instanceof InvokeInstruction call) {
      String owner = call.owner().asInternalName();
      return !owner.equals("java/lang/Math") && !code.classes().containsKey(owner);
    }
    return element instanceof NewObjectInstruction || element instanceof InvokeDynamicInstruction;
  }

  private static void checkLength(CodeBuilder to, int elementBytes) {
    to.loadConstant(elementBytes)
        .invokestatic(SELF, "length", MethodTypeDesc.of(CD_int, CD_int, CD_int));
  }

  private static int bytes(TypeKind element) {
    return element == TypeKind.BYTE || element == TypeKind.BOOLEAN ? 1 : 4 * element.slotSize();
  }
}
