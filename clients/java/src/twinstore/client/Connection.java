package twinstore.client;

import java.io.BufferedInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.net.InetSocketAddress;
import java.net.SocketTimeoutException;
import java.net.URI;
import java.nio.ByteBuffer;
import java.nio.channels.SocketChannel;
import java.util.concurrent.Future;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicBoolean;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLParameters;
import javax.net.ssl.SSLSocket;

/** A blocking TLS connection. */
final class Connection {
  interface Operation<T> {
    T run() throws IOException;
  }

  private static final int HTTPS_PORT = 443;
  private static final int DIAL_TIMEOUT_MS = 5000;

  private final SocketChannel channel = SocketChannel.open();
  private SSLSocket socket;
  private InputStream input;

  private Connection() throws IOException {}

  static InetSocketAddress resolveAddress(URI uri) {
    return new InetSocketAddress(uri.getHost(), uri.getPort() < 0 ? HTTPS_PORT : uri.getPort());
  }

  /** Verifies that the server's certificate names the host of {@code uri}. */
  static Connection dial(URI uri, SSLContext tlsContext) throws IOException, TimeoutException {
    InetSocketAddress address = resolveAddress(uri);
    var connection = new Connection();
    return connection.runOperation(DIAL_TIMEOUT_MS, () -> connection.connect(uri.getHost(), address, tlsContext));
  }

  private Connection connect(String host, InetSocketAddress address, SSLContext tlsContext) throws IOException {
    channel.socket().setTcpNoDelay(true);
    channel.socket().connect(address);
    socket = (SSLSocket) tlsContext.getSocketFactory().createSocket(channel.socket(), host, address.getPort(), true);
    SSLParameters parameters = socket.getSSLParameters();
    parameters.setEndpointIdentificationAlgorithm("HTTPS");
    socket.setSSLParameters(parameters);
    socket.startHandshake();
    input = new BufferedInputStream(socket.getInputStream());
    return this;
  }

  /** Closes the connection if {@code operation} fails or exceeds the timeout. */
  <T> T runOperation(long timeoutMs, Operation<T> operation) throws IOException, TimeoutException {
    var isFinished = new AtomicBoolean();
    Future<?> timer = Workers.startTimer(timeoutMs, () -> {
      if (!isFinished.getAndSet(true)) close();
    });
    try {
      T result = operation.run();
      // The timer may be about to close it.
      if (isFinished.getAndSet(true)) close();
      return result;
    } catch (IOException | RuntimeException error) {
      close();
      if (isFinished.getAndSet(true)) throw new TimeoutException("timed out");
      throw error;
    } finally {
      timer.cancel(false);
    }
  }

  InputStream getInput() {
    return input;
  }

  void write(byte[] data) throws IOException {
    socket.getOutputStream().write(data);
  }

  /** Whether the server has neither closed this idle connection nor sent data on it. */
  boolean isReusable() {
    try {
      // A new connection receives its session tickets.
      if (channel.socket().getInputStream().available() > 0 && isInputReadable()) return false;
      channel.configureBlocking(false);
      int byteCount = channel.read(ByteBuffer.allocate(1));
      channel.configureBlocking(true);
      return byteCount == 0;
    } catch (IOException error) {
      return false;
    }
  }

  private boolean isInputReadable() throws IOException {
    socket.setSoTimeout(1);
    try {
      input.read();
      return true;
    } catch (SocketTimeoutException error) {
      socket.setSoTimeout(0);
      return false;
    }
  }

  boolean isOpen() {
    return channel.isOpen();
  }

  /** Unlike SSLSocket.close(), it does not wait for a blocked writer. */
  void close() {
    try {
      channel.close();
    } catch (IOException error) {
      // The descriptor is released in any case.
    }
  }
}
