package blackboard.core.channel;

import blackboard.core.channel.Message.AnnouncementId;
import blackboard.core.engine.tuples.Context;
import blackboard.core.progress.Due;
import blackboard.wire.space.RequestId;
import blackboard.wire.space.Timings;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SortedMap;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.function.Consumer;

/**
 * Tells other partitions the keys of a completion's outputs, before the completion is saved. Once
 * saved, it may end as unknown with its outputs still here, and those partitions must then keep
 * later changes from passing them. {@link ExpectedOutputs} is the other side.
 *
 * <p>They need do so only once the caller can have given up. So an announcement bars nothing for
 * half of the time that its call has left, and is called off unless all have stored it in the other
 * half. Nothing of it is stored here: a new leader calls off whatever it is asked about.
 */
public final class OutputAnnouncer {
  private static final long REPEAT_MILLIS = 200;

  /** The share of a call's time that goes to waiting. With the other half, clocks may differ 4%. */
  private static final double WAITING_SHARE = 0.48;

  /** One completion's. */
  public static final class Announcement {
    private final AnnouncementId id;
    private final RequestId request;
    private final SortedMap<Integer, int[]> keys;
    private final SortedSet<Integer> unanswered;
    private final long sinceMillis;
    private final long leftMillis;
    private final List<Consumer<Optional<String>>> waiters = new ArrayList<>(1);
    private long repeatMillis;

    private Announcement(
        AnnouncementId id,
        RequestId request,
        SortedMap<Integer, int[]> keys,
        long sinceMillis,
        long leftMillis) {
      this.id = id;
      this.request = request;
      this.keys = keys;
      this.sinceMillis = sinceMillis;
      this.leftMillis = leftMillis;
      unanswered = new TreeSet<>(keys.keySet());
    }

    /** The waiter hears why the completion must be refused, or else that it may be tried again. */
    public void whenOver(Consumer<Optional<String>> waiter) {
      waiters.add(waiter);
    }

    private void tell(Optional<String> refusal) {
      waiters.forEach(waiter -> waiter.accept(refusal));
      waiters.clear();
    }

    private long endMillis() {
      return sinceMillis + (long) (leftMillis * WAITING_SHARE);
    }

    private boolean names(SortedMap<Integer, int[]> others) {
      return keys.keySet().equals(others.keySet())
          && keys.keySet().stream().allMatch(to -> Arrays.equals(keys.get(to), others.get(to)));
    }
  }

  private final Context context;
  private final Outgoing outgoing;
  private final Senders senders;
  private final long term;
  private final long life;
  private final Map<AnnouncementId, Announcement> open = new LinkedHashMap<>();
  private final Map<RequestId, Announcement> byRequest = new HashMap<>();
  private long nextNumber;
  private long nextReviewMillis = Long.MAX_VALUE;

  public OutputAnnouncer(
      Context context, Outgoing outgoing, Senders senders, long term, long life) {
    this.context = context;
    this.outgoing = outgoing;
    this.senders = senders;
    this.term = term;
    this.life = life;
  }

  /**
   * Returns what a completion must wait for, unless all its partitions expect its outputs.
   *
   * @param keys by partition, as {@link ExpectedOutputs#hashesOf} gives them
   * @param leftMillis how long it is, at least, until the caller can give up
   */
  public Optional<Announcement> announce(
      RequestId request, SortedMap<Integer, int[]> keys, long leftMillis) {
    Announcement known = byRequest.get(request);
    if (known != null && known.names(keys)) {
      return Optional.of(known).filter(it -> !it.unanswered.isEmpty());
    }
    settle(request);
    if (keys.isEmpty()) {
      return Optional.empty();
    }
    var fresh =
        new Announcement(
            new AnnouncementId(term, life, nextNumber++),
            request,
            keys,
            context.clockMillis,
            Math.min(leftMillis, Timings.COPY_MILLIS));
    open.put(fresh.id, fresh);
    byRequest.put(request, fresh);
    send(fresh);
    return Optional.of(fresh);
  }

  public boolean knows(RequestId request) {
    return byRequest.containsKey(request);
  }

  private void send(Announcement it) {
    it.keys.forEach((to, keys) -> {
      if (it.unanswered.contains(to)) {
        outgoing.send(to, new Message.Announce(it.id, keys, it.leftMillis / 2));
      }
    });
    long waitedMillis = context.clockMillis - it.sinceMillis;
    it.repeatMillis = context.clockMillis + Math.max(REPEAT_MILLIS, waitedMillis / 4);
    nextReviewMillis = Math.min(nextReviewMillis, Math.min(it.repeatMillis, it.endMillis()));
  }

  /** The completion has been saved, or will not be. */
  public void settle(RequestId request) {
    Announcement it = byRequest.get(request);
    if (it != null) {
      close(it, Optional.empty());
    }
  }

  private void close(Announcement it, Optional<String> refusal) {
    open.remove(it.id);
    byRequest.remove(it.request);
    it.keys.keySet().forEach(to -> sendSettled(to, List.of(it.id)));
    it.tell(refusal);
  }

  private void sendSettled(int to, List<AnnouncementId> ids) {
    outgoing.send(to, new Message.Settled(ids, senders.awaitedFrom(to).map(Due::count).orElse(0L)));
  }

  /** Whether a partition has left some announcement unanswered for over so long. */
  public boolean isUnanswered(int partition, long millis) {
    return open.values().stream()
        .takeWhile(it -> context.clockMillis - it.sinceMillis > millis)
        .anyMatch(it -> it.unanswered.contains(partition));
  }

  /** The clock must have been read since the answer came. */
  public void hear(int from, Message.Expecting answer) {
    Announcement it = open.get(answer.id());
    if (it == null || context.clockMillis > it.endMillis()) {
      return;
    }
    if (answer.barredBy().isPresent()) {
      close(it, Optional.of(ExpectedOutputs.whyBarred(from, answer.barredBy().get())));
    } else if (it.unanswered.remove(from) && it.unanswered.isEmpty()) {
      it.tell(Optional.empty());
    }
  }

  /** A deposed leader knows nothing of its successors' announcements. */
  public void hear(int from, Message.AskOutcome question) {
    List<AnnouncementId> settled =
        question.ids().stream().filter(id -> id.term() <= term && !open.containsKey(id)).toList();
    if (!settled.isEmpty()) {
      sendSettled(from, settled);
    }
  }

  /** Repeats what is unanswered, calls off what is too old, and returns when to do so next. */
  public long review() {
    if (context.clockMillis >= nextReviewMillis) {
      nextReviewMillis = Long.MAX_VALUE;
      for (Announcement it : List.copyOf(open.values())) {
        if (context.clockMillis >= it.endMillis()) {
          close(it, it.unanswered.stream().findFirst().map(OutputAnnouncer::whySilent));
        } else if (context.clockMillis >= it.repeatMillis) {
          send(it);
        } else {
          nextReviewMillis = Math.min(nextReviewMillis, Math.min(it.repeatMillis, it.endMillis()));
        }
      }
    }
    return nextReviewMillis;
  }

  public static String whySilent(int partition) {
    return "an output belongs to partition %d, which does not answer; see cluster status"
        .formatted(partition);
  }
}
