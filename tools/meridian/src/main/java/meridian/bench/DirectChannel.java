package meridian.bench;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import io.netty.buffer.Unpooled;
import io.netty.channel.IoEvent;
import io.netty.channel.IoRegistration;
import io.netty.channel.nio.NioIoEvent;
import io.netty.channel.nio.NioIoOps;
import io.netty.channel.socket.nio.NioSocketChannel;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A socket that can go round Netty's pipeline and buffers, which are a quarter of what a lookup
 * costs the driver. Netty still connects it, closes it, and finishes a write that does not fit.
 */
final class DirectChannel extends NioSocketChannel {
  private final ByteBuffer buffer;
  private @Nullable Consumer<byte[]> reader;

  /** All channels of one thread may share the buffer, which should be a direct one. */
  DirectChannel(ByteBuffer buffer) {
    this.buffer = buffer;
  }

  /** From now on the pipeline sees nothing that is read, and little that is sent. */
  void bypassPipeline(Consumer<byte[]> newReader) {
    reader = newReader;
  }

  void send(String text) {
    byte[] bytes = text.getBytes(ISO_8859_1);
    int sent = 0;
    try {
      if (reader != null
          && bytes.length <= buffer.capacity()
          && bytesBeforeUnwritable() > config().getWriteBufferHighWaterMark()) {
        sent = javaChannel().write(buffer.clear().put(bytes).flip());
      }
    } catch (IOException _) {
      // Netty's write fails in the same way, and closes the channel.
    }
    if (sent < bytes.length) {
      var _ =
          writeAndFlush(Unpooled.wrappedBuffer(bytes, sent, bytes.length - sent), voidPromise());
    }
  }

  private boolean readDirectly(Consumer<byte[]> to) {
    try {
      if (javaChannel().read(buffer.clear()) <= 0) {
        return false;
      }
    } catch (IOException _) {
      return false;
    }
    byte[] bytes = new byte[buffer.position()];
    buffer.get(0, bytes);
    to.accept(bytes);
    return true;
  }

  @Override
  protected AbstractNioUnsafe newUnsafe() {
    return new NioByteUnsafe() {
      @Override
      public void handle(IoRegistration registration, IoEvent event) {
        if (reader == null
            || !((NioIoEvent) event).ops().equals(NioIoOps.READ)
            || !readDirectly(reader)) {
          super.handle(registration, event);
        }
      }
    };
  }
}
