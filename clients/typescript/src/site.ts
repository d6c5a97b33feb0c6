import type { Transport } from "@connectrpc/connect";

import type { Download } from "./download-monitor.js";

export interface Endpoint {
  url: string;
  transport: Transport;
  download: Download;
}

/** Each client ranks a site's URLs at random, so that clients stay spread over the nodes whichever of them fail. */
export class Site {
  /** In the order of preference. */
  readonly endpoints: Endpoint[] = [];
  /** Those of `endpoints` that the latest routes list. The others are removed nodes, aliases or proxies. */
  routedEndpoints: Endpoint[] = [];
  /** Requests go to one node until it fails or is slow, or the first one has recovered. */
  currentEndpoint: Endpoint;
  suspectUntil = 0;

  constructor(
    readonly name: string,
    endpoints: Endpoint[],
  ) {
    for (const endpoint of endpoints) this.addEndpoint(endpoint);
    this.currentEndpoint = this.endpoints[0];
  }

  addEndpoint(endpoint: Endpoint): void {
    const { length } = this.endpoints;
    this.endpoints.splice(length - Math.floor(Math.random() * (length + 1)), 0, endpoint);
  }

  /** Cycles through `routedEndpoints`, with one random other URL per cycle as a fallback. */
  selectNextEndpoint(endpoint: Endpoint): Endpoint {
    const cycle = this.routedEndpoints.length > 0 ? this.routedEndpoints : this.endpoints;
    const fallbacks = this.endpoints.filter((other) => !cycle.includes(other));
    return cycle.at(cycle.indexOf(endpoint) + 1) ?? fallbacks.at(Math.floor(Math.random() * fallbacks.length)) ?? cycle[0];
  }
}
