import blackboard.api.Bag;
import blackboard.api.Out;
import blackboard.api.Program;
import blackboard.api.Rows;
import blackboard.api.Rule;
import blackboard.api.Rules;
import blackboard.api.Table;
import java.util.function.BiConsumer;

/**
 * Keeps the shortest time from some origins to every vertex while weights change, with one small
 * task for each vertex that a change reaches.
 *
 * <p>Write a {@code Weight} to add, change or close an edge. Write {@code Origin.add(v)} or {@code
 * Origin.remove(v)} to change an origin's members. Read the {@code Label}s. Vertex ids lie below
 * 2<sup>31</sup> - 1; spread them over that range with neighbours close, since it is cut into equal
 * partitions.
 *
 * <p>A run has two stages. In the first, each vertex only <em>follows</em> its parent, so changes
 * flow down a fixed tree and nothing can count to infinity around a cycle. In the second, vertices
 * <em>repair</em> themselves by switching to better parents, and times only fall.
 */
public class ShortestPaths implements Program {
  /** The weight of a closed edge, and the time to a vertex that cannot be reached. */
  public static final long NEVER = Long.MAX_VALUE / 4;

  /** The parent of an origin's members: a pretend neighbour that tells them a time of 0. */
  public static final long SOURCE = Integer.MAX_VALUE;

  /** A hub tells this many neighbours in one task, and goes on in another. */
  private static final int FAN_OUT = 256;

  /** Times above the limit count as unreachable. It rides in each tuple, to save a remote read. */
  public record Origin(int id, long limit) {
    public Tell add(long vertex) {
      return new Tell(vertex, this, SOURCE, 0);
    }

    public Tell remove(long vertex) {
      return new Tell(vertex, this, SOURCE, NEVER);
    }

    /** The row for a neighbour, which keeps one origin's rows together. */
    long row(long neighbour) {
      return ((long) id << 32) | neighbour;
    }
  }

  public record Weight(long from, long vertex, long weight) {}

  public record Label(long vertex, Origin origin, long time, long parent) {}

  /** A neighbour's new time. */
  public record Tell(long vertex, Origin origin, long from, long time) {}

  /** The last time that a neighbour told. */
  public record Heard(long vertex, Origin origin, long from, long time) {}

  /** The edges between a vertex and one neighbour. */
  record Link(long vertex, long neighbour, long weightIn, boolean hasOut) {}

  record Linked(long vertex, long head) {}

  record Repair(long vertex, Origin origin, long time) {}

  record Spread(long vertex, Origin origin, long next) {}

  private Table<Long, Link> links;
  private Table<Long, Label> labels;
  private Table<Long, Heard> heard;
  private Bag<Long, Tell> tells;
  private Bag<Long, Linked> linked;
  private Bag<Long, Repair> repairs;
  private Bag<Long, Spread> spreads;

  @Override
  public void define(Rules rules) {
    rules.inRuns();
    var at = rules.ranged(SOURCE);
    links = rules.table(Link.class, at, Link::vertex, Link::neighbour);
    labels = rules.table(Label.class, at, Label::vertex, label -> label.origin().id());
    heard = rules.table(Heard.class, at, Heard::vertex, h -> h.origin().row(h.from()));
    linked = rules.bag(Linked.class, at, Linked::vertex);
    var weights = rules.bag(Weight.class, at, Weight::vertex).merge(Weight::from, (_, b) -> b);
    tells =
        rules.bag(Tell.class, at, Tell::vertex).merge(t -> t.origin().row(t.from()), (_, b) -> b);
    repairs =
        rules
            .bag(Repair.class, at, Repair::vertex)
            .merge(r -> r.origin().id(), (a, b) -> a.time() < b.time() ? a : b);
    spreads =
        rules
            .bag(Spread.class, at, Spread::vertex)
            .merge(s -> s.origin().id(), (a, b) -> a.next() < b.next() ? a : b);

    atVertex(rules.rule("weight", weights).priority(_ -> -1), Vertex::weight);
    atVertex(rules.rule("linked", linked), Vertex::linked);
    atVertex(rules.rule("tell", tells).priority(Tell::time), Vertex::tell);
    atVertex(rules.rule("spread", spreads), Vertex::spread);
    atVertex(rules.rule("repair", repairs).stage(_ -> 1).priority(Repair::time), Vertex::repair);
  }

  private <T> void atVertex(Rule<T> rule, BiConsumer<Vertex, T> body) {
    rule.with(links.rows())
        .with(labels.rows())
        .with(heard.rows())
        .fire((trigger, edges, times, offers, out) ->
            body.accept(new Vertex(edges, times, offers, out), trigger));
  }

  /** One task's view of one vertex. */
  private final class Vertex {
    private final Rows<Link> edges;
    private final Rows<Label> times;
    private final Rows<Heard> offers;
    private final Out out;

    Vertex(Rows<Link> edges, Rows<Label> times, Rows<Heard> offers, Out out) {
      this.edges = edges;
      this.times = times;
      this.offers = offers;
      this.out = out;
    }

    void weight(Weight change) {
      Link old = link(change.vertex(), change.from());
      edges.put(new Link(change.vertex(), change.from(), change.weight(), old.hasOut()));
      if (old.weightIn() == NEVER && change.weight() < NEVER) {
        out.emit(linked, new Linked(change.from(), change.vertex()));
      }
      // One step for each origin, however many neighbours have spoken of it.
      for (var rest = offers.iterator(); rest.hasNext(); ) {
        Origin origin = rest.next().origin();
        offers.find(origin.row(change.from())).ifPresent(this::consider);
        rest = offers.range(origin.row(SOURCE + 1), Long.MAX_VALUE).iterator();
      }
    }

    void linked(Linked edge) {
      Link old = link(edge.vertex(), edge.head());
      if (old.hasOut()) {
        return;
      }
      edges.put(new Link(edge.vertex(), edge.head(), old.weightIn(), true));
      for (Label label : times) {
        if (label.parent() != edge.head()) {
          out.emit(tells, new Tell(edge.head(), label.origin(), edge.vertex(), label.time()));
        }
      }
    }

    void tell(Tell tell) {
      var news = new Heard(tell.vertex(), tell.origin(), tell.from(), tell.time());
      if (tell.time() == NEVER) {
        offers.remove(tell.origin().row(tell.from()));
      } else {
        offers.put(news);
      }
      consider(news);
    }

    void repair(Repair repair) {
      Origin origin = repair.origin();
      Heard best = null;
      long least = label(repair.vertex(), origin).time();
      for (Heard next : offers.range(origin.row(0), origin.row(SOURCE + 1))) {
        long time = timeBy(next);
        if (time < least) {
          best = next;
          least = time;
        }
      }
      if (best != null) {
        adopt(best);
      }
    }

    void spread(Spread spread) {
      Label label = label(spread.vertex(), spread.origin());
      int told = 0;
      for (Link edge : edges.range(spread.next(), Long.MAX_VALUE)) {
        if (told++ == FAN_OUT) {
          out.emit(spreads, new Spread(label.vertex(), label.origin(), edge.neighbour()));
          return;
        }
        if (edge.hasOut() && edge.neighbour() != label.parent()) {
          out.emit(tells, new Tell(edge.neighbour(), label.origin(), label.vertex(), label.time()));
        }
      }
    }

    private void consider(Heard news) {
      Label old = label(news.vertex(), news.origin());
      long time = timeBy(news);
      boolean fromParent = news.from() == old.parent();
      boolean better = time < old.time();
      if (fromParent ? time != old.time() : (better && out.stage() > 0)) {
        adopt(news);
      }
      if (fromParent ? time > old.time() : (better && out.stage() == 0)) {
        out.emit(repairs, new Repair(news.vertex(), news.origin(), Math.min(time, old.time())));
      }
    }

    private void adopt(Heard parent) {
      long vertex = parent.vertex();
      Origin origin = parent.origin();
      long time = timeBy(parent);
      if (time == NEVER) {
        times.remove(origin.id());
      } else {
        // A parent can never gain from its child's time, so it hears nothing more.
        long neighbour = parent.from();
        boolean isNew = neighbour != label(vertex, origin).parent();
        if (isNew && link(vertex, neighbour).hasOut()) {
          out.emit(tells, new Tell(neighbour, origin, vertex, NEVER));
        }
        times.put(new Label(vertex, origin, time, neighbour));
      }
      spread(new Spread(vertex, origin, 0));
    }

    private long timeBy(Heard news) {
      long weight = news.from() == SOURCE ? 0 : link(news.vertex(), news.from()).weightIn();
      long time = news.time() + weight;
      return time >= NEVER || time > news.origin().limit() ? NEVER : time;
    }

    private Link link(long vertex, long neighbour) {
      return edges.get(neighbour, new Link(vertex, neighbour, NEVER, false));
    }

    private Label label(long vertex, Origin origin) {
      return times.get(origin.id(), new Label(vertex, origin, NEVER, -1));
    }
  }
}
