package blackboard.wire;

/**
 * What a refusal means, where its receiver acts on that. The text beside it is only for people.
 *
 * <p>Before {@link FormatChange#REFUSAL_CODES} no code is sent, and fixed words stand for each.
 */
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

  /** The text of such a refusal must hold these. */
  public String words() {
    return words;
  }

  /** What may be sent for this code. */
  public RefusalCode at(FormatLevel level) {
    return level.has(FormatChange.REFUSAL_CODES) ? this : NONE;
  }

  /** Whether a refusal that was received at this level means this code. */
  public boolean isMeantBy(RefusalCode sent, String text, FormatLevel level) {
    return sent == this || (!level.has(FormatChange.REFUSAL_CODES) && text.contains(words));
  }
}
