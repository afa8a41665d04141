package blackboard.core.access;

import blackboard.wire.Envelope;
import blackboard.wire.Group;
import blackboard.wire.access.Grant;
import blackboard.wire.access.Need;
import blackboard.wire.codec.Codec;
import blackboard.wire.codec.MalformedException;
import blackboard.wire.control.ControlRequest;
import blackboard.wire.control.NodeRequest;
import blackboard.wire.space.Request;
import java.util.Arrays;
import java.util.Optional;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/** Judges the calls of one connection that has shown a named token. On the loop thread. */
public final class Login {
  /** This forgoes nothing. Backups and clients ask it after an accepted loss. */
  private static final byte[] WHAT_RUNS = Codec.of(Request.class).encode(new Request.Forgo(0, ""));

  private final Envelope.Login opening;
  private final Grant grant;
  private final IntFunction<Optional<String>> names;

  /** The space that was last called. An id never passes to another name. */
  private int lastSpace;

  private Optional<String> lastName = Optional.empty();

  /**
   * Makes one for a token that is good now.
   *
   * @param names gives the name of the space that has an id
   */
  public Login(Envelope.Login opening, Grant grant, IntFunction<Optional<String>> names) {
    this.opening = opening;
    this.grant = grant;
    this.names = names;
  }

  public Grant grant() {
    return grant;
  }

  /** The frame that gives another connection just these rights. */
  public byte[] openingFrame() {
    return Codec.of(Envelope.class).encode(opening);
  }

  /** The reply to a call that must not be served, or null if it may be. */
  public @Nullable Envelope objection(long number, Envelope call) {
    Needs.Demand demand;
    try {
      demand = demandOf(call);
    } catch (MalformedException e) {
      return new Envelope.Unread(number, true, "unreadable request: " + e.getMessage());
    }
    Optional<String> name =
        switch (demand) {
          case Needs.ByName it -> Optional.of(it.space());
          case Needs.ById it -> nameOf(it.space());
        };
    String space = name.orElse("that space");
    if (grant.allows(demand.need(), space)) return null;
    // The space is dropped, or newer than this node's map. The client's next map shows which.
    return name.isEmpty() && !grant.spaces().isEmpty()
        ? new Envelope.Redirect(number, 0, "its node knows of no such space", false)
        : new Envelope.Denied(number, grant.refusal(demand.need(), space));
  }

  private Optional<String> nameOf(int space) {
    if (space != lastSpace || lastName.isEmpty()) {
      lastSpace = space;
      lastName = names.apply(space);
    }
    return lastName;
  }

  private static Needs.Demand demandOf(Envelope call) {
    return switch (call) {
      case Envelope.ToLeader it -> demandOf(it.group(), it.body());
      case Envelope.ToReplica it -> demandOf(it.group(), it.body());
      case Envelope.ToNode it ->
          Needs.of(Codec.of(NodeRequest.class).decodeAtMost(Envelope.MAX_ITEMS, it.body()));
      case Envelope.WhoSucceeds _ -> Needs.anywhere(Need.ANY_TOKEN);
      default -> Needs.anywhere(Need.NODE);
    };
  }

  private static Needs.Demand demandOf(Group group, byte[] body) {
    return group.equals(Group.CONTROL)
        ? Needs.of(Codec.of(ControlRequest.class).decodeAtMost(Envelope.MAX_ITEMS, body))
        : new Needs.ById(
            Arrays.equals(body, WHAT_RUNS) ? Need.READ : Needs.atPartition(body), group.space());
  }
}
