package meridian.service;

import static java.nio.file.StandardOpenOption.DELETE_ON_CLOSE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import blackboard.web.HttpError;
import blackboard.wire.memory.Charge;
import java.io.EOFException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Optional;
import java.util.OptionalLong;
import meridian.index.HeapArrays;
import meridian.index.ReachPage;

/**
 * The reach sets that are being paged, each as one run has it. The newest are kept whatever the
 * heap: those that do not fit their part of it are in temporary files.
 */
final class KeptSets implements AutoCloseable {
  /** A set outlasts the start of one fewer than this. */
  private static final int ALWAYS_KEPT = 8;

  private static final int SET_BYTES = 1024;
  private static final int VERTICES_PER_WRITE = 4096;

  record Name(int space, String map, String origin, long run) {}

  private sealed interface Rows {
    /** The numbers in a range of the vertices followed by their times. */
    long[] read(int from, int to);
  }

  private record OnHeap(long[] vertices, long[] times) implements Rows {
    @Override
    public long[] read(int from, int to) {
      int size = vertices.length;
      return from < size
          ? Arrays.copyOfRange(vertices, from, to)
          : Arrays.copyOfRange(times, from - size, to - size);
    }
  }

  private record InFile(FileChannel file) implements Rows {
    @Override
    public long[] read(int from, int to) {
      var bytes = ByteBuffer.allocate(Long.BYTES * (to - from));
      try {
        while (bytes.hasRemaining()) {
          if (file.read(bytes, (long) Long.BYTES * from + bytes.position()) < 0) {
            throw new EOFException();
          }
        }
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
      long[] numbers = new long[to - from];
      bytes.flip().asLongBuffer().get(numbers);
      return numbers;
    }
  }

  private record Kept(Name name, int size, OptionalLong next, Rows rows, long heapBytes) {
    ReachPage page(int from, int most) {
      int to = Math.min(size, from + most);
      return new ReachPage(
          rows.read(from, to),
          rows.read(size + from, size + to),
          to < size ? OptionalLong.of(rows.read(to, to + 1)[0]) : next);
    }
  }

  private final Charge charge;
  private final long mostBytes;
  private final Path folder;
  private final ArrayDeque<Kept> sets = new ArrayDeque<>();

  KeptSets(Charge charge, long mostBytes, Path folder) {
    this.charge = charge;
    this.mostBytes = mostBytes;
    this.folder = folder;
  }

  /** The page from a place on, if a set of this name is kept that has this vertex there. */
  synchronized Optional<ReachPage> page(Name name, int place, long vertex, int most) {
    return sets.stream()
        .filter(set -> set.name().equals(name) && place < set.size())
        .filter(set -> set.rows().read(place, place + 1)[0] == vertex)
        .findAny()
        .map(set -> set.page(place, most));
  }

  /** Returns a set's first page, and keeps the set if it has more. */
  ReachPage begin(Name name, ReachPage whole, int most) {
    int size = whole.vertices().length;
    if (size <= most) {
      return whole;
    }
    long bytes = SET_BYTES + 2 * HeapArrays.bytes((long) Long.BYTES * size);
    var set =
        new Kept(name, size, whole.next(), new OnHeap(whole.vertices(), whole.times()), bytes);
    if (!keepIfItFits(set)) {
      keep(new Kept(name, size, whole.next(), spill(whole), SET_BYTES));
    }
    return set.page(0, most);
  }

  private synchronized boolean keepIfItFits(Kept set) {
    while (sets.size() >= ALWAYS_KEPT && charge.bytes() + set.heapBytes() > mostBytes) {
      dropOldest();
    }
    boolean fits = charge.bytes() + set.heapBytes() <= mostBytes;
    if (fits) {
      keep(set);
    }
    return fits;
  }

  private synchronized void keep(Kept set) {
    sets.add(set);
    charge.add(set.heapBytes());
    while (sets.stream().filter(one -> one.rows() instanceof InFile).count() > ALWAYS_KEPT) {
      dropOldest();
    }
  }

  private InFile spill(ReachPage whole) {
    try {
      Path path = Files.createTempFile(folder, "meridian-", ".reach");
      var file = FileChannel.open(path, READ, WRITE, DELETE_ON_CLOSE);
      try {
        append(file, whole.vertices());
        append(file, whole.times());
        return new InFile(file);
      } catch (IOException e) {
        file.close();
        throw e;
      }
    } catch (IOException e) {
      throw HttpError.unavailable(
          "the set's later pages fit neither the heap nor %s (%s); make room there, or raise -Xmx"
              .formatted(folder, e));
    }
  }

  private static void append(FileChannel file, long[] numbers) throws IOException {
    var bytes = ByteBuffer.allocate(Long.BYTES * VERTICES_PER_WRITE);
    for (int at = 0; at < numbers.length; at += VERTICES_PER_WRITE) {
      int count = Math.min(VERTICES_PER_WRITE, numbers.length - at);
      bytes.clear().asLongBuffer().put(numbers, at, count);
      bytes.limit(Long.BYTES * count);
      while (bytes.hasRemaining()) {
        file.write(bytes);
      }
    }
  }

  private void dropOldest() {
    Kept oldest = sets.remove();
    charge.add(-oldest.heapBytes());
    if (oldest.rows() instanceof InFile(FileChannel file)) {
      try {
        file.close();
      } catch (IOException _) {
        // Nothing in it is wanted.
      }
    }
  }

  @Override
  public synchronized void close() {
    while (!sets.isEmpty()) {
      dropOldest();
    }
  }
}
