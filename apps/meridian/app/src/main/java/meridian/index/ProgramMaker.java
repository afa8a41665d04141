package meridian.index;

import static java.lang.constant.ConstantDescs.CD_boolean;
import static java.lang.constant.ConstantDescs.CD_int;
import static java.lang.constant.ConstantDescs.CD_void;
import static java.lang.constant.ConstantDescs.INIT_NAME;
import static java.lang.constant.ConstantDescs.MTD_void;

import blackboard.api.Program;
import blackboard.api.Rules;
import java.io.ByteArrayInputStream;
import java.io.InputStream;
import java.lang.classfile.ClassFile;
import java.lang.classfile.CodeBuilder;
import java.lang.classfile.TypeKind;
import java.lang.constant.ClassDesc;
import java.lang.constant.MethodTypeDesc;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import meridian.rules.Blueprint;
import meridian.rules.DoorRules;
import meridian.rules.Meridian;
import meridian.rules.MeridianProgram;
import org.jspecify.annotations.Nullable;

/**
 * Makes the program of a {@link Blueprint}. A program takes no arguments, so this writes a class
 * whose only statement passes the blueprint's numbers to {@link Blueprint#define}.
 */
public final class ProgramMaker {
  private static final String NAME = "meridian.rules.LaidOutMeridian";
  private static final ClassDesc BASE = ClassDesc.of(MeridianProgram.class.getName());
  private static final ClassDesc RULES = ClassDesc.of(Rules.class.getName());
  private static final ClassDesc INTS = CD_int.arrayType();
  private static final List<Integer> ALL_CELLS =
      Arrays.stream(DoorRules.allCells()).boxed().toList();

  private record Arguments(Blueprint blueprint, List<Integer> bareCells) {}

  private static final Map<Arguments, Program> MADE = new ConcurrentHashMap<>();

  private ProgramMaker() {}

  /** The program of a space that has not gained doors since it was made. */
  public static Program of(Blueprint blueprint) {
    if (blueprint.equals(Blueprint.WITHOUT_TIERS)) {
      return new Meridian();
    }
    return of(blueprint, blueprint.isMadeWithDoors() ? List.of() : ALL_CELLS);
  }

  /**
   * @param bareCells the first and last cell number of each map that does without doors
   */
  static Program of(Blueprint blueprint, List<Integer> bareCells) {
    return MADE.computeIfAbsent(
        new Arguments(blueprint, bareCells), arguments -> new OneClass(write(arguments)).program());
  }

  private static byte[] write(Arguments arguments) {
    return ClassFile.of()
        .build(
            ClassDesc.of(NAME),
            type ->
                type.withFlags(ClassFile.ACC_PUBLIC | ClassFile.ACC_FINAL)
                    .withSuperclass(BASE)
                    .withMethodBody(
                        INIT_NAME,
                        MTD_void,
                        ClassFile.ACC_PUBLIC,
                        code -> code.aload(0).invokespecial(BASE, INIT_NAME, MTD_void).return_())
                    .withMethodBody(
                        "define",
                        MethodTypeDesc.of(CD_void, RULES),
                        ClassFile.ACC_PUBLIC,
                        code -> writeCall(arguments, code)));
  }

  private static void writeCall(Arguments arguments, CodeBuilder code) {
    Blueprint blueprint = arguments.blueprint;
    code.aload(1);
    writeArray(blueprint.shares(), code);
    code.loadConstant(blueprint.inPlace() ? 1 : 0)
        .loadConstant(blueprint.localLevel())
        .loadConstant(blueprint.doors());
    writeArray(arguments.bareCells, code);
    code.invokestatic(
            ClassDesc.of(Blueprint.class.getName()),
            "define",
            MethodTypeDesc.of(CD_void, RULES, INTS, CD_boolean, CD_int, CD_int, INTS))
        .return_();
  }

  private static void writeArray(List<Integer> numbers, CodeBuilder code) {
    code.loadConstant(numbers.size()).newarray(TypeKind.INT);
    for (int i = 0; i < numbers.size(); i++) {
      code.dup().loadConstant(i).loadConstant(numbers.get(i).intValue()).iastore();
    }
  }

  /** Serves the class as a resource too, which is how it gets into a jar. */
  private static final class OneClass extends ClassLoader {
    private final byte[] bytes;

    OneClass(byte[] bytes) {
      super(MeridianProgram.class.getClassLoader());
      this.bytes = bytes;
    }

    Program program() {
      try {
        return (Program) defineClass(NAME, bytes, 0, bytes.length).getConstructor().newInstance();
      } catch (ReflectiveOperationException e) {
        throw new IllegalStateException("cannot make the space's program", e);
      }
    }

    @Override
    public @Nullable InputStream getResourceAsStream(String name) {
      return name.equals(NAME.replace('.', '/') + ".class")
          ? new ByteArrayInputStream(bytes)
          : super.getResourceAsStream(name);
    }
  }
}
