// Hashing and pairings run here, so that the page never stalls on them.

import { Refused, Unavailable } from "../../verifier/src/index.js";
import type { Call, Method, Reply } from "./messages.js";
import { openService, type Service } from "./service.js";

const PROGRESS_STEP = 1 << 18;

const send = (reply: Reply) => postMessage(reply);

let service: Promise<Service> | undefined;
let unreported = 0;

function onBytes(count: number): void {
  if ((unreported += count) < PROGRESS_STEP) return;
  send({ received: unreported });
  unreported = 0;
}

onmessage = async ({ data: { id, server, method, args } }: MessageEvent<Call>) => {
  try {
    service ??= openService(server, onBytes).catch((error: unknown) => {
      service = undefined; // so that the next call tries again
      throw error;
    });
    const methods = (await service) as Record<Method, (...args: never[]) => unknown>;
    send({ id, result: await methods[method](...(args as never[])) });
  } catch (error) {
    const message = error instanceof Error ? error.message : String(error);
    const status = error instanceof Unavailable ? error.status : undefined;
    send({ id, failure: { refused: error instanceof Refused, message, status } });
  }
};
