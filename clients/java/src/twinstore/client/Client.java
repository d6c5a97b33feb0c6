package twinstore.client;

import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.Message;
import com.google.protobuf.Parser;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.Random;
import java.util.UUID;
import twinstore.v1.CommitRequest;
import twinstore.v1.CommitResponse;
import twinstore.v1.GetRequest;
import twinstore.v1.GetResponse;
import twinstore.v1.GetTransactionRequest;
import twinstore.v1.ReadChangesRequest;
import twinstore.v1.ReadChangesResponse;
import twinstore.v1.Record;
import twinstore.v1.ScanRequest;
import twinstore.v1.ScanResponse;
import twinstore.v1.Totals;

/**
 * A thread-safe, blocking client. Each call fails over and retries until its timeout, by default 3 seconds, and then
 * throws a {@link TwinstoreException}.
 */
public final class Client implements AutoCloseable {
  private static final int DEFAULT_SEARCH_LIMIT = 20;

  private final Dispatcher dispatcher;
  private final Duration timeout;
  private final String actor;

  /** Its calls have the token's highest priority. It fails if it cannot load the CA or the revocation list. */
  public Client(ClientConfig config) throws IOException {
    this(config, null);
  }

  public Client(ClientConfig config, Priority priority) throws IOException {
    this(new Dispatcher(config, priority, new HttpsTransport(config), new Random()), Duration.ofSeconds(3), "");
  }

  private Client(Dispatcher dispatcher, Duration timeout, String actor) {
    this.dispatcher = dispatcher;
    this.timeout = Objects.requireNonNull(timeout, "timeout");
    this.actor = Objects.requireNonNull(actor, "actor");
  }

  /** Returns a client whose calls have this timeout. It shares all connections, and needs no close. */
  public Client withTimeout(Duration newTimeout) {
    return new Client(dispatcher, newTimeout, actor);
  }

  /** Returns a client whose calls name this person or program. It shares all connections, and needs no close. */
  public Client withActor(String newActor) {
    return new Client(dispatcher, timeout, newActor);
  }

  @Override
  public void close() {
    dispatcher.transport.close();
  }

  /** An absent record has version 0 and no value. */
  public Record get(String key) {
    return get(List.of(key)).get(0);
  }

  /** Returns one record per key, in order. */
  public List<Record> get(List<String> keys) {
    return callRecordMethod("Get", GetRequest.newBuilder().addAllKeys(keys).build(), GetResponse.parser())
        .getRecordsList();
  }

  /** Without an id it generates one. Check the result: a failed condition is no exception. */
  public CommitResult<Void> commit(CommitRequest request) {
    CommitRequest.Builder named = request.toBuilder();
    String firstKey = request.getMutationsCount() == 0 ? "" : request.getMutations(0).getKey();
    // With the caller's id, a key chosen here could differ between runs, and both would commit.
    if (request.getTransactionId().isEmpty() && request.getMutationsCount() > 0) {
      named.setTransactionId(UUID.randomUUID().toString());
      if (request.getOutcomeKey().isEmpty()) named.setOutcomeKey(firstKey).setUsesKeyspaceNames(true);
    }
    String outcomeKey =
        named.getOutcomeKey().isEmpty() ? firstKey.substring(0, firstKey.indexOf('/') + 1) : named.getOutcomeKey();
    return callNamedMethod("Commit", named.build(), named.getTransactionId(), outcomeKey);
  }

  /** Returns the stored outcome, which may be OUTCOME_NOT_FOUND. */
  public CommitResult<Void> getTransaction(String transactionId, String outcomeKey) {
    var request = GetTransactionRequest.newBuilder().setTransactionId(transactionId).setOutcomeKey(outcomeKey);
    return callNamedMethod("GetTransaction", request.build(), transactionId, outcomeKey);
  }

  /** Returns the transaction's commit, or else ensures that it never commits. */
  public CommitResult<Void> abortTransaction(String transactionId, String outcomeKey) {
    var request = GetTransactionRequest.newBuilder().setTransactionId(transactionId).setOutcomeKey(outcomeKey);
    return callNamedMethod("GetTransaction", request.setAbortIfAbsent(true).build(), transactionId, outcomeKey);
  }

  /**
   * Runs {@code function}, commits its writes if nothing that it read has changed, and otherwise runs it again. The
   * result is always a commit. The function's exception is thrown only if its records are consistent; mutations that
   * are invalid, or that the token may not write, count as one. The timeout covers all runs.
   */
  public <T, E extends Exception> CommitResult<T> runTransaction(TransactionFunction<T, E> function) throws E {
    return runTransaction("", "", function);
  }

  /**
   * The same under a name. If an earlier call with that name committed, one with the same reads and writes returns that
   * commit, and one with others or an exception throws {@link Code#ALREADY_EXISTS}.
   */
  public <T, E extends Exception> CommitResult<T> runTransaction(
      String transactionId, String outcomeKey, TransactionFunction<T, E> function) throws E {
    return new TransactionRun(this, timeout, transactionId, outcomeKey).runFunction(function);
  }

  public RecordScan scan(String prefix) {
    return scan(ScanRequest.newBuilder().setPrefix(prefix).build());
  }

  /**
   * Pages have up to the range's {@code limit} records. It starts at its {@code pageToken}, which may be a partition
   * token.
   */
  public RecordScan scan(ScanRequest range) {
    return new RecordScan(this, range, ScanRequest.getDefaultInstance());
  }

  /** Returns one page, by default of 20 records, and keeps no snapshot. To go on, pass its nextStartKey as startKey. */
  public ScanResponse search(ScanRequest range) {
    return readPage(range.toBuilder()
            .setLimit(range.getLimit() == 0 ? DEFAULT_SEARCH_LIMIT : range.getLimit())
            .setSinglePage(true)
            .build());
  }

  /** Sends any Scan request, such as one for partition tokens. */
  public ScanResponse readPage(ScanRequest request) {
    return RecordScan.readPage(this, request);
  }

  /** Counts and sums the records of one snapshot on the nodes. The sum is an exact decimal, for BigInteger. */
  public Totals aggregate(String prefix) {
    return aggregate(ScanRequest.newBuilder().setPrefix(prefix).build());
  }

  public Totals aggregate(ScanRequest range) {
    return RecordScan.computeTotals(this, range);
  }

  /** Returns one state of {@code prefixes} for several scans and aggregates. Each prefix starts with "KEYSPACE/". */
  public Snapshot openSnapshot(List<String> prefixes) {
    return openSnapshot(prefixes, false);
  }

  /** At report priority, a snapshot that is over 5 minutes old needs {@code allowStalePages}. */
  public Snapshot openSnapshot(List<String> prefixes, boolean allowStalePages) {
    if (prefixes.isEmpty()) throw new TwinstoreException(Code.INVALID_ARGUMENT, "prefixes is empty");
    ScanResponse opened =
        readPage(ScanRequest.newBuilder().addAllSnapshotPrefixes(prefixes).setAllowStalePages(allowStalePages).build());
    return new Snapshot(this, opened.getSnapshotToken(), opened.getSnapshotVersion());
  }

  /** Returns the page of the change feed after {@code token}. With an empty token, it starts a feed now. */
  public ReadChangesResponse readChanges(String prefix, String token) {
    return callRecordMethod("ReadChanges", ReadChangesRequest.newBuilder().setPrefix(prefix).setToken(token).build(),
        ReadChangesResponse.parser());
  }

  /**
   * Returns pages without end. It pauses while the feed is caught up, or the cluster is busy or unreachable. It throws
   * {@link Code#ABORTED} once the position has expired.
   */
  public Iterable<ReadChangesResponse> followChanges(String prefix, String token) {
    return () -> new ChangeFeed(this, timeout, prefix, token);
  }

  /** Calls an AdminService method, such as "GetStatus". {@code parser} is that of its response. */
  public <R> R callAdmin(String method, Message request, Parser<R> parser) {
    return parseResponse(callMethod("AdminService/" + method, request), parser);
  }

  <R> R callRecordMethod(String method, Message request, Parser<R> parser) {
    return parseResponse(callMethod("RecordService/" + method, request), parser);
  }

  private CommitResult<Void> callNamedMethod(String method, Message request, String transactionId, String outcomeKey) {
    try {
      Transport.Response response = callMethod("RecordService/" + method, request);
      return new CommitResult<>(parseResponse(response, CommitResponse.parser()), null, response.getRequestId());
    } catch (TwinstoreException error) {
      throw error.setName(transactionId, outcomeKey);
    }
  }

  private Transport.Response callMethod(String method, Message request) {
    return dispatcher.runCall(
        dispatcher.buildRequest(method, request, 1e3 * timeout.getSeconds() + timeout.getNano() / 1e6, actor));
  }

  private static <R> R parseResponse(Transport.Response response, Parser<R> parser) {
    try {
      return parser.parseFrom(response.body());
    } catch (InvalidProtocolBufferException error) {
      throw new TwinstoreException(Code.UNKNOWN, "the reply is not a valid message: " + error.getMessage());
    }
  }
}
