package blackboard.program.budget;

import static java.lang.constant.ConstantDescs.MTD_void;

import java.lang.classfile.CodeElement;
import java.lang.classfile.TypeKind;
import java.lang.classfile.instruction.InvokeDynamicInstruction;
import java.lang.classfile.instruction.InvokeInstruction;
import java.lang.constant.ClassDesc;
import java.lang.invoke.CallSite;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.MethodType;
import java.util.Arrays;
import java.util.stream.Collectors;

/** What a program's rewritten code calls, so that its task can be stopped. */
public final class Checks {
  /** One larger array could leave the node's other threads without memory. */
  private static final long MAX_ARRAY_BYTES = HeapGauge.BYTES / 4;

  private static final int GUESSED_BYTES = 512;

  private static final int ARRAY_HEADER_BYTES = 16;

  /** The JVM sets this property only if it compresses references, as it does under 32 GiB. */
  private static final int REFERENCE_BYTES =
      System.getProperty("java.vm.compressedOopsMode") == null ? 8 : 4;

  public static final ClassDesc CLASS = ClassDesc.of(Checks.class.getName());

  private Checks() {}

  /** Links a check to the call site of the program that it is in. */
  public static CallSite link(MethodHandles.Lookup caller, String name, MethodType type) {
    return ((ProgramLoader) caller.lookupClass().getClassLoader()).checks;
  }

  /** Passes the length of an array that is about to be made, unless it is too large. */
  public static int length(int length, int elementBytes) {
    if ((long) length * elementBytes > MAX_ARRAY_BYTES) {
      throw tooLarge(Integer.toString(length));
    }
    allocating(length > 0 ? length * elementBytes : 0);
    return length;
  }

  /** Comes before an array of arrays is made, which is one step however many they are. */
  public static void lengths(int[] lengths, int elementBytes) {
    double elements = 1;
    double bytes = 0;
    for (int i = 0; i < lengths.length; i++) {
      if (lengths[i] < 0) return;
      bytes += elements * (ARRAY_HEADER_BYTES + REFERENCE_BYTES);
      elements *= lengths[i];
    }
    bytes += elements * elementBytes;
    if (bytes > MAX_ARRAY_BYTES) {
      throw tooLarge(
          Arrays.stream(lengths).mapToObj(Integer::toString).collect(Collectors.joining(" by ")));
    }
    allocating((int) bytes);
  }

  /** Comes before an instruction that may hoard memory. */
  public static void allocating() {
    allocating(GUESSED_BYTES);
  }

  private static void allocating(int bytes) {
    if (HeapGauge.IS_SMALL) {
      Watchdog.allocating(bytes);
    } else if (Reserve.isSpent()) {
      Watchdog.reserveIsSpent();
      Budget.check();
    }
  }

  private static Budget.Exceeded tooLarge(String length) {
    return new Budget.Exceeded("an array of " + length + " elements needs too much memory");
  }

  /** Whether this is a budget check, which changes nothing that a method computes. */
  public static boolean isCheck(CodeElement element) {
    return switch (element) {
      case InvokeDynamicInstruction call -> call.bootstrapMethod().owner().equals(CLASS);
      case InvokeInstruction call ->
          call.owner().asSymbol().equals(CLASS) && call.typeSymbol().equals(MTD_void);
      default -> false;
    };
  }

  public static int bytes(TypeKind element) {
    return switch (element) {
      case BOOLEAN, BYTE -> 1;
      case CHAR, SHORT -> 2;
      case INT, FLOAT -> 4;
      case LONG, DOUBLE -> 8;
      case REFERENCE -> REFERENCE_BYTES;
      case VOID -> throw new IllegalArgumentException("there is no array of void");
    };
  }
}
