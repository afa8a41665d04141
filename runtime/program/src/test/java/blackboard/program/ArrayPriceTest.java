package blackboard.program;

import static org.assertj.core.api.Assertions.assertThat;

import blackboard.program.budget.Checks;
import com.sun.management.ThreadMXBean;
import java.lang.classfile.TypeKind;
import java.lang.management.ManagementFactory;
import java.lang.reflect.Array;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ArrayPriceTest {
  /** So many that the array's header, and whatever else the thread allocates, round away. */
  private static final int LENGTH = 4 << 20;

  @ParameterizedTest
  @ValueSource(
      classes = {
        boolean.class, byte.class, short.class, char.class, int.class,
        float.class, long.class, double.class, String.class, long[].class
      })
  void anElementIsPricedAtWhatTheJvmAllocatesForIt(Class<?> element) {
    var threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
    long before = threads.getCurrentThreadAllocatedBytes();
    Object array = Array.newInstance(element, LENGTH);
    long allocated = threads.getCurrentThreadAllocatedBytes() - before;
    assertThat(Checks.bytes(TypeKind.from(element))).isEqualTo(allocated / Array.getLength(array));
  }
}
