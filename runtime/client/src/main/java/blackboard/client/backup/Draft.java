package blackboard.client.backup;

import static java.nio.file.StandardOpenOption.TRUNCATE_EXISTING;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.Closeable;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Path;

/** A file that can be begun again. What an earlier attempt still writes cannot reach it. */
public final class Draft implements Closeable {
  private final Path file;
  private FileChannel channel;

  public Draft(Path file) throws IOException {
    this.file = file;
    channel = FileChannel.open(file, WRITE);
  }

  public synchronized OutputStream begin() {
    try {
      channel.close();
      channel = FileChannel.open(file, WRITE, TRUNCATE_EXISTING);
      return Channels.newOutputStream(channel);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  public synchronized void force() throws IOException {
    channel.force(true);
  }

  @Override
  public synchronized void close() throws IOException {
    channel.close();
  }
}
