import blackboard.api.Program;
import blackboard.api.Rules;

/**
 * Connected components of a graph that grows. Write {@code Edge}s in any order; once the space has
 * finished, each vertex's {@code Member} names the lowest vertex that it is connected to.
 */
public class Components implements Program {
  public record Edge(long one, long other) {}

  public record Neighbour(long vertex, long neighbour) {}

  public record Member(long vertex, long component) {}

  public record Invitation(long vertex, long component) {}

  @Override
  public void define(Rules rules) {
    var vertices = rules.hashed(Long.class);
    var edges = rules.bag(Edge.class, vertices, Edge::one);
    var neighbours =
        rules.table(Neighbour.class, vertices, Neighbour::vertex, Neighbour::neighbour);
    var members = rules.table(Member.class, vertices, Member::vertex);
    var invitations =
        rules
            .bag(Invitation.class, vertices, Invitation::vertex)
            .merge((a, b) -> a.component() <= b.component() ? a : b);

    rules
        .rule("connect", edges)
        .with(neighbours.rows())
        .with(members.slot())
        .fire((edge, known, member, out) -> {
          if (known.find(edge.other()).isEmpty()) {
            known.put(new Neighbour(edge.one(), edge.other()));
            member.set(member.orElse(new Member(edge.one(), edge.one())));
            out.emit(invitations, new Invitation(edge.other(), member.get().component()));
            out.emit(edges, new Edge(/* one= */ edge.other(), /* other= */ edge.one()));
          }
        });

    rules
        .rule("join", invitations)
        .with(neighbours.rows())
        .with(members.existing(Invitation::vertex))
        .fire((invitation, known, member, out) -> {
          long component = invitation.component();
          if (component < member.get().component()) {
            member.set(new Member(invitation.vertex(), component));
            known.forEach(it -> out.emit(invitations, new Invitation(it.neighbour(), component)));
          }
        });
  }
}
