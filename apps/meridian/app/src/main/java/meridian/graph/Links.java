package meridian.graph;

import java.util.function.LongPredicate;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/** A directed graph without weights, to ask what is connected to what. */
public interface Links {
  /** The head of a link that is to be passed over. */
  int LEFT_OUT = -1;

  int vertexCount();

  /** A vertex's links run from this up to the next vertex's. */
  long first(int vertex);

  int head(long link);

  /** A view in which the links that fail a test are {@link #LEFT_OUT}. */
  default Links keeping(LongPredicate test) {
    return new Links() {
      @Override
      public int vertexCount() {
        return Links.this.vertexCount();
      }

      @Override
      public long first(int vertex) {
        return Links.this.first(vertex);
      }

      @Override
      public int head(long link) {
        return test.test(link) ? Links.this.head(link) : LEFT_OUT;
      }
    };
  }

  default IntStream headsOf(int vertex) {
    return LongStream.range(first(vertex), first(vertex + 1)).mapToInt(this::head);
  }
}
