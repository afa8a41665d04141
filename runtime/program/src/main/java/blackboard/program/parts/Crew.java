package blackboard.program.parts;

/** Threads that may help a task while they have nothing else to do. */
public interface Crew {
  Crew NONE =
      new Crew() {
        @Override
        public int idle() {
          return 0;
        }

        @Override
        public void offer(Runnable help) {}

        @Override
        public boolean isNeededElsewhere() {
          return true;
        }
      };

  /** A thread that has a crew implements this interface. */
  static Crew ofThisThread() {
    return Thread.currentThread() instanceof Crew crew ? crew : NONE;
  }

  int idle();

  /** Gives a job to an idle thread, or drops it if there is none any more. */
  void offer(Runnable help);

  /** Whether other work waits for a thread, so that a helper should take no further part. */
  boolean isNeededElsewhere();
}
