package blackboard.check;

/** What the runtime promises. */
public enum Promise {
  ATOMIC(1, "a task commits all or nothing, and a saved tuple is never lost"),
  ONCE(2, "no tuple is consumed twice, and none appears twice"),
  FRESH(3, "a read sees every write acknowledged before it began"),
  SERIAL(4, "finished means that nothing can fire, in a state that some serial order gives"),
  MAJORITY(5, "a partition without its majority accepts no write"),
  ORDER(6, "a call that ended as unknown never applies after one that began later");

  private final int number;
  private final String words;

  Promise(int number, String words) {
    this.number = number;
    this.words = words;
  }

  public int number() {
    return number;
  }

  public String words() {
    return words;
  }
}
