package blackboard.sim;

import static blackboard.sim.Timeline.MILLIS;
import static blackboard.sim.Timeline.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import blackboard.client.Match;
import blackboard.sim.TreeSum.Note;
import blackboard.wire.Envelope;
import blackboard.wire.Group;
import blackboard.wire.Network;
import blackboard.wire.codec.Codec;
import blackboard.wire.control.ControlReply;
import blackboard.wire.control.ControlRequest;
import blackboard.wire.control.NodeRequest;
import blackboard.wire.space.Filter;
import blackboard.wire.space.Key;
import blackboard.wire.space.Reply;
import blackboard.wire.space.Request;
import blackboard.wire.space.RequestId;
import blackboard.wire.space.Tuple;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A client with bugs. Any exception on a node fails the simulation. */
class BadCallsTest {
  private static final Codec<Envelope> ENVELOPES = Codec.of(Envelope.class);
  private static final Codec<Request> REQUESTS = Codec.of(Request.class);
  private static final Codec<Reply> REPLIES = Codec.of(Reply.class);
  private static final long SEED = Long.getLong("seed", 3);
  private static final int NOTE = 2;

  private final Nonsense nonsense = new Nonsense(new Dice(SEED));
  private final Dice dice = nonsense.dice();

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void everyAbsurdCallToAPartitionIsAnsweredAndTheSpaceGoesOn(boolean inRuns) {
    Script script = new Script(3, 2, new TreeSum(inRuns));
    List<Line> lines = List.of(line(script, 0), line(script, 1));
    int calls = 20_000;
    for (int call = 0; call < calls; call++) {
      Request request = nonsense.of(Request.class);
      byte[] body = REQUESTS.encode(request);
      body = dice.chance(0.1) ? nonsense.damage(body) : body;
      int partition = dice.nextInt(2);
      lines
          .get(partition)
          .send(
              request instanceof Request.Read == dice.chance(0.95)
                  ? new Envelope.ToReplica(
                      call, script.clusterId(), script.partition(partition), body)
                  : new Envelope.ToLeader(
                      call, script.clusterId(), script.partition(partition), body));
      // Versions 0 to 3 are soon gone, so most calls come at once.
      script.runFor(call < calls / 2 ? 0 : MILLIS);
    }
    script.runFor(11 * 60 * SECONDS);

    Set<Class<?>> kinds = new HashSet<>();
    lines.forEach(
        line -> line.answers().forEach(body -> kinds.add(REPLIES.decode(body).getClass())));
    assertThat(lines.get(0).heard.size() + lines.get(1).heard.size()).isEqualTo(calls);
    assertThat(kinds).hasSizeGreaterThan(10);
    assertStillWorks(script);
  }

  @Test
  void absurdCallsToTheControlGroupAndDamagedFramesStopNoNode() {
    Script script = new Script(3, 2, new TreeSum(false));
    int answered = 0;
    int closed = 0;
    for (int call = 0; call < 4000; call++) {
      Line line = new Line(script, dice.pick(script.cluster.nodes()));
      ControlRequest control = nonsense.of(ControlRequest.class);
      NodeRequest node = nonsense.of(NodeRequest.class);
      if (isDestructive(control)
          || node instanceof NodeRequest.Abandon
          || (node instanceof NodeRequest.Forward forward && isDestructive(forward.request()))) {
        continue;
      }
      switch (dice.nextInt(4)) {
        case 0, 1 ->
            line.send(
                new Envelope.ToLeader(
                    call,
                    script.clusterId(),
                    Group.CONTROL,
                    Codec.of(ControlRequest.class).encode(control)));
        case 2 ->
            line.send(
                new Envelope.ToNode(
                    call, script.clusterId(), Codec.of(NodeRequest.class).encode(node)));
        default ->
            line.connection.send(nonsense.damage(ENVELOPES.encode(nonsense.of(Envelope.class))));
      }
      script.runFor(20 * MILLIS);
      answered += line.answers().size();
      closed += line.closed ? 1 : 0;
      line.connection.close();
    }
    assertThat(answered).isGreaterThan(500);
    assertThat(closed).isGreaterThan(200);
    script.runFor(60 * SECONDS);
    assertStillWorks(script);
  }

  @Test
  void aSpaceThatNoNodeCouldHoldAndAListThatWouldFillTheHeapAreRefused() {
    Script script = new Script(3, 1, new TreeSum(false));
    Line control = new Line(script, script.leader(Group.CONTROL));
    var huge =
        new ControlRequest.CreateSpace(
            1,
            "huge",
            ControlRequest.MAX_PARTITIONS,
            false,
            0,
            new byte[1],
            new byte[1],
            List.of());
    var never = new RequestId.Moment(script.cluster.map().orElseThrow().term(), Long.MAX_VALUE);
    byte[] dated = Codec.of(ControlRequest.class).encode(new ControlRequest.Dated(never, huge));
    control.send(new Envelope.ToLeader(1, script.clusterId(), Group.CONTROL, dated));
    Line line = line(script, 0);
    var write =
        new Request.Write(
            new RequestId(new Key(1, 1), 1, 0, 0),
            Collections.nCopies(Envelope.MAX_ITEMS + 1, new Tuple(0, new byte[2])));
    line.send(
        new Envelope.ToLeader(1, script.clusterId(), script.partition(0), REQUESTS.encode(write)));
    script.runFor(SECONDS);

    assertThat(Codec.of(ControlReply.class).decode(control.answers().getLast()))
        .asString()
        .contains("partitions for each node");
    assertThat(REPLIES.decode(line.answers().getFirst()))
        .asString()
        .contains("INVALID", "more than one call may have");
  }

  @Test
  void aClientThatAsksForMuchAndReadsNothingHoldsLittleOfANodesMemory() {
    Script script = new Script(1, 1, new TreeSum(false));
    script.await(
        script.space.write(
            LongStream.range(0, 10).mapToObj(key -> new Note(key, new long[12_500])).toList()));
    long version = script.await(script.space.freshVersion()).version();
    Line line = line(script, 0);
    line.connection.setReading(false);
    var scan =
        new Request.Scan(
            version, new Filter(NOTE, Optional.empty(), List.of()), false, Optional.empty(), 10);
    for (int call = 0; call < 500; call++) {
      line.send(
          new Envelope.ToReplica(
              call, script.clusterId(), script.partition(0), REQUESTS.encode(scan)));
    }
    script.runFor(SECONDS);
    line.connection.setReading(true);
    script.runFor(SECONDS);

    assertThat(line.heard).hasSize(500);
    assertThat(line.answers()).hasSizeBetween(8, 100).allMatch(body -> body.length > 1_000_000);
  }

  /** These are an operator's to make, and do what they say. */
  private static boolean isDestructive(ControlRequest request) {
    return request instanceof ControlRequest.DropSpace
        || request instanceof ControlRequest.UpgradeSpace
        || request instanceof ControlRequest.RetireSpace
        || request instanceof ControlRequest.Remove
        || request instanceof ControlRequest.Drain;
  }

  private static void assertStillWorks(Script script) {
    script.await(script.space.write(List.of(new Note(77, new long[] {5}))));
    script.finish();
    assertThat(script.await(script.space.count(Match.of(Note.class).where(Note::key, 77L))))
        .isOne();
  }

  private static Line line(Script script, int partition) {
    return new Line(script, script.leader(script.partition(partition)));
  }

  /** A bare connection to one node. */
  private static final class Line implements Network.Receiver {
    final Network.Connection connection;
    final List<Envelope> heard = new ArrayList<>();
    boolean closed;

    Line(Script script, SimNode node) {
      connection = Opening.connect(script, node, this);
    }

    void send(Envelope envelope) {
      connection.send(ENVELOPES.encode(envelope));
    }

    List<byte[]> answers() {
      return heard.stream()
          .filter(Envelope.Answer.class::isInstance)
          .map(answer -> ((Envelope.Answer) answer).body())
          .toList();
    }

    @Override
    public void frame(Network.Connection from, ByteBuffer frame) {
      Envelope envelope = ENVELOPES.decode(frame);
      // A subscription is answered once too, whatever it is sent before.
      if (!(envelope instanceof Envelope.Pushed || Opening.isAnswered(envelope)))
        heard.add(envelope);
    }

    @Override
    public void closed(Network.Connection from, String reason) {
      closed = true;
    }
  }
}
