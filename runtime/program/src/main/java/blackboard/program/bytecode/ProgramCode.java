package blackboard.program.bytecode;

import blackboard.program.error.ProgramException;
import java.lang.classfile.AttributedElement;
import java.lang.classfile.Attributes;
import java.lang.classfile.ClassFile;
import java.lang.classfile.ClassModel;
import java.lang.classfile.CodeElement;
import java.lang.classfile.Instruction;
import java.lang.classfile.MethodModel;
import java.lang.classfile.constantpool.ClassEntry;
import java.lang.classfile.instruction.ConstantInstruction;
import java.lang.classfile.instruction.ExceptionCatch;
import java.lang.classfile.instruction.InvokeDynamicInstruction;
import java.lang.classfile.instruction.NewMultiArrayInstruction;
import java.lang.classfile.instruction.NewReferenceArrayInstruction;
import java.lang.classfile.instruction.TypeCheckInstruction;
import java.lang.constant.ClassDesc;
import java.lang.constant.ConstantDesc;
import java.lang.reflect.AccessFlag;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.regex.Pattern;

/**
 * The classes and methods that a program can reach from its main class. The rest of a jar is never
 * checked or loaded, so a program can share a jar, or a file, with the client that feeds it.
 */
public final class ProgramCode {
  /** The manifest attribute that names the program, in a jar that holds several. */
  public static final String PROGRAM_ATTRIBUTE = "Blackboard-Program";

  private static final String PROGRAM = "blackboard/api/Program";
  private static final List<String> PROVIDED =
      List.of("java/", "blackboard/api/", "blackboard/program/budget/Checks");
  private static final Pattern CLASS_IN_SIGNATURE = Pattern.compile("L([^;<]+)[;<]");

  private final String main;
  private final boolean earlyEdition;
  private final Function<String, Optional<byte[]>> source;
  private final Map<String, Optional<ClassModel>> parsed = new HashMap<>();
  private final Map<String, ClassModel> classes = new TreeMap<>();
  private final Map<MemberRef, MethodModel> methods = new LinkedHashMap<>();
  private final ArrayDeque<MethodModel> unread = new ArrayDeque<>();

  /**
   * Follows the code from one class.
   *
   * @param source the bytes of a class, by internal name, if it is the program's to use
   * @param earlyEdition whether it was deployed by 0.3.0 or before
   */
  public ProgramCode(String main, Function<String, Optional<byte[]>> source, boolean earlyEdition) {
    this.earlyEdition = earlyEdition;
    this.main = main;
    this.source = source;
    if (!isProgram(main, this::parse, 0)) {
      throw new ProgramException(main.replace('/', '.') + " is missing, or is not a Program");
    }
    reach(main);
    while (!unread.isEmpty()) {
      unread.remove().code().ifPresent(code -> code.forEach(this::read));
    }
  }

  /** Starts from the only program among some classes. */
  public static ProgramCode find(Map<String, byte[]> classes, boolean earlyEdition) {
    Function<String, Optional<byte[]>> source = name -> Optional.ofNullable(classes.get(name));
    Function<String, Optional<ClassModel>> parser = name -> parse(name, source);
    List<String> programs =
        classes.keySet().stream()
            .filter(name -> isProgram(name, parser, 0))
            .filter(name -> !parser.apply(name).orElseThrow().flags().has(AccessFlag.ABSTRACT))
            .toList();
    if (programs.isEmpty()) {
      throw new ProgramException("no class implements blackboard.api.Program");
    } else if (programs.size() > 1) {
      throw new ProgramException(
          "there are several programs, %s; keep one, or name it in the jar's manifest as %s"
              .formatted(String.join(" and ", programs).replace('/', '.'), PROGRAM_ATTRIBUTE));
    }
    return new ProgramCode(programs.getFirst(), source, earlyEdition);
  }

  private static boolean isProgram(
      String name, Function<String, Optional<ClassModel>> parser, int depth) {
    return depth < 50
        && parser.apply(name).map(ProgramCode::supertypes).orElse(List.of()).stream()
            .anyMatch(parent -> parent.equals(PROGRAM) || isProgram(parent, parser, depth + 1));
  }

  public static List<String> supertypes(ClassModel type) {
    var names = new ArrayList<String>();
    type.superclass().ifPresent(parent -> names.add(parent.asInternalName()));
    type.interfaces().forEach(parent -> names.add(parent.asInternalName()));
    return names;
  }

  public static String shortName(String internalName) {
    return internalName.substring(internalName.lastIndexOf('/') + 1).replace('$', '.');
  }

  public static MemberRef memberOf(MethodModel method) {
    return new MemberRef(
        method.parent().orElseThrow().thisClass().asInternalName(),
        method.methodName().stringValue(),
        method.methodType().stringValue());
  }

  /** {@code File.java:12}, for a message. */
  public static String where(ClassModel type, int line) {
    String file =
        type.findAttribute(Attributes.sourceFile())
            .map(name -> name.sourceFile().stringValue())
            .orElse(shortName(type.thisClass().asInternalName()));
    return line > 0 ? file + ":" + line : file;
  }

  public String main() {
    return main;
  }

  public boolean isEarlyEdition() {
    return earlyEdition;
  }

  public static List<Instruction> instructions(MethodModel method) {
    return method.code().stream()
        .flatMap(body -> body.elementStream())
        .filter(Instruction.class::isInstance)
        .map(Instruction.class::cast)
        .toList();
  }

  public Map<String, ClassModel> classes() {
    return classes;
  }

  public Collection<MethodModel> methods() {
    return methods.values();
  }

  public boolean reaches(MethodModel method) {
    return methods.containsKey(memberOf(method));
  }

  /** The program's method that a call names, declared in its owner or inherited. */
  public Optional<MethodModel> resolve(MemberRef call) {
    return ancestors(call.owner()).stream()
        .flatMap(name -> parse(name).stream())
        .flatMap(type -> type.methods().stream())
        .filter(method ->
            method.methodName().equalsString(call.name())
                && method.methodType().equalsString(call.descriptor()))
        // An early jar may lack the classes that the right method needs, and must still load.
        .filter(method -> earlyEdition || isSeenFrom(call.owner(), method))
        .min(Comparator.comparing(method -> !earlyEdition && isInInterface(method)));
  }

  private static boolean isInInterface(MethodModel method) {
    return method.parent().orElseThrow().flags().has(AccessFlag.INTERFACE);
  }

  /** An interface's static and private methods are not inherited. */
  private static boolean isSeenFrom(String owner, MethodModel method) {
    return memberOf(method).owner().equals(owner)
        || !isInInterface(method)
        || !(method.flags().has(AccessFlag.STATIC) || method.flags().has(AccessFlag.PRIVATE));
  }

  /** The program's methods that a call may run. */
  public List<MethodModel> targets(MemberRef call) {
    Optional<MethodModel> named = resolve(call);
    if (named.isEmpty()
        || call.name().equals("<init>")
        || named.get().flags().has(AccessFlag.STATIC)) {
      return named.stream().toList();
    }
    return classes.keySet().stream()
        .filter(type -> ancestors(type).contains(call.owner()))
        .flatMap(type -> resolve(new MemberRef(type, call.name(), call.descriptor())).stream())
        .distinct()
        .toList();
  }

  /** What a call of a program's class may mean if the class has the method from the JDK. */
  public List<MemberRef> inherited(MemberRef call) {
    if (!classes.containsKey(call.owner())
        || !call.descriptor().startsWith("(")
        || resolve(call).isPresent()) {
      return List.of();
    }
    return ancestors(call.owner()).stream()
        .filter(name -> !classes.containsKey(name))
        .map(name -> new MemberRef(name, call.name(), call.descriptor()))
        .toList();
  }

  /** A class and its supertypes, nearest first, as far as the program's own classes name them. */
  public List<String> ancestors(String name) {
    var names = new ArrayList<>(List.of(name));
    for (int i = 0; i < names.size(); i++) {
      for (String parent : parse(names.get(i)).map(ProgramCode::supertypes).orElse(List.of())) {
        if (!names.contains(parent)) {
          names.add(parent);
        }
      }
    }
    return names;
  }

  /** The class files that the program needs, by internal name. */
  public Map<String, byte[]> files() {
    var files = new TreeMap<>(shells());
    classes.keySet().forEach(name -> files.put(name, source.apply(name).orElseThrow()));
    return files;
  }

  /**
   * Empty stand-ins for classes that only enclose the program's. The JVM asks them who their nested
   * classes are, for reflection and for private access.
   */
  public Map<String, byte[]> shells() {
    var shells = new TreeMap<String, byte[]>();
    for (String name : classes.keySet()) {
      for (int at = name.indexOf('$'); at > 0; at = name.indexOf('$', at + 1)) {
        String outer = name.substring(0, at);
        if (!classes.containsKey(outer) && !shells.containsKey(outer)) {
          parse(outer).ifPresent(type -> shells.put(outer, shellOf(type)));
        }
      }
    }
    return shells;
  }

  private static byte[] shellOf(ClassModel type) {
    return ClassFile.of()
        .build(
            type.thisClass().asSymbol(),
            shell -> {
              type.findAttribute(Attributes.innerClasses()).ifPresent(shell::with);
              type.findAttribute(Attributes.nestHost()).ifPresent(shell::with);
              type.findAttribute(Attributes.nestMembers()).ifPresent(shell::with);
            });
  }

  private Optional<ClassModel> parse(String name) {
    return parsed.computeIfAbsent(name, _ -> parse(name, source));
  }

  private static Optional<ClassModel> parse(
      String name, Function<String, Optional<byte[]>> source) {
    if (PROVIDED.stream().anyMatch(name::startsWith)) {
      return Optional.empty();
    }
    try {
      return source.apply(name).map(ClassFile.of()::parse);
    } catch (IllegalArgumentException e) {
      throw new ProgramException(name + ".class cannot be read as Java 25: " + e.getMessage(), e);
    }
  }

  private void reach(String name) {
    if (name.startsWith("[")) {
      reachAllIn(name);
      return;
    }
    ClassModel type = parse(name).orElse(null);
    if (type == null || classes.putIfAbsent(name, type) != null) {
      return;
    }
    supertypes(type).forEach(this::reach);
    type.findAttribute(Attributes.permittedSubclasses())
        .ifPresent(sealed -> sealed.permittedSubclasses().forEach(this::reach));
    for (var field : type.fields()) {
      reachAllIn(field.fieldType().stringValue());
      reachSignature(field);
    }
    for (MethodModel method : type.methods()) {
      boolean calledByName =
          method.flags().has(AccessFlag.STATIC) || method.flags().has(AccessFlag.PRIVATE);
      boolean enumValues =
          type.flags().has(AccessFlag.ENUM) && method.methodName().equalsString("values");
      if (!calledByName || enumValues || method.methodName().stringValue().startsWith("<")) {
        reach(method);
      }
    }
  }

  private void reach(ClassEntry type) {
    reach(type.asInternalName());
  }

  private void reach(MethodModel method) {
    if (methods.putIfAbsent(memberOf(method), method) == null) {
      reachAllIn(method.methodType().stringValue());
      method
          .findAttribute(Attributes.exceptions())
          .ifPresent(thrown -> thrown.exceptions().forEach(this::reach));
      unread.add(method);
    }
  }

  private void reach(ConstantDesc constant) {
    if (constant instanceof ClassDesc type) {
      reachAllIn(type.descriptorString());
    }
  }

  private void reachSignature(AttributedElement element) {
    element
        .findAttribute(Attributes.signature())
        .ifPresent(generic -> reachAllIn(generic.signature().stringValue()));
  }

  private void reachAllIn(String signature) {
    CLASS_IN_SIGNATURE.matcher(signature).results().forEach(found -> reach(found.group(1)));
  }

  private void read(CodeElement element) {
    switch (element) {
      case TypeCheckInstruction check -> reach(check.type());
      case NewReferenceArrayInstruction array -> reach(array.componentType());
      case NewMultiArrayInstruction array -> reach(array.arrayType());
      case ExceptionCatch handler -> handler.catchType().ifPresent(this::reach);
      case ConstantInstruction constant -> reach(constant.constantValue());
      case InvokeDynamicInstruction dynamic -> {
        reachAllIn(dynamic.type().stringValue());
        dynamic.bootstrapArgs().forEach(this::reach);
      }
      default -> {}
    }
    if (element instanceof Instruction instruction) {
      for (MemberRef member : MemberRef.usedBy(instruction)) {
        reach(member.owner());
        reachAllIn(member.descriptor());
        resolve(member).ifPresent(this::reach);
      }
    }
  }
}
