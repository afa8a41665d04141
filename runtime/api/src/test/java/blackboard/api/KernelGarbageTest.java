package blackboard.api;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/**
 * A busy compiler may have no profile of a kernel, and must keep its vectors in registers anyway.
 */
class KernelGarbageTest {
  private static final int CALLS = 30_000;

  @Test
  void kernelsThatWereCompiledWithoutAProfileOfTypesMakeNoObjects() throws Exception {
    Process jvm =
        new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-Xmx64m",
                "-Xbatch",
                "-XX:TypeProfileWidth=0",
                "--add-modules=jdk.incubator.vector",
                "-cp",
                System.getProperty("java.class.path"),
                KernelGarbageTest.class.getName())
            .redirectErrorStream(true)
            .start();
    String output = jvm.inputReader().readAllAsString();
    assertThat(jvm.waitFor()).as(output).isZero();
  }

  public static void main(String[] args) {
    int[] ints = IntStream.range(0, 1000).toArray();
    int[] found = new int[100];
    int[] starts = {0, 1, 2};
    int[] block = new int[128];
    int[] ats = {0, 32, 64, 96};
    double[] doubles = new double[200];
    var threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
    long bytes = 0;
    for (int round = 0; round < 2; round++) {
      bytes = -threads.getCurrentThreadAllocatedBytes();
      for (int i = 0; i < CALLS; i++) {
        Vectors.minPlus(ints, 500, 99, ints, starts, starts, starts.length);
        Vectors.minPlusMatrices(block, ats, 4, 32, ints, starts, starts, starts.length);
        Vectors.plusTimes(doubles, 100, 64, doubles, starts, doubles, starts.length);
        ints[999] = Vectors.leastSum(ints, 0, ints, 100, 99);
        ints[998] = Vectors.atMost(ints, 0, ints, 100, 99, found);
      }
      bytes += threads.getCurrentThreadAllocatedBytes();
    }
    assertThat(bytes).isLessThan(CALLS);

    int[] square = IntStream.range(0, 50 * 50).toArray();
    var panel = new Panel(square, 50);
    for (int round = 0; round < 2; round++) {
      bytes = -threads.getCurrentThreadAllocatedBytes();
      for (int i = 0; i < CALLS; i++) {
        panel.begin(0, 3);
        panel.apply(1, 48);
        panel.apply(48, 50);
      }
      bytes += threads.getCurrentThreadAllocatedBytes();
    }
    assertThat(bytes).isLessThan(CALLS);
  }
}
