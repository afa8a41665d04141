package blackboard.check.workload;

import static blackboard.check.Promise.ATOMIC;
import static blackboard.check.Promise.ONCE;
import static java.util.concurrent.CompletableFuture.completedFuture;

import blackboard.api.Program;
import blackboard.check.History.Item;
import blackboard.check.Session;
import blackboard.check.Workload;
import blackboard.check.workload.RelayProgram.Counter;
import blackboard.check.workload.RelayProgram.Register;
import blackboard.check.workload.RelayProgram.Token;
import blackboard.client.Match;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/**
 * Each scan must show every token once, wherever it is in flight, and the counters must come out
 * exact. Registers beside them show up a stale leader.
 */
public final class Relay implements Workload {
  private static final int REGISTERS = 3;

  private record Identity(String kind, long id) {}

  private final int mostTokensPerWrite;
  private final int hops;
  private final boolean traced;
  private final long[] registers = new long[REGISTERS];
  private long tokenCount;

  public Relay(int mostTokensPerWrite, int hops, boolean traced) {
    this.mostTokensPerWrite = mostTokensPerWrite;
    this.hops = hops;
    this.traced = traced;
  }

  @Override
  public List<Program> revisions() {
    return List.of(new RelayProgram());
  }

  @Override
  public boolean traced() {
    return traced;
  }

  @Override
  public List<Actor> actors() {
    List<Actor> actors = new ArrayList<>();
    actors.add(this::inject);
    actors.add(session ->
        inject(session)
            .thenCompose(_ -> session.awaitThenRead(Token.class, Token.class::isInstance)));
    actors.add(session -> session.readAll(Token.class));
    for (int key = 0; key < REGISTERS; key++) {
      int own = key;
      actors.add(session -> session.save(List.of(new Register(own, ++registers[own]))));
      actors.add(session -> readRegister(session, own));
    }
    return actors;
  }

  private CompletableFuture<?> inject(Session session) {
    List<Token> tokens = new ArrayList<>();
    for (int i = session.random.nextInt(mostTokensPerWrite); i >= 0; i--) {
      tokens.add(new Token(tokenCount++, hops));
    }
    // Without a trace there is no telling whether an unknown write landed during the last reads.
    return traced ? session.write(tokens) : session.save(tokens);
  }

  private CompletableFuture<?> readRegister(Session session, long key) {
    return session.read(
        Match.of(Register.class).where(Register::key, key),
        tuple -> tuple instanceof Register register && register.key() == key);
  }

  @Override
  public Optional<Item> itemOf(Record tuple) {
    return switch (tuple) {
      case Token(long id, int left) ->
          Optional.of(new Item(new Identity("token", id), -left, left == 0));
      case Register(long key, long value) ->
          Optional.of(new Item(new Identity("register", key), value, true));
      default -> Optional.empty();
    };
  }

  @Override
  public CompletableFuture<?> conclude(Session session, List<Record> tuples) {
    long[] expected = new long[RelayProgram.COUNTERS];
    for (Token token : Workload.only(Token.class, tuples)) {
      for (int left = hops; left > 0; left--) {
        expected[(int) new Token(token.id(), left).key()]++;
      }
    }
    long[] found = new long[expected.length];
    Workload.only(Counter.class, tuples).forEach(it -> found[(int) it.key()] = it.count());
    for (int i = 0; i < expected.length; i++) {
      int key = i;
      if (expected[key] != 0 || found[key] != 0) {
        session.verdict.check(
            found[key] > expected[key] ? ONCE : ATOMIC,
            found[key] == expected[key],
            () -> "counter %d is %d, not %d".formatted(key, found[key], expected[key]));
      }
    }
    return completedFuture(true);
  }
}
