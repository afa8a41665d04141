package meridian.command;

import java.util.function.Consumer;

/** Prints steps on stderr, each with the time since the command began. */
public final class StepPrinter implements Consumer<String> {
  private final long startNanos = System.nanoTime();

  @Override
  public void accept(String step) {
    System.err.println("[%6.1f s] %s".formatted(seconds(), step));
  }

  double seconds() {
    return (double) (System.nanoTime() - startNanos) / 1e9;
  }
}
