package meridian.transit.store;

/** A run of the timetables does not fit in this service's heap. An earlier one may still serve. */
public final class NoRoomException extends RuntimeException {
  NoRoomException(String what, long heapBytes) {
    super(
        "%s need a heap of %,d MiB; start the service with more, as with BLACKBOARD_JAVA_OPTS=-Xmx%dm"
            .formatted(what, heapBytes >> 20, heapBytes >> 20));
  }
}
