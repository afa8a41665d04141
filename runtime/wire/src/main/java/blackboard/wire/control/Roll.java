package blackboard.wire.control;

import blackboard.wire.codec.Since;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * What the map remembers so that nothing that has left the cluster is taken for its successor.
 *
 * @param lastNode the highest node id so far, departed ones included
 * @param admissions of the present members; one that has none was admitted at version 0
 * @param remains of the spaces whose drops are unfinished
 */
public record Roll(
    int lastNode,
    List<Admission> admissions,
    List<Removal> removals,
    List<Remains> remains,
    SpentVersions spent,
    @Since(8) List<Departure> departures) {
  public static final Roll EMPTY =
      new Roll(0, List.of(), List.of(), List.of(), SpentVersions.NONE, List.of());

  /**
   * See {@link Incarnation}.
   *
   * @param boot the boot id with which it was admitted, or 0 once another data folder may have been
   *     the member
   */
  public record Admission(int node, long since, @Since(7) long boot) {
    public Admission(int node, long since) {
      this(node, since, 0);
    }
  }

  /**
   * An operator's word that an incarnation is gone for good.
   *
   * @param atOnce whether it is shut out already while it is a member. Otherwise it may yet return
   *     with saved data that no other node has, and is then drained.
   */
  public record Removal(int node, long since, boolean atOnce) {}

  /** A dropped space that nodes which have not heard of it may still serve. It keeps its name. */
  public record Remains(int space, String name, List<Holders> partitions) {}

  /**
   * The nodes that held some partition.
   *
   * @param harmless how many of them cannot serve it by themselves
   */
  public record Holders(List<Integer> nodes, int harmless) {}

  public long since(int node) {
    for (Admission admission : admissions) {
      if (admission.node() == node) {
        return admission.since();
      }
    }
    return 0;
  }

  /** See {@link Admission#boot}. */
  public long admittedBoot(int node) {
    return admissions.stream()
        .filter(it -> it.node() == node)
        .mapToLong(Admission::boot)
        .findFirst()
        .orElse(0);
  }

  public Optional<Removal> removal(int node, long since) {
    return removals.stream().filter(it -> it.node() == node && it.since() == since).findFirst();
  }

  /** Whether an operator has given up on the member that has this id now. */
  public boolean isRemoved(int member) {
    return removal(member, since(member)).isPresent();
  }

  /** The unfinished drop that needs this member's word, if there is one. */
  public Optional<Remains> dropAwaiting(int member) {
    return remains.stream()
        .filter(it -> it.partitions().stream().anyMatch(held -> held.nodes().contains(member)))
        .findFirst();
  }

  public Optional<Remains> remains(String name) {
    return remains.stream().filter(it -> it.name().equals(name)).findFirst();
  }

  Roll apply(MapDelta.Edit edit) {
    return switch (edit) {
      case MapDelta.Admit(Admission admission) ->
          new Roll(
              Math.max(lastNode, admission.node()),
              with(without(admissions, it -> it.node() == admission.node()), admission),
              removals,
              remains,
              spent,
              departures);
      case MapDelta.RemoveMember(int node) ->
          new Roll(
              Math.max(lastNode, node),
              without(admissions, it -> it.node() == node),
              removals,
              remains,
              spent,
              departures);
      case MapDelta.Expel(int node, boolean atOnce) ->
          withRemovals(with(removalsBut(node), new Removal(node, since(node), atOnce)));
      case MapDelta.PutMember(Member member) when !member.draining() ->
          withRemovals(removalsBut(member.id()));
      case MapDelta.KeepRemains(Remains more) ->
          new Roll(lastNode, admissions, removals, with(remains, more), spent, departures);
      case MapDelta.Spend(SpentVersions.Name name) ->
          new Roll(lastNode, admissions, removals, remains, spent.with(name), departures);
      case MapDelta.DropSpace(int space) ->
          new Roll(
              lastNode,
              admissions,
              removals,
              without(remains, it -> it.space() == space),
              spent,
              departures);
      case MapDelta.Depart(Departure one) ->
          withDepartures(with(without(departures, it -> it.node() == one.node()), one));
      case MapDelta.AgeDepartures(int minutes) ->
          withDepartures(
              departures.stream()
                  .filter(it -> it.minutesLeft() > minutes)
                  .map(it -> new Departure(it.node(), it.address(), it.minutesLeft() - minutes))
                  .toList());
      default -> this;
    };
  }

  private Roll withDepartures(List<Departure> next) {
    return new Roll(lastNode, admissions, removals, remains, spent, next);
  }

  private Roll withRemovals(List<Removal> next) {
    return new Roll(lastNode, admissions, next, remains, spent, departures);
  }

  private List<Removal> removalsBut(int member) {
    return without(removals, it -> it.node() == member && it.since() == since(member));
  }

  private static <T> List<T> with(List<T> list, T more) {
    return Stream.concat(list.stream(), Stream.of(more)).toList();
  }

  private static <T> List<T> without(List<T> list, Predicate<T> unwanted) {
    return list.stream().filter(unwanted.negate()).toList();
  }
}
