package blackboard.web;

import io.netty.util.concurrent.EventExecutor;
import io.netty.util.concurrent.FastThreadLocal;
import java.util.ArrayList;
import java.util.List;

/**
 * The reads that one thread has found in a round of its sockets. It reads them all, answers them
 * all and then sends them all. The code of each of those three about fills the processor's first
 * cache, so a request that went through them alone would find every one cold.
 */
final class Cohort {
  /** More would gain little, and keep the first one's reply waiting. */
  private static final int MOST_MEMBERS = Integer.getInteger("cohort", 16);

  private static final FastThreadLocal<Cohort> OF_THREAD =
      new FastThreadLocal<>() {
        @Override
        protected Cohort initialValue() {
          return new Cohort();
        }
      };

  /** A connection with a request that has been read. */
  interface Member {
    void answer();

    void send();
  }

  private final Runnable endRound = this::endRound;
  private List<Member> members = new ArrayList<>(MOST_MEMBERS);
  private boolean awaitsEndOfRound;

  /** On that thread. */
  static void join(Member member, EventExecutor thread) {
    Cohort cohort = OF_THREAD.get();
    cohort.members.add(member);
    if (cohort.members.size() == MOST_MEMBERS) {
      cohort.serve();
    } else if (!cohort.awaitsEndOfRound) {
      cohort.awaitsEndOfRound = true;
      thread.execute(cohort.endRound);
    }
  }

  private void endRound() {
    awaitsEndOfRound = false;
    serve();
  }

  private void serve() {
    List<Member> due = members;
    members = new ArrayList<>(MOST_MEMBERS);
    for (Member member : due) member.answer();
    for (Member member : due) member.send();
  }
}
