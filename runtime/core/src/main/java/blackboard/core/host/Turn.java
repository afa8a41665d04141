package blackboard.core.host;

/** A machine's job for the workers, which share their time evenly among the spaces that want it. */
public record Turn(int space, Runnable job) implements Runnable {
  @Override
  public void run() {
    job.run();
  }
}
