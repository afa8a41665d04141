package blackboard.client.transport;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;

import blackboard.api.Program;
import blackboard.api.Rules;
import blackboard.client.BlackboardException.Refused;
import blackboard.client.BlackboardException.Unknown;
import blackboard.client.Client;
import blackboard.client.context.ClientSettings;
import blackboard.program.ProgramJar;
import blackboard.program.Programs;
import blackboard.wire.Envelope;
import blackboard.wire.FormatLevel;
import blackboard.wire.Network;
import blackboard.wire.codec.Codec;
import blackboard.wire.control.ClusterMap;
import blackboard.wire.control.ControlReply;
import blackboard.wire.control.ControlRequest;
import blackboard.wire.control.Member;
import blackboard.wire.control.NodeReply;
import blackboard.wire.control.Placement;
import blackboard.wire.control.Roll;
import blackboard.wire.space.SpaceSpec;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The client's retries against three scripted nodes, on a simulated clock. */
public class RouterTest {
  private static final long NEVER = Long.MAX_VALUE;
  private static final ControlReply DONE = new ControlReply.Done(7);

  private final Nodes nodes = new Nodes();
  private final Client client =
      new Client(
          nodes,
          List.of("1", "2", "3"),
          new SplittableRandom(1),
          nodes,
          Programs::load,
          ClientSettings.DEFAULT);

  /** Each node answers everything at the time it wakes, and sends calls on to the leader. */
  private static final class Nodes implements Network {
    private record Job(long millis, long order, Runnable work) {}

    private final PriorityQueue<Job> jobs =
        new PriorityQueue<>(Comparator.comparingLong(Job::millis).thenComparingLong(Job::order));
    final long[] wakesMillis = new long[4];
    final int[] calls = new int[4];
    int leader = 1;
    boolean garbled;
    List<SpaceSpec> spaces = List.of();
    Function<ControlRequest, ControlReply> control = _ -> DONE;
    long millis;
    private long order;

    <T> CompletableFuture<T> run(CompletableFuture<T> call) {
      while (!call.isDone()) {
        Job job = jobs.remove();
        millis = job.millis();
        job.work().run();
      }
      return call;
    }

    @Override
    public Connection connect(String address, Receiver receiver) {
      int node = Integer.parseInt(address);
      return new Connection() {
        private boolean passedOn;

        @Override
        public void send(byte[]... parts) {
          Envelope call = Codec.of(Envelope.class).decode(parts[0]);
          if (call instanceof Envelope.ToLeader) calls[node]++;
          passedOn |= call instanceof Envelope.Onward;
          if (wakesMillis[node] == NEVER || passedOn) return;
          schedule(
              Math.max(1, wakesMillis[node] - millis),
              () ->
                  receiver.frame(
                      this, ByteBuffer.wrap(Codec.of(Envelope.class).encode(answer(node, call)))));
        }

        @Override
        public long queuedBytes() {
          return 0;
        }

        @Override
        public void setReading(boolean reading) {}

        @Override
        public void close() {}
      };
    }

    private Envelope answer(int node, Envelope call) {
      if (call instanceof Envelope.ToLeader ask) {
        return node == leader
            ? new Envelope.Answer(
                ask.call(),
                Codec.of(ControlReply.class)
                    .encode(control.apply(Codec.of(ControlRequest.class).decode(ask.body()))))
            : new Envelope.Redirect(ask.call(), leader, "", false);
      }
      if (call instanceof Envelope.WhoSucceeds ask) {
        return new Envelope.Redirect(ask.call(), leader == ask.node() ? 0 : leader, "", false);
      }
      if (garbled) return new Envelope.Answer(((Envelope.ToNode) call).call(), new byte[] {99});
      return new Envelope.Answer(
          ((Envelope.ToNode) call).call(),
          Codec.of(NodeReply.class).encode(new NodeReply.Whole(map(1, spaces))));
    }

    @Override
    public void execute(Runnable job) {
      schedule(0, job);
    }

    @Override
    public void schedule(long delayMillis, Runnable job) {
      jobs.add(new Job(millis + delayMillis, order++, job));
    }

    @Override
    public void atEndOfTurn(Runnable job) {
      execute(job);
    }

    @Override
    public long nanos() {
      return millis * 1_000_000;
    }
  }

  private CompletableFuture<ControlReply> change() {
    return nodes.run(client.change(token -> new ControlRequest.DropSpace(token, 1)));
  }

  @ParameterizedTest
  @CsvSource({"3, 2", "64, 10"})
  void callsWaitLessForEachOtherInASmallCluster(int nodeCount, long waitMillis) {
    var convoy = new CallCoalescer(nodes, () -> nodeCount);
    for (int i = 0; i < 1000; i++) {
      var _ = convoy.send(CompletableFuture::new);
    }
    long startMillis = nodes.run(convoy.send(() -> completedFuture(nodes.millis))).join();
    long leftMillis = nodes.run(convoy.send(() -> completedFuture(nodes.millis))).join();
    assertThat(leftMillis - startMillis).isEqualTo(waitMillis);
  }

  @Test
  void callsLeaveAtOnceUntilManyAreOpenAndThenTogether() {
    var convoy = new CallCoalescer(nodes, () -> 16);
    List<Long> leftMillis = new ArrayList<>();
    var answer = new CompletableFuture<Boolean>();
    Supplier<CompletableFuture<Boolean>> call =
        () -> {
          leftMillis.add(nodes.millis);
          return answer;
        };
    var calls = Stream.generate(() -> convoy.send(call)).limit(1000).toList();
    assertThat(leftMillis).hasSize(63);

    answer.complete(true);
    var _ = nodes.run(calls.getLast());
    assertThat(leftMillis.subList(63, 1000)).containsOnly(1L);
    assertThat(convoy.send(call)).isCompleted();
  }

  @Test
  void aPausedLeaderIsLeftWithinAQuarterOfASecond() {
    change().join();
    nodes.wakesMillis[1] = NEVER;
    nodes.leader = 3;
    assertThat(change()).isCompletedWithValue(DONE);
    assertThat(nodes.millis).isLessThan(250);
  }

  @Test
  void aSlowLeadersAnswerCountsAndItIsNotAskedAgain() {
    change().join();
    for (int i = 0; i < 5; i++) {
      nodes.wakesMillis[1] = nodes.millis + 4000;
      assertThat(change()).isCompletedWithValue(DONE);
    }
    assertThat(nodes.calls[1]).isEqualTo(6);
  }

  @Test
  void aMapThatCannotBeReadFailsTheCallInsteadOfHanging() {
    nodes.garbled = true;
    assertThat(nodes.run(client.map()).exceptionNow()).hasMessageContaining("cannot read its map");
  }

  @Test
  void aChangeIsUnknownOnlyIfItWasSent() {
    change().join();
    Arrays.fill(nodes.wakesMillis, NEVER);
    assertThat(change().exceptionNow())
        .isInstanceOf(Unknown.class)
        .hasMessageContaining("does not answer");
    assertThat(change().exceptionNow()).isInstanceOf(Refused.class);
    Arrays.fill(nodes.wakesMillis, 0);
    assertThat(change()).isCompletedWithValue(DONE);
  }

  public static ClusterMap map(long version, List<SpaceSpec> specs) {
    List<Member> members =
        Stream.of(1, 2, 3)
            .map(id ->
                new Member(id, new Member.Profile("" + id, "", "", "", 1, 0), id, true, false))
            .toList();
    var placement = new Placement(1, List.of(1, 2, 3), List.of(), 1, List.of());
    List<ClusterMap.Space> spaces =
        specs.stream().map(spec -> new ClusterMap.Space(spec, List.of(placement))).toList();
    return new ClusterMap(
        1,
        version,
        1,
        members,
        placement,
        spaces,
        specs.size(),
        Roll.EMPTY,
        ClusterMap.startingAt(FormatLevel.NEWEST));
  }

  static final class Notes implements Program {
    record Note(long id) {}

    @Override
    public void define(Rules rules) {
      var _ = rules.bag(Note.class, rules.hashed(Long.class), Note::id);
    }
  }

  @Test
  void aSpaceOpensEvenIfTheNodeAskedNamesAProgramThatIsGone() {
    byte[] jar = ProgramJar.of(Notes.class);
    byte[] layout = Programs.load(jar, null).layout().encode();
    nodes.spaces = List.of(new SpaceSpec(1, "notes", 1, false, 0, 1, "gone", layout, List.of()));
    nodes.control =
        request ->
            switch (request) {
              case ControlRequest.GetJar(String program) when program.equals("kept") ->
                  new ControlReply.Jar(jar);
              case ControlRequest.GetMap _ ->
                  new ControlReply.Current(
                      map(
                          2,
                          List.of(
                              new SpaceSpec(
                                  1, "notes", 1, false, 0, 30, "kept", layout, List.of()))));
              default -> new ControlReply.Refused(ControlReply.Why.NOT_FOUND, "no such program");
            };
    assertThat(nodes.run(client.space("notes")).join().spec().revision()).isEqualTo(30);
  }
}
