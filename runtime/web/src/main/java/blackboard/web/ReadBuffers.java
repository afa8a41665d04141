package blackboard.web;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.Unpooled;
import io.netty.channel.AdaptiveRecvByteBufAllocator;
import io.netty.util.concurrent.FastThreadLocal;

/**
 * A thread reads all small requests into one buffer, which so stays in the processor's cache.
 * Netty's own buffers would also shrink to fit the last requests, and split a longer one in two.
 */
final class ReadBuffers extends AdaptiveRecvByteBufAllocator {
  private static final int SMALL_BYTES = 2 << 10;
  private static final int LARGEST_BYTES = 64 << 10;
  static final int READS_AT_ONCE = 16;

  private static final FastThreadLocal<ByteBuf> SMALL =
      new FastThreadLocal<>() {
        @Override
        protected ByteBuf initialValue() {
          return Unpooled.directBuffer(SMALL_BYTES, SMALL_BYTES);
        }

        @Override
        protected void onRemoval(ByteBuf buffer) {
          buffer.release();
        }
      };

  ReadBuffers() {
    super(SMALL_BYTES, SMALL_BYTES, LARGEST_BYTES);
    maxMessagesPerRead(READS_AT_ONCE);
  }

  @Override
  @SuppressWarnings("deprecation") // Netty's interface still returns this type.
  public Handle newHandle() {
    return new DelegatingHandle(super.newHandle()) {
      @Override
      public ByteBuf allocate(ByteBufAllocator others) {
        ByteBuf own = SMALL.get();
        // A decoder that holds part of a request also holds a reference to its buffer.
        return guess() == SMALL_BYTES && own.refCnt() == 1
            ? own.clear().retain()
            : super.allocate(others);
      }
    };
  }
}
