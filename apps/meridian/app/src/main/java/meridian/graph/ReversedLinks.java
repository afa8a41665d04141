package meridian.graph;

/** The links that enter each vertex of a graph, outside the heap. */
public final class ReversedLinks implements Links {
  private final int vertexCount;
  private final Column first;
  private final Column tails;

  public ReversedLinks(Links links, Columns columns) {
    vertexCount = links.vertexCount();
    first = columns.longs(vertexCount + 1L);
    for (long link = 0, end = links.first(vertexCount); link < end; link++) {
      int head = links.head(link);
      if (head != LEFT_OUT) {
        first.addToLong(head, 1);
      }
    }
    tails = columns.ints(first.sumUpLongs(vertexCount + 1L));
    for (int vertex = 0; vertex < vertexCount; vertex++) {
      for (long link = links.first(vertex), end = links.first(vertex + 1); link < end; link++) {
        int head = links.head(link);
        if (head != LEFT_OUT) {
          tails.setInt(first.addToLong(head, -1), vertex);
        }
      }
    }
  }

  @Override
  public int vertexCount() {
    return vertexCount;
  }

  @Override
  public long first(int vertex) {
    return first.longAt(vertex);
  }

  @Override
  public int head(long link) {
    return tails.intAt(link);
  }

  public void discard() {
    first.discard();
    tails.discard();
  }
}
