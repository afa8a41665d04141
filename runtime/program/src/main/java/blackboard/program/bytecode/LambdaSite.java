package blackboard.program.bytecode;

import blackboard.program.budget.Checks;
import blackboard.program.budget.ProgramLoader;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.lang.classfile.ClassFile;
import java.lang.classfile.ClassModel;
import java.lang.classfile.CodeElement;
import java.lang.classfile.CodeModel;
import java.lang.classfile.Instruction;
import java.lang.classfile.Label;
import java.lang.classfile.instruction.InvokeDynamicInstruction;
import java.lang.classfile.instruction.InvokeInstruction;
import java.lang.classfile.instruction.LabelTarget;
import java.lang.classfile.instruction.LineNumber;
import java.lang.constant.DirectMethodHandleDesc;
import java.util.HashSet;
import java.util.Optional;
import java.util.Set;

/**
 * The call at which a program handed over a function. A lambda does not tell where its code is, but
 * if it is written in place, the instruction before that call does.
 *
 * @param line confirms the offset, since a coverage agent moves the code that the class file shows
 */
public record LambdaSite(Class<?> caller, String method, String descriptor, int offset, int line) {
  private static final StackWalker STACK =
      StackWalker.getInstance(StackWalker.Option.RETAIN_CLASS_REFERENCE);
  private static final Set<String> TAKE_FUNCTIONS = Set.of("when", "take", "merge", "table");

  /** The code of a function. Its own parameters come after what it has captured. */
  public record Code(DirectMethodHandleDesc method, CodeModel body) {}

  /** The innermost call on this thread's stack that none of these classes has made. */
  public static LambdaSite outside(Set<Class<?>> ours) {
    StackWalker.StackFrame frame =
        STACK
            .walk(frames ->
                frames
                    .skip(1)
                    .filter(it -> !ours.contains(it.getDeclaringClass().getNestHost()))
                    .findFirst())
            .orElseThrow();
    return new LambdaSite(
        frame.getDeclaringClass(),
        frame.getMethodName(),
        frame.getDescriptor(),
        frame.getByteCodeIndex(),
        frame.getLineNumber());
  }

  /** Empty unless the function is a lambda or a method reference that is written at the call. */
  public Optional<Code> code() {
    return bodyOf(new MemberRef(caller.getName().replace('.', '/'), method, descriptor))
        .flatMap(this::lambda)
        .flatMap(target -> bodyOf(MemberRef.of(target)).map(body -> new Code(target, body)));
  }

  private Optional<DirectMethodHandleDesc> lambda(CodeModel body) {
    var joins = new HashSet<Label>();
    body.forEach(element -> joins.addAll(ValueFlow.targets(element)));
    InvokeDynamicInstruction made = null;
    int at = 0;
    int atLine = -1;
    for (CodeElement element : body) {
      if (element instanceof LabelTarget target && joins.contains(target.label())) {
        made = null;
      } else if (element instanceof LineNumber number) {
        atLine = number.line();
      } else if (element instanceof Instruction instruction) {
        if (at == offset) {
          return made != null
                  && atLine == line
                  && instruction instanceof InvokeInstruction call
                  && TAKE_FUNCTIONS.contains(call.name().stringValue())
                  && made.bootstrapMethod().owner().displayName().equals("LambdaMetafactory")
                  && made.bootstrapArgs().get(1) instanceof DirectMethodHandleDesc target
              ? Optional.of(target)
              : Optional.empty();
        }
        at += instruction.sizeInBytes();
        if (instruction instanceof InvokeDynamicInstruction dynamic) {
          made = dynamic;
        } else if (!(instruction instanceof InvokeInstruction call
            && call.owner().asInternalName().equals(Checks.class.getName().replace('.', '/')))) {
          made = null;
        }
      }
    }
    return Optional.empty();
  }

  /** A class of the program that made the call, by its internal name. */
  public Optional<ClassModel> classNamed(String name) {
    return classFile(name).map(ClassFile.of()::parse);
  }

  /** Empty unless the class that is named declares the method. */
  public Optional<CodeModel> bodyOf(MemberRef wanted) {
    return classNamed(wanted.owner()).stream()
        .flatMap(type -> type.methods().stream())
        .filter(it -> ProgramCode.memberOf(it).equals(wanted))
        .flatMap(it -> it.code().stream())
        .findFirst();
  }

  private Optional<byte[]> classFile(String owner) {
    if (caller.getClassLoader() instanceof ProgramLoader loader) {
      return loader.classFile(owner);
    }
    try (InputStream in = caller.getResourceAsStream("/" + owner + ".class")) {
      return in == null ? Optional.empty() : Optional.of(in.readAllBytes());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
