package blackboard.program.standins;

import static java.lang.constant.ConstantDescs.CD_Object;

import blackboard.program.bytecode.MemberRef;
import blackboard.program.bytecode.ProgramCode;
import java.lang.classfile.ClassFile;
import java.lang.classfile.CodeBuilder;
import java.lang.classfile.CodeElement;
import java.lang.classfile.Instruction;
import java.lang.classfile.Opcode;
import java.lang.classfile.constantpool.ClassEntry;
import java.lang.classfile.instruction.InvokeDynamicInstruction;
import java.lang.classfile.instruction.InvokeInstruction;
import java.lang.classfile.instruction.NewObjectInstruction;
import java.lang.constant.ClassDesc;
import java.lang.constant.ConstantDesc;
import java.lang.constant.DirectMethodHandleDesc;
import java.lang.constant.DynamicCallSiteDesc;
import java.lang.constant.MethodHandleDesc;
import java.lang.constant.MethodTypeDesc;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Pattern;

/**
 * Turns a program's calls of the JDK's shuffling factories, and its references to them, to {@link
 * FixedOrder}. They go through a generated class, which has a method for each overload in use.
 * Calls that would start threads or ask the machine's locale go to {@link Portable}, and those that
 * could run for ever to {@link Stoppable}, {@link TextSearches} or {@link Ranges}. Arithmetic gets
 * {@link GuardedCalls}. Hashed maps and sets become {@link SteadyMap}s and {@link SteadySet}s.
 */
public final class StandIns {
  private static final String BRIDGES = "blackboard/program/Bridges";
  private static final ClassDesc FIXED_ORDER = ClassDesc.of(FixedOrder.class.getName());
  private static final Map<String, String> NAMES =
      Map.of(
          "java/util/Set.of", "setOf",
          "java/util/Set.copyOf", "setCopyOf",
          "java/util/Map.of", "mapOf",
          "java/util/Map.ofEntries", "mapOfEntries",
          "java/util/Map.copyOf", "mapCopyOf",
          "java/util/stream/Collectors.toUnmodifiableSet", "toUnmodifiableSet",
          "java/util/stream/Collectors.toUnmodifiableMap", "toUnmodifiableMap");

  private static final ClassDesc STEADY_MAP = ClassDesc.of(SteadyMap.class.getName());
  private static final ClassDesc STEADY_SET = ClassDesc.of(SteadySet.class.getName());
  private static final Map<String, ClassDesc> STEADY_CLASSES =
      Map.of("java/util/HashMap", STEADY_MAP, "java/util/HashSet", STEADY_SET);
  private static final Pattern MAKES_HASH_MAP =
      Pattern.compile(
          "java/util/(HashMap\\.newHashMap|stream/Collectors\\.(toMap|groupingBy))\\((?!.*/Supplier;).*");
  private static final Pattern MAKES_HASH_SET =
      Pattern.compile("java/util/(HashSet\\.newHashSet|stream/Collectors\\.toSet)\\(.*");

  private static final ClassDesc PORTABLE = ClassDesc.of(Portable.class.getName());
  private static final Pattern THREADED =
      Pattern.compile("java/util/stream/(StreamSupport\\..*|Gatherers\\.mapConcurrent.*)");
  private static final Pattern LOCALIZED_STATIC =
      Pattern.compile(
          """
          java/lang/String\\.format\\(Ljava/lang/String;.* | java/util/Locale\\.getDefault.*
          | java/time/format/DateTimeFormatter\\.(ofPattern\\(Ljava/lang/String;\\)|ofLocalized).*
          """,
          Pattern.COMMENTS);
  private static final Pattern LOCALIZED_VIRTUAL =
      Pattern.compile(
          """
          java/lang/String\\.(formatted\\(|to(Lower|Upper)Case\\(\\)).*
          | java/time/format/DateTimeFormatterBuilder\\.toFormatter\\(\\).*
          | java/util/Currency\\.get(Symbol|DisplayName)\\(\\).*
          """,
          Pattern.COMMENTS);

  private static final ClassDesc STOPPABLE = ClassDesc.of(Stoppable.class.getName());
  private static final Pattern ENDLESS_VIRTUAL =
      Pattern.compile(
          """
          java/lang/String\\.(matches|replaceAll|replaceFirst|split|splitWithDelimiters|repeat)\\(.*
          | java/util/regex/Pattern\\.(matcher|split\\w*|as\\w*Predicate)\\(.*
          | java/util/regex/Matcher\\.reset\\(L.*
          """,
          Pattern.COMMENTS);
  private static final ClassDesc TEXT_SEARCHES = ClassDesc.of(TextSearches.class.getName());
  private static final Pattern TEXT_SEARCH =
      Pattern.compile(
          """
          java/lang/String(Builder)?\\.(indexOf|lastIndexOf)\\(L.*
          | java/lang/String\\.(contains|replace)\\(L.*
          """,
          Pattern.COMMENTS);
  private static final ClassDesc RANGES = ClassDesc.of(Ranges.class.getName());
  private static final Pattern RANGE =
      Pattern.compile("java/util/stream/(Int|Long)Stream\\.range(Closed)?\\(.*");
  private static final Pattern POWER = Pattern.compile("java/math/Big\\w+\\.pow\\(I\\).*");
  private static final Pattern MAKES_ELEMENTS =
      Pattern.compile(
          """
          java/.*\\.( iterate | generate | ints | longs | doubles | datesUntil
              | boxed | mapToObj )\\(.*\\)Ljava/util/stream/(Int|Long|Double)?Stream;
          """,
          Pattern.COMMENTS);

  private final ProgramCode code;
  private final GuardedCalls guarded = new GuardedCalls();
  private final Set<DirectMethodHandleDesc> used = new LinkedHashSet<>();

  public StandIns(ProgramCode code) {
    this.code = code;
  }

  /** Writes an element of a method's code, or what replaces it. */
  public void write(CodeElement element, CodeBuilder to) {
    switch (element) {
      case NewObjectInstruction created -> to.new_(classFor(created.className()));
      case InvokeInstruction call
          when call.opcode() == Opcode.INVOKESPECIAL && isReplaced(call.owner()) ->
          to.invokespecial(classFor(call.owner()), call.name().stringValue(), call.typeSymbol());
      case InvokeInstruction call -> write(call, to);
      case InvokeDynamicInstruction dynamic
          when MemberRef.usedBy(dynamic).stream().anyMatch(member -> standIn(member).isPresent()) ->
          to.invokedynamic(
              DynamicCallSiteDesc.of(
                  dynamic.bootstrapMethod(),
                  dynamic.name().stringValue(),
                  dynamic.typeSymbol(),
                  dynamic.bootstrapArgs().stream()
                      .map(this::replace)
                      .toArray(ConstantDesc[]::new)));
      case InvokeDynamicInstruction dynamic -> writeGuarded(dynamic, to);
      default -> to.with(element);
    }
  }

  /** The class to make, or to extend, where the program names this one. */
  public ClassDesc classFor(ClassEntry named) {
    return steadyClass(named.asInternalName()).orElse(named.asSymbol());
  }

  private boolean isReplaced(ClassEntry named) {
    return steadyClass(named.asInternalName()).isPresent();
  }

  private Optional<ClassDesc> steadyClass(String internalName) {
    return Optional.ofNullable(STEADY_CLASSES.get(internalName))
        .filter(_ -> !code.isEarlyEdition());
  }

  private Optional<DirectMethodHandleDesc> steadyFactory(MemberRef member) {
    if (member.name().equals("<init>")) {
      return steadyClass(member.owner())
          .map(type ->
              MethodHandleDesc.of(
                  DirectMethodHandleDesc.Kind.CONSTRUCTOR,
                  type,
                  member.name(),
                  member.descriptor()));
    } else if (MAKES_HASH_MAP.matcher(whole(member)).matches()) {
      return Optional.of(handle(STEADY_MAP, member, ""));
    } else if (MAKES_HASH_SET.matcher(whole(member)).matches()) {
      return Optional.of(handle(STEADY_SET, member, ""));
    }
    return Optional.empty();
  }

  private void write(InvokeInstruction call, CodeBuilder to) {
    MemberRef member = MemberRef.of(call.method());
    if (member.name().equals("<init>")) GuardedCalls.guardConstructor(member, to);
    // These classes can be extended, so a call on super, or a reference, must stay as it is.
    boolean isPower =
        call.opcode() == Opcode.INVOKEVIRTUAL && POWER.matcher(whole(member)).matches();
    (isPower ? Optional.of(withReceiver(STOPPABLE, member)) : standIn(member))
        .or(() -> guardedCall(call))
        .ifPresentOrElse(
            other -> to.invokestatic(other.owner(), other.methodName(), other.invocationType()),
            () -> to.with(call));
  }

  private Optional<DirectMethodHandleDesc> guardedCall(InvokeInstruction call) {
    if (call.opcode() == Opcode.INVOKESPECIAL
        || !call.owner().asInternalName().startsWith("java/math/")) {
      return Optional.empty();
    }
    var kind =
        call.opcode() == Opcode.INVOKESTATIC
            ? DirectMethodHandleDesc.Kind.STATIC
            : DirectMethodHandleDesc.Kind.VIRTUAL;
    return guarded.insteadOf(
        MethodHandleDesc.ofMethod(
            kind, call.owner().asSymbol(), call.name().stringValue(), call.typeSymbol()));
  }

  /** A reference to a static method cannot capture a receiver of a subclass. */
  private void writeGuarded(InvokeDynamicInstruction dynamic, CodeBuilder to) {
    ConstantDesc[] constants = dynamic.bootstrapArgs().toArray(ConstantDesc[]::new);
    if (constants.length > 1
        && constants[1] instanceof DirectMethodHandleDesc body
        && dynamic.typeSymbol().parameterList().stream().allMatch(body.owner()::equals)
        && guarded.insteadOf(body).isPresent()) {
      constants[1] = guarded.insteadOf(body).get();
      to.invokedynamic(
          DynamicCallSiteDesc.of(
              dynamic.bootstrapMethod(),
              dynamic.name().stringValue(),
              dynamic.typeSymbol(),
              constants));
    } else {
      to.with(dynamic);
    }
  }

  /** Follows an instruction with a check of each element, if it gives a stream that makes them. */
  public static void checkElementsOf(Instruction written, CodeBuilder to) {
    if (written instanceof InvokeInstruction call
        && MAKES_ELEMENTS.matcher(whole(MemberRef.of(call.method()))).matches()) {
      ClassDesc stream = call.typeSymbol().returnType();
      to.invokestatic(STOPPABLE, "checked", MethodTypeDesc.of(stream, stream));
    }
  }

  /** The classes that the written code calls, by internal name. */
  public Map<String, byte[]> classes() {
    var classes = new HashMap<>(guarded.classes());
    classes.putAll(bridgeClass());
    return classes;
  }

  private Map<String, byte[]> bridgeClass() {
    if (used.isEmpty()) {
      return Map.of();
    }
    int flags = ClassFile.ACC_PUBLIC | ClassFile.ACC_STATIC;
    return Map.of(
        BRIDGES,
        ClassFile.of()
            .build(
                ClassDesc.ofInternalName(BRIDGES),
                type ->
                    used.forEach(bridge ->
                        type.withMethodBody(
                            bridge.methodName(),
                            bridge.invocationType(),
                            flags,
                            body -> forward(bridge, body)))));
  }

  private static boolean shuffles(MemberRef member) {
    return NAMES.containsKey(member.owner() + "." + member.name());
  }

  private ConstantDesc replace(ConstantDesc constant) {
    return constant instanceof DirectMethodHandleDesc handle
        ? standIn(MemberRef.of(handle)).orElse(handle)
        : constant;
  }

  private Optional<DirectMethodHandleDesc> standIn(MemberRef member) {
    if (shuffles(member)) {
      return Optional.of(bridge(member));
    }
    String whole = whole(member);
    boolean pinsLocale = !code.isEarlyEdition();
    if (THREADED.matcher(whole).matches()
        || (pinsLocale && LOCALIZED_STATIC.matcher(whole).matches())) {
      return Optional.of(handle(PORTABLE, member, ""));
    } else if (pinsLocale && LOCALIZED_VIRTUAL.matcher(whole).matches()) {
      return Optional.of(withReceiver(PORTABLE, member));
    } else if (whole.endsWith(".parallelStream()Ljava/util/stream/Stream;")
        && !code.inherited(member).isEmpty()) {
      return Optional.of(handle(PORTABLE, member, "Ljava/util/Collection;"));
    } else if (ENDLESS_VIRTUAL.matcher(whole).matches()) {
      return Optional.of(withReceiver(STOPPABLE, member));
    } else if (whole.startsWith("java/util/regex/Pattern.matches(")) {
      return Optional.of(handle(STOPPABLE, member, ""));
    } else if (TEXT_SEARCH.matcher(whole).matches()) {
      return Optional.of(withReceiver(TEXT_SEARCHES, member));
    } else if (RANGE.matcher(whole).matches()) {
      return Optional.of(handle(RANGES, member, ""));
    }
    return code.isEarlyEdition() ? Optional.empty() : steadyFactory(member);
  }

  private static String whole(MemberRef member) {
    return member.owner() + "." + member.name() + member.descriptor();
  }

  private static DirectMethodHandleDesc withReceiver(ClassDesc owner, MemberRef member) {
    return handle(owner, member, "L" + member.owner() + ";");
  }

  private static DirectMethodHandleDesc handle(ClassDesc owner, MemberRef member, String receiver) {
    return MethodHandleDesc.of(
        DirectMethodHandleDesc.Kind.STATIC,
        owner,
        member.name(),
        "(" + receiver + member.descriptor().substring(1));
  }

  private DirectMethodHandleDesc bridge(MemberRef factory) {
    DirectMethodHandleDesc bridge =
        MethodHandleDesc.of(
            DirectMethodHandleDesc.Kind.STATIC,
            ClassDesc.ofInternalName(BRIDGES),
            Objects.requireNonNull(NAMES.get(factory.owner() + "." + factory.name())),
            factory.descriptor());
    used.add(bridge);
    return bridge;
  }

  /** The overloads of {@code of} that take their elements one by one get them packed. */
  private static void forward(DirectMethodHandleDesc bridge, CodeBuilder code) {
    MethodTypeDesc type = bridge.invocationType();
    boolean packs =
        Set.of("setOf", "mapOf").contains(bridge.methodName())
            && type.parameterList().stream().noneMatch(ClassDesc::isArray);
    if (packs) {
      code.loadConstant(type.parameterCount()).anewarray(CD_Object);
    }
    for (int i = 0; i < type.parameterCount(); i++) {
      if (packs) {
        code.dup().loadConstant(i).aload(i).aastore();
      } else {
        code.aload(i);
      }
    }
    MethodTypeDesc target =
        packs ? MethodTypeDesc.of(type.returnType(), CD_Object.arrayType()) : type;
    code.invokestatic(FIXED_ORDER, bridge.methodName(), target).areturn();
  }
}
