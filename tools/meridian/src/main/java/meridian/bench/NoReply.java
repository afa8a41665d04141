package meridian.bench;

/** Why a request has no reply. Each cause stands in for a status, with a number below 1. */
@SuppressWarnings("EnumOrdinal") // Only the drivers of one run exchange these.
enum NoReply {
  BROKEN("its connection broke"),
  TIMED_OUT("it was sent, and timed out"),
  NOT_CONNECTED("a new connection failed"),
  NEVER_SENT("it timed out in the driver's queue"),
  QUEUE_FULL("the driver's queue was full"),
  LEFT_OUT("its batch's reply lacked it");

  private final String words;

  NoReply(String words) {
    this.words = words;
  }

  int status() {
    return -ordinal();
  }

  static String describe(int status) {
    return "no reply: " + values()[-status].words;
  }
}
