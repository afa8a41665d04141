package blackboard.check.workload;

import static java.util.concurrent.CompletableFuture.completedFuture;

import blackboard.api.Program;
import blackboard.check.Session;
import blackboard.check.Workload;
import blackboard.client.AsyncSpace;
import blackboard.client.Parked;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/** A user's own program, fed its input in order, a little at a time. The trace judges it. */
public final class Supplied implements Workload {
  private final Program program;
  private final Function<AsyncSpace, List<Record>> readInput;
  private final int writeCount;
  private List<Record> input = List.of();
  private int written;

  /** The input is cut into about {@code writeCount} writes. */
  public Supplied(Program program, Function<AsyncSpace, List<Record>> readInput, int writeCount) {
    this.program = program;
    this.readInput = readInput;
    this.writeCount = writeCount;
  }

  @Override
  public List<Program> revisions() {
    return List.of(program);
  }

  @Override
  public CompletableFuture<?> prepare(Session session) {
    input = readInput.apply(session.any());
    return completedFuture(true);
  }

  /** Nothing is known of what a user's rules throw. */
  @Override
  public boolean mayPark(Parked.Task task) {
    return true;
  }

  @Override
  public List<Actor> actors() {
    return List.of(session -> write(session, Math.ceilDiv(input.size(), writeCount)));
  }

  @Override
  public CompletableFuture<?> windDown(Session session) {
    return write(session, input.size());
  }

  private CompletableFuture<?> write(Session session, int most) {
    List<Record> tuples = input.subList(written, Math.min(input.size(), written + most));
    written += tuples.size();
    return tuples.isEmpty() ? completedFuture(true) : session.save(tuples);
  }
}
