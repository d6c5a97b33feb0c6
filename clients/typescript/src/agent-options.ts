import type { Agent } from "node:https";
import type { Socket } from "node:net";

/** The end of a request must not wait for a delayed ACK. In Node.js 20 the option noDelay does not reach a TLS socket. */
export function disableNagleAlgorithm(agent: Agent): void {
  const createConnection = agent.createConnection.bind(agent);
  agent.createConnection = (options) => (createConnection(options) as Socket).setNoDelay(true);
}
