package blackboard.node.data;

/** Well-formed JSON that is not the value wanted. It learns its place as the reader unwinds. */
final class JsonMistake extends RuntimeException {
  private String path = "";

  JsonMistake(String reason) {
    super(reason, null, false, false);
  }

  JsonMistake inField(String name) {
    path = "." + name + path;
    return this;
  }

  JsonMistake atIndex(int index) {
    path = "[" + index + "]" + path;
    return this;
  }

  /** Worded to follow the name of the whole value. */
  String place() {
    return path.replaceFirst("^\\.", ", field ");
  }
}
