package twinstore.client;

import com.google.protobuf.InvalidProtocolBufferException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.Consumer;
import twinstore.v1.GetRoutesResponse;

/** The nodes that a client knows, and which of them gets an attempt. The caller of each method holds {@code lock}. */
final class NodeTable {
  private static final double SUSPICION_MS = 10_000;
  private static final double DISCOVERY_INTERVAL_MS = 10_000;
  private static final double BACKGROUND_TIMEOUT_MS = 2000;
  /** A probe is missed after four times the mean probe latency, within these bounds. */
  private static final double MIN_PROBE_MISS_MS = 150;
  private static final double MAX_PROBE_MISS_MS = 1000;
  static final double NEVER = Double.NEGATIVE_INFINITY;

  static final class Node {
    final String url;
    final String site;
    /** Each client has its own order, so clients stay spread over the nodes whichever of them fail. */
    private final double rank;
    /** False for a URL that the latest routes lack: a removed node, an alias or a load balancer. */
    private boolean isRouted = true;
    double failureTime = NEVER;
    /** Of the latest response or answer to a probe. */
    double replyTime = NEVER;
    private double probeTime = NEVER;

    Node(String url, String site, double rank) {
      this.url = url;
      this.site = site;
      this.rank = rank;
    }
  }

  final List<Node> nodes = new ArrayList<>();
  private final Map<String, String> headers;
  private final Transport transport;
  private final Random random;
  private final Object lock;
  private final Comparator<Node> order;
  private Node preferred;
  private double discoveryTime;
  private double meanProbeLatencyMs;

  NodeTable(ClientConfig config, Map<String, String> headers, Transport transport, Random random, Object lock) {
    this.headers = headers;
    this.transport = transport;
    this.random = random;
    this.lock = lock;
    config.sites().forEach((site, urls) -> urls.forEach(url -> nodes.add(new Node(url, site, random.nextDouble()))));
    List<String> sites = List.copyOf(config.sites().keySet());
    String homeSite = config.homeSite().isEmpty() ? sites.get(random.nextInt(sites.size())) : config.homeSite();
    order = Comparator.comparing((Node node) -> !node.site.equals(homeSite))
                .thenComparing(node -> !node.isRouted)
                .thenComparing(node -> node.rank);
    preferred = Collections.min(nodes, order);
    discoveryTime = transport.readClock();
  }

  boolean isSuspect(Node node) {
    return transport.readClock() < node.failureTime + SUSPICION_MS;
  }

  Node selectFirstNode() {
    return isSuspect(preferred) ? selectNode(preferred, nodes, List.of()) : preferred;
  }

  /**
   * Prefers a node that is not in {@code used}, then one outside the site of {@code avoided}, then the oldest failure.
   */
  Node selectNode(Node avoided, List<Node> candidates, List<Node> used) {
    double horizon = transport.readClock() - SUSPICION_MS;
    Comparator<Node> ranking = Comparator.comparing((Node node) -> used.contains(node))
                                   .thenComparing(node -> avoided != null && node.site.equals(avoided.site))
                                   .thenComparing(node -> Math.max(horizon, getTurnTime(node)))
                                   .thenComparing(node -> Math.max(horizon, node.failureTime))
                                   .thenComparing(order);
    return Collections.min(candidates, ranking);
  }

  /** A site's unrouted URLs share one turn, because all of them may be removed nodes. */
  private double getTurnTime(Node node) {
    if (node.isRouted) return node.failureTime;
    return nodes.stream()
        .filter(other -> !other.isRouted && other.site.equals(node.site))
        .mapToDouble(other -> other.failureTime)
        .max()
        .orElse(NEVER);
  }

  void recordFailure(Node node) {
    replaceSuspectPreference(node);
    node.failureTime = transport.readClock();
  }

  void recordSuccess(Node node, boolean isSlow) {
    double now = transport.readClock();
    replaceSuspectPreference(node);
    node.failureTime = isSlow ? now : NEVER;
    if (isSlow && node == preferred) preferred = selectNode(null, nodes, List.of());
    if (now < discoveryTime + DISCOVERY_INTERVAL_MS) return;
    discoveryTime = now;
    sendRequest(node, Transport.RECORD_SERVICE_PATH + "GetRoutes", new byte[0], this::updateRoutes);
  }

  /** After a success, calls stay with {@code node}. After a failure, the next call avoids its site. */
  private void replaceSuspectPreference(Node node) {
    if (isSuspect(preferred)) preferred = node;
  }

  double getProbeMissDelayMs() {
    return Math.min(Math.max(4 * meanProbeLatencyMs, MIN_PROBE_MISS_MS), MAX_PROBE_MISS_MS);
  }

  /** Does nothing if the node has an unanswered probe. */
  void probeNode(Node node) {
    double now = transport.readClock();
    if (node.replyTime < node.probeTime && now < node.probeTime + BACKGROUND_TIMEOUT_MS) return;
    node.probeTime = now;
    transport.startProbe(node.url, now + BACKGROUND_TIMEOUT_MS, () -> {
      synchronized (lock) {
        node.replyTime = transport.readClock();
        // Capped, because a node that resumes after a pause answers late.
        meanProbeLatencyMs += (Math.min(node.replyTime - now, 2 * MIN_PROBE_MISS_MS) - meanProbeLatencyMs) / 8;
  }
});
}

/** {@code onBody} receives null unless the request succeeds. */
private void sendRequest(Node node, String path, byte[] body, Consumer<byte[]> onBody) {
  double deadline = transport.readClock() + BACKGROUND_TIMEOUT_MS;
    transport.startRequest(new Transport.Request(node.url, path, body == null ? Map.of() : headers, body, deadline), (response, failure) -> {
      synchronized (lock) {
        onBody.accept(response != null && response.status() == 200 ? response.body() : null);
}
});
}

private void updateRoutes(byte[] body) {
  List<GetRoutesResponse.Node> routes;
  try {
    routes = body == null ? List.of() : GetRoutesResponse.parseFrom(body).getNodesList();
  } catch (InvalidProtocolBufferException error) {
    return;
  }
  if (routes.isEmpty()) return;
  for (Node node : nodes) node.isRouted = routes.stream().anyMatch(route -> route.getUrl().equals(node.url));
  List<Node> added = new ArrayList<>();
  for (GetRoutesResponse.Node route : routes) {
    if (!hasUrl(route.getUrl()) && nodes.stream().anyMatch(node -> node.site.equals(route.getSite()))) {
      added.add(new Node(route.getUrl(), route.getSite(), random.nextDouble()));
    }
  }
  Collections.shuffle(added, random);
  // Without a return, a node that has restarted would get no clients. The second try is for a first that is down.
  List<Node> better = nodes.stream().filter(this::isBetter).sorted(order).toList();
  if (better.size() > 1) added.add(0, better.get(random.nextInt(1, better.size())));
  if (!better.isEmpty()) added.add(0, better.get(0));
  checkNodes(added);
}

private boolean hasUrl(String url) {
  return nodes.stream().anyMatch(node -> node.url.equals(url));
}

private boolean isBetter(Node node) {
  return order.compare(node, preferred) < 0;
}

/** Asks one node at a time whether it is ready, and then adds or prefers it. */
private void checkNodes(List<Node> candidates) {
  List<Node> pending = candidates.stream().filter(node -> !nodes.contains(node) || isBetter(node)).toList();
  if (pending.isEmpty()) return;
  Node node = pending.get(0);
  sendRequest(node, "/readyz", null, body -> {
    if (!nodes.contains(node)) {
      // A firewall that blocks one unlisted node probably blocks all. An overlapping check may have added it.
      if (body == null || hasUrl(node.url)) return;
      nodes.add(node);
    }
    if (body != null && isBetter(node)) {
      preferred = node;
      node.failureTime = NEVER;
    }
    checkNodes(pending.subList(1, pending.size()));
  });
}
}
