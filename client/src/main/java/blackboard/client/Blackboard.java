package blackboard.client;

import blackboard.api.Program;
import blackboard.wire.space.SpaceSpec;

/** Signatures only, so far. */
@SuppressWarnings("DoNotCallSuggester")
public final class Blackboard implements AutoCloseable {
  private Blackboard() {}

  /** Connects to a local cluster's folder, or to host:port,... of any nodes. */
  public static Blackboard connect(String cluster) {
    throw new UnsupportedOperationException();
  }

  /** Creates or upgrades a space, and returns once it serves. */
  public SpaceSpec deploy(String name, byte[] jar, Deployment options) {
    throw new UnsupportedOperationException();
  }

  /** A space, with the deployed program's own classes. */
  public Space space(String name) {
    throw new UnsupportedOperationException();
  }

  /** A space, with this process's classes of the program. */
  public Space space(String name, Program program) {
    throw new UnsupportedOperationException();
  }

  public void drop(String name) {
    throw new UnsupportedOperationException();
  }

  @Override
  public void close() {
    throw new UnsupportedOperationException();
  }
}
