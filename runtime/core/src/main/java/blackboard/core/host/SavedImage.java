package blackboard.core.host;

import blackboard.core.log.CheckpointReader;
import blackboard.core.machine.Image;
import java.util.Iterator;
import java.util.concurrent.Executor;

/** A checkpoint's file as an image. It holds no memory, however long its reader takes. */
final class SavedImage implements Image, Iterator<byte[]> {
  private final CheckpointReader file;
  private final long sizeBytes;
  private final Executor background;
  private boolean closed;

  SavedImage(CheckpointReader file, long sizeBytes, Executor background) {
    this.file = file;
    this.sizeBytes = sizeBytes;
    this.background = background;
  }

  /** The pieces can be read only once. */
  @Override
  public Iterator<byte[]> pieces() {
    return this;
  }

  @Override
  public long sizeBytes() {
    return sizeBytes;
  }

  @Override
  public synchronized boolean hasNext() {
    return file.hasNext();
  }

  /** A read that was queued before the image closed gets no bytes, and nobody wants them. */
  @Override
  public synchronized byte[] next() {
    return closed ? new byte[0] : file.next();
  }

  /** Closing waits for a read that is under way, and may have to free a deleted file's blocks. */
  @Override
  public void close() {
    background.execute(this::closeFile);
  }

  private synchronized void closeFile() {
    closed = true;
    file.close();
  }
}
