package blackboard.core.host;

import blackboard.core.machine.Machine;
import java.util.concurrent.Executor;

/**
 * Where work that is too slow for the loop thread runs.
 *
 * @param workers run the machines, and must leave no {@link WorkerTurn} waiting for ever
 * @param readers run {@link Machine#read}
 * @param background cuts images into pieces
 */
public record Threads(Executor workers, Executor readers, Executor background) {}
