package meridian.osm;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.MessageLite;
import crosby.binary.Fileformat;
import crosby.binary.Osmformat;
import java.io.BufferedInputStream;
import java.io.DataInputStream;
import java.io.EOFException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.stream.Gatherers;
import java.util.stream.Stream;
import java.util.zip.InflaterInputStream;
import meridian.graph.BadInputException;
import meridian.graph.InputFiles;
import meridian.graph.Numbers;

/** Reads the blocks of a PBF file in their order, and unpacks a few ahead on other cores. */
final class PbfBlocks {
  private static final String FEATURE_OF_EVERY_HEADER = "OsmSchema-V0.6";

  /** These are the format's own limits. */
  private static final int MAX_BLOCK_BYTES = 32 << 20;

  private static final int MAX_HEAD_BYTES = 64 << 10;

  /** One thread takes in what these unpack, and more would only wait for it. */
  private static final int BLOCKS_AT_ONCE = 4;

  /** A block as it is in the file, after so many bytes. */
  private record Packed(long start, String type, byte[] blob) {}

  private final Path file;
  private final DataInputStream in;
  private long position;

  private PbfBlocks(Path file, DataInputStream in) {
    this.file = file;
    this.in = in;
  }

  /** Hands over each {@code HeaderBlock} and {@code PrimitiveBlock}, on the caller's thread. */
  static void forEach(Path file, Consumer<MessageLite> out) throws IOException {
    try (var in = new DataInputStream(new BufferedInputStream(Files.newInputStream(file)))) {
      var blocks = new PbfBlocks(file, in);
      Stream.generate(blocks::next)
          .takeWhile(Optional::isPresent)
          .gather(
              Gatherers.mapConcurrent(BLOCKS_AT_ONCE, next -> blocks.unpack(next.orElseThrow())))
          .forEachOrdered(block -> block.ifPresent(out));
    }
  }

  private Optional<Packed> next() {
    try {
      in.mark(1);
      if (in.read() < 0) {
        return Optional.empty();
      }
      in.reset();
      byte[] headBytes = read(in.readInt(), MAX_HEAD_BYTES);
      Fileformat.BlobHeader head = Fileformat.BlobHeader.parseFrom(headBytes);
      var block = new Packed(position, head.getType(), read(head.getDatasize(), MAX_BLOCK_BYTES));
      position += (long) Integer.BYTES + headBytes.length + block.blob().length;
      return Optional.of(block);
    } catch (EOFException | InvalidProtocolBufferException _) {
      throw new BadInputException(
          "%s: cut short or damaged after byte %d; copy or download it again"
              .formatted(file, position));
    } catch (IOException e) {
      throw InputFiles.unreadable(file, e);
    }
  }

  private byte[] read(int length, int most) throws IOException {
    if (length < 0 || length > most) {
      throw position == 0
          ? new BadInputException(file + ": not an OpenStreetMap PBF file")
          : damaged(position, "a block is longer than the format allows");
    }
    byte[] bytes = new byte[length];
    in.readFully(bytes);
    return bytes;
  }

  private Optional<MessageLite> unpack(Packed block) {
    try {
      byte[] data = contents(Fileformat.Blob.parseFrom(block.blob()), block.start());
      return switch (block.type()) {
        case "OSMHeader" -> Optional.of(Osmformat.HeaderBlock.parseFrom(data));
        case "OSMData" -> Optional.of(Osmformat.PrimitiveBlock.parseFrom(data));
        case String other when isPartOfMap(data) ->
            throw damaged(
                block.start(),
                "a part of the map is in a block of the unknown kind \"%s\""
                    .formatted(Numbers.shown(other)));
        default -> Optional.empty();
      };
    } catch (InvalidProtocolBufferException _) {
      throw damaged(block.start(), "a block cannot be decoded; copy or download the file again");
    }
  }

  /** Readers must skip other kinds of block, but the kind has no checksum and may be damaged. */
  private static boolean isPartOfMap(byte[] data) {
    if (new String(data, ISO_8859_1).contains(FEATURE_OF_EVERY_HEADER)) return true;
    try {
      return Osmformat.PrimitiveBlock.parseFrom(data).getPrimitivegroupCount() > 0;
    } catch (InvalidProtocolBufferException _) {
      return false;
    }
  }

  /** The library would allocate any size that a block claims, and not compare its checksum. */
  private byte[] contents(Fileformat.Blob blob, long start) {
    if (blob.hasRaw()) {
      return blob.getRaw().toByteArray();
    }
    if (!blob.hasZlibData()) {
      throw new BadInputException(
          file + ": only zlib compression is supported; write the file again, as with osmium cat");
    }
    if (Integer.toUnsignedLong(blob.getRawSize()) > MAX_BLOCK_BYTES) {
      throw damaged(start, "a block claims more than 32 MiB");
    }
    byte[] data = new byte[blob.getRawSize()];
    // The checksum is compared only at the end of the stream.
    try (var zlib = new InflaterInputStream(blob.getZlibData().newInput())) {
      if (zlib.readNBytes(data, 0, data.length) == data.length && zlib.read() < 0) {
        return data;
      }
    } catch (IOException _) {
      // This is worded below, like a wrong length.
    }
    throw damaged(start, "a block fails its checksum; copy or download the file again");
  }

  private BadInputException damaged(long start, String how) {
    return new BadInputException("%s: damaged after byte %d: %s".formatted(file, start, how));
  }
}
