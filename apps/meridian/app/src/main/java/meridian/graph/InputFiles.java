package meridian.graph;

import java.io.BufferedInputStream;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.AccessDeniedException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import org.apache.commons.compress.compressors.bzip2.BZip2CompressorInputStream;
import org.apache.commons.compress.compressors.gzip.GzipCompressorInputStream;

/** Opens users' files, and words the reasons why one could not be read. */
public final class InputFiles {
  private InputFiles() {}

  /** A file's bytes, unpacked if it is in gzip or bzip2. */
  public static InputStream open(Path file) throws IOException {
    var in = new BufferedInputStream(Files.newInputStream(file));
    try {
      in.mark(3);
      byte[] start = in.readNBytes(3);
      in.reset();
      if (GzipCompressorInputStream.matches(start, start.length)) {
        // The JDK's reader takes a damaged header of a later member for the end of the file.
        return GzipCompressorInputStream.builder()
            .setInputStream(in)
            .setDecompressConcatenated(true)
            .get();
      }
      return BZip2CompressorInputStream.matches(start, start.length)
          ? new BZip2CompressorInputStream(in, /* decompressConcatenated= */ true)
          : in;
    } catch (IOException e) {
      in.close();
      throw e;
    }
  }

  public static BadInputException unreadable(Object file, IOException cause) {
    String why =
        switch (cause) {
          case NoSuchFileException _ -> "no such file";
          case AccessDeniedException _ -> "permission denied";
          case EOFException _ -> "the file is cut short; copy or download it again";
          default -> String.valueOf(cause.getMessage());
        };
    return new BadInputException(file + ": " + why);
  }
}
