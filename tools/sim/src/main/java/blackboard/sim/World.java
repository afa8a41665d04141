package blackboard.sim;

import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/** What every part of one simulation shares. */
record World(
    Timeline timeline,
    Dice dice,
    Weather weather,
    SimNetwork network,
    Coverage coverage,
    Consumer<String> log) {

  /** Keeps a seed's speeds, but orders its events otherwise, as any change of the product may. */
  private static final String HISTORY_PROPERTY = "sim.history";

  static World of(long seed, Consumer<String> log) {
    Dice dice = new Dice(seed);
    Timeline timeline = new Timeline();
    Weather weather = new Weather(timeline, dice);
    dice.skip(Integer.getInteger(HISTORY_PROPERTY, 0));
    Coverage coverage = new Coverage();
    SimNetwork network = new SimNetwork(timeline, dice, weather, coverage);
    return new World(timeline, dice, weather, network, coverage, log);
  }

  /**
   * Goes on with a future's value, or fails the simulation with its failure. It does so outside any
   * future, which would swallow what is thrown.
   */
  <T> void demand(CompletableFuture<T> future, Consumer<T> next) {
    var _ =
        future.whenComplete((value, failure) ->
            timeline.after(
                0,
                () -> {
                  if (failure != null) {
                    throw new SimulationFailure("a call failed", failure);
                  }
                  next.accept(value);
                }));
  }

  /** Adds a line to the story that a replay prints. */
  void note(String line) {
    long micros = timeline.nanos() / Timeline.MICROS;
    log.accept(
        micros / 1_000_000
            + "."
            + Long.toString(1_000_000 + micros % 1_000_000).substring(1)
            + " "
            + line);
  }
}
