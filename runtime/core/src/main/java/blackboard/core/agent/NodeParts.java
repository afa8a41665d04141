package blackboard.core.agent;

import blackboard.core.host.Processor;
import blackboard.core.log.Storage;
import blackboard.core.machine.Machine;
import blackboard.program.Layout;
import blackboard.program.Schema;
import blackboard.wire.Group;
import blackboard.wire.Network;
import blackboard.wire.Timeline;
import blackboard.wire.memory.Account;
import java.util.Optional;
import java.util.concurrent.Executor;
import java.util.function.BiFunction;
import java.util.function.IntFunction;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;

/**
 * What the node runs on.
 *
 * @param background loads programs and reads checkpoints
 * @param loader turns a jar and its space's layout into a program, as {@code Programs::load} does
 * @param wrap gives the machine that really runs in place of each one that the node makes
 * @param memory the account that all of the node charges
 * @param heapFull why the heap is full though the account is not, if so; any thread may call it
 * @param skippedNanos how far a test has put forward the clocks of spaces; any thread may call it
 * @param cpuNanos the processor time that the whole process has used
 * @param processor how its threads have lately fared, given the milliseconds until the next
 *     question; it must answer at once
 */
public record NodeParts(
    Network network,
    Storage storage,
    Executor workers,
    Executor readers,
    Executor background,
    RandomGenerator random,
    BiFunction<byte[], Layout, Schema> loader,
    BiFunction<Group, Machine, Machine> wrap,
    Account memory,
    Supplier<Optional<String>> heapFull,
    LongSupplier skippedNanos,
    LongSupplier cpuNanos,
    IntFunction<Processor> processor,
    NodeEvents events,
    Timeline timeline) {
  /** Why the disk or the heap has no room for more tuples, if so. Any thread may ask. */
  public Optional<String> full() {
    Optional<String> disk = storage.full();
    return disk.isPresent() ? disk : heapFull.get();
  }
}
