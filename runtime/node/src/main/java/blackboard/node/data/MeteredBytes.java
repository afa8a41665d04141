package blackboard.node.data;

import java.io.OutputStream;
import java.util.function.LongConsumer;
import tools.jackson.core.util.ByteArrayBuilder;

/** Gathers a text, and first tells a meter of each part's memory. */
final class MeteredBytes extends OutputStream {
  /** It is held in pieces, and then whole. */
  private static final long COPIES = 2;

  private final ByteArrayBuilder pieces = new ByteArrayBuilder();
  private final LongConsumer meter;

  MeteredBytes(LongConsumer meter) {
    this.meter = meter;
  }

  @Override
  public void write(int one) {
    write(new byte[] {(byte) one}, 0, 1);
  }

  @Override
  public void write(byte[] bytes, int offset, int length) {
    meter.accept(COPIES * length);
    pieces.write(bytes, offset, length);
  }

  byte[] toByteArray() {
    return pieces.toByteArray();
  }
}
