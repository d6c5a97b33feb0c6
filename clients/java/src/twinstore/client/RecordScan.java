package twinstore.client;

import java.time.Duration;
import java.util.Collections;
import java.util.Iterator;
import java.util.NoSuchElementException;
import twinstore.v1.Record;
import twinstore.v1.ScanRequest;
import twinstore.v1.ScanResponse;
import twinstore.v1.Totals;

/**
 * The records of one snapshot in key order, for one loop. It fetches pages as needed. Closing it early releases the
 * snapshot.
 */
public final class RecordScan implements Iterable<Record>, AutoCloseable {
  /** The server releases a snapshot after this long without a request. */
  private static final long MAX_PAGE_PAUSE_NANOS = Duration.ofSeconds(60).toNanos();
  /** Two renewals in a row may fail. */
  private static final long RENEWAL_INTERVAL_NANOS = MAX_PAGE_PAUSE_NANOS / 4;
  private static final Duration RELEASE_TIMEOUT = Duration.ofSeconds(1);

  private final Client client;
  /** The position of a shared snapshot, which must also outlast the last page; else empty. */
  private final ScanRequest sharedPosition;
  /** For the next page. */
  private ScanRequest request;
  private Iterator<Record> records = Collections.emptyIterator();
  private boolean hasIterator;
  private boolean hasNextPage = true;
  private boolean hasPage;
  private long requestNanos;

  RecordScan(Client client, ScanRequest request, ScanRequest sharedPosition) {
    if (request.getPartitionCount() > 0) {
      throw new TwinstoreException(
          Code.INVALID_ARGUMENT, "partitionCount returns tokens, not records; request them with readPage");
    }
    this.client = client;
    this.request = request;
    this.sharedPosition = sharedPosition;
  }

  @Override
  public Iterator<Record> iterator() {
    if (hasIterator) throw new IllegalStateException("a scan can be iterated only once");
    hasIterator = true;
    return new Iterator<>() {
      @Override
      public boolean hasNext() {
        while (!records.hasNext() && hasNextPage) fetchPage();
        return records.hasNext();
      }

      @Override
      public Record next() {
        if (!hasNext()) throw new NoSuchElementException();
        renewIfDue();
        return records.next();
      }
    };
  }

  @Override
  public void close() {
    if (hasPage && hasNextPage && sharedPosition.getPageToken().isEmpty()) releaseSnapshot(client, request);
    hasNextPage = false;
    records = Collections.emptyIterator();
  }

  private void fetchPage() {
    requestNanos = System.nanoTime();
    ScanResponse page = readPage(client, request);
    request = request.toBuilder().setPageToken(page.getNextPageToken()).build();
    records = page.getRecordsList().iterator();
    hasPage = true;
    hasNextPage = !page.getNextPageToken().isEmpty();
  }

  private void renewIfDue() {
    ScanRequest position = hasNextPage ? request : sharedPosition;
    if (position.getPageToken().isEmpty() || System.nanoTime() - requestNanos < RENEWAL_INTERVAL_NANOS) return;
    requestNanos = System.nanoTime();
    try {
      readPage(client, position.toBuilder().setRenewSnapshot(true).build());
    } catch (TwinstoreException error) {
      // The next page reports a lost snapshot.
    }
  }

  /** Retries a busy page after the first while the snapshot lasts, because a new scan would add more load. */
  static ScanResponse readPage(Client client, ScanRequest request) {
    long deadline = System.nanoTime() + (request.getPageToken().isEmpty() ? 0 : MAX_PAGE_PAUSE_NANOS);
    while (true) {
      try {
        return client.callRecordMethod("Scan", request, ScanResponse.parser());
      } catch (TwinstoreException error) {
        long delayMs = Math.max(error.retryAfterMs, 100);
        if (error.getCode() != Code.RESOURCE_EXHAUSTED || delayMs > (deadline - System.nanoTime()) / 1e6) throw error;
        Dispatcher.sleep(delayMs);
      }
    }
  }

  static Totals computeTotals(Client client, ScanRequest range) {
    ScanRequest.Builder request = range.toBuilder().setAggregate(true);
    while (true) {
      ScanResponse page = readPage(client, request.build());
      if (page.hasTotals()) return page.getTotals();
      if (page.getNextPageToken().isEmpty() || page.getRecordsCount() > 0) {
        throw new TwinstoreException(Code.UNIMPLEMENTED, "the node does not support aggregate; upgrade the cluster");
      }
      request.setPageToken(page.getNextPageToken());
    }
  }

  static void releaseSnapshot(Client client, ScanRequest position) {
    try {
      client.withTimeout(RELEASE_TIMEOUT)
          .callRecordMethod("Scan", position.toBuilder().setReleaseSnapshot(true).build(), ScanResponse.parser());
    } catch (TwinstoreException error) {
      // The snapshot expires by itself.
    }
  }
}
