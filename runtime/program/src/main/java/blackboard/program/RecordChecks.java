package blackboard.program;

import static java.lang.constant.ConstantDescs.INIT_NAME;

import blackboard.program.budget.ProgramLoader;
import blackboard.program.bytecode.MemberRef;
import blackboard.program.bytecode.ProgramCode;
import blackboard.program.bytecode.ValueFlow;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.lang.classfile.Attributes;
import java.lang.classfile.ClassFile;
import java.lang.classfile.ClassModel;
import java.lang.classfile.CodeElement;
import java.lang.classfile.Instruction;
import java.lang.classfile.Label;
import java.lang.classfile.MethodModel;
import java.lang.classfile.Opcode;
import java.lang.classfile.instruction.ConstantInstruction;
import java.lang.classfile.instruction.ExceptionCatch;
import java.lang.classfile.instruction.FieldInstruction;
import java.lang.classfile.instruction.IncrementInstruction;
import java.lang.classfile.instruction.InvokeDynamicInstruction;
import java.lang.classfile.instruction.InvokeInstruction;
import java.lang.classfile.instruction.LabelTarget;
import java.lang.classfile.instruction.LoadInstruction;
import java.lang.classfile.instruction.LookupSwitchInstruction;
import java.lang.classfile.instruction.NewObjectInstruction;
import java.lang.classfile.instruction.StoreInstruction;
import java.lang.classfile.instruction.SwitchCase;
import java.lang.classfile.instruction.TableSwitchInstruction;
import java.lang.classfile.instruction.TypeCheckInstruction;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * Tells whether a client's record accepts every tuple that the deployed one does, because the
 * constructors that decoding runs have the same code. It errs only towards "no".
 */
public final class RecordChecks {
  private static final Pattern CLASS_NAME = Pattern.compile("L([^;<]+)[;<]");

  private record Visit(String type, boolean whole) {}

  private final Function<String, Optional<byte[]>> files;
  private final List<String> outline = new ArrayList<>();
  private final ArrayDeque<Visit> unread = new ArrayDeque<>();
  private final Set<Visit> seen = new HashSet<>();

  /** A client's classes may lie in another package, so they go by the order in which they occur. */
  private final Map<String, Integer> numbers = new HashMap<>();

  private boolean isComplete = true;

  private RecordChecks(Class<?> record, Function<String, Optional<byte[]>> files) {
    this.files = files;
    visit(record.getName().replace('.', '/'), false);
    while (!unread.isEmpty()) read(unread.remove());
  }

  /** Whether it takes a jar to compare with this record, since its loaded code was rewritten. */
  public static boolean needsJar(Class<?> deployed) {
    return deployed.getClassLoader() instanceof ProgramLoader;
  }

  public static boolean areAlike(Class<?> own, Class<?> deployed, Optional<byte[]> jar) {
    Function<String, Optional<byte[]>> theirs =
        jar.map(it -> ProgramJar.open(it).files())
            .<Function<String, Optional<byte[]>>>map(
                all -> name -> Optional.ofNullable(all.get(name)))
            .orElseGet(() -> name -> fileBeside(deployed, name));
    var mine = new RecordChecks(own, name -> fileBeside(own, name));
    return mine.isComplete && mine.outline.equals(new RecordChecks(deployed, theirs).outline);
  }

  private static Optional<byte[]> fileBeside(Class<?> type, String name) {
    try (InputStream in = type.getResourceAsStream("/" + name + ".class")) {
      return in == null ? Optional.empty() : Optional.of(in.readAllBytes());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static boolean isProvided(String type) {
    return type.startsWith("java/") || type.startsWith("blackboard/api/") || type.startsWith("[");
  }

  private void visit(String type, boolean whole) {
    var visit = new Visit(type, whole);
    if (!isProvided(type) && seen.add(visit)) unread.add(visit);
  }

  /** Of a field's type only the constructors run. Of a class that they use, anything may. */
  private void read(Visit visit) {
    Optional<ClassModel> file = files.apply(visit.type).map(ClassFile.of()::parse);
    isComplete &= file.isPresent();
    file.ifPresent(type -> {
      outline.add(name(visit.type));
      if (visit.whole) {
        ProgramCode.supertypes(type).forEach(it -> visit(it, true));
      } else {
        partsOf(type).forEach(it -> visit(it, false));
      }
      boolean isRecord = type.findAttribute(Attributes.record()).isPresent();
      for (MethodModel method : type.methods()) {
        if (visit.whole || (isRecord && method.methodName().equalsString(INIT_NAME))) read(method);
      }
    });
  }

  private static Stream<String> partsOf(ClassModel type) {
    Stream<String> fields =
        type.findAttribute(Attributes.record()).stream()
            .flatMap(record -> record.components().stream())
            .map(field ->
                field
                    .findAttribute(Attributes.signature())
                    .map(it -> it.signature())
                    .orElse(field.descriptor()))
            .flatMap(
                text -> CLASS_NAME.matcher(text.stringValue()).results().map(it -> it.group(1)));
    Stream<String> cases =
        type.findAttribute(Attributes.permittedSubclasses()).stream()
            .flatMap(all -> all.permittedSubclasses().stream().map(it -> it.asInternalName()));
    return Stream.concat(fields, cases);
  }

  private void read(MethodModel method) {
    outline.add(method.methodName().stringValue() + named(method.methodType().stringValue()));
    method
        .code()
        .ifPresent(code -> {
          var labels = new ArrayList<Label>();
          Function<Label, String> label =
              it -> {
                if (!labels.contains(it)) labels.add(it);
                return " @" + labels.indexOf(it);
              };
          var targets = new HashSet<Label>();
          code.forEach(it -> targets.addAll(labelsOf(it)));
          for (CodeElement element : code) {
            if (element instanceof LabelTarget target && targets.contains(target.label())) {
              outline.add(label.apply(target.label()));
            } else if (element instanceof ExceptionCatch handler) {
              outline.add("catch " + handler.catchType().map(it -> name(it.asInternalName())));
            } else if (element instanceof Instruction instruction) {
              outline.add(textOf(instruction));
            }
            labelsOf(element).stream().map(label).forEach(outline::add);
          }
        });
  }

  private static List<Label> labelsOf(CodeElement element) {
    return element instanceof ExceptionCatch it
        ? List.of(it.tryStart(), it.tryEnd(), it.handler())
        : ValueFlow.targets(element);
  }

  private String textOf(Instruction instruction) {
    Opcode code = instruction.opcode();
    return switch (instruction) {
      case ConstantInstruction it -> it.typeKind() + " " + it.constantValue();
      case LoadInstruction it -> "load " + it.slot();
      case StoreInstruction it -> "store " + it.slot();
      case IncrementInstruction it -> "add " + it.slot() + " " + it.constant();
      case FieldInstruction it -> {
        if (code == Opcode.GETSTATIC || code == Opcode.PUTSTATIC)
          visit(it.owner().asInternalName(), true);
        yield code + " " + name(it.owner().asInternalName()) + "." + it.name().stringValue();
      }
      case InvokeInstruction it -> code + " " + called(MemberRef.of(it.method()));
      case InvokeDynamicInstruction it ->
          it.name().stringValue()
              + it.bootstrapArgs().stream()
                  .filter(arg -> arg instanceof String || arg instanceof Number)
                  .toList()
              + MemberRef.usedBy(it).stream().map(this::called).toList();
      case TypeCheckInstruction it -> code + " " + name(it.type().asInternalName());
      case NewObjectInstruction it -> "new " + name(it.className().asInternalName());
      case LookupSwitchInstruction it ->
          "switch " + it.cases().stream().map(SwitchCase::caseValue).toList();
      case TableSwitchInstruction it ->
          "switch " + it.cases().stream().map(SwitchCase::caseValue).toList();
      default -> code.name();
    };
  }

  private String called(MemberRef member) {
    visit(member.owner(), true);
    return name(member.owner()) + "." + member.name() + named(member.descriptor());
  }

  private String named(String descriptor) {
    return CLASS_NAME
        .matcher(descriptor)
        .replaceAll(it -> Matcher.quoteReplacement("L" + name(it.group(1)) + ";"));
  }

  private String name(String type) {
    return isProvided(type) ? type : "#" + numbers.computeIfAbsent(type, _ -> numbers.size());
  }
}
