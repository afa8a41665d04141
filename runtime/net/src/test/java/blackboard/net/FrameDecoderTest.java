package blackboard.net;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import blackboard.wire.codec.MalformedException;
import com.sun.management.ThreadMXBean;
import java.lang.management.ManagementFactory;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class FrameDecoderTest {
  @Test
  void framesComeOutTheSameHoweverTheStreamIsCut() {
    for (int seed = 0; seed < 500; seed++) {
      SplittableRandom random = new SplittableRandom(seed);
      List<byte[]> frames = frames(random);
      assertThat(decode(stream(frames), random))
          .as("seed %d", seed)
          .containsExactlyElementsOf(frames);
    }
  }

  @Test
  void badBytesGiveAnErrorAndNoHugeAllocation() {
    ThreadMXBean threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
    int refused = 0;
    for (int seed = 0; seed < 3000; seed++) {
      SplittableRandom random = new SplittableRandom(seed);
      byte[] stream = stream(frames(random));
      for (int i = 0; i < 5; i++) {
        stream[random.nextInt(Math.min(stream.length, 1 + random.nextInt(200)))] =
            (byte) random.nextInt();
      }
      long before = threads.getCurrentThreadAllocatedBytes();
      try {
        decode(stream, random);
      } catch (MalformedException _) {
        refused++;
      }
      assertThat(threads.getCurrentThreadAllocatedBytes() - before).isLessThan(4 << 20);
    }
    assertThat(refused).isBetween(1000, 2999);
  }

  @Test
  void aLargeFrameThatFindsNoRoomComesOutAsItsHeadAndTheStreamGoesOn() {
    var room = new FrameRoom(300_000);
    var first = new FrameDecoder();
    var second = new FrameDecoder();
    first.share(room);
    second.share(room);
    byte[] large = new byte[200_000];
    new SplittableRandom(1).nextBytes(large);
    byte[] stream = stream(List.of(large, new byte[] {7}));
    byte[] head = Arrays.copyOf(large, 32);

    assertThat(first.next(ByteBuffer.wrap(stream, 0, 1000))).isNull();
    assertThat(decode(second, stream, new SplittableRandom(2)))
        .containsExactly(head, new byte[] {7});
    first.giveRoomBack();
    byte[] more = stream(List.of(large, new byte[300_001], large));
    assertThat(decode(second, Arrays.copyOfRange(more, 8, more.length), new SplittableRandom(3)))
        .containsExactly(large, new byte[32], large);
  }

  @Test
  void anotherVersionIsNamed() {
    ByteBuffer greeting = ByteBuffer.wrap(FrameDecoder.greeting()).putInt(4, 9);
    assertThatThrownBy(() -> new FrameDecoder().next(greeting))
        .hasMessage(
            "it speaks protocol 9 and this build speaks "
                + ByteBuffer.wrap(FrameDecoder.greeting()).getInt(4)
                + "; run one release on both");
  }

  private static List<byte[]> frames(SplittableRandom random) {
    List<byte[]> frames = new ArrayList<>();
    for (int i = random.nextInt(20); i >= 0; i--) {
      byte[] frame = new byte[random.nextInt(1 + random.nextInt(100))];
      random.nextBytes(frame);
      frames.add(frame);
    }
    return frames;
  }

  private static byte[] stream(List<byte[]> frames) {
    ByteBuffer stream =
        ByteBuffer.allocate(8 + frames.stream().mapToInt(frame -> 4 + frame.length).sum())
            .put(FrameDecoder.greeting());
    frames.forEach(frame -> stream.putInt(frame.length).put(frame));
    return Arrays.copyOf(stream.array(), stream.position());
  }

  private static List<byte[]> decode(byte[] stream, SplittableRandom random) {
    return decode(new FrameDecoder(), stream, random);
  }

  private static List<byte[]> decode(FrameDecoder decoder, byte[] stream, SplittableRandom random) {
    List<byte[]> frames = new ArrayList<>();
    int at = 0;
    while (at < stream.length) {
      int length = Math.min(stream.length - at, 1 + random.nextInt(1 + random.nextInt(200)));
      ByteBuffer input = ByteBuffer.wrap(stream, at, length);
      for (ByteBuffer frame = decoder.next(input); frame != null; frame = decoder.next(input)) {
        frames.add(new byte[frame.remaining()]);
        frame.get(frames.getLast());
      }
      assertThat(input.hasRemaining()).isFalse();
      at += length;
    }
    return frames;
  }
}
