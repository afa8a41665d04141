package blackboard.core.host;

import java.util.function.BooleanSupplier;

/**
 * A machine's job for the workers, which share their time evenly among the spaces that want it.
 *
 * @param urgent whether it should now go before its space's other turns
 */
public record WorkerTurn(int space, BooleanSupplier urgent, Runnable job) implements Runnable {
  @Override
  public void run() {
    job.run();
  }
}
