// Encodes a call, runs it on timers, and decodes its response.

import {
  create,
  type DescMessage,
  type DescMethodUnary,
  fromBinary,
  type MessageInitShape,
  type MessageShape,
  toBinary,
} from "@bufbuild/protobuf";
import { configureTextEncoding, getTextEncoding } from "@bufbuild/protobuf/wire";
import { Code, ConnectError } from "@connectrpc/connect";

import { Call, type CallRequest, SharedState } from "./call.js";
import type { ClientConfig } from "./config.js";
import { storeRequestId } from "./errors.js";
import { RecordService } from "./generated/twinstore/v1/record_pb.js";
import { HttpsTransport } from "./https-transport.js";
import type { Response, Transport } from "./transport.js";

// The default decoder of @bufbuild/protobuf drops a string's leading U+FEFF.
const textDecoder = new TextDecoder("utf-8", { ignoreBOM: true });
configureTextEncoding({ ...getTextEncoding(), decodeUtf8: (bytes) => textDecoder.decode(bytes) });

export class Dispatcher {
  readonly shared: SharedState;

  constructor(config: ClientConfig, priority?: string, transport?: Transport) {
    const urlLists = Object.values(config.sites);
    if (urlLists.length === 0 || urlLists.some((urls) => urls.length === 0)) {
      throw new Error("sites must map each site to at least one URL");
    }
    if (config.home_site && !(config.home_site in config.sites)) {
      throw new Error(`home_site is "${config.home_site}", which is not in sites`);
    }
    const headers: Record<string, string> = {
      authorization: `Bearer ${config.token}`,
      "content-type": "application/proto",
      "connect-protocol-version": "1",
    };
    if (priority) headers["twinstore-priority"] = priority;
    if (config.office) headers["twinstore-office"] = config.office;
    this.shared = new SharedState(config, headers, transport ?? new HttpsTransport(config));
  }

  close(): void {
    this.shared.transport.close();
  }

  /** Every attempt sends the result's body, so the caller may change `init` or its buffers during the call. */
  buildRequest<Input extends DescMessage>(
    method: DescMethodUnary<Input>,
    init: MessageInitShape<Input>,
    timeoutMs: number,
    actor = "",
  ): CallRequest {
    const message = create(method.input, init);
    const { mutations, abortIfAbsent } = message as { mutations?: unknown[]; abortIfAbsent?: boolean };
    const isRecordCall = method.parent.typeName === RecordService.typeName;
    const isReadOnly = isRecordCall ? !mutations?.length && !abortIfAbsent : /^(Get|List)/.test(method.name);
    return {
      path: `/${method.parent.typeName}/${method.name}`,
      headers: actor ? { ...this.shared.headers, "twinstore-actor": encodeURIComponent(actor) } : this.shared.headers,
      body: toBinary(method.input, message),
      timeoutMs,
      isReadOnly,
      isIdempotent: isReadOnly || isRecordCall,
    };
  }

  /** Rejects only with a ConnectError. */
  async dispatchCall<Output extends DescMessage>(request: CallRequest, output: Output): Promise<MessageShape<Output>> {
    const response = await this.runCall(request);
    try {
      const message = fromBinary(output, response.body);
      storeRequestId(message, response);
      return message;
    } catch (error) {
      throw new ConnectError(`the reply is not a valid ${output.typeName}`, Code.Unknown, undefined, undefined, error);
    }
  }

  private runCall(request: CallRequest): Promise<Response> {
    return new Promise((resolve, reject) => {
      let timer: NodeJS.Timeout | undefined;
      const advanceCall = (): void => {
        clearTimeout(timer);
        const wakeTime = call.advance();
        if (wakeTime !== undefined) timer = setTimeout(advanceCall, Math.ceil(wakeTime - this.shared.transport.readClock()));
        else if (call.result instanceof ConnectError) reject(call.result);
        else resolve(call.result as Response);
      };
      const call = new Call(this.shared, request, () => queueMicrotask(advanceCall));
      advanceCall();
    });
  }
}
