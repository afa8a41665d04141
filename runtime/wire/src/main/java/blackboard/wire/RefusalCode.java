package blackboard.wire;

/** What a refusal means, where its receiver acts on that. The text beside it is only for people. */
public enum RefusalCode {
  /** The receiver only passes the text on. */
  NONE(""),
  /** The client has left too many answers unread, which is load and not an outage. */
  SWAMPED("this client has left too many answers unread"),
  /** The node has tried to load a program, and failed. */
  PROGRAM_FAILS("cannot load it"),
  /** After an accepted loss, a partition will not enter the newest revision. */
  NEEDS_DEPLOY("after an accepted loss, the space needs a deploy");

  private final String words;

  RefusalCode(String words) {
    this.words = words;
  }

  /** How such a refusal is put to people. */
  public String words() {
    return words;
  }
}
