package twinstore.client;

import java.io.ByteArrayOutputStream;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.net.ProtocolException;
import java.util.HashMap;
import java.util.Locale;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Reads one HTTP/1.1 response. The JDK's clients parse none on a connection that their caller has opened, and show no
 * interim response.
 */
final class HttpResponseReader {
  private static final Pattern STATUS_LINE = Pattern.compile("HTTP/1\\.([01]) (\\d{3})( .*)?");
  private static final int MAX_HEAD_BYTES = 64 << 10;
  private static final int MAX_BODY_BYTES = 256 << 20;
  private static final int BUFFER_BYTES = 16 << 10;
  private static final int MIN_FINAL_STATUS = 200;

  private final InputStream input;
  private final Runnable onProgress;
  private final ByteArrayOutputStream body = new ByteArrayOutputStream();
  private int headByteCount;
  private boolean isKeepAlive;

  /** {@code onProgress} runs for each interim response, and each part of the body. */
  HttpResponseReader(InputStream input, Runnable onProgress) {
    this.input = input;
    this.onProgress = onProgress;
  }

  /** Whether the connection may carry another request after the response. */
  boolean isKeepAlive() {
    return isKeepAlive;
  }

  Transport.Response readResponse() throws IOException {
    while (true) {
      headByteCount = 0;
      Matcher statusLine = STATUS_LINE.matcher(readLine());
      if (!statusLine.matches()) throw new ProtocolException("the response has no HTTP/1.1 status line");
      int status = Integer.parseInt(statusLine.group(2));
      Map<String, String> headers = readHeaders();
      if (status >= MIN_FINAL_STATUS) {
        isKeepAlive = statusLine.group(1).equals("1") && !hasToken(headers, "connection", "close");
        readBody(headers);
        return new Transport.Response(status, headers, body.toByteArray());
      }
      onProgress.run();
    }
  }

  private static boolean hasToken(Map<String, String> headers, String name, String token) {
    return headers.getOrDefault(name, "").toLowerCase(Locale.ROOT).contains(token);
  }

  private Map<String, String> readHeaders() throws IOException {
    Map<String, String> headers = new HashMap<>();
    for (String line; !(line = readLine()).isEmpty();) {
      String[] parts = line.split(":", 2);
      if (parts.length < 2) throw new ProtocolException("a response header has no colon");
      headers.putIfAbsent(parts[0].toLowerCase(Locale.ROOT), parts[1].strip());
    }
    return headers;
  }

  private void readBody(Map<String, String> headers) throws IOException {
    if (hasToken(headers, "transfer-encoding", "chunked")) {
      for (int size; (size = parseSize(readLine().split(";", 2)[0], 16)) > 0; headByteCount = 0) {
        readBytes(size);
        if (!readLine().isEmpty()) throw new ProtocolException("a chunk exceeds its size of " + size + " bytes");
      }
      readHeaders();
    } else if (headers.containsKey("content-length")) {
      readBytes(parseSize(headers.get("content-length"), 10));
    } else {
      isKeepAlive = false;
      body.write(input.readNBytes(MAX_BODY_BYTES));
      if (input.read() >= 0) throw new ProtocolException("the response exceeds " + MAX_BODY_BYTES + " bytes");
    }
  }

  private int parseSize(String text, int radix) throws ProtocolException {
    try {
      int size = Integer.parseInt(text.strip(), radix);
      if (size >= 0 && size <= MAX_BODY_BYTES - body.size()) return size;
    } catch (NumberFormatException error) {
      // Reported below.
    }
    throw new ProtocolException("the response's size \"" + text + "\" is not between 0 and " + MAX_BODY_BYTES);
  }

  private void readBytes(int size) throws IOException {
    byte[] buffer = new byte[Math.min(size, BUFFER_BYTES)];
    for (int remaining = size; remaining > 0;) {
      int byteCount = input.read(buffer, 0, Math.min(remaining, buffer.length));
      if (byteCount < 0) throw new EOFException("the connection ended within the response");
      body.write(buffer, 0, byteCount);
      remaining -= byteCount;
      onProgress.run();
    }
  }

  private String readLine() throws IOException {
    var line = new StringBuilder();
    for (int value; (value = input.read()) != '\n';) {
      if (value < 0) throw new EOFException("the connection ended before the end of the response");
      if (++headByteCount > MAX_HEAD_BYTES) {
        throw new ProtocolException("the response's headers exceed " + MAX_HEAD_BYTES + " bytes");
      }
      if (value != '\r') line.append((char) value);
    }
    return line.toString();
  }
}
