package blackboard.core.verbs;

import static blackboard.program.TupleCosts.ROW_BYTES;

import blackboard.core.channel.ExpectedOutputs;
import blackboard.core.channel.Message;
import blackboard.core.channel.Outgoing;
import blackboard.core.channel.OutputAnnouncer;
import blackboard.core.channel.Senders;
import blackboard.core.engine.Engine;
import blackboard.core.engine.tuples.Context;
import blackboard.core.engine.tuples.Parcel;
import blackboard.core.engine.tuples.Spot;
import blackboard.core.ledger.Ledger;
import blackboard.core.machine.Caller;
import blackboard.core.progress.Due;
import blackboard.wire.space.Reply;
import blackboard.wire.space.RequestId;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * Brings completed leases' outputs to other partitions. A completion is acknowledged only once they
 * are saved there, so that no write or take which begins afterwards can get ahead of them. In case
 * it is never acknowledged, it is saved only once those partitions expect them.
 */
final class Deliveries {
  /** Longer than a failover. */
  private static final long SILENT_MILLIS = 1000;

  /** An output up to this size may be a trigger that names what to delete. */
  private static final int TRIGGER_BYTES = 1 << 10;

  private record Pending(Caller caller, byte[] reply, List<Due> dues) {}

  private record Trial(int partition, String source, long bytes) {}

  private record Mail(int from, Message message) {}

  private final Context context;
  private final Dating dating;
  private final OutputAnnouncer announcer;
  private final ExpectedOutputs expected;
  private final List<Mail> mails = new ArrayList<>();
  private final Senders senders;
  private final Outgoing outgoing;
  private final List<Pending> pending = new ArrayList<>();

  Deliveries(
      Context context,
      long term,
      Ledger ledger,
      Dating dating,
      Senders senders,
      Outgoing outgoing) {
    this.context = context;
    this.dating = dating;
    announcer = new OutputAnnouncer(context, outgoing, senders, term, ledger.life().number());
    expected = new ExpectedOutputs(context, ledger, outgoing);
    this.senders = senders;
    this.outgoing = outgoing;
  }

  /** Keeps a message for the next batch, which has read the clock since it came. */
  void hear(int from, Message message) {
    mails.add(new Mail(from, message));
  }

  void beginBatch() {
    for (Mail mail : mails) {
      switch (mail.message) {
        case Message.Announce it -> expected.hear(mail.from, it);
        case Message.Settled it -> expected.hear(mail.from, it);
        case Message.Expecting it -> announcer.hear(mail.from, it);
        case Message.AskOutcome it -> announcer.hear(mail.from, it);
        default -> throw new IllegalStateException("not about outputs: " + mail.message);
      }
    }
    mails.clear();
  }

  /** Keeps a change from passing the output of a completion that may have ended as unknown. */
  void refuseIfBarred(Supplier<Stream<Spot>> changed) {
    expected
        .objection(changed)
        .ifPresent(why -> {
          throw new Refusal(Reply.Why.NOT_YET, why);
        });
  }

  /** The wait of a completion whose outputs are not yet expected where they belong. */
  Optional<Outcome> announce(RequestId completion, List<Edit.Output> outputs) {
    refuseIfBarred(() ->
        outputs.stream()
            .filter(it -> it.partition() == context.partition)
            .map(it -> it.parcel().spot()));
    var keys = new TreeMap<Integer, int[]>();
    elsewhere(outputs)
        .forEach((to, parcels) ->
            keys.put(to, ExpectedOutputs.hashesOf(parcels.stream().map(Parcel::spot))));
    if (!announcer.knows(completion)) {
      keys.keySet().forEach(this::refuseIfSilent);
    }
    return announcer
        .announce(completion, keys, dating.leftMillis(completion))
        .map(Outcome.AwaitsReceivers::new);
  }

  /** For a completion that has been saved or refused. */
  void settle(RequestId completion) {
    announcer.settle(completion);
  }

  /** A completion had better be refused than wait with no answer in sight. */
  private void refuseIfSilent(int partition) {
    if (senders.silentMillis(partition) > SILENT_MILLIS
        || announcer.isUnanswered(partition, SILENT_MILLIS)) {
      throw new Refusal(Reply.Why.NOT_YET, OutputAnnouncer.whySilent(partition));
    }
  }

  /**
   * A partition accepts all that it is sent, so its senders must refuse for it. Small outputs may
   * go on after tasks have stopped, or a producer that is ahead would shut out its consumer. Others
   * go on trial, if they may make room.
   */
  void refuseIfOutOfRoom(List<Edit.Output> outputs, Engine engine) {
    var trials = new ArrayList<Trial>();
    elsewhere(outputs.stream().filter(it -> senders.isOutOfRoom(it.partition())).toList())
        .forEach((to, parcels) -> {
          long bytes = parcels.stream().mapToLong(it -> it.bytes().length + ROW_BYTES).sum();
          if (parcels.stream().anyMatch(it -> it.bytes().length > TRIGGER_BYTES)
              || bytes > senders.burstBytes(to)
              || senders.isOutOfRoomForTriggers(to)) {
            trials.add(trial(to, parcels, bytes, engine));
          }
        });
    trials.forEach(it -> senders.noteTrial(it.partition, it.source, it.bytes));
  }

  private Trial trial(int to, List<Parcel> parcels, long bytes, Engine engine) {
    String source =
        parcels.stream()
            .filter(it -> engine.mayMakeRoom(it.type()) && senders.suitsTrial(to, bytes))
            .map(it -> "outputs of type " + it.type())
            .findFirst()
            .orElseThrow(() -> noRoom(to, Reply.Why.FULL));
    if (!senders.allowsTrial(to, source)) {
      throw noRoom(to, senders.mayAllowTrial(to, source) ? Reply.Why.BUSY : Reply.Why.FULL);
    }
    return new Trial(to, source, bytes);
  }

  private static Refusal noRoom(int to, Reply.Why why) {
    return new Refusal(
        why,
        "an output belongs to partition %d, which has no room; take tuples out there, or see cluster status"
            .formatted(to));
  }

  /** For outputs that have just been emitted. */
  void await(List<Edit.Output> outputs) {
    elsewhere(outputs).keySet().forEach(senders::await);
  }

  /** Sends other partitions their outputs for a later run, and returns this one's own. */
  List<Edit.Output> sendAhead(List<Edit.Output> outputs, long run) {
    elsewhere(outputs).forEach((to, parcels) -> senders.sendWritten(to, parcels, run));
    return outputs.stream().filter(it -> it.partition() == context.partition).toList();
  }

  private Map<Integer, List<Parcel>> elsewhere(List<Edit.Output> outputs) {
    Map<Integer, List<Parcel>> byPartition = new TreeMap<>();
    for (Edit.Output output : outputs) {
      if (output.partition() != context.partition) {
        byPartition
            .computeIfAbsent(output.partition(), _ -> new ArrayList<>())
            .add(output.parcel());
      }
    }
    return byPartition;
  }

  /** Acknowledges a change once the partitions of its outputs have saved all that is awaited. */
  void acknowledge(Caller caller, byte[] reply, List<Integer> partitions) {
    var dues = new ArrayList<Due>();
    partitions.forEach(to -> senders.awaitedFrom(to).ifPresent(dues::add));
    if (dues.isEmpty()) {
      outgoing.acknowledge(caller, reply);
    } else {
      pending.add(new Pending(caller, reply, dues));
    }
  }

  /** Returns when a batch is next due. */
  long endBatch() {
    pending.removeIf(it -> {
      boolean isOver = it.caller.isGone() || it.dues.stream().allMatch(senders::isAcknowledged);
      if (isOver) {
        outgoing.acknowledge(it.caller, it.reply);
      }
      return isOver;
    });
    return Math.min(announcer.review(), expected.review());
  }
}
