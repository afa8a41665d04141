package blackboard.core.host;

import blackboard.core.machine.Urgency;
import java.util.function.Supplier;

/**
 * A machine's job for the workers, which share their time evenly among the spaces that want it.
 *
 * @param urgency where it now belongs among its space's turns
 */
public record WorkerTurn(int space, Supplier<Urgency> urgency, Runnable job) implements Runnable {
  @Override
  public void run() {
    job.run();
  }
}
