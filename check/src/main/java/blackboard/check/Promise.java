package blackboard.check;

/** What the runtime promises. */
public enum Promise {
  ATOMIC("a task commits all or nothing, and a saved tuple is never lost"),
  ONCE("no tuple is consumed twice, and none appears twice"),
  FRESH("a read sees every write acknowledged before it began"),
  SERIAL("finished means that nothing can fire, in a state that some serial order gives"),
  MAJORITY("a partition without its majority accepts no write");

  private final String words;

  Promise(String words) {
    this.words = words;
  }

  public int number() {
    return ordinal() + 1;
  }

  public String words() {
    return words;
  }
}
