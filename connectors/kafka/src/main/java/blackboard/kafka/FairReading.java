package blackboard.kafka;

import blackboard.client.BlackboardException.Refused;
import blackboard.node.command.CommandException;
import blackboard.program.budget.Budget;

/** Keeps a good record from being refused because this process is short of memory. */
final class FairReading {
  /** A text takes several times its length while it is read. */
  private static final int HEAP_PER_TEXT_BYTE = 64;

  private FairReading() {}

  /** Throws {@link Refused} only if the record is to blame. The reading may run twice. */
  static void run(int textBytes, Runnable reading) {
    try {
      reading.run();
    } catch (Refused e) {
      if (!isForMemory(e)) throw e;
      runAgain(textBytes, reading);
    }
  }

  /** A program's constructor may ask for any amount, and must not stop the topic with that. */
  private static synchronized void runAgain(int textBytes, Runnable reading) {
    System.gc();
    Runtime jvm = Runtime.getRuntime();
    boolean hadRoom =
        jvm.totalMemory() - jvm.freeMemory() < jvm.maxMemory() / 2
            && textBytes < jvm.maxMemory() / HEAP_PER_TEXT_BYTE;
    try {
      reading.run();
    } catch (Refused e) {
      if (hadRoom || !isForMemory(e)) throw e;
      throw new CommandException(
          "out of memory at a record of %d bytes; raise -Xmx".formatted(textBytes));
    }
  }

  private static boolean isForMemory(Refused refusal) {
    return refusal.getCause() instanceof VirtualMachineError error
        && Budget.current().retrial(error) != null;
  }
}
