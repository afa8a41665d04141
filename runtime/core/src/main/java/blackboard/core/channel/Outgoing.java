package blackboard.core.channel;

import blackboard.core.machine.Caller;
import blackboard.core.machine.Leadership;
import blackboard.core.progress.OtherLeaders;
import blackboard.core.progress.Phase;
import blackboard.core.progress.Signal;
import blackboard.wire.Group;
import blackboard.wire.codec.Codec;
import blackboard.wire.space.Reply;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * All that a batch says to others. It is kept until the batch's entry is proposed, and the host
 * then keeps it until that entry commits: nothing uncommitted leaves a leader.
 */
public final class Outgoing implements OtherLeaders {
  public static final Codec<Message.Mail> MAIL = Codec.of(Message.Mail.class);
  public static final Codec<Reply> REPLIES = Codec.of(Reply.class);

  /** Without a phase of its own, it carries the one in which its batch ends. */
  private record Addressed(int partition, Message message, @Nullable Phase phase) {}

  /** Which answers stay here when the rest leave. Each keeps more than the one before. */
  public enum Keeping {
    NOTHING,
    ACKNOWLEDGEMENTS,
    WHAT_TELLS_OF_TUPLES
  }

  private record Answer(
      Caller caller, byte[] body, boolean confirmed, boolean mayBeKept, boolean acknowledges) {
    Answer(Caller caller, byte[] body, boolean confirmed, boolean mayBeKept) {
      this(caller, body, confirmed, mayBeKept, false);
    }
  }

  private final Leadership leadership;
  private final int space;
  private final long life;
  private final List<Addressed> messages = new ArrayList<>();
  private final List<Answer> answers = new ArrayList<>();

  private final List<Answer> kept = new ArrayList<>();
  private long keptBytes;
  private Keeping keeping = Keeping.NOTHING;
  private int excessMillis;

  public Outgoing(Leadership leadership, int space, long life) {
    this.leadership = leadership;
    this.space = space;
    this.life = life;
  }

  void send(int partition, Message message) {
    messages.add(new Addressed(partition, message, null));
  }

  /** Has a partition send something back, and so its phase. */
  public void askForPhase(int partition) {
    send(partition, new Message.Claim());
  }

  /** For what stays true whoever leads, such as the outcome of a logged change. */
  public void answer(Caller caller, Reply reply) {
    answer(caller, reply, REPLIES.encode(reply));
  }

  /** The same for a reply that is encoded already. */
  public void answer(Caller caller, Reply reply, byte[] encoded) {
    answers.add(new Answer(caller, encoded, false, tellsOfTuples(reply)));
  }

  public void answer(Caller caller, byte[] reply) {
    answers.add(new Answer(caller, reply, false, true));
  }

  /** For a change that, in runs, has been saved for the next one. */
  public void acknowledge(Caller caller, byte[] reply) {
    answers.add(new Answer(caller, reply, false, true, true));
  }

  /** For what was read from the present state, which a deposed leader would have wrong. */
  public void answerIfLeading(Caller caller, Reply reply) {
    byte[] body = REPLIES.encode(reply);
    if (caller.reserveAnswer(body.length)) {
      answers.add(new Answer(caller, body, true, tellsOfTuples(reply)));
    }
  }

  private static boolean tellsOfTuples(Reply reply) {
    return switch (reply) {
      case Reply.Version _, Reply.Progress _, Reply.Stats _, Reply.Refused _ -> false;
      case Reply.Remembered _, Reply.Step _, Reply.NotReached _ -> false;
      default -> true;
    };
  }

  /** Sets what messages say of this partition's overload from now on. */
  public void tellExcess(int millis) {
    excessMillis = millis;
  }

  public void keep(Keeping what) {
    keeping = what;
  }

  public boolean keepsAcknowledgements() {
    return keeping != Keeping.NOTHING;
  }

  private boolean keeps(Answer answer) {
    return switch (keeping) {
      case NOTHING -> false;
      case ACKNOWLEDGEMENTS -> answer.acknowledges;
      case WHAT_TELLS_OF_TUPLES -> answer.mayBeKept;
    };
  }

  public boolean hasAnswersToKeep() {
    return !kept.isEmpty() || answers.stream().anyMatch(Answer::mayBeKept);
  }

  public boolean holdsUpAnswers() {
    return keeping == Keeping.WHAT_TELLS_OF_TUPLES && hasAnswersToKeep();
  }

  public long keptBytes() {
    return keptBytes;
  }

  /** Lets those that it no longer keeps follow the entries that have been proposed so far. */
  public void sendKeptAnswers() {
    for (Answer answer : kept) {
      if (!keeps(answer)) {
        send(answer);
        keptBytes -= answer.body.length;
      }
    }
    kept.removeIf(answer -> !keeps(answer));
  }

  public boolean hasAnswers() {
    return !answers.isEmpty();
  }

  @Override
  public void signal(int partition, Phase phase, Signal signal) {
    messages.add(new Addressed(partition, new Message.Progress(signal), phase));
  }

  @Override
  public void probeNow(int partition, Phase phase, Signal.Probe probe) {
    leadership.sendNow(
        new Group(space, partition),
        MAIL.encode(new Message.Mail(life, phase, new Message.Progress(probe))));
  }

  @Override
  public void whenConfirmed(Runnable job) {
    leadership.whenConfirmed(job);
  }

  /** Messages on channels may linger; phases and reports never do. */
  public void flush(Phase phase, int lingerMillis) {
    for (Addressed addressed : messages) {
      boolean prompt =
          switch (addressed.message) {
            case Message.Data _, Message.Ack _, Message.Poke _, Message.Done _ -> false;
            case Message.Announce _, Message.Expecting _ -> false;
            case Message.AskOutcome _, Message.Settled _ -> false;
            case Message.Progress _, Message.Claim _, Message.Inquiry _, Message.Stand _ -> true;
          };
      leadership.sendAfterCommit(
          new Group(space, addressed.partition),
          MAIL.encode(
              new Message.Mail(
                  life,
                  addressed.phase == null ? phase : addressed.phase,
                  addressed.message,
                  excessMillis)),
          prompt ? Leadership.DIRECT : lingerMillis);
    }
    messages.clear();
    if (keeping != Keeping.WHAT_TELLS_OF_TUPLES) {
      sendKeptAnswers();
    }
    for (Answer answer : answers) {
      if (keeps(answer)) {
        kept.add(answer);
        keptBytes += answer.body.length;
      } else {
        send(answer);
      }
    }
    answers.clear();
  }

  private void send(Answer answer) {
    if (answer.confirmed) {
      leadership.answerConfirmed(answer.caller, answer.body);
    } else {
      leadership.answerAfterCommit(answer.caller, answer.body);
    }
  }
}
