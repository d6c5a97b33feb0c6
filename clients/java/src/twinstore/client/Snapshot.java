package twinstore.client;

import twinstore.v1.ScanRequest;
import twinstore.v1.Totals;

/** One state of some prefixes. It is lost after 60 seconds without a read or {@link #renew}. Thread-safe. */
public final class Snapshot implements AutoCloseable {
  private final Client client;
  private final ScanRequest position;
  private final long version;

  Snapshot(Client client, String token, long version) {
    this.client = client;
    this.version = version;
    position = ScanRequest.newBuilder().setPageToken(token).build();
  }

  /** It holds exactly the transactions up to this version. */
  public long getVersion() {
    return version;
  }

  /** {@code prefix} starts with one of the snapshot's prefixes. */
  public RecordScan scan(String prefix) {
    return scan(ScanRequest.newBuilder().setPrefix(prefix).build());
  }

  public RecordScan scan(ScanRequest range) {
    return new RecordScan(client, range.toBuilder().mergeFrom(position).build(), position);
  }

  public Totals aggregate(String prefix) {
    return aggregate(ScanRequest.newBuilder().setPrefix(prefix).build());
  }

  public Totals aggregate(ScanRequest range) {
    return RecordScan.computeTotals(client, range.toBuilder().mergeFrom(position).build());
  }

  public void renew() {
    RecordScan.readPage(client, position.toBuilder().setRenewSnapshot(true).build());
  }

  @Override
  public void close() {
    RecordScan.releaseSnapshot(client, position);
  }
}
